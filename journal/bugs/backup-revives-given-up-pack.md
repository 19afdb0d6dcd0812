# A backup that overlapped an accepted loss had an id twice

**Found by** a tester.

**Symptom.** A pack was given up and its event retried between a backup's copy of the metadata and that of the packs. The backup took the
pack from an earlier one, and after a restore a complete replay had the id twice.

**Cause.** A backup is an older mirror with newer packs, and nothing in a pack shows that an earlier one was given up.

**Fix.** The pass is repeated if the archive's current mirror has another `abandonment_count` for any story. An acceptance writes an urgent
key, so the mirror has it within about 100 ms.

**Cost.** `backup create` fails if each of three passes overlaps an acceptance that gives up an object.

**Test.** `PackArchiveTest.BackupThatOverlapsAnAcceptedLossLacksTheGivenUpPack`.

## The same with a lagging mirror

**Found by** reading. If the archive's `metadata/` took no writes while packs did, the mirror still named the given-up pack. Once that was copied back, a restore had it beside the pack with the retry.

| Option | Result |
|---|---|
| Put `abandonment_count` in each pack | A restore learns that something was given up, but not what. It would have to compare all ids of the story |
| The command waits for the mirror after its update | Spools retry as soon as the ids are free. And a repetition cannot tell that it must wait, so every later command would need the archive |
| **No pack is built until the mirror has the story's losses** | Chosen. A pack is planned from the current record, which has every loss that precedes its events |
| **The command gives up no archive object unless the mirror is current** | Chosen too, because a single merger uploads shared objects without a record |

**Cost.** The command fails for an archive object while the archive is full or its mirror lags. After a loss, and after each restart of the owner, that story's first pack waits for the mirror: up to a minute with the defaults (calculated).

**Tests.** `LossWithStalledMirror.GivesUpNoArchiveObject` and `RetryIsArchivedOnlyOnceTheMirrorHasTheLoss`. They replace `PackArchiveTest.KnownIssueRestoreOmitsAGivenUpPackThatTheMirrorStillNames`, whose hand-built archive
was that of a story without any loss, and which a cluster no longer produces.

## The same with a mirror that has lost the change

**Found by** reading. If the newest objects of `metadata/` were lost with the cluster, the mirror again named the given-up pack.

**Fix.** The first option above, with the ranges in place of the count: each pack's table has the `abandoned_ranges` of the record from which it was planned. A recovery, and `archive replay`, read the tables of the packs that are newer
than the mirror anyway. They give up those ranges in the mirror's record, also inside manifests, and compare no ids.

**Cost.** About 20 bytes in each pack for each of its story's last 256 given-up ranges, in a field that 0.5.0 ignores.

**Tests.** `GivenUpPackTest`, which replaces the expected failure, and `LossWithStalledMirror.RetryIsArchivedOnlyOnceTheMirrorHasTheLoss` for the table that a merger writes.

**What remains,** by reading and without a test: the mirror lacks the change, and no readable table of a newer pack has it. That is so if only shared objects have the retry, as while a single merger is available, or if 0.5.0 has built the pack.
