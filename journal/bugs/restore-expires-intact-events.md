# A restore expired intact events after an accepted loss

**Found by** a review of `metadata-gap-repeats-ids.md`, and shown on the real programs by a tester.

**Symptom.** A given-up event was retried, its shared object was copied back, and the archive's mirror had neither that loss nor an
extension of the retention. After a restore, earlier intact events were `EXPIRED`.

**Cause.** `find_proven_expiry` took any id that occurs twice in shared objects for proof of an expiry, although extents have had the real
id floor since 0.5.0.

**Fix.** That inference is made only for a mirror of an earlier release. Dropping it alone would have returned the id twice. So
`remove_abandoned_segments` turns the segment of an earlier event above the id floor into a lost range, as the cluster had done. `archive
replay` does the same.

**Cost.** A restore and `archive replay` read the shared objects that are newer than the mirror for stories without a retention too, and
compare them with those that no manifest lists.

**Test.** `BackupContentTest.IdThatWasStoredAgainAfterAnAcceptedLossExpiresNothingAndIsNotRepeated`.

The tester's script made `metadata/` read-only before `accept-loss`, which [now refuses](backup-revives-given-up-pack.md#the-same-with-a-lagging-mirror) in that state, so the script ends in its set-up.
A copy in which the mirror takes the command's writes, and loses them before the restore, passes.

**Remains.** A backup of 0.4.0 or older has no id floor, so there a reused id still counts as an expiry. For packs, see
[backup-revives-given-up-pack.md](backup-revives-given-up-pack.md).
