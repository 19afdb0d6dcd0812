# A backup that overlapped an accepted loss had an id twice

**Found by** a tester.

**Symptom.** A pack was given up and its event retried between a backup's copy of the metadata and that of the packs. The backup took the
pack from an earlier one, and after a restore a complete replay had the id twice.

**Cause.** A backup is an older mirror with newer packs, and nothing in a pack shows that an earlier one was given up.

**Fix.** The pass is repeated if the archive's current mirror has another `abandonment_count` for any story. An acceptance writes an urgent
key, so the mirror has it within about 100 ms.

**Cost.** `backup create` fails if each of three passes overlaps an acceptance that gives up an object.

**Test.** `PackArchiveTest.BackupThatOverlapsAnAcceptedLossLacksTheGivenUpPack`.

**Remains.** Still open: the archive's `metadata/` takes no writes from before the acceptance, while packs do, and the given-up pack is
copied back, has intact blocks, or is in an earlier backup. A restore then has both events. Comparing ids would read the whole story. A fix
needs the `abandonment_count` in each pack, or an acceptance that waits for the archive's mirror.
