# Deleted stories leave etcd

**Problem.** Each deleted story kept three keys, and 2.5 KB on every coordinator. With a million of them and outdated mirrors, a cluster of 0.4.0 was still down after 240 s: its listings
outlasted etcd's compaction and began again.

**Design.** [Two tables](../docs/internals/coordinator.md#retired-stories) of 4,096 keys each replace those keys a day after the deletion.

| Question | Choice | Why not otherwise |
|---|---|---|
| Who retires | One merger | Only mergers see whether the objects are gone, and their collectors find a story through its keys |
| How a creation learns of a retired path | A cache of the table, and a condition on its key | A read of the table would add a round trip to each creation. A condition on the registry's record would conflict at a campaign's start |
| How a lookup knows that a miss is final | The registry's record, which the same watch reports earlier | The table's cache has another watch, so a story can be in neither for a moment. Misses in a chronicle with retired stories read etcd |
| Chronicles whose registry has a lost range | They retired nothing more, until each lost range got [its own bound](bugs/lost-registry-range-stops-retirement.md) | The first version reported a possible deletion to every read that began below the bound. After one restore, that would have been every read of more than a day, forever |

The simulation retires stories after four collect intervals. In its first 160 seeds it found a reader that had been missed: a keeper that relays a lookup answered `NOT_FOUND`,
which a chronicle's read reported as `DATA_LOSS`.

**Listings.** The design read each page at the current revision, and then waited for a watch to reach the last one. A watch shows its progress only by changes, so that wait can be endless.
Instead, each page is read at the revision that the watch has reached. The result is exact at that revision, nothing waits, and every listing of several pages benefits, not only a mirror's.

**Still growing.** The registry keeps two entries per story, which a chronicle's first read loads. A pass lists all stories four times a day.
