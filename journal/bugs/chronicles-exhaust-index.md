# Four busy chronicles exhausted the keepers' index

**Found by** an independent tester of the core.

**Symptom.** Four chronicles appended to stories with a window of 1 h until they were refused. A fifth one's first append was then `OVERLOADED`.

**Cause.** Each chronicle may take two thirds of the free space, so three leave 1/27. A holder below a sixteenth of the index was never
refused, so the fourth took the rest.

**Fix.** The last sixteenth of the index is reserved for small holders. Within it, a story or chronicle is refused if it holds more than a
sixteenth of what is free, and over 64 KiB. Only lowering the minimum would have let each further chronicle take two thirds again.

**Cost.** Once the index is 15/16 full, a chronicle with over 1/256 of it is refused, where it could continue until the index was full.
Below that, as in plain use, the refusals are the same. The rule is local to a keeper, so it is the same with a node, etcd or the coordinators
down. A split story counts once per keeper, and retentions play no part. Registries are exempt, so deleting a story with a long window still works.

**Test.** `SmallIndexTest.AcceptsAQuietChronicleWhileManyChroniclesExceedTheirShares`.

**Still open.** Shares are checked every 100 ms, so each chronicle overshoots by a burst. With `keeper.memory_bytes=128MiB` and bursts of
10,000 events, the eighth chronicle exhausted the index. `KnownIssueBurstsOfManyChroniclesExhaustTheReserve` shows it. The leader would
have to check every member's share at each append.

**Untried.** The disk has no such reserve, because other programs fill it too. By the code, four chronicles can exhaust one of up to 54 GiB.
