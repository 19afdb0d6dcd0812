# A restore with clocks behind refills ranges that were read as complete

**Open.** Found by a review of [restore-resumes-too-early.md](restore-resumes-too-early.md), and shown on the real programs by a tester.

**Symptom.** The lost cluster's clocks were 45 s ahead, and it ran for 80 s after its backup. Restored with correct clocks, it stored new
events in a range that had been read as complete.

**Cause.** The lost range ends where the new cluster starts: at its wall clock, or a margin above the backup's saved time. Neither bounds
the time that the lost cluster had reached.

**Why a restore cannot decide this alone.** Its inputs are the backup and the new clocks. Take two histories with the same backup. In one,
the cluster ends directly after the backup. In the other, its clocks then step forward by any D, and it closes ranges until it ends. The inputs are
equal, so the restore chooses the same start in both, and for a large enough D that start is wrong in the second. Only a restore that never
accepts an append is right for all clocks. The missing fact has to come from outside: from the operator, or from something that survived.

**Options, none of them built.**

| Option | Why not |
|---|---|
| A larger margin | It moves every restored cluster into the future, and any D above it still fails |
| Record the cluster's lead over the clock of `backup create` | It covers a constant offset, and only if that command runs on a machine with a correct clock. One with a wrong clock moves the restored cluster ahead for good |
| Never close a range beyond a bound that the backup location has | Writes would stop when backups do |
| Ask the operator for the time | It is the workaround below, as an option |

**Workaround.** If the lost cluster's time may have been ahead, wait before `recover` until the new clocks have passed the latest time that it can have reached.

**Test.** `RecoveryTest.KnownIssueRestoreOfAnOlderBackupResumesAboveTheLostClusterAlthoughTheWallClocksWereSetBack` is an expected failure.
