# `spool flush` took the damaged end of a spool for its end

- **Found by** independent testers of the clients and of outside contracts.
- **Symptom.** With the last segment truncated or removed, or one bit of the last frame's length flipped, `spool flush` stored the
  remaining events, exited with 0 and deleted the files.
- **Cause.** The log ended where its files ended, and every cut last frame counted as an append that never returned.
- **Fix.** The header records the synced offset after each sync. Bytes that are missing or torn below it are damage. A damaged
  segment is kept by a hard link, which needs no space, and no longer by a copy, which blocked a spool on a full disk. A page that
  fails with `EIO` eight times counts as damaged, and no longer blocks the later events.
- **Cost.** Spool format 2, which 0.3.0 refuses and leaves untouched. Spools of 0.3.0 are still sent
  (`tests/upgrade/test_released_spools.py`), but do not record their end. The unsynced last seconds of a killed writer have no
  recorded end either.
- **Tests.** `test_damage_to_the_synced_end_is_reported` and `SpoolLogTest.AnUnreadablePageDamagesOnlyItsEvents`.
  `test_a_torn_last_record_is_ignored` asserted the bug: it truncated the
  synced log of a closed writer. It now adds a part of a frame after the synced end, as a killed append does.
