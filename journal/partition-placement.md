# Partition placement

**Problem.** Keepers start in any order, zone by zone in the worst case, and die or are drained later. A placement that
is computed from the sorted list of keepers, such as a ring, moves healthy partitions whenever the list changes, and
cannot wait for one partition's catch-up.

**Decision.** One cost function serves creation, replacement and rebalancing, and the balancer applies single moves that
lower it. Greedy creation alone was not enough: with 5 keepers, the last partition had no good follower left, and a move
followed just after the cluster had reported ready. New partitions now get one rebalancing pass before they are
committed.

A rule such as "replace nobody while half of the keepers are absent" would block repairs for good once enough keepers
have died. Instead, the evidence is per partition: its leader is live, its other homes have caught up, and they too have
dropped the absent keeper from the epoch.

**Measurements.** In the simulator, 500 keepers and 3 coordinators that started within 200 ms were ready after 1.5 s,
with every keeper the leader of one partition and a home of three. That took 1,532 metadata transactions; afterwards
there were under 2 a second. A planning round for 500 keepers takes 2.3 ms, and runs four times a second.

**Reasons for the rules.** An optional move must lower the total cost, so moves come to an end. About three partitions per keeper spread
the work and keep its number of peers small.
