# After a power loss, `spool flush` reported `DATA_LOSS` for stored events

- **Found by** an independent tester of outside contracts.
- **Symptom.** With a healthy cluster and all events stored, every `spool flush` after a power loss failed with "the spool header
  is truncated or damaged".
- **Cause.** A log that needs no sync has empty files after a power loss, and nothing removed them. A power loss could also keep
  the deletion of a sent segment and undo the header's sent offset, so that the segment seemed lost.
- **Fix.** An empty header without events is removed silently. Before a segment is deleted, the name of an empty marker file records
  its end, and the file system keeps the order of those two changes. A sync of each new header was rejected, because `append`
  would wait for it after every idle period.
- **Cost.** One file creation and one deletion for each 2 MiB.
- **Tests.** `test_the_empty_files_of_a_power_loss_are_not_damage` and `test_an_outdated_header_does_not_make_sent_segments_missing`.
- **Not tried.** File systems other than ext4. If a power loss keeps events but not their header, `DATA_LOSS` is reported once,
  because the log's end is unknown, and the events are sent.

**A second case, in 0.4.0.** The fix assumed that a power loss leaves all unsynced files empty, but Linux orders no writeback between files. With the segment on the disk and its header not,
`spool flush` stored all events and exited with `DATA_LOSS`. An empty or zeroed header is now never damage, and the sender writes it again. A missing header still is, so the listing
gives the file that it creates for one a single byte. The "emptied" case of the damage test became a truncation to 20 bytes. Test: `test_a_power_loss_that_keeps_only_the_segment_is_not_damage`.

**That fix hid losses.** With an emptied header and a segment that was cut between two frames, `spool flush` succeeded, even if a flush had synced both. The first sync of a log's events
now creates an empty `*.synced` file, and beside that file an empty header is damage. A mark inside the segment would be cut off with it. Earlier releases wrote no such file, so their empty
header is damage if a segment has their frames, as in 0.4.0. Tests: `test_an_emptied_header_does_not_hide_a_truncated_segment` and `test_an_emptied_header_of_a_released_spool_is_reported`.
