# What the fixes of 0.4.0 cost on the data path

01fac01 (0.3.0) and 00c9f1c alternated three times on an otherwise idle 32-core AMD EPYC virtual machine.
The only intended cost is the [second fsync](bugs/log-end-evidence.md) for each batch of a log.

```sh
K='--keepers 14 --processes 15 --follower-processes 1'
bench/run_scenarios.py \
  'baseline --writers 250 --warmup 4s --duration 7s --set tiers.archive_after=2s --set tiers.archive_grace=2s' \
  'baseline --rate 200 --writers 1 --readers 1 --stories 1 --duration 5s' "fleet --rate 150000 --duration 10s $K" \
  'bulk --warmup 3s --duration 5s' "fleet --rate 150000 --duration 12s $K --fault kill --fault-after-seconds 14"
```

| Thousand events per server CPU-second | 01fac01 | 00c9f1c |
|---|---|---|
| 50,000 events/s | 27, 28, 29 | 27, 27, 27 |
| 150,000 events/s | 18, 18, 18 | 18, 17, 17 |
| Batching writers | 54, 110, 102 | 87, 95, 93 |

A lone append pays the fsync in full, about 0.8 ms at p99. Under load, the latencies of the two versions overlap. The median peak rate fell by 7%,
which is within the range of 01fac01 only because of its slow first run. Claims, spools and reads of stories with a retention were not measured.

## With commit marks

The same commands compared 01fac01 with 56ff693, whose leaders also write a commit mark to etcd every 10 s. The table in Performance has these runs.

| Thousand events per server CPU-second | 01fac01 | 56ff693 |
|---|---|---|
| 50,000 events/s | 26, 25, 28 | 25, 25, 23 |
| 150,000 events/s | 16, 17, 18 | 17, 17, 17 |
| Batching writers | 49, 93, 97 | 84, 97, 92 |

The median peak rate was 1% lower this time, so the earlier 7% (1,251 against 1,159 thousand events/s) may be noise.

## With the fixes of spools and of the clock

The same commands compared 01fac01 with 1e84433, on a host with other load. The host measured 8% more CPU time for the whole run.

| Figure | 01fac01 | 1e84433 |
|---|---|---|
| A lone append's p99, ms | 2.0, 1.8, 2.6 | 2.7, 2.7, 3.6 |
| Thousand events per server CPU-second at 50,000 events/s | 25, 28, 22 | 25, 27, 21 |
| The same at 150,000 events/s, with a killed keeper | 19, 20, 17 | 18, 17, 17 |
