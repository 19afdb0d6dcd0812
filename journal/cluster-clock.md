# The cluster clock

**Problem.** Stamps and closes come from the keepers' clocks. Host clocks are 10 ms apart, and one may be 8 hours off.
A close in the future cannot be withdrawn, so one bad clock must never move the cluster's time.

## Options

1. *Every node follows the median of the coordinators' wall clocks.* This was the starting design. It was rejected on
   paper: with one coordinator the median is that coordinator, so its restart under a wrong wall clock splits the
   cluster into nodes that started before and after it. A keeper also cannot start while the coordinators are down.
2. *Two levels, with a vote* (chosen). Nodes follow the coordinators' **cluster** clocks, and only those that agree
   with the median of up to nine sampled nodes and their own. Coordinators steer by at most 1 ms a second towards the
   median of the wall clocks within 10 s. A starting node takes the time of running nodes.

## Details that needed a decision

- The median of an even count is the higher middle value. A mean of 0 and 8 h is a time that no clock shows, and a
  clock that is behind can step while one that is ahead cannot.
- Since 0.6.0 the votes [count machines](bugs/one-clock-sets-the-time.md), and ties of wall clocks go to the one nearer to the cluster time.
- A step needs two other nodes' readings. With one reading, a broken clock would spread from node to node.
- Coordinators steer slowly because the others follow one round later: steering at the full 10% would itself cause
  100 ms of skew.
- After a stop of the whole cluster only wall clocks are left. The first coordinator waits up to 3 s for the other
  hosts and lets them outvote it. It also never starts below the time saved in etcd, or the logs would be in its
  future for hours. A wall clock that is *ahead* on a coordinator that starts alone cannot be told from downtime.
- A node whose monotonic clock jumps ahead is outvoted, but cannot go back. It logs a warning until it is restarted.
  Ending the process was rejected: if it is the only coordinator, that is worse than its wrong clock.

## Figures

In `tests/unit/clock` (one-way latency 50-250 us, hosts 10 ms apart, 100 ppm drift), every node stays within 1 ms of
the reference after any one wall clock is stepped by 8 hours either way, while running or across that node's restart.
A node sends at most nine time requests a second, so each of up to five coordinators answers 1,000 a second for
1,000 nodes.
