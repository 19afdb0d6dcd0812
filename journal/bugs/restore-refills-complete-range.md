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

**Fixed if the backup shows the lead.** Its manifest has both the cluster's time and the clock of `backup create`. If no replaced mirror has the time, `backup restore` now refuses a backup whose cluster time led that clock, or leads its own,
by over 10 s, and asks for `--resume-after`. It does not adopt the lead itself, because a wrong clock of the backup's machine would move the cluster ahead for good. The cost is that refusal, also where the downtime was long enough.
`BackupRestoreTest.BackupOfAClusterThatWasAheadNeedsTheTimeThatItReached` shows it.
A tester of that check found that `--replace` skipped it over the restore of an older backup, whose mirror says nothing about later times. Now only a time after the backup counts, which
`RestoreOfAnOlderBackupDoesNotShowTheTimeThatANewerOneReached` shows. An unfinished restore of another backup still skips it; that was only read.

**What remains** are the histories of the argument above, in which the backup shows nothing: the lead arose after it, or the machine that made it shared a lead that is smaller than the backup's age,
or only the machines that run `recover` and the nodes are behind. These options do not cover them:

| Option | Why not |
|---|---|
| A larger margin | It moves every restored cluster into the future, and any D above it still fails |
| Let `backup restore` wait for that lead, if it is a few minutes | A real downtime is longer anyway, and the runbook makes backups on one of the cluster's machines |
| Resume above the location's newest backup | The time after that one is refilled all the same |
| Never close a range beyond a bound that the backup location has | Writes would stop when backups do |
| Always ask the operator for the time | An operator who knows of no lead answers with the wall clock |

**Workaround.** If the lost cluster's time may have been ahead, give `--resume-after`.

**Test.** `RecoveryTest.KnownIssueRestoreOfAnOlderBackupResumesAboveTheLostClusterAlthoughTheWallClocksWereSetBack` is an expected failure.
