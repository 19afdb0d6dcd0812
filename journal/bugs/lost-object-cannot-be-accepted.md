# `accept-loss` does not give up a lost archive object whose summary exists

**Found by** an independent tester of the operator's tools.

**Symptom.** A backup was interrupted between its summaries and its segments, and then restored. After `story accept-loss '*'`, `status --wait` still
fails, and so does `archive verify` of a new backup. Reads are correct: the range is `DATA_LOSS`.

**Cause.** `LostSegmentService::check_segment` abandons an archived segment only if its ids are unreadable, and the summary has them.

**Attempt.** Checking archived segments like merged ones made the status healthy. But `accept-loss '*'`, which the runbook has after every reopening,
then also gave up objects that a backup still held: copied back, their events stayed `DATA_LOSS`. That is worse than the bug, so the change was undone.
`LossStatusTest.ArchiveObjectCanBeCopiedBackAfterAnAcceptance` fails with it.

**Fix.** `story accept-loss --object KEY` gives up exactly that object, also inside a manifest, and only if it is still unreadable. The other option was a mark in the catalog
that ends the reports and keeps the extent. The scrubber would have had to clear it once the object is back.

**Tests.** `LossStatusTest.NamedArchiveObject*`, `LostManifestSegment.ANamedPack*` and `PackMigration.ANamedSegmentInsideAManifestIsGivenUp`.
