# A lost tombstone of a retired story failed every later read of its chronicle

If a registry lost the range with a story's tombstone and kept its registration, the story's record used to replace the tombstone. After the retirement nothing did, so
every read of the chronicle with a start was `EXPIRED`, however late that start was. `archive replay` was right.

**Fix.** If the retirement bound and all unknown ranges end by the read's start, `RegistryReader` drops the pending stories whose paths have no record.

**Test.** `StoryRetirement.ReadAfterALostTombstoneReportsNoDeletion`.
