# The status reports unpublished upload copies after a reboot of the only merger machine

**Found by** a long simulation: seed 720007603 on 866719af.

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

**Fix.** In `start_checks`, set `may_be_published` only if
`list_possible_partners()` is not empty or the copy has a partner. In `accept_copy`, skip `check_published` only if that list is not empty.
The list has only live mergers. Labelling the machine also avoids the cause, since labels take precedence over boot ids.

**Cost.** Only the health check reads the flag. Plain use on two machines does not change. A merger that restarts while no merger
on another machine is live (one node down) reads the catalog for each copy, as on one machine. If that read fails (etcd down), the copy
counts as published. With the coordinators down, the last listing decides, as before. A split story, a long window and a retention play no part.

**Test.** `SingleUploadCopy.StatusOmitsAnUnpublishedFileAfterARebootOfTheOnlyMergerMachine`. It fails without the fix.
The seed also passes with the fix applied to 866719af, which proves little, since the added catalog reads can change the schedule.

**Untried.** Real processes. A reboot so short that the other merger's old incarnation still counts as live, which the fix does not cover.
A copy of a published file can also need three periods, which would exceed the timeout of `ClusterOperator::wait_for_repair`; that timeout is unchanged.
