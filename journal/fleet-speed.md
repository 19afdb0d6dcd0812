# Speed of the fleet shape

**Problem.** With 6,000 writers of single events, the peak was 307,000-325,000 events/s, and at 300,000 p99 was about 1 s.

Figures are single runs on a 32-core virtual machine. Most comparisons switch one value every 3-4 s inside one run, through
shared memory. The hypervisor withheld 0-4 cores, depending on the run, so compare within a row only.

## Budget

CPU time per event in µs, from `perf record` at 258,000 events/s, before any change:

| Threads | Total | User space | Sends | Receives | `epoll_wait` |
|---|---|---|---|---|---|
| Keeper loops | 34.9 | 15.2 | 12.8 | 2.9 | 1.6 |
| Client library and load generator | 33.3 | 17.4 | 10.6 | 2.6 | 1.5 |
| Mergers | 8.7 | 5.9 | 0.2 | 0.4 | 0.1 |
| WAL writers | 3.0 | 0.1 | | | |

The sum, 80 µs, caps 32 cores at 400,000 events/s. An event takes 2.5 TCP segments at the peak: its request, its reply, and
0.5 for pages, replication and pure ACKs together. `timerfd_settime` takes 0.3 µs, and `epoll_ctl` is not visible. No
user-space function exceeds 1.3 µs; generating an event takes 0.5. The profile is flat because it is cache misses: a
connection is used every 20 ms, and by then its sockets and objects have left the caches. A lookup in a tiny map cost 0.7 µs.

## Changes

| Change | Without | With |
|---|---|---|
| Pace merger builds. Stories that start together were all merged at once, every 5 s | 200,000/s on tmpfs: ack p99 of 5 ms in most seconds, 157 ms in a burst | 300,000/s on tmpfs, with the next two rows: 11-16 ms in every second |
| At most 64 client connections per iteration, then the replication connections | Peak 307,000-316,000/s | 340,000-347,000/s |
| Poll interval of 300 µs in the load generator | 40 µs per event there | 36 |
| Both poll intervals at 700 µs; they now double to 600 under high load | Keeper 37.7 µs, load 32.7 | 36.2, 29.6, at no higher p99 |
| A core for each keeper and load process (`--pin`), at 300,000/s | Ack p99 48-59 ms | 32-48 ms |
| The same, at the peak | 347,000/s with 14 keepers; 349,000 with 20, uncompressed | 430,000/s with 16 |
| A 100 µs time slice for the WAL thread, which shares that core | Runnable but waiting for 8 µs per event; ack p99 41-49 ms | 2 µs; 32-48 ms |
| LZ4 in the leader by default. It costs 3 µs per event | Peak 316,000/s, at 1,270 MiB/s of disk writes | 415,000/s, at 890 MiB/s |
| Segment files and archive objects go to the disk in 256 KiB parts | WAL sync p99 24-27 ms, weighted by duration | 13-19 ms |
| Small entries wait up to 6 ms while appends keep arriving; 1,800 events/s per keeper | Keeper 282 µs per event, ack p99 4-7 ms | 200 µs, 8-9 ms |
| Re-enable delayed ACKs after a pause; same load | 5.06 segments per event | 4.70 |
| Prefetch a connection's state during `recv` | Keeper 33.4 µs, load 27.7 | 29.5-32.1, 24.8-26.4 |
| Prefetch the allocator's next free block | 33.8, 27.8 | 32.1-33.5, 26.4-27.3 |
| Cancel an idle sender's progress timer | | No measurable gain; it saves an idle client one wakeup |
| Release TLS record buffers between messages | | Not measured by itself; it saves 34 KiB per connection |

The two prefetch rows are close to the drift between phases, about 1.5 µs.

Pinning matters because of the guest's scheduler. With 36 busy threads, 7 cores were idle while the keepers waited in run
queues for 10 µs per event and the load threads for 17. Valkey went from 187,000 to 194,000 events/s with 10 cores reserved for
its load, and reached 161,000 with 32 shards and 8 such cores.

## What failed

- *Fewer pages.* A page interval of 20 or 40 ms instead of 10 saved at most 1 µs on each side. So pushed pages, which
  would remove only the requests, were not built.
- *Two or four small requests in flight per writer,* so that no event waits for its predecessor: 1-2 µs more on each side,
  and a longer tail.
- *CUBIC instead of BBR; LZ4 acceleration 8; 32 connections per iteration; 1 or 1.5 ms between WAL syncs:* no visible gain.
- *A batch interval of 3 or 4 ms, and pages of 256 KiB for mergers:* within the noise.
- *The guess that a rate limit of the disk causes 100 ms stalls.* A direct test reached 12,000-15,000 syncs/s with a p99 of 1 ms.

## What limits it now

- **Latency: the shared disk.** At 300,000 events/s, p99 is 12 ms to the acknowledgement and 37 ms to final on tmpfs, against 30
  and 61 ms on the disk. Sixteen WALs sync on one virtual device, and the median sync took 3-5 ms in a run in which 1-4 cores
  were withheld. The worst story's p99 was twice the overall one in three runs, one of them on tmpfs; that is unexplained.
- **CPU: one TCP exchange per event.** It costs the keeper about 17 µs in the kernel, half of the 33 µs that the target allows
  for all roles. Datagrams or a relay on each host could remove that; neither was built.
- **TLS** adds 8-14 µs to a keeper's 40-48. AES-GCM is 2.5 µs of that, and the rest is spread over OpenSSL's record layer.
