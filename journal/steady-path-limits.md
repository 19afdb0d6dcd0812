# What limits the steady path

**Problem.** [Choosing the tick by utilization](tick-by-utilization.md) left four figures worse than 0.4.0's: appends timed out at 300,000 events/s, the hot
story's first seconds were slow, one keeper stayed at the longest tick at 150,000 events/s, and batching writers had a higher p99.

The figures are from idle 32-core AMD EPYC virtual machines, with the loads of that entry. Each keeper logged its level, utilization and mean commit latency
every 100 ms; commit ecb78f79 has those switches and `bench/run_variants.py`.

## The four regressions

| Figure | Guess | Measured | Change |
|---|---|---|---|
| One keeper at the longest tick | The tick hides its load from the balancer | It had the fewest requests (8,000/s against 17,000) and the highest utilization (0.95 against 0.79). `--pin` gave it core 31, which takes all interrupts of the disk that the 14 keepers share | The benchmark leaves that core to the processes that are not pinned |
| Timeouts at 300,000/s | CPU time | They belong to the load's start. Keepers took 1.5 s to reach the longest tick, and p99 peaked at 2.2 s against 0.64 s. Afterwards, the scaled utilization showed all keepers as saturated, so the busiest kept 55,000 events/s against a mean of 25,000 | An overload replaces the averages, and raises several levels at once. The reported utilization is never scaled up |
| The hot story's start | A later split | 0.4.0 has the same two outcomes: both versions had a p99 of 225-229 ms with a split at 0.9 s, and the newer one 85-93 ms with one at 0.7 s. But the keeper was saturated from 0.6 s, and its writers sent at once until 1.0 s | The selector extrapolates a rising load |
| Batching writers | Unknown | No regression: 238 and 217 ms against 0.4.0's 219 and 438. Both have 48-81 ms until the mergers start to write to the keepers' disk. Mean commits then go from 10 ms to over 100 | None |
