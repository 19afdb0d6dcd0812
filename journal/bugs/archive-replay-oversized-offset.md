# `archive replay` reported `DATA_LOSS` for over 8 MiB of events at one timestamp

- **Found by** reading the code behind the promise.
- **Symptom.** The command failed with a checksum error on an intact archive, and `--skip-lost` omitted the events, if their segment was not the first of its object.
- **Cause.** `ArchiveSource` added the segment's offset to a planned read's ranges. `WindowDecoder` plans the parts of an oversized read again from the blocks, which lacked it.
- **Fix.** A plan always has offsets within its segment. The mergers and the offline reader share the planner and the decoders, and now also `convert_to_file_ranges`, which both call only when they read.
- **Test.** `ReadsAnOversizedRowGroupThatFollowsAnotherSegment`. Its predecessor had the segment at offset 0.
