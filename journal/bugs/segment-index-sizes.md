# A segment index dictated the size of allocations

**Found by** the segment fuzzer, which had then been changed to bound the field.

**Symptom.** An index with a valid checksum and `record_bytes` near 2^32 made a merger or `archive replay` allocate 4 GiB per block.

**Cause.** A checksum was taken as proof that the sizes were right.

**Fix.** `decode_segment_index` refuses a block above 2 MiB, ranges that do not fit the segment, and an index whose decompressed size
is out of proportion to the segment. The same mistake was elsewhere:

- A client allocated the `record_bytes` of a merger's reply. `decode_block_read` now refuses more than 8 MiB.
- A block's headers could decompress to 256 MiB, and its repeated text could expand beyond `record_bytes`.
- A merger's directory and a directory archive allocated the size of an extent before they read the file.

Each gives `DATA_LOSS`, after which a merger tries the other copy. The fuzzer's bound is removed.

**Cost.** One `fstat` for a read of more than 8 MiB.

**Tests.** `RejectsImpossibleSizesWithAValidChecksum`, `DecodesNoMoreThanABlockDeclares` and `ReportsAnExtentThatExceedsItsObject`.

**The same mistake in other records (K86),** found by reading during that fix. Manifests, file tables and summaries were limited to 256 MiB after decompression, but an empty element takes two bytes there
and over 100 in memory. `unseal_record` now measures the elements of a record above 1 MiB first, at the cost of a second pass, and refuses more than 256 MiB of them. Run tables and the sections of statistics have
[limits](reads-exhaust-mergers.md) too. `restore_manifest_object` padded a file up to any offset in its summary, and now refuses one above 256 MiB.
The tests are `DecodesNoRecordThatExpandsBeyondTheLimit` and `PadsNoObjectUpToAnImpossibleOffset`.
