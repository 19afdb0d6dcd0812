# `status --timeout 2s` failed just after a merger was paused

**Found by** an independent tester of the promises. 0.3.0 has it too.

**Symptom.** Just after one merger was paused, `status --timeout 2s` exited with 1 and an error that named the healthy coordinators, in 4 of 4 runs. With the default
timeout, it answered after 2.35 s. With a paused keeper instead, 6 of 6 replies arrived within 1 s.

**Cause.** A reply can take `kProbeTimeout` (800 ms, `src/coordinator/cluster/cluster_probe.cc`) plus `kWatermarkTimeout` (500 ms, `status_service.cc`).
`CoordinatorCall` in `src/client/session_call.cc` ends its first attempt after 1 s, and the second has only the remaining 1 s. A slow etcd can cause the same two waits,
because mergers read the watermarks from etcd.

**Fix.** Only mergers that have answered the probe are asked for watermarks. No other condition changes, and there is no cost.

**Test.** `PausedMergerTest.StatusSucceedsWithinTwoSeconds`. In the tester's script, 6 of 6 replies arrived within 0.94 s.

**Untried.** A paused node while etcd's reads take over 200 ms. The two waits can then still exceed 1 s.
