# The status reports unpublished upload copies after a reboot of the only merger machine

**Found by** a long simulation: seed 720007603 on 866719af, and seed 750001735 on fe97376.

**Symptom.** "node merger-0 has 1 copies of new archive objects that lack a second one", 250 s after all faults had healed. The report
is meant for published files while the mergers share a machine, and this file was not published. With a longer timeout, the report ends by
itself after 362 s, and the seed passes every check: no event is lost, and no answer is wrong.

**Cause.** Both mergers share a machine that has no `node.machine` label. After a reboot, merger-0 ran while the record of merger-1 still
had the previous boot id, so `UploadVerifier` took merger-1 for a merger on another machine. It therefore skipped `check_published`,
and set `UploadCopy::may_be_published` on every copy, which nothing resets.

The report lasts as long as the copy, normally one `tiers.archive_grace`, which the simulation allows. This copy lasted three:

| Time | Why a period started |
|---|---|
| 59 s | The merger restarted |
| 180 s | The final read found that the archive had lost the file's summary in a power loss, and the file was uploaded again |
| 300 s | The final read found a successor: the object had been rewritten without a deleted story |

Seed 750001735 has the same cause. Added log lines show that merger-1 set the flag 0.2 s after a reboot, with no live merger on another machine.
Two copies then needed the same three periods.

**Fix.** The flag is only an assumption while the records show another machine, or after a failed read of the catalog. The merger reads the catalog
1 s after it last saw such a record, and repeats a failed read every 11 s. A copy whose partner was on another machine keeps the flag.

A first version ignored mergers that are not live. It still kept the flag after a failed read, and set it for a partner on the same machine.

**Cost.** Only the health check reads the flag. With mergers on two machines, nothing changes, also while one is down. On one machine, a reboot or the
removal of the other machine costs one read of each copy and of its stories' catalog records. While etcd is down, a copy that was found at a start counts as published,
and its reads repeat. With the coordinators down, the last listing decides, as before. A split story, a long window and a retention play no part.

**Tests.** `MergerMachineReboot.StatusOmitsAnUnpublishedFile` was an expected failure. `SingleUploadCopy.StatusOmitsAnUnpublishedFileAfterARestartWithoutTheCatalog`
fails with the first version. The fix changes the seeds' schedules, so they cannot confirm it.

**Untried.** Real processes. A partner on the same machine has no test of its own.
A copy of a published file can also need three periods, which would exceed the timeout of `ClusterOperator::wait_for_repair`; that timeout is unchanged.
