# After a restore, a deleted story's packs were never collected

**Found by** a tester.

**Symptom.** A story was created, deleted and created again during a backup. After the restore, the first story's packs stayed for good.

**Cause.** The recovery added only the newest story of each path, and a missing key proves nothing to the collector.

**Fix.** Each story that is newer than the mirror and has a successor gets its path key, as a deleted story has.

**Cost.** None.

**Test.** `PackArchiveTest.RestoreKnowsANewerStoryThatWasDeletedAndCreatedAgain`.
