# Why writers drained their backlogs slowly

**Problem.** [At full size](where-the-time-goes.md), a zone's loss froze stories for 1.3 s, but events took up to 10 s, and 18,483 appends failed. The slowest event got 0.5-0.7 s slower in each second.

## What the samples of 0.5.0 show

| Guess | Measurement, after the zone's loss | Verdict |
|---|---|---|
| The readers are behind | The three readers of the hot story had the same p99 within about 10%, and used 0.3-0.7 cores | No |
| The load hosts are starved | Six of the seven hosts with the slowest acknowledgements mostly lost under 0.5 cores. The median host's p99 was 2-5 s too | No |
| Requests wait inside keepers | The leaders' p99 from request to reply was below 1 s on all but one | Not for that long |
| Events wait in their writers | It is what remains. Only a few percent of a host's events were late, so it concerned single writers | Probably. No metric has a writer's window |

Some writers' paths were slow whatever they sent: keepers lost 1.2 of their two cores, and relays took 0.2-2 s at the median. The congestion window takes any such delay for a queue. It halves in each round trip down to 4 KiB, which is
four events, and a writer of 200 events/s then falls behind while the keeper waits. [An earlier fix](slow-machines.md#starved-clients) covered only delays on the way back.

A unit test shows it without any load. When the way to the keeper became 200 ms slower, 841 of the next 1,000 events were pending after 5 s, and 762 were never stored.

## The model

The simulator counts no CPU time, so a temporary change gave each keeper one queue for all writes that it sends or receives, at 100 µs each and 30 µs per KiB. That stands for the machines' tunnel, and is pessimistic, because
replication has no priority in it. Three keepers in three zones had 60 writers of 12 stories and 15 of a split story, each with 200 events of 1 KB a second, and a follower for each story.

| Scenario | Fault |
|---|---|
| Jitter | The connections of the 60 writers stall for 0-380 ms at a time, with gaps of 0-8 ms. Writes cost 50 µs |
| Slow keeper | One keeper's costs double, which saturates it until it hands over |
| Zone | A zone loses power, and etcd's transactions take 400 ms |
| Stall | All keepers pause for 600 ms. This one includes the later change to the choice of relays, without which the resends dominated it |

These are **simulated** times-to-final in ms of the 12 stories, from the fault on, for three seeds. Each row adds one change.

| | Jitter: p99; longest | Slow keeper: p50; p99; longest | Zone: p50; longest | Stall: longest |
|---|---|---|---|---|
| Before | 3,443-3,744; 4,047-4,599 | 55-128; 363-457; 557-625 | 74-81; 1,043-1,397 | 762-821 |
| The window has a floor | **537-540; 622-671** | 66-137; 433-584; 758-977 | 77-126; 1,224-1,435 | 857-927 |
| Two small requests in flight while replies are late | 529-547; 619-659 | 53-73; 410-445; 744-750 | 71-78; 1,212-1,275 | 883-914 |
| A retry carries one request or 32 KiB | The same | 52-74; 359-389; 660-661 | 67-86; 1,212-1,275 | Not run |

- **The floor** is what the writer has lately stored per second without a backlog, up to 256 KiB. The floors add up to one second of a load that the cluster has sustained, for any number of writers. An overload rejection ends
  a floor, and a late window that is still full lowers it by an eighth. A backlog of up to a second now takes one round trip, except its newest batch.
- **Alone, the floor made a saturated keeper slower.** The collapsed window had also reduced the number of requests, which is what such a keeper pays for. The second change does that directly.
- **Retries** resent the whole window after each backoff, and a keeper decompresses a request before it rejects it. The floor would have tripled that. After a longer refusal, the rest of the backlog now needs a second round trip.

**The cost:** where the whole backlog shares one queue with replication, the oldest events commit later. The longest time rose by about 100 ms after the stall, and by 150-230 ms in two of the zone's three seeds. The split story's rose by
70-170 ms in both.

| Rejected | Result, with one or two seeds and the former choice of relays |
|---|---|
| A request only every half of the smoothed latency | The split story took 2.0 s after the stall instead of 1.3, and 960 ms after a pause instead of 620 |
| One small request in flight while replies are late | The best median in some saturated runs, but without a fault the split story's rose from 64-68 to 77-80 ms |
| A fixed floor of 64 KiB or more | Not built. 8,000 slow writers could then have 500 MB in flight |
| Forgetting the lowest latency after some seconds | Not built. In a lasting overload, the tolerated queue would triple each time |

## Real overloads

The window exists for [overloads](flow-control.md), so these were **measured** before and after, with three alternating runs on an idle 32-core AMD EPYC virtual machine and tmpfs. In the first three, three keepers had a core each,
and one story's rate rose over 4-5 s, so that its writers had floors when the overload began. No run of those had a new epoch.

| Load | Figure | Before | After |
|---|---|---|---|
| 900,000 events/s | Thousand events/s stored, in the overload's last five seconds | 236, 441, 402 | 415, 319, 473 |
| | The quiet stories' worst p99 of a second in those, ms | 401, 74, 75 | 98, 83, 71 |
| 300,000 events/s from 6,000 writers | Failed appends; the quiet stories' worst p99 | 29,715; 154 | 26,029; 158 and 12,146; 135 |
| 130,000 events/s through 1 Gbit/s | Thousand events/s, likewise | 100, 97, 93 | 95, 95, 100 |
| | The quiet stories' worst p99, which came as the overload ended | 918, 819, 1,098 | **1,507, 1,737, 1,540** |
| 120,000 events/s, and a leader pauses | p50; p99; longest, ms | 14-16; 227-344; 449-544 | 14-18; 262-283; 465-521 |

Three runs with 6,000 writers ended at the limit of open files. **Goodput does not collapse, but on a link that stays saturated, quiet stories wait about 0.7 s longer.** One machine has no slow path, so it shows no gain.
That kernel cannot delay packets, so the gain is only simulated.

## What stands in the way

- A keeper that is offered more than it can store stays behind whatever its writers do. Only the placement of leaders and shards helps.
- A writer still falls behind if a delay that it does not cause exceeds about a second. Its window then returns to 4 KiB until the delay ends or the leader changes, as
  `KnownIssueWriterWhoseRequestsAreDelayedBySeconds` shows. To one writer, that delay looks like the queue of many others, so only the keeper could tell it which it is.
- The limit of 256 KiB did the same to [a fast writer](bugs/fast-writer-on-a-slower-path.md), and was raised.
