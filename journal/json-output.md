# JSON output of replays

**Problem.** The command line and HTTP replayed 0.36 to 0.72 million events/s as JSON Lines, and C++ 2.9 million. The goal is 1.5 million, which is 2 GB/s of text.
One thread formatted the events. In the command line, it also waited for each batch and wrote it. In HTTP, a read had one chunk of 128 KiB at a time,
which went from the read thread to the service's and back before the next was read.

## Escaping

An event of `storylog bench` has 88 quotes in 1 KB. These are single runs of one function on a busy machine, whose repetitions differed by up to 1.7 times.

| Option | ns per payload | Outcome |
|---|---|---|
| Eight bytes a step, restarting after each escape | 630-690 | Each step waits for the previous one |
| Locate a block's escapes with vector comparisons, then shift its remainder for each; 64 bytes | 330-560 | **Chosen.** It needs no instruction beyond the baseline. A short string takes 20-26 ns instead of 11-17 |
| The same with 32 bytes | 480 | More mispredicted loop ends |
| A byte shuffle from a table, without branches | 260 | Needs SSSE3, so a second code path and a check of the CPU |

In a whole replay, escaping alone lowered the CPU time of the client's and the formatting thread by only 7%. The payloads come from the decompressing threads'
caches, which a microbenchmark hides. So the stages had to run in parallel.

## Threads

- The command line reads and formats up to four batches on other threads, while the main one writes. That replaced the prefetching of `archive replay`.
- HTTP formats large batches on three threads. At most eight reads at a time may request 12 chunks, so stalled clients hold at most about 18 MB more than before.

`bench/run json-replay --seconds 6 --repeats 2` on an idle 32-core machine, three alternating runs, 600,000 merged events of 1 KB. Thousands of events/s,
including the start of the process:

| Interface | 0.4.0 | With both changes |
|---|---|---|
| Command line to `/dev/null` | 723, 685; 568, 696; 678, 711 | 1,376, 1,292; 1,190, 1,225; 1,229, 1,187 |
| Command line into a pipe | 338, 331; 356, 340; 322, 383 | 411, 471; 720, 897; 522, 918 |
| HTTP with curl | 358, 362; 357, 365; 376, 382 | 854, 1,248; 855, 1,044; 866, 1,137 |

The goal is not met. The second column also has the release's other changes to reads, and its events are 47 bytes longer with `occurred_at`.

## Untried then

- A pipe has 64 KiB, so writer and reader wake each other every 50 events. `F_SETPIPE_SZ` would allow 1 MiB.
- A replay lasts only 0.5 s, and HTTP's first one was slower in every run, so the start and cold memory count. No stage was profiled on the idle machine.
- HTTP polls a full socket every 500 µs, in which a fast client could take 1 MB.

## The second attempt

The same command on other idle machines, with four repetitions in each run. Cells are thousands of events/s.

| Variant | Command line to `/dev/null` | Into a pipe | HTTP |
|---|---|---|---|
| Before | 1,174-1,260 | 359-873 | 991-1,231 |
| 8 pending batches, and timestamps that are not searched for escapes; HTTP with 6 threads | 1,401-1,775 | 369-450 | 807-925 |
| That with a pipe of 1 MiB; HTTP with 24 chunks and polls every 100 µs | 1,443-1,681 | 1,104-1,254 | 815-1,171 |
| **The command line's changes, and a faster interleaving; HTTP as before** | 1,465-1,661 | 1,077-1,283 | 971-1,303 |
| HTTP with chunks of 256 KiB, 4 threads and polls every 100 µs | | | 1,104-1,302 |
| HTTP with 8 chunks of 512 KiB | | | 1,095-1,280 |

HTTP stays as it was: larger chunks gain about a tenth, which is within the spread, and each stalled client would hold more memory. In a profile on a busy machine, its nine threads took 0.3-0.4 µs an event
each, so none limits it below 2.5 million events/s. The rest is waiting between the stages, which was not located.

**The interleaving had regressed with `occurred_at`.** The compiler built each `Event` and `EventView` on the stack, and then copied it with 16-byte loads, which stall on the one-byte store
of the `std::optional` before them. Every reader and merger runs that loop.

| `interleave_events` in a replay from the mergers, two profiles each on a busy machine | ns an event |
|---|---|
| Before | 223, 225 |
| The fields are written in place | 162, 156 |
| Headers are also prefetched in pages from mergers, whose offsets take 12-15 ns to list | 88, 85 |
