# Many events at one timestamp made a merged story unreadable

**Found by** an independent tester of the reads.

**Symptom.** Three batches of 35 MiB, each with one supplied timestamp, were acknowledged. Once the keepers had trimmed them, every
unfiltered replay and follow failed with `UNAVAILABLE`, because a reply exceeded 32 MiB.

**Cause.** A row group never separates equal timestamps, so it has no size limit. A merger sent its blocks in one reply. Mergers and
`archive replay` also decoded it whole, so their memory had no limit either.

**Fix.** `WindowDecoder` sorts a read of more than 8 MiB in windows of 16 MiB, from parts of 4 MiB. A merger sends those events as
records, in pages that can end among equal timestamps. Counting for `last` and deriving a run table use the same parts. The stored
format is unchanged, so the segments of earlier releases are read in the same way.

**Cost.** The first window reads the whole row group, and each later one the parts that overlap it. That is about twice the row group
if it has one run, and once for each window if its runs interleave. Other reads are unchanged.

**Tests.** `EveryTierServesMoreThanAMessageOfEventsAtOneTimestamp`, `DecodesAnOversizedRowGroupInBoundedWindows` and
`ReadsAnOversizedRowGroup`.

On real processes, 375 MiB at one timestamp in 7 interleaved runs were replayed from the archive in 1.3 s.

## A merger's memory grew with those events (K39)

**Found by** the same tester's run: the merger peaked at 1.3 GiB for 375 MiB before the first read.

**Cause.** A timestamp also delimits a segment, and a merger built, copied, uploaded and verified each segment in memory.

| Option | Result |
|---|---|
| Keepers refuse further events at one timestamp | Not built. It breaks the promise that a timestamp inside the window is accepted, and a limit for each shard bounds no story |
| Several segments for one timestamp | Not built. It changes the catalog, and every reader of it |
| Stream the segment | Chosen. Readers already sort an oversized row group's blocks, so no format or message changes |

**Fix.** See [streamed segments](../../docs/internals/tiers.md#streamed-segments). `ObjectStore::put_streamed_object` uploads one. A holder's timeout for the last part grows with the file,
and a build that was cancelled as a straggler gets twice its time, because such a range is far larger than the others.

| Incompressible events at one timestamp | Highest peak of two mergers, until the range is archived |
|---|---|
| 200 MB, before | 669 MiB |
| 200 MB, directory; MinIO | 101 MiB; 113 MiB |
| 800 MB, MinIO | 114 MiB |

**Cost.** The builder needs free disk space for one more copy, and writes it. With a full disk it cannot build such a range, which it could before. The segment has no run table.
S3 uploads read the file twice, once for the signature.

**What still grows.** The id section of the segment, the summary that copies it, and the block index stay in memory. The repair of a damaged id section, of a lost summary or of a named pack loads the whole segment,
and so do `backup`, `archive verify` and `recover`. A build must end within 5 minutes, and Amazon S3 refuses a single put above 5 GB.

**Tests.** `test_mergers_archive_one_timestamp_without_holding_its_events`, `StreamedSegments.*` and `PutsAStreamedObjectWholeOrNotAtAll`. The first replaces `KnownIssueABuildHoldsAllEventsOfOneTimestamp`,
which took a segment's size for the memory. 40 simulation seeds also passed with every segment above 1,500 bytes copied and verified in parts; none of them streamed a build.
