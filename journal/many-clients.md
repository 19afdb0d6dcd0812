# 90,000 clients and 100,000 stories on one machine

**Question.** What breaks first on the way to 80,000 writers, 10,000 readers and 100,000 live stories at a low rate, and with 1,000 nodes?

A process could have 20,000 descriptors, so `bench/run many-clients` starts 15 keepers, 12 coordinators and 37 load processes. All clients have one address, so the runs had a network
namespace with `net.ipv4.ip_local_port_range="1024 65535"`, and the nodes' ports reserved.

## The limits, in the order in which they appeared

The first three rows come from profiles on a machine that other work saturated.

| Symptom | Cause | Change | Its own gain |
|---|---|---|---|
| One append a second succeeded | The benchmark: 100,000 followers polled for their missing stories every 50 ms | From 10,000 stories on, they poll 5,000 times a second in all | Not measured alone |
| Creation slowed to 500 stories a second | **The product's first limit.** Whenever etcd took over 30 ms to confirm a cache, each coordinator asked all others for their changed stories, and each scanned all of its stories | The cache has an index by revision | That scan fell from 47% of the coordinators' CPU time to below 1.6% |
| Load processes missed their own connect timeouts | A call that waited for two coordinators checked every 20 ms whether it might ask a third. That was over 25% of their CPU time | The interval doubles, and the end of an attempt still continues the call at once | Under 15 checks in 6 s, instead of 300 |
| Keepers answered 277,000 follow requests a second without any event | Each reader gets an update from each of its keepers every 80 ms. 10,000 readers of ten stories each have 70,000 streams | None: the updates are how a reader notices a silent leader. The benchmark's readers now follow one story each | |

A listing after a retirement, or of over 4,000 changes, still scans all stories.

## Results

Each is one run on an idle 32-core AMD EPYC virtual machine, at 4,000 events/s. [Sizing](../docs/operator/sizing.md#clients-and-stories) has the costs.

| Stories are created | Failed appends | p99 time-to-final | Cores: coordinators; keepers; etcd; load | Memory of all servers |
|---|---|---|---|---|
| Before the load, within 40 s | 0 of 160,000 | 43 ms with one story for each reader, and 32 ms for the others | 0.2; 5.9; 2-4.6; 8.9 | 6.3 GiB |
| By first appends, for 90 s | 176,000 of 360,000, and 19 follows | 10 and 20 s | 3.5; 5.5; 3.2; 12 | 7.3 GiB |

No answer was wrong. **The second row is the next limit, and was not traced.** The machine was saturated, and clients could not connect to coordinators within 3 s.
Each client had two connections to coordinators, since every slow resolution is hedged.

A connection's cost is the difference between 15,000 and 100 writers on three keepers and three coordinators: 40 and 24 MiB. A story's is the growth in the first row, without its connections.

## 1,000 nodes

`STORYLOG_NODE_COUNT=1000 coordinator_test --gtest_filter='LargeCluster*'` simulates 744 keepers, 250 mergers and 6 coordinators in three zones. They tolerated a zone's loss after 1.1 simulated seconds.
The test then cuts the power of one zone. Appends to 30 stories took at most 196 ms, and their replays were right. That took 22 CPU-seconds and 1 GiB.
The simulator counts no CPU time, so this shows no protocol limit, and says nothing about the coordinators' load.
