# A replay had an operation id twice if its keeper's clock lagged, or its range was about to close

**Replaced.** The [id floor](../id-floor.md) has since taken over from the detector and the lookups below, together with their tests.

**Found by** a developer, from [a lead of the simulation](checker-misses-expiry-on-lagging-keeper.md). It was shown only in the simulator.

**Symptom.** A replay returned 12 events. They expired, their ids were used again, and the replay returned those 12 events too.

**Cause.** [The replay's check](id-twice-in-one-replay.md) selects events by their timestamps, and made two wrong assumptions.

- A reused id's timestamp is at most the window and 250 ms below the time of its expiry. A leader whose clock had stopped assigned a lower one. It did compare the
  original's age with the story's shortest retention, which does not help if the retention has changed, or if another id's check has logged the expiry.
- No retention is shortened while a range is open for under 250 ms. That needed no faulty clock.

**Fix.** A coordinator's confirmation of an expiry has its time. A leader defers the story's new events while its clock is over 250 ms behind that time,
and the shards of a split story pass it on in their registrations. A replay checks every range that may still be open.

**Cost.** Three optional fields. A replay whose range closes after 25 to 250 ms remembers up to 200,000 ids, as longer ones did.

| Situation | Effect |
|---|---|
| Plain use, one node down, a long window, a retention | Appends change only on a leader whose clock lags, after a reuse |
| etcd or the coordinators are down | None, since no expiry is confirmed |
| A split story | A lagging shard defers events after any shard's reuse |
| A coordinator's clock jumps ahead | The time is at most the expiry plus the retention, which excludes the jump |

**Tests.** Four of `LaggingClockTest`, which fail without the fix.

**Untried.** A failover of the id owner while another shard's clock lags, since the time is not logged. A lag above `tiers.collect_interval`, after which
the mergers free an id without a coordinator. A reader whose estimate of the cluster time is ahead.

## A range that is due within 25 ms

The first fix left a story without a retention unchecked if its range was due within 25 ms, as with the default end and window. The replay had an id twice if
`set-retention` and the reuse both happened before that range closed. A leader's lag of up to 250 ms extended that interval.

**Fix.** The exemption is gone: a replay checks each story whose range ends above `compute_min_new_timestamp`.

**Cost.** A replay until now hashes up to 200,000 ids, which take about 2 MiB outside the read budget. A Python `scan` of 200,000 events of 100 bytes took 22 to 38 ms more CPU time (10 to 24%), on an overloaded machine.
Beyond that count, it asks a coordinator once about each story that has events in its last 250 ms, and has [the same refusal](id-twice-in-one-replay.md#after-the-deletion-of-the-expired-events) as a replay of a longer open range.

**Test.** `LaggingClockTest.ReplayHasNoIdTwiceIfTheRetentionIsShortenedJustBeforeItsRangeCloses`.

| Rejected option, not built | Reason |
|---|---|
| Look ids up only after a shard has reported `ids_expired_through` | A slow replay of any size could end with `EXPIRED` after a later `set-retention` |
| Delay a reuse for 500 ms after `set-retention` | A supplied timestamp would leave its acceptance window meanwhile, which is likelier than the bug |
