# One unreadable metadata object fails `backup restore --replace`

**Found by** a tester of the fixes. It came with [the record of the replaced time](restore-refills-complete-range.md), and is in no release.

**Symptom.** With `EIO` on one object in the archive's `metadata/`, an intact backup could not replace the archive: `UNAVAILABLE`, also with `--allow-damage`.

**Cause.** The restore reads the archive's mirror for its saved time, and took every `kUnavailable` for an outage. A bad sector has that code too.

**Fix.** An object counts as damaged if three reads fail while listings succeed, as superseded objects already do. The restore logs a warning, and records the time of the newest state that it can read.
An outage still fails the command before it changes anything.

**Cost.** As with a wrong checksum, the recorded time lacks that object and the changes that depend on it, and there is none if no snapshot is readable. That matters only if the new clocks are behind the lost cluster's time.

**Test.** `BackupTest.ReplacedTimeSkipsAnUnreadableObjectButNotAnOutage`.
