# Baseline

The tag `baseline` is commit `ae7ce327cbe4`, the first in which `storylog bench` appends and reads back complete on a
cluster of separate processes. Later versions are compared with this command:

```sh
make build && bench/run_local.py --rate 50000 --writers 1000 --duration 20s
```

Three runs on a freshly started 32-core AMD EPYC virtual machine; three keepers, two mergers and the load share it and its
one disk. Every answer was verified.

| Run | Ack p50 / p99, ms | Time-to-final p50 / p99, ms | Worst story's p99, ms | Events per server CPU-second |
|---|---|---|---|---|
| 1 | 3.2 / 35.8 | 19.5 / 60.9 | 69.6 | 14,217 |
| 2 | 3.8 / 41.5 | 20.5 / 72.7 | 88.1 | 14,431 |
| 3 | 3.3 / 36.9 | 19.7 / 63.5 | 73.7 | 14,347 |

It misses the 50 ms target. The keepers use 3.2 cores, so their event loops are close to saturation.
