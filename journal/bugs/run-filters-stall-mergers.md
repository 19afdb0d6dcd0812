# Replays with many `run_ids` made other chronicles' reads fail (B75)

**Found by** a tester of the limits, on 0.5.0.

**Symptom.** While 32 clients each replayed 1,024 of 3 million runs, another chronicle's `latest` took seconds and then failed. The mergers stayed busy after the clients had gone.

**Cause.** Each event and each entry of a run table was compared with all 1,024 ids. The jobs of all reads then waited in one queue, from which nothing removed those of ended reads.
Slots were shared by connection, so a chronicle with many clients got most of them.

**Fix.** `FilterMatcher` searches sorted values, starting where the previous search ended. Keepers and clients use it to refine pages too. Slots and the jobs of scans, plans and summaries
alternate between chronicles (`RoundRobinQueue`), and a job does not start once its read has ended. A request names only a story's id, so a merger looks up the chronicle in the background when a read first has to wait.

The script's replays now end in 4.5 s, and the other chronicle's slowest read takes 97 ms. With 320 clients on the same four cores it took 1.5 s, without an error; most of those replays had not ended after 60 s.

**Cost.** One request to a coordinator for each story that has queued. The event loop verifies the checksums of merged blocks, as it did those of archived ones.
A filter still decodes the headers of each block that may hold one of its runs, so 1,024 scattered runs cost about 40% of a scan.

**Tests.** `test_replay_of_many_runs_costs_no_more_than_a_filter_that_matches_all_events` (963 ticks of CPU time before and 15 now, against 40 for the scan), `FairWorkerPoolTest.*` and `AChronicleGainsNothingByManyClients`.
The first replaces an expected failure whose baseline was an unfiltered replay. For that, a merger decodes nothing, so its CPU time is near the resolution of the measurement, and the result would depend on chance.
