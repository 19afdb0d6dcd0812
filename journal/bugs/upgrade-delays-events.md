# A rolling upgrade delays events by more than 300 ms (open)

**Found by** `bench/run rolling-upgrade --pause-seconds 0 --story-creation-rate 10` on an idle 32-core machine, where all nodes share one disk. No append failed, and no answer was wrong.

| Options | Longest time-to-final before the first restart | In each restart | Restarts above 300 ms |
|---|---|---|---|
| `--rate 50000 --writers 1000`, two runs | 14 and 18 ms | 76 to 459 ms | 3 of 18 |
| `--keepers 8 --mergers 4 --rate 150000 --writers 2000 --readers 300 --stories 300 --threads 12`, one run | 75 ms | 107 to 1,749 ms | 6 of 24 |

Three more runs printed nothing, because the upgrade outlasted their load. They were the slower ones, so the table may be too good. The benchmark now prints its figures in that case.

**What is known.**

- The protocol needs little time. The simulator counts no CPU time, and there 79 of 80 graceful restarts delayed no event by more than 16 ms, with caller-chosen ids, duplicates, split stories
  and mergers that stop together with keepers. One restart during a reshard took 149 ms.
- `status --wait` succeeds before a restarted keeper leads again, which takes 5 s. With one restart a second, three of eight keepers led nothing, and another led three partitions.
  The worst delays came late in a pass over the keepers, which fits an overload by that imbalance. The procedure and the benchmark now wait 10 s. **That is not measured.**
- Even the finalization, which followed the last restart at once, had over 100 ms. A restart's reading and copying of the WAL on the shared disk is an untested second cause.

**Next.** Run the benchmark with its default pause, and the fault `rolling-restart` of `bench/cluster` on separate machines. If the imbalance is the cause, return the
partitions as soon as a keeper has caught up after a graceful stop.
