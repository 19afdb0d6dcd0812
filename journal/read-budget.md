# One read budget per process

**Problem.** Each read had 64 MiB and 128 concurrent requests of its own, and one thread served all of HTTP. All figures are single runs of
`bench/run_many_readers.py`, with data in memory-backed files, on 32 cores at load averages of 40 to 100. The chronicle has 500 stories.

| 100 reads over HTTP | 3ddcf28 | With the budget and the read thread |
|---|---|---|
| Stalling replays of 50 MB: 503 responses; the coordinator's peak | Yes, after 10 s in the mergers' queues; 2,670 MiB | None; 745 MiB |
| The same: p99 of other appends | 80 ms | 5.4 ms |
| Follows: median and p99 of other appends | 142, 291 ms | 0.5, 5.8 ms |

## Options

- **Equal shares** need no queue. But 900 reads of 500 stories would get pages of 2 KiB, and a merger decodes a block for each.
- **Admitting a few reads at a time** keeps pages large. But a small read would wait behind large ones, and a program that advances many
  reads in lockstep would deadlock.
- **Grants**, the only option that was built, queue only wide reads that have a backlog, and take the memory back from a stalled consumer.
  The cost is fetching discarded pages again, which is probably why the stalling replays below take twice as long.

## Results

| 900 reads; a replay has 20 MB from the archive | Seconds | Peak of the reading process, MiB | p99 of other appends, ms: before; during |
|---|---|---|---|
| HTTP replays | 111 | 1,794 | 4.1; 4.2 |
| HTTP replays that stall for 10 s | 220 | 2,565 | 3.9; 5.2 |
| Native replays | 122 | 1,678 | 1.8; 4.1 |
| HTTP follows, until all have started; two runs | 16, 17 | 1,240 | 3.9, 1.9; 9.2, 7.1 |
| Native follows | 29 | 1,192 | 2.5; 3.8 |

No read failed, and no keeper or merger exceeded 100 MiB. The idle p99 is scheduling noise of the busy machine; every median stayed at
0.5-0.8 ms. Each pair of a read and a story takes 2.7 KB outside the budget, which is 1.2 GB of each peak.

HTTP follows miss the goal of at most twice the p99. One event makes the HTTP thread send 900 chunks, which takes about 12 ms. While
events flowed, the p99 was about 16 ms, and 11 ms with a pause of 50 µs after every eight chunks. Sending from the read thread would avoid
this, but a TLS connection cannot move between event loops.

| Two HTTP reads | 5,000 stories | 50,000 stories |
|---|---|---|
| Replay of two events per story | 0.69 s, 98 MiB | 10.4 s, 566 MiB |
| Start of a follow | 0.25 s, 70 MiB | 3.0 s, 397 MiB |

## What failed

The first version computed a read's share of the requests at the end of its update. Reads that started together all saw an idle process,
filled the keepers' queues, and 143 of 900 timed out. The share is now computed at the start, and halves when a server is overloaded.

A read that started its registry at the cached time did not count the registry as closed through it. With a leaderless replica,
`complete_through` could then end below events that had been returned as final. Some hundred seeds passed, and a larger run found it in five.
