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

**Open.** A timestamp also delimits a segment, and a merger builds, copies and uploads a segment in memory. Those steps still need
memory in proportion to the events of one story at one timestamp: the merger of that run peaked at 1.3 GiB before the first read.
Bounding that takes streamed segment files, which was not tried. `KnownIssueABuildHoldsAllEventsOfOneTimestamp` shows it.
