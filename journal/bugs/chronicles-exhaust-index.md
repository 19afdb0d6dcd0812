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

## Bursts exhausted the reserve

**Causes.** Shares are checked every 100 ms, so each chronicle overshot by a burst. With `keeper.memory_bytes=128MiB` and bursts of
10,000 events, the eighth chronicle exhausted the index. And any chronicle could take 64 KiB, however little was free.

**Fix.** Above half of its index, each member tells its leaders how much is free. `IndexGrowthLimiter` lets a chronicle add a quarter of what is free above the reserve, plus 1/64 of the rest,
per 200-400 ms, and defers the remainder of a request. A share of the reserve is now 1/32 of what is free, with a minimum of 1 KiB.

| Index of 16 MiB, bursts of 10,000 events | Chronicles that are refused before a quiet one is |
|---|---|
| Before | At most 12 |
| The limit on growth, with minima of 32 and 64 KiB | 14 |
| Both changes | 136 |

The first guess, that the overshoot was the whole cause, passed the old test of 12 chronicles. Only counting further showed the second cause.

**Cost.** One notice per follower and 100 ms above half of the index. In the last sixteenth, a chronicle is refused at half of the previous size. The memory is finite, so enough chronicles still fill
it, at a number that grows with the logarithm of its size.

**A second bug.** The leader skipped a fenced writer's `stamp_bound` if some of the request's events were deferred, and stored the others. By the code, that was
possible before, while a shard defers the ids of a lost range. The bound is now always checked.

**Tests.** `SmallIndexTest.BurstsOfManyChroniclesDoNotExhaustTheReserve`, `EventRefusalTest.NearlyFullIndexDefersASuffixOfABurst` and `StampBoundAppliesToThePrefixBeforeDeferredEvents`.

## The disk had no such reserve (K54)

**Found** by reading. In a simulation, a few chronicles with long windows exhausted the keepers' disks in the same way.

**Fix.** The rule for the last sixteenth applies to the disk too, for stories with a window of a minute or more, or an unpublished event of that age. A first version applied it to all, and `TwoSmallDisksTest` showed
that it refused ordinary chronicles for good on a disk that other programs had filled. **Cost:** in that state, such a story's chronicle is refused at 1/32 of the free space. No limit on growth covers the disk, so a burst between two samples can still take the rest.

**Test.** `SmallDiskTest.AcceptsAQuietChronicleWhileManyChroniclesExceedTheirShares`.
