# Untrimmed entries took memory outside a keeper's budget

**Found by** a tester of the core, on 0.5.0.

**Symptom.** While one event of a story with a window of an hour was open, blocking appends to other stories grew each keeper by 900 MiB an hour, whatever `keeper.memory_bytes` was.

**Cause.** The log is trimmed only from its start. Every committed entry kept a map node and a `StoredEntry`, about 280 bytes, even after its payload was evicted or compacted away.

**Fix.** `CommittedEntries` packs an evicted entry into 24 bytes, in pages of 128. The pages count towards the capacity of the entry cache, and displace up to 7/8 of it.

**Rejected.** Charging the index would refuse every chronicle, since refusing the open story stops no other entry.

**Cost.** One allocation for each entry that is read from the disk, and a smaller cache while the log is long.

**Limit.** Beyond that part of the cache, the memory still grows, at a twelfth of the former rate. By calculation, the default budget holds 37 million entries, ten hours of that load, which only an outage of the mergers exceeds.
A compacted entry that is compressed stays unpacked; it has an open event, which the index counts. A bound needs the locations to be read from the WAL files.

**Tests.** `EntryStoreTest.EmptyEntriesTakeUnder32BytesOfMemoryEach`, which was an expected failure, and `EvictedEntriesKeepTheirRecordsAndShrinkTheCache`.
The tester's script passes. In a run of 4 minutes instead of 10, a keeper grew from 32 to 38 MiB in the second half, which includes the compaction's buffers.
