# `accept-loss` does not give up a lost archive object whose summary exists

**Found by** an independent tester of the operator's tools. **Open.**

**Symptom.** A backup was interrupted between its summaries and its segments, and then restored. After `story accept-loss '*'`, `status --wait` still
fails, and so does `archive verify` of a new backup. Reads are correct: the range is `DATA_LOSS`.

**Cause.** `LostSegmentService::check_segment` abandons an archived segment only if its ids are unreadable, and the summary has them.

**Attempt.** Checking archived segments like merged ones made the status healthy. But `accept-loss '*'`, which the runbook has after every reopening,
then also gave up objects that a backup still held: copied back, their events stayed `DATA_LOSS`. That is worse than the bug, so the change was undone.
`LossStatusTest.ArchiveObjectCanBeCopiedBackAfterAnAcceptance` fails with it.

A safe fix needs either a command that names the object, or a mark in the catalog that ends the reports and keeps the extent. The scrubber would have to
clear that mark once the object is back, and supply the losses inside manifests. Neither was tried.

**Workaround.** The runbook now says to delete the summary and repeat the command. That does not reach a segment inside a manifest while the id index is intact.

**Test.** `LossStatusTest.KnownIssueAcceptedLossOfAnArchiveObjectStaysInTheStatus`.
