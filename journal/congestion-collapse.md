# Congestion collapse on saturated disks

**Problem.** The bulk load with incompressible payloads stored 1,100, 12,000 and 282,000 events/s in three runs.

A timeline with disk counters showed 730,000 events/s for 5 s. After about 12 GB, the virtual disk fell from 2,300 to
440 MiB/s, and goodput fell to zero while the disk stayed busy. There were three causes.

1. Mergers synced whole files, so a WAL sync of 1 MB waited 400 ms behind them.
2. No commit arrived within the 200 ms failover timeout, so keepers replaced each other continuously. A leader also handed
   over to equally slow followers: a follower reports its sync delay just after a sync, when it is zero.
3. Writers took the commit latency for queueing in the network, and shrank their windows to 4 KiB.

`SaturatedClusterTest` reproduces the last two, with syncs of 150-500 ms and 500 pending appends.

| Version | Events per 5 s | Errors | New epochs |
|---|---|---|---|
| Before | 0-27 | 955 | 59 |
| Timeouts allow for three of the observer's own recent syncs | 18-28 | 909 | 0 |
| The window also ignores the commit latency that the keeper reports | At least 2,500 | 0 | 0 |

A longer fixed timeout would lengthen every failover. Only a leader that answers the pre-vote gets the allowance.

On the real disk, in its slow phase, with one run for each row but the last, which has four:

| Version | Disk writes, MiB/s | Events/s | Errors | New epochs |
|---|---|---|---|---|
| Before | 390-550 | 0-19,000 | 29,610 | 69 |
| Both changes | 430-580 | 29,000-52,000 | 534 | 0 |
| Mergers also sync every 1 MiB | 250-350 | 49,000-81,000 | 0 | 0 |
| Every 2 MiB, and the window tolerates a second commit latency | 420-840 | 83,000-253,000 | 0 | 0 |

Five copies of 1 KB allow 90,000 events/s at 440 MiB/s. Rates above that mean that the mergers fall behind, which
`keeper.index_bytes` eventually stops. No run was long enough to reach that limit.

**Wrong guesses.** The adaptive commit backlog and go-back-N resends were suspected too. Neither had to change.
