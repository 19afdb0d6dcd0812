# Benchmark method

## Events

Speed work trades CPU for compression, so the events must compress like real ones: 4-5x with zstd and about 2.6x with
lz4. Ratios are for 64 KiB blocks of one story with 1,000 writers. The dictionary column is single events with a 110 KB
zstd dictionary trained on other stories. Times are single runs on a busy machine.

| Generator | zstd level 1 | lz4 | Dictionary | ns per event |
|---|---|---|---|---|
| Fixed metric names per story, 4-8 digit values | 6.7x | 4.0x | 4.1x | 315 |
| Plus trace ids, doubles, and metrics that are sometimes absent | 5.1x | 2.9x | 3.6x | 627 |
| Plus a batch hash, more doubles and more absent metrics (chosen) | 4.6x | 2.6x | 3.4x | 585 |

The first version looked realistic and would have overstated every compression gain by half. A single event without a
dictionary compresses 1.5x. The vocabulary has only about 110 entries, so a dictionary trained on this generator still
does better than it would on a real fleet.

## The lab's traffic

The benchmark first sent generated ids to stories that existed beforehand, which hid the slowest path. With UUIDs and a
ramp onto new stories, nine two-core keepers of 0.2.0's data path stored 95,000 of 135,000 events/s, and the other appends timed out (one run).

| Question | Chosen | Rejected, without a measurement |
|---|---|---|
| How the ramp reaches new stories | Each writer moves to a new story at its own moment, as a job is replaced by one of the next campaign. All stories start with one shard | Each writer keeps its old story and sends the increase to a new one. A job belongs to one campaign, and two stories would nearly double its requests |
| The ages of duplicates | Slot k of a writer holds every 2^(k+1)-th acknowledged event, and a duplicate takes a random slot | A uniform reservoir, which would almost never repeat an event that is still on a keeper |
| The share of duplicates | 0.1%, or 1,200 a second at the peak. This is an assumption; `--duplicate-share` changes it | |
| The other client of a duplicate | One more client per thread and group of writers | Another writer of the fleet, which would end up connected to dozens of keepers |

A duplicate is sent only after its original was acknowledged, so two clients never race for an id here. The fault tests and the simulation cover that.

## Verification

A list of all events does not fit at 1.2 M events/s. Digests bucketed by keeper timestamp cannot hold an unknown
outcome, because its writer never learns the timestamp. Bucketing by the send time in the payload can. The remaining
gap: in one bucket, a stored event with an unknown outcome can hide the loss of an acknowledged one. The summary counts
the events of such buckets separately; the simulator's history checker has no such gap.

## Clock

Cluster time was the obvious reference for latency across machines. It follows the coordinators' wall clocks and slews
by up to 10%, exactly in the runs that inject clock faults. The benchmark uses one coordinator's monotonic clock instead,
and cluster time only to agree on the start and the end.

## Peers

The peers implement the load generator's client interface, so they share its schedule, events and verifier. Their own
benchmark tools would have differed in all three.

## A follow that seemed to stall

With 20,000 followed stories, a follow was reported as timed out 9 ms below its story's last event, while a replay was
correct. On six cores, 13,668 violations showed the pattern: whole threads stopped at one instant, without the drain
timeout. `Runtime::stop` takes effect in a later iteration, so on a busy thread the timer that waits for the writers
stopped the loop twice, and the second stop ended the wait for the followers at once. The fault was the benchmark's.

The p99 time-to-final of 9.4 s in such a run is saturation: 20,000 separate follows send 240,000 requests a second. Three
keepers ran at 100% with a p99 of 0.7 s, and 11.8 s when the whole run had six cores. Six keepers at a third of the
event rate had 39 ms. Sharing partition watches between a session's follows would remove those requests; it is not built.

## Starved load hosts

At full size, about a tenth of the load hosts lose most of their CPU time, and their events dominated the tails. Each earlier analysis separated them by hand, and only for acknowledgements.

| Option | Result |
|---|---|
| A writer marks its late events in their payloads | It cannot know of the stalls after the append, and the payloads would change |
| Omitting the results of hosts with much stolen time | The other readers' histograms still have the events that those hosts wrote |
| Each reader keeps a histogram for each writing process and phase, and the merge omits the starved ones on both sides | Chosen. It adds two samples per event |

A process counts as starved in a phase if an idle thread wakes over 20 ms late at p99. That needs no counter of the machine, and the late start of appends had that p99 on the slowest tenth of the hosts. The thread's wake-ups are an open loop,
so a stall counts by its duration. In a check in which the hot story's only reader was stopped for 1 s, p99 was 1,278 ms with it and 132 ms without.

The event's timestamp divides its time-to-final into the writer's and the reader's part, without a new field in the payload.
