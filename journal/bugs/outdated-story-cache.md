# A coordinator without etcd applied outdated retentions

**Found by** two independent testers, of the reads and of request histories.

**Symptom.** One of three coordinators could not reach etcd. After a retention was removed through another one, replays through
the first were `complete` without the retained events, and a finished claim was listed as free. It also served the events of a
deleted story and of a shortened retention, omitted new stories from `story list`, and refused appends to a re-created story.

**Cause.** Lookups were answered from a cache of any age, and the cutoff was that cache's retention subtracted from the current
time. The announcement of a change only asked the other coordinators to read etcd.

**Fix.** `CacheConfirmer` proves how recent the cache is, through etcd or else through another coordinator, which supplies the
missing records. A retention is applied only up to that time, so a reported cutoff is one that has really passed.
[The manual](../../docs/internals/coordinator.md#age-of-the-story-cache) has the rules. The other users of the cutoff:

| User | State |
|---|---|
| Clients, claims, `write_backup` | They never compute a cutoff. A client's cached one now never decreases |
| Keepers | They free an id only on a cutoff stored in etcd. They now take `min_retention` only from a confirmed cache |
| Mergers | They delete only on a cutoff stored in etcd, as before |

**Cost.** Each coordinator reads one etcd key twice a second, and once more for each group of concurrent lookups of stories with
a retention. Those lookups take 30 ms longer on a coordinator that is cut off from etcd. The first lookups of an etcd outage wait
up to 250 ms, and no event expires during it. There are two new requests between coordinators.

**Tests.** `tests/unit/coordinator/outdated_cache_test.cc`.

## What cannot be fixed

A client or keeper that reaches no coordinator still reads an event that has expired since its last lookup. So does one that
reaches only a coordinator which is cut off from etcd and from all other coordinators. Such a process sees the same messages in
three cases: all coordinators or etcd are down; it is cut off and the retention was removed; it is cut off and the event has
expired. In the first two, it must return the event, because reads continue without coordinators and without etcd, and nothing
expires early. Omitting the event would be the bug above. Failing would stop every read and claim of every story in each such
outage, since any story may have been given a retention. The exposure ends when the mergers record the expiry.
`ClientReadsExpiredEventOnlyWhileItIsCutOff` shows it. The argument covers a client whose keepers and mergers are cut off with it. If they still reach a coordinator,
as in that test, they could relay the client's lookup. That is untried.

For the same reason, no event expires while etcd is down, which breaks the promise of 0.3.0 (`ExpiryWaitsForTheMetadataStore`).
The coordinators that reach each other but not etcd receive the same messages in two histories:

1. etcd is down. The event must not be returned once its retention has passed.
2. They are cut off, and `set-retention` has removed the retention through another coordinator, perhaps one that was added since. The event must not be omitted.

The second history needs no message to or from the coordinators that are cut off, so no protocol among them can detect it, even if all that they know answer.
`RetentionRemovedThroughANewCoordinatorExpiresNothing` runs it, and the command succeeds.

An error in both breaks "reads continue without etcd". So a fix has to exclude the second history. These ways were analysed, and none was built:

| Option | Obstacle |
|---|---|
| Expire by the clock, as 0.3.0 does | It is the bug above: complete replays lack retained events, and finished claims are free |
| Expire once all known coordinators, or a majority, report no change | They do not know a coordinator that was added meanwhile, which is what an operator does when the old ones are cut off |
| An extension waits for every registered coordinator | It is sound. But one dead coordinator then blocks the command that saves events from their deletion, which trades a late expiry for lost data |
| An extension waits for any one earlier coordinator, and expiry needs the replies of all | If all earlier ones are dead, the operator must remove them. A removed coordinator that is only cut off does not learn that, and expires retained events |
| An extension is first committed in the story's shards, which coordinators ask during an outage | It is sound. But a partition without a leader then blocks the extension, while the mergers delete the story's events |
| Coordinators hold leases on the retentions | An extension has to wait for the lease, and expiry still stops when the lease ends |

Every sound option makes an extension wait for a node other than etcd and the coordinator that handles it. Each also needs a durable record of the running time outside etcd:
if the cluster restarts during the outage, the outage becomes a [gap](../running-time.md), and the events that had expired in it would return.

The events expire as soon as one of the connected coordinators has saved the time in etcd again. No id is freed meanwhile, so no reader sees one twice.

Both limits are now part of the [fault model](../../docs/user/guarantees.md#fault-model), and the two tests assert them.
