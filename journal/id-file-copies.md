# Copying id files to a new holder

**Problem.** In 0.4.0 a new holder of an [id index](id-index.md) read the id section of every archived segment. With 100 ms of S3 latency, one
added merger took 27 s and 4,659 GETs for 10,800 segments, and 159 s and 28,996 GETs for 109,000: about 3.5 days per month of the lab's
history. An absence of 30 s started the same work. To find its slices, each merger also listed all stories and read their catalog records
at its start, every hour and at each change of the mergers, which kept etcd at 2.1-2.4 cores with 100,000 deleted stories.

## Choices

Only the chosen options were built.

| Question | Rejected | Chosen |
|---|---|---|
| What travels | The file's bytes: a new slice needs only part of its parent, and the copy's name could equal that of a file that awaits deletion | Sorted locations, filtered at the source. The receiver uses the writer of compactions, with its own nonce |
| Which source | The other holder by rank: a former holder can have any rank once several mergers have joined | All live mergers are asked at once, and the first to have the file wins |
| A short gap | Always copy: the file that contains the gap may have 157 GB | Up to 16 merged segments are read directly |
| A source that is compacted meanwhile | Start again: a slow link might never finish | The source keeps the file until 30 s after its last read |
| Finding idle stories | A notification with a catalog record: one etcd read per story and change | An announcement without one. Only a holder that is behind reads etcd |
| An index that no merger has, as after a restore | A sweep at a merger's first start | The scrubber, which reads those records anyway. It now divides the stories by rank, because the remainder of a division left some to nobody while mergers were joining |
| The ten minutes | A new setting | 20 times `tiers.repair_after`, so that tests with short intervals scale it too |

## Why a copy cannot make a lookup wrong

The model of id registration assumes an exact index, and none of its rules changes. An id file claims one thing: it has every indexed id of its
slice and range, except those of abandoned segments. A copy keeps that claim for three reasons.

1. It has the range of its source, and gets its name only after the last block. The source verifies each block's checksum, and the receiver
   the order of the keys and, for a whole slice, their number.
2. The source may have been built after `accept-loss`, and then lacks the lost ids. A reply must carry an `abandonment_count` at least that
   high, so the receiver reads the catalog record *after* the listing. The record that started the repair would not do.
3. An announcement is no catalog record. Applying it as one would have set `lost_through` to zero on a holder that has not read the catalog,
   which would then report the ids of lost events as duplicates.

## What failed

The notification of a hand-over carried the story's newest extents. For a story with one archived extent, that covered the whole gap, so the
holder would have read the archive after all. Only a publication's notification now names archived extents.

A repair waited for its slice without a limit, and four ran at a time. One copy can take 13 minutes, so repairs now take turns of 30 s, and a
holder that is copying over 128 MiB refuses a lookup at once, which sends it to the other holder.
