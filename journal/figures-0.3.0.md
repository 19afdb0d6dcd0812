# Figures of 0.3.0, 0.4.0 and the development of 0.5.0

These sections were in the [manual](../docs/performance.md), which now has only the figures of the current version. Its terms apply.
The [comparisons with Valkey](peer-comparison.md) below had a driver that limited it.

## Version 0.3.0 on 248 server cores

The servers ran on 124 two-core virtual machines, and 6,000 writers and 900 readers on 132 more, with clocks 10 ms apart. The load rose
from 300,000 to 1.2 million events/s within 5 s, on 1,000 new stories beside 20,000 others, and stayed there for 200 s. One hot story
took 200,000 events/s and had 3 unfiltered and 100 filtered followers. In this one run, **no append failed and no answer was wrong**
among 253 million events. The latencies are time-to-final.

| Phase | Seconds | p50, ms | p99, ms | Hot story's p99, ms | Longest freeze, ms |
|---|---|---|---|---|---|
| 300,000 events/s | 15 | 25 | 122 | | 338 |
| The rise and the peak | 65 | 63 | 266 | 170 | 676 |
| A keeper of the hot story pauses for 30 s | 40 | 74 | 590 | 803 | 580 |
| A keeper loses power | 20 | 65 | 307 | 168 | 621 |
| A keeper returns with an empty disk | 20 | 64 | 307 | 156 | 708 |
| A merger is killed | 10 | 67 | 283 | 250 | 770 |
| An archive server loses power | 15 | 61 | 295 | 166 | 578 |
| etcd's leader pauses | 18 | 59 | 240 | 150 | 487 |
| Clocks step | 17 | 63 | 332 | 162 | 513 |

The slowest machines set the tail: the hypervisor withheld over half of their CPU time, and their network also uses their cores. A
program that only sends and fsyncs such messages had a p50 of 30 ms and a p99 above 700 ms on them, and a p99 of 64-88 ms on quieter ones.

During the development of 0.5.0, the same load had a p99 of 190-260 ms outside the hot story in three runs, against 112 and 156 ms for 0.4.0 on the same machines.
The [journal](where-the-time-goes.md) shows where the time goes.

## During the development of 0.5.0

The versions alternated on an idle 32-core AMD EPYC virtual machine, which also ran the load. Each cell lists three runs of 4-8 s, and the
[journal](steady-path-limits.md#against-040) has the commands, and what limits each row. No append failed, and no answer was wrong.

| Load | Figure | 0.4.0 | 0.5.0 |
|---|---|---|---|
| 50,000 events/s from 250 writers | Time-to-final p50, ms | 11, 11, 11 | 4.4, 3.7, 4.0 |
| | p99, ms | 18, 17, 18 | 9.2, 7.4, 8.4 |
| | Thousand events per server CPU-second | 25, 26, 26 | 16, 18, 17 |
| 150,000 events/s from 6,000 writers | p50, ms | 20, 19, 20 | 9.2, 8.4, 7.9 |
| | p99, ms | 40, 35, 44 | 38, 27, 23 |
| | Thousand events per server CPU-second | 17, 16, 17 | 14, 14, 15 |
| 300,000 events/s, which nearly saturates the machine | p99, ms | 111, 100, 94 | 71, 67, 79 |
| | Thousand events per server CPU-second | 25, 26, 25 | 25, 25, 26 |
| A rise to 200,000 events/s in one story, with its split | p99, ms | 99, 95, 81 | 73, 71, 79 |
| | Longest freeze, ms | 149, 143, 151 | 147, 182, 165 |
| 16 batching writers, in bursts of 5 s | Thousand events/s | 924, 948, 927 | 1,040, 926, 889 |
| | p99, ms | 178, 231, 223 | 145, 256, 207 |
| | Thousand events per server CPU-second | 102, 103, 102 | 86, 99, 92 |

At 50,000 events/s, Valkey 9 had a p99 of 17, 35 and 16 ms, and 12,000 events per CPU-second. The first version of storylog had 52, 45 and 58 ms on another
such machine. Keepers [spend spare CPU time on latency](../docs/internals/tick.md). With `keeper.min_tick=20ms`, 100,000 events/s from 500 writers ran at
44,000-47,000 events per server CPU-second instead of 24,000-26,000, and at a p99 of 32-33 ms instead of 14-19.

The next table has the longest time-to-final in ms, with 50,000 events/s from 1,000 writers on 150 stories, on such a machine and its one disk. No run had an error or a wrong answer.
In the runs marked †, the hypervisor withheld 1.5 to 5 cores, and keepers then use the whole `replication.failover_timeout`. The [journal](failover-tails.md#figures) has the commands.

| Fault | 0.4.0 | 0.5.0 |
|---|---|---|
| The busiest story's leader is killed | 426†, 349†, 372† | 164†, 366†, 82 |
| It is paused | 533†, 273†, 277† | 1,548†, 394†, 112 |
| It is cut off from all keepers and etcd | 334†, 304†, 268† | 315†, 328†, 154 |
| One of three zones, with etcd's leader, is killed | | 379, 405 |
| Such a zone is cut off | | 365, 394 |
| The same, but its replies still arrive | | 804, 212 |

Each figure is the maximum over all events, so it includes stalls that also occur without a fault. The [journal](failover-tails.md#stalls-without-a-fault) lists their causes.

## Version 0.3.0 on one machine

Servers and load shared one 32-core AMD EPYC virtual machine and its disk. Each cell lists three runs, and † marks those in which the
hypervisor withheld much CPU time. The [journal](one-machine-runs.md) has the commands, and compares earlier versions.

| Load | Time-to-final p99, ms | Thousand events per server CPU-second |
|---|---|---|
| 50,000 events/s from 250 writers for 7 s, archived after 2 s | 16, 17†, 37† | 28, 28†, 25† |
| The same with TLS | 18, 18†, 83† | 24, 24†, 22† |
| 150,000 events/s from 6,000 writers for 2 minutes | 46, 90†, 73† | 18, 18†, 18† |

One Python writer appends 470,000 to 540,000 byte strings of 1 KB a second, 156,000 to 169,000 such dicts, or 118,000 to 130,000 byte strings through a spool
([method](python-payloads.md)). Python and the command line add under 1 ms to the median latency of C++. At 200 events/s, their writers use 2-3% of a core. A blocking
append or claim takes about 1.2 ms on an idle cluster, and 2.3 ms beside 50,000 events/s. One reader replays 2.3 to 3.1 million
recent events a second. As JSON Lines, the command line [replays](json-output.md) 1.2 to 1.4 million merged events a second, or 0.4 to 0.9 million
into a pipe, and HTTP 0.85 to 1.25 million.

The next table has thousands of events/s in bursts of 5 s. They are not sustained rates: with 6,000 writers, the readers of both systems
fell seconds behind. All systems got batched and compressed messages. Valkey does not deduplicate, and this version of NATS does not fsync.

| Load | storylog | Valkey 9 | NATS 2.9 |
|---|---|---|---|
| 6,000 writers | 1,136, 514†, 860† | 1,207, 676†, 959† | Not measured |
| 16 batching writers | 1,224, 1,226†, 938† | 1,081, 411†, 895† | 1,946, 528†, 1,681† |
| The same with incompressible payloads | 470, 426†, 455† | 423, 323†, 365† | 489, 536†, 522† |

## Version 0.4.0

It syncs twice for each batch of a log. The versions alternated on one 32-core AMD EPYC virtual machine, and each cell lists three runs. No run
had an error or a wrong answer. The [journal](cost-of-0.4.0.md) has the commands.

| Load | Figure | 0.3.0 | 0.4.0 |
|---|---|---|---|
| 200 events/s from one writer | Acknowledgement p99, ms | 1.8, 2.0, 2.1 | 4.0, 2.9, 3.3 |
| 50,000 events/s from 250 writers | Time-to-final p99, ms | 19, 18, 17 | 19, 20, 19 |
| 150,000 events/s from 6,000 writers | Time-to-final p99, ms | 54, 59, 51 | 46, 39, 43 |
| The same while a leader is killed | Longest freeze, ms | 234, 223, 225 | 236, 217, 250 |
| 16 batching writers, in bursts of 5 s | Thousand events/s | 700, 1,112, 1,194 | 1,029, 1,159, 1,099 |
