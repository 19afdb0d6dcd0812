# `status` reported intact files as lost while etcd was overloaded

- **Found by** a random run, once.
- **Symptom.** A merger reported both copies of a merged file as lost, and advised `story accept-loss`. The events were in the archive.
- **Cause.** The scrubber reached an extent after it had been archived and its file deleted. `check_obsolete` answered "not obsolete" if a read of the catalog failed, and the scrubber took that for proof that the file was still needed.
- **Fix.** `check_obsolete` and `check_manifest_replaced` yield the error. The scrubber then reports that it cannot verify the range, and checks it again. Before, it also forgot a suspect extent until the next pass if its first read failed.
  The collector keeps the object, and the upload verifier uploads it again. The other verifiers already passed such errors on.
- **Test.** `FailedReadOfTheCatalogTurnsNoMovedSegmentIntoALoss`, which gets the same report without the fix. Its first version passed either way, because too few segments had moved before their turn.
