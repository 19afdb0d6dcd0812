# `status` reported both mergers as silent just after one was paused

**Found by** an independent tester of the clients.

**Symptom.** Just after one of two mergers was paused, 5 of 6 replies said that the other did not confirm its health either, and had no watermarks. That was gone 2 s later.

**Cause.** A merger's health check asks the other holders of its files, and waited 5 s for them. The coordinator waits 800 ms for the report, and
[asks only the mergers that answered](status-discards-slow-reply.md) for watermarks.

**Fix.** After 600 ms, the check reports that the merger "has files whose other holder did not answer". The calls keep their timeout, since a shorter one could close
a slow connection that file transfers share.

**Cost.** A holder that answers within 600 to 800 ms now makes that reply unhealthy. Only the health report changes, so plain use, outages of etcd or the coordinators,
split stories, long windows and retentions are unaffected.

**Test.** `PausedMergerTest.StatusHasTheReportAndWatermarksOfTheOtherMerger` fails without the fix.

## A slow archive

**Found by** an independent tester of this fix.

**Symptom.** The false report returned with a round trip of 120 ms to S3 (6 of 6, with no watermarks), but not with 40 ms.

**Cause.** The archive's probe started only after the wait for the holder, and together they exceeded the coordinator's 800 ms.

**Fix.** The probe runs concurrently with the other checks. Those keep their order, which follows an event from a merged file to its upload copies. There is no cost.

**Test.** `PausedMergerWithArchiveTest.StatusHasTheReportAndWatermarksOfTheOtherMergerDespiteASlowArchive`.

**Untried.** A paused merger while the other one's disk or its read of etcd takes over 200 ms. Those checks still add to the wait for the holder.
