# Few shards, on fast machines

**Problem.** On 80 two-core keepers at 1.2 M events/s, release 0.2.0 handed off 956 shards in 44 s and gave the hot story 45. It acted
on one or two reports of the event loop's utilization. It saw neither the machine, whose network takes three quarters of its CPU time,
nor the time that the host steals.

**Decision.** [The coordinator's page](../docs/internals/coordinator.md#measuring-load) has the rules. They were developed against
`tests/unit/coordinator/modeled_cluster.cc`, which runs the real planners in a closed loop, and then corrected by a run at full size.

## The first version, and what the real cluster showed

In the model, the first version made 12 handoffs a minute. At full size it made 130, and 68 at normal load. The model had been wrong.

| Guess | Measured at full size | Change |
|---|---|---|
| A machine's CPU time is proportional to its work | Keepers used 0.9 cores at 1,000 requests/s and 1.15 at 10,800. At the peak, every leader used 1.24-1.41 cores, for 7,000 to 59,000 events/s. Stories of 4,000 events/s were split | Costs come from the event loop's time, which went from 0.28 to 0.72. The writers' backlog shows who cannot keep up |
| A machine that loses 0.16 cores should not lead | 20 keepers stopped leading, and the other 60 were saturated | 0.25 cores, and at most an eighth of the keepers |
| A less busy keeper has room | Shards moved between keepers at utilizations around 1.0 | No move to a saturated keeper |
| Four rising samples are a ramp | The recovery from a pause of the id owner took the hot story to 32 shards | Only a first split uses the growth, and requests that store nothing are not scaled up |
| The id owner can stay where the story began | That machine lost 0.3 cores, and its loop was 95% busy | A starting story's owner gets the best keeper, and a reserve |

That version also never reported the commit latency, which no unit test noticed. Stopping one of 8 local keepers for 20-70 ms at a time
showed it. Such a process has no stolen time, and its commits took only 12-25 ms, so the delay of its timers, about 30 ms, now counts too. It then
lost its partition after 5 s. The worst freeze in that second was 135-152 ms, like that of the stalls themselves. The p99 time-to-final stayed near 65 ms,
probably because readers still used that keeper's replicas.

## The second run at full size

Other levers changed too, so only the counts of handoffs and shards belong to the balancer. No append failed. The hot story got 14 shards, and all leaders but one
lost at most 0.19 cores to their hosts. There were 16 handoffs a minute at normal load, 40 in the steady peak, and 8 or 9 after each failure of a keeper.

- The hot story's growth was measured as 12,600 events/s per second, a third of the truth, so its first split made 6 shards and three more rounds followed.
  The growth is now the median rise and not the second lowest. During a ramp, a story with at most 8 shards is split again earlier, and as a whole.
  A third run, without these changes, measured the same growth, so the forecast for a starting story also went from 3 s to 4 s.
  Splitting early at any shard count doubled 13 shards to 25 in the model.
- About half of the steady handoffs were not planned moves. They came a minute after the load's start had split stories too far, which fits joins. A busy
  cluster now postpones joins.

With these changes, 20 seeds of the model had at most 13 steady handoffs a minute and 19 shards of the hot story. The margin is small: with a
forecast of 2.5 s, one seed had 22 handoffs. The test suite runs seeds 1 to 4.

On one 32-core machine with 12 keepers, a ramp to 200,000 events/s in 2 s took one split into 12 shards, before and after these rules were introduced (three runs each).
That handoff stopped appends for 25-46 ms.

## What each rule gains

These are figures of the corrected **model** with the rules of the second run, not of machines: the median and the worst of 20 seeds. The ramp covers the 8 s from a campaign's
start, and the steady minute begins 15 s after its end. An event is delayed if its leader is saturated.

| Variant | Ramp: handoffs | Ramp: longest delay, s | Steady: handoffs | Steady: delayed events, % | Hot story's shards |
|---|---|---|---|---|---|
| All rules | 64, 75 | 0.8, 1.6 | 5, 12 | 0.4, 1.4 | 17, 19 |
| No averaging of reports | 87, 126 | 0.7, 1.7 | 19, 46 | 0.6, 1.6 | 19, 21 |
| No delay before a move | 114, 136 | 0.9, 3.2 | 13, 45 | 0.6, 3.5 | 18, 21 |
| A limit that ignores the mean | 116, 135 | 0.6, 2.0 | 29, 56 | 0.3, 1.3 | 21, 27 |
| No forecast of growth | 76, 97 | 2.8, 5.2 | 3, 11 | 0.5, 2.5 | 18, 22 |
| No backlog term | 58, 72 | 2.0, 2.8 | 8, 19 | 0.8, 3.9 | 17, 21 |
| No correction for batching | 52, 66 | 1.1, 1.9 | 5, 17 | 0.6, 1.7 | 18, 20 |
| No slow keepers | 62, 74 | 0.8, 1.6 | 6, 28 | 0.8, 1.3 | 17, 21 |
| No rate limit | 64, 75 | 0.8, 1.6 | 5, 13 | 0.4, 1.4 | 17, 19 |

Without the rule for slow keepers, they also led 0.5% of the events instead of none. The rate limit gains nothing in the model. It stays as a bound, because
real reports were noisier than modeled ones. A keeper's failure caused 4 handoffs, and at most 16; twice the peak load caused at most 7 a minute once it was steady.

A story is no longer reported as unsplittable by its writers. Its leader counts how evenly 64 hashed counters of writers are used, which
also covers two or three busy writers.

## Stolen time

On 9 keepers, 4 shards moved in 20 s of steady load, mostly because stolen time, which counts twice, came and went. A move is now free
of the rate limit only if the keeper's excess is urgent without it. A slow keeper also stays slow while it still loses half as much time,
where it used to take its partition back after two minutes. In 24 seeds of the model, the most handoffs in a steady minute fell from 13 to 8.

| Rejected change | Result |
|---|---|
| A keeper stops being slow after 20 s, since one was marked for the first accesses to its memory | On saturated machines, the mark moved between keepers three times in 90 s, and each move overloaded a follower. p99 was 900 ms |
| Growth counts only above the earlier mean rate, since a recovery from a stall had once split a story into 7 shards | 3 of 24 seeds of the model failed, with delays of up to 7 s |

## Early splits and joins at full size

| Observation in one run | Change |
|---|---|
| The hot story was split at 3,400 events/s, when its measured growth was a third of the truth. Its 7 shards saturated 4 s later, with a p99 of 980 ms. At the load's start, stories of 3,000 events/s got up to 7 shards | No split below a cost of 0.24, and the longer forecast for a story of up to a second |
| A move of one hot shard delayed that story's second split by a second. Later ones raised its p99 from 100 to about 200 ms for a second | A shard of a split story leaves only a slow or urgently overloaded keeper |
| 33 of 55 handoffs in the steady minute were joins, because cheaper appends no longer counted as a busy cluster | A lower limit for that |

In 24 seeds of the model, the worst steady minute then had 5 handoffs. One seed had 2.2% of its events delayed, against at most 1.7% before.

## The id owner

Every append with a caller-chosen id waits for the story's id owner. In a large story, that shard therefore gets almost no writers, and its
keeper gets fewer other shards. It stays in its partition, because a move would copy its registrations. If that keeper is overloaded, even
[its small neighbors move](bugs/paused-id-owner-slows-hot-story.md).

## The ramp is quadratic

The measured growth had never been a third of the truth. The writers move to the hot story one by one while their rates rise, so its rate grows with the
square of the time. Each row is one ramp to 200,000 events/s on 18 keepers.

| Rules | Hot story's shards | Its p99 in the ramp, ms | Observation |
|---|---|---|---|
| Those above | 9 | 80 | |
| The same | 8, 15 | 87 | The second split came at full load, with a p99 of 299 ms. A story of 4,000 events/s got 10 shards |
| A forecast to the end of a ramp of 6 s, and none below 10,000 events/s of 1 KiB | 6, 12 | 156 | The growth was measured at 60% of the truth |
| Also a later first split, and an earlier second one | 2, 3, 6, 10 | 827 | Noise made one report show no growth, so the urgently overloaded keeper halved the story |
| **Also a smoothed growth with hysteresis** | 11 | 188 | The load hosts were themselves 45 ms late at p99. No other story was split |

In the model, a story of 15,000 events/s then overloaded a keeper indefinitely: it fitted nowhere else, and was too small for a first split. A backlog now halves that
limit. Two of 24 seeds have more than 2% of their steady events delayed, at most 3.3%.
