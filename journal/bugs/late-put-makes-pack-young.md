# A late PUT made a published pack young again

**Found by** a tester of the lower tiers, on 0.5.0, with a mock S3 server.

**Symptom.** The server executed a pack's first, abandoned PUT after 0.9 grace periods. The mergers deleted their copies 2.5 s later, and a power loss of the archive destroyed the pack.

**Cause.** The S3 client repeats a PUT under the same key and reports plain success. The abandoned attempt may take one grace period to be executed, and the object then needs another.

**Fix.** The store counts the attempts that it has repeated, except those that the server has throttled. A first version missed the reproduction, because libcurl itself repeats a request
whose reused connection breaks; those count too. An upload during which that count rose is read back after two grace periods.
Another merger writes the archive's mirror, so a deletion always waits for two. Not repeating a PUT was rejected, because each closed idle connection would then fail an upload or a backup.

**Cost.** Concurrent uploads wait too. Obsolete objects are deleted 2 minutes later by default.

**What remains.** `recover` waits for one grace period before it relies on a young object.

**Tests.** `ArchiveLoss.LatePutBeforeAPowerLossCostsNoEvent` and `S3ProtocolTest.Counts*`.
