# Slow and long links

**Problem.** About 100 fixed timeouts took a transfer that made progress for silence. Readers that shared a link failed while their replies arrived. With 20 Mbit/s between
servers, 40 events of 1 MB caused 47 new epochs, and three had no result after 120 s.

## One rule in the RPC layer

| Option | Result |
|---|---|
| Scale each timeout by the message's size | Not built. A small call waits behind a large one, and a link's share is unknown |
| Restart a timeout with each byte of the connection | Not built. A request that the server never answers would wait for as long as other replies flow |
| The server sends progress frames | Not built. They would queue behind the same replies |
| Restart it, but ping the server once it has passed | **Chosen.** The ping's reply follows all earlier ones, so it proves the silence. It costs nothing until a call is overdue |

An upload's progress is the socket's count of unacknowledged bytes, sampled every 50 ms while over 14 KiB are unanswered. That replaced the writer's own check.
The round trip is the kernel's, and counts only above 10 ms, so that nothing changes on a fast network.

**Hedges** use the same measure, but ignore small replies: a follower of a paused leader would otherwise wait from the last reply of any partition. Never hedging a transfer
would leave a reader with a server whose own link is slow. So a client hedges one slow transfer in eight calls, and two more after each hedge that was fast.

**A wrong guess.** A probe of 400 ms was expected to outlast any gap between acknowledgements. With packets of 64 KiB at 1 Mbit/s it did not, and the writer sent its event twice.
A request that waits behind a slow upload now tolerates gaps of 1 s.

The etcd client has the same rule for each of its connections, and S3 requests time out only without progress. A merger reports a read as queued while it downloads
slowly from a peer or the archive.

## Replication

The RPC rule alone left the 47 epochs. A carry-over had 2 s for several megabytes, a saturated claimant answered probes later than their 20 ms, and a follower
needed 750 KB/s in every 20 ms to see progress.

| Option | Result |
|---|---|
| Any byte from the leader is progress | Not built. A leader with 1 Mbit/s would stay, although its followers have fast links |
| The leader judges its own link | Not built. Its answer waits in the queue that it describes |
| Each keeper extends the failover's timeouts by the delay that it observes | **Chosen**, as for slow disks. It counts requests that take over 40 ms at 200 KB/s or more, and the round trip to the nearest peer |

A pause of a leader is then noticed up to 800 ms later, for 10 s after such a request. A saturated leader can still hand over once to an idle follower, as one with a slow link does.

**The return of a slow leader.** One of the 400 schedules of `LowBandwidthLeader` froze for 510 ms. The keeper's link filled during its takeover, and the followers waited 200 ms after its fence
and again after its first entry. A keeper that was recently slow now says so, and gets 50 ms the second time. That schedule is then within the limit of 300 ms.

## Merges

A build read for 2 s, and a built range was dropped after waiting 30 s for an earlier one. On slow links the later builds took the first one's bandwidth, and were then dropped.
In the first fix, a story started no later range while a built one had waited for 5 s, a single range was read for 8 s, and the builds' timeout doubled when it was exceeded.
In the simulator, three mergers with 20 Mbit/s then merged 120 MB in 114 s, or in 164 s with round trips of 300 ms. One link would carry those bytes in 48 s, so builds still wasted over half of it.

That time depends on the schedule. `ALargeBacklogIsMergedOverTheMergersLinks` allows 212 s with 20 Mbit/s and 300 ms. These are its seeds 1 to 12:

| Variant | Seconds | Seed 1, the test's | Above the limit |
|---|---|---|---|
| Before the [story set](story-set.md) and the keepers' watch of the nodes, which changed every schedule | 136-215 | 140 | 1 |
| With them | 140-310 | 226 | 2 |
| And a builds' timeout of 160 s | 130-217 | 215 | 2 |
| And a timeout that grows fourfold | 137-235 | 201 | 2 |
| And built ranges that wait 300 s for publication | 124-374 | 316 | 2 |
| And both the 160 s and the 300 s | 122-219 | 189 | 1 |

The guess that repeated builds explain the slow schedules was wrong: with both long timeouts, no build times out, and seeds 1 and 8 stay slow. No variant was kept.

**The causes** appeared in a trace of large frames and of the owner's plan. In one schedule of 371 s, the mergers received 1,196 MB of pages and built and copied 631 MB, for 120 MB of events.

1. Polls and reports waited behind pages and file parts on the same connections. After 4 s without a report the owner forgot the story, with all of its builds, and began again.
2. A read that was cut at 8 s discarded its prefetched pages. Its rest started only after its copy, so the later ranges passed their 30 s and were built again.
3. Builds that advanced timed out, and 35 s without a trim started a second owner, which repeated all builds.
4. Each `GetWatermarksRequest` made the owner read the first unmerged event of 1 MB, with prefetches and hedges: about 60 MB in a minute.

| Cumulative change | Seeds | Seconds | Pages, MB | Copies, MB |
|---|---|---|---|---|
| The poller has its own connections | 6 | 130-193 | 353-507 | 158-228 |
| And a builds' timeout of 60 s | 6 | 135-174 | 350-465 | 153-203 |
| And reads of 30 s, with a timeout of 80 s | 6 | 66-117 | 211-468 | 120-254 |
| **Chosen:** those connections; a read's deadline and the stall timeout grow by 2 s per MiB; a slow builder is probed instead of timed out; a probe that found a large event is cached for 15 s | 18 | 45-57 | 161-167 | 120 |

Reads of 16 s took 86-229 s. Two builds at a time for each merger, with reads of 30 s, took 66-138 s. The parts of the last step were measured only together.
Each link must carry 80 MB, which takes 32 s. The remaining 40 MB of pages were not attributed; hedges and probes are the candidates.
The cost is that an owner that stalls silently with a large backlog gets its standby up to 32 s later.

**One slow merger among fast ones** had depended on the timeout of 20 s. So a build is now given to another merger after 8 times the duration of a large one, and 20 s at least. Seconds, for 6 seeds:

| Slow link | Timeout of 20 s | Probes alone | Probes and that rule |
|---|---|---|---|
| One merger, 6 Mbit/s | 17-500 | 101-200 | 26-188 |
| One merger, 2 Mbit/s | 48-319 | 124-742 | 26-192 |
| All three, 20 Mbit/s | | 45-51 | 45-51 |

**Remaining waste**, from one seed with probes alone: 360 MB at 20 Mbit/s take 722 s, and 120 MB at 10 Mbit/s take 194 s, because built ranges are dropped after 30 s. Neither ended within 1,500 s before.
120 MB at 5 Mbit/s still do not.

## Jumbo frames

An echo of 9,216 bytes for every keeper, paused after a slow one, made 8 of 400 schedules of `LowBandwidthLeader` freeze for 303 to 350 ms. The first echo on the slow link
sufficed. The echo now has the size of the host's MTU, since no other host can send a larger packet.

## Figures

Real processes on a busy machine, one run each. The changes were measured only together, apart from the RPC rule.

| Load | RPC rule alone | All changes |
|---|---|---|
| 8 readers of 13 MiB share 100 Mbit/s | All complete in 12.3 s; 118 MiB received | |
| 40 events of 1 MB, 4 keepers and 3 mergers with 20 Mbit/s each | 47 epochs; 3 events timed out after 120 s | No epoch; 10.2 s |
| The same, with 2% of the large packets lost | | No epoch; 10.5 s |
| 240 such events at 200 Mbit/s | Two handovers; 15.3 s | Two handovers; 11.1 s |
| 64 readers of 13 MiB share 1 Gbit/s | | All complete; 940 MiB received |
| 16 such readers share 20 Mbit/s | | All complete in 100 s; 229 MiB received |
| 4 readers of 12 MB, with a timeout of 3 s, from a MinIO behind 20 Mbit/s | | All complete in 28 s |

## Not covered

- A relay does not pass on the progress of its own call, so a client's probe cannot see it.
- An append's deadline is absolute, because the keeper enforces it.
- A proxy acknowledges an upload before the server has it.
- Real round trips of 300 ms between servers ran only in the simulator, and no slow link was tried with TLS.
