# A replay had an operation id twice if its keeper's clock lagged, or its range was about to close

**Found by** a developer, from [a lead of the simulation](bug-checker-misses-expiry-on-lagging-keeper.md). It was shown only in the simulator.

**Symptom.** A replay returned 12 events. They expired, their ids were used again, and the replay returned those 12 events too.

**Cause.** [The replay's check](bug-id-twice-in-one-replay.md) selects events by their timestamps, and made two wrong assumptions.

- A reused id's timestamp is at most the window and 250 ms below the time of its expiry. A leader whose clock had stopped assigned a lower one. It did compare the
  original's age with the story's shortest retention, which does not help if the retention has changed, or if another id's check has logged the expiry.
- No retention is shortened while a range is open for under 250 ms. That needed no faulty clock.

**Fix.** A coordinator's confirmation of an expiry has its time. A leader defers the story's new events while its clock is over 250 ms behind that time,
and the shards of a split story pass it on in their registrations. A replay now checks every range that stays open for over 25 ms.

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

## Open

A replay of a story without a retention is unchecked if its range is due to close within 25 ms, as with the default end and window. It has an id twice if `set-retention` and the
reuse both happen before that range closes. A leader's lag of up to 250 ms extends that interval.
`LaggingClockTest.KnownIssueReplayHasAnIdTwiceIfTheRetentionIsShortenedJustBeforeItsRangeCloses` is expected to fail.

| Rejected option, not built | Reason |
|---|---|
| Check every replay | Each would hash its ids and hold megabytes outside the read budget |
| Delay a reuse for 500 ms after `set-retention` | A supplied timestamp would leave its acceptance window meanwhile, which is likelier than the bug |
