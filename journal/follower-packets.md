# The packets of followers, and catching up

Each table has three alternating runs. The first two are from an otherwise idle machine of 32 cores. The third and the replays
shared their machine with other work, at a load average near 60.

## Many quiet stories

The lab's reader follows 22 stories in 19 partitions. With 16 shards a session used one watch per partition, which then had
about one shard and saved nothing, while each event cost three requests and a second round trip. After the narrow window, every
caught-up shard counted as idle, so even a hot story of 16 shards went through watches: 460 a second on the median keeper at
full size.

A watch now starts at 8 shards of one partition. Below that, idle polls of one partition wait for the same time and share a
packet. Idle progress is rounded to 80 ms, because 85 ms became 100 ms or more under a 20 ms tick. Follows and watches start at
the leader.

| 8 keepers, 90 readers, 2,000 stories, 30,000 events/s | Before | After |
|---|---|---|
| Read and watch requests per keeper and second | 4,420-4,470 | 4,870-4,930 |
| Socket sends per keeper and second, less append requests | 4,190-4,230 | 3,130-3,160 |
| Keepers' µs per event | 89-96 | 78-83 |
| p99 time-to-final | 23 ms | 18-19 ms |
| Worst freeze | 106-107 ms | 87-89 ms |

Idle progress alone takes 1,125 packets a second here, and would take 2,700 with 900 readers and 20,000 stories. That floor
remains as long as idle stories advance every 100 ms and are placed without regard to their readers.

[Pushed feeds](pushed-feeds.md) later replaced both protocols.

**Not built: one long poll that carries the pages of all shards of a partition.** It would leave one follow protocol instead of
two. But at the target size it turns 22 polls into 19, and a follow of thousands of stories would have to list every position
in every request, or keep state on the keeper.

## Filtered followers of a split story

Each needs the closed time of every shard, so 100 followers took 100 pages per shard and commit. An empty page also led to an idle
poll, which the next event of another shard replaced. A busy follow now asks for the next commit at once, and a crowded replica
announces a page interval, which the follow applies to the same times on all shards. The old `shard_pages_per_second` counted the
waiting readers when a request arrived, which is just after a commit has released them all.

| 8 shards on 8 keepers, 60,000 events/s, 100 filtered followers | A page per commit | Paced |
|---|---|---|
| Read requests per keeper and second | 16,700-18,500 | 2,820-2,830 |
| Cores per keeper | 0.53-0.57 | 0.42-0.43 |
| The keepers' mean tick | 18-20 ms | 10 ms |
| Unfiltered follower: median, p99 | 26-28, 45-46 ms | 17, 25 ms |
| Filtered followers: median, p99 | 32-35, 50-52 ms | 39-40, 60-61 ms |

At full size, the median keeper's read and watch requests fell from 1,670 to 1,030 a second, and the busiest keeper's reads from
4,370 to 2,270. That is one run each, with other changes in between.

The first version paced a follow after any event, which delayed a lone event by up to an interval. It now takes two pages with
events in short succession.

## A follower that has fallen behind

At full size, the hot story's unfiltered followers stayed 8 s behind, at the trim point. The guess was that decoding is too slow.
A profile gave 4.3 µs per event, nearly half of it in zstd, and no cheap gain above 10%. The byte counts showed the real cause:
a follower received 80 MiB/s, although the mergers sent it nearly all events in 43 MB/s. The rest were pages from keepers:

- It filled its buffers from all shards while it read from the mergers, and each rise of the trim point discarded them.
- The pages of 18 shards each grew to 4 MiB, which exceeds the budget of 64 MiB, so it evicted them.
- It hedged after 100 ms, even if its own decoding had caused the delay.

All three are fixed, and the backlog was read from a follower replica. These changes were measured only together.

| 16 shards, 120,000 events/s, a follower on one shared core, paused for 9 s | Before | After |
|---|---|---|
| Lag at the end of the run, 15 s after the pause | 1.3, 2.9, 15.3 s | 0.2, 0.1, 0.8 s |
| The follower's CPU time | 14.7, 11.9, 13.1 s | 7.5, 8.3, 8.3 s |
| Bytes read from keepers, including the merger's 0.8 GB | 3.7, 2.7, 2.7 GB | 2.3, 2.0, 1.7 GB |

In the next full-size run, no follower needed the mergers, and two of three kept up. The third stayed 1.2-2.2 s behind with CPU
to spare, probably because one shard's replica was slow. A follow with a backlog now leaves any replica that sends at less than
twice the rate of the appends, and the shard that the others wait for gets pages of twice the size.

## Replays

Eight alternating replays of 20 stories, with the client before and after these changes, had medians of 0.51 and 0.52 million
events/s from the keepers, and 0.65 and 0.63 from the mergers. Single runs spread by 20%.
