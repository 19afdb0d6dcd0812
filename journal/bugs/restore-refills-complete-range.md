# A restore with clocks behind refills ranges that were read as complete

**Partly fixed.** Found by a review of [restore-resumes-too-early.md](restore-resumes-too-early.md), and shown on the real programs by a tester.

**Symptom.** The lost cluster's clocks were 45 s ahead, and it ran for 80 s after its backup. Restored with correct clocks, it stored new
events in a range that had been read as complete.

**Cause.** The lost range ends where the new cluster starts: at its wall clock, or a margin above the backup's saved time. Neither bounds
the time that the lost cluster had reached.

**Why a restore cannot decide this alone.** Its inputs are the backup and the new clocks. Take two histories with the same backup. In one,
the cluster ends directly after the backup. In the other, its clocks then step forward by any D, and it closes ranges until it ends. The inputs are
equal, so the restore chooses the same start in both, and for a large enough D that start is wrong in the second. Only a restore that never
accepts an append is right for all clocks. The missing fact has to come from outside: from the operator, or from something that survived.

**Fixed if the archive has survived.** The tester's restore had such a fact, and deleted it: `backup restore --replace` overwrote a mirror whose saved time was that of the lost cluster's last seconds. The command now leaves that time in an object that no
backup has, and a recovery resumes above it by the margin that it uses for an intact archive. `BackupRestoreTest.RecoveryResumesAboveTheTimeOfEachReplacedArchive` shows it, and the tester's script passes.

That costs a read of the mirror, one small object for each replacement, and the recovery's wait of up to 36 s. A cluster whose time was far ahead stays ahead; restoring into an empty archive avoids that, and gives up this protection. Both commands must be of this release.

**Options if the archive is lost too, none of them built.**

| Option | Why not |
|---|---|
| A larger margin | It moves every restored cluster into the future, and any D above it still fails |
| Record the cluster's lead over the clock of `backup create` | It covers a constant offset, and only if that command runs on a machine with a correct clock. One with a wrong clock moves the restored cluster ahead for good |
| Let `backup restore` wait for that lead, if it is a few minutes | A real downtime is longer anyway, and the runbook makes backups on one of the cluster's machines |
| Resume above the location's newest backup | The time after that one is refilled all the same |
| Never close a range beyond a bound that the backup location has | Writes would stop when backups do |
| Ask the operator for the time | It is the workaround below, as an option |

**Workaround.** If the lost cluster's time may have been ahead, wait before `recover` until the new clocks have passed the latest time that it can have reached.

**Test.** `RecoveryTest.KnownIssueRestoreOfAnOlderBackupResumesAboveTheLostClusterAlthoughTheWallClocksWereSetBack` is an expected failure.
