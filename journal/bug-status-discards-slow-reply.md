# `status --timeout 2s` fails just after a merger is paused (open)

**Found by** an independent tester of the promises. 0.3.0 has it too.

**Symptom.** Just after one merger was paused, `status --timeout 2s` exited with 1 and an error that named the healthy coordinators, in 4 of 4 runs. With the default
timeout, it answered after 2.35 s. With a paused keeper instead, 6 of 6 replies arrived within 1 s.

**Cause.** A reply can take `kProbeTimeout` (800 ms, `src/coordinator/cluster/cluster_probe.cc`) plus `kWatermarkTimeout` (500 ms, `status_service.cc`).
`CoordinatorCall` in `src/client/session_call.cc` ends its first attempt after 1 s, and the second has only the remaining 1 s. A slow etcd can cause the same two waits,
because mergers read the watermarks from etcd.

**Not fixed.** It was found too late to change the timeouts and test that change, so no fix was attempted. The two waits would have to share one deadline below 1 s.

**Test.** `PausedMergerTest.KnownIssueStatusSucceedsWithinTwoSeconds` is expected to fail. A control checks that `status` names the merger with a timeout of 30 s.
The case of a slow etcd has no test.
