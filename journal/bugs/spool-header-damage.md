# A damaged spool header blocked all events of its log

- **Found by** independent testers of the clients and of outside contracts.
- **Symptom.** After one flipped bit, `spool flush`, `--force` and the next writer sent 0 of 1,000 intact events.
- **Cause.** A header with a wrong checksum removed its log from the listing, and only the header named the story.
- **Fix.** One changed byte is repaired by a search for the checksum, in both format versions. Each segment now starts with the
  story's path and id, so a log is also sent if its header is overwritten or missing. It is then sent from its first segment, and
  operation ids remove the repeats. `DATA_LOSS` is reported once, and the header is kept as `*.damaged`.
- **Cost.** Spool format 2. A log of 0.3.0 whose path is lost waits for the story's next writer, which knows it.
- **Tests.** `test_a_damaged_header_is_reported_and_blocks_no_event`, `test_a_released_spool_with_damaged_story_paths_is_sent_whole`
  and `SpoolFormatTest.RefusesAndRepairsAHeaderWithAChangedByte`.
