# Buffering the newest ids of a slice

**Problem.** Each publication made both holders of a story rewrite its newest id file: read it, create a temporary file, rename that, and delete the
old one. A profile of 0.4.0 put this at 1.2-2.7 µs per event, partly in ext4's inode allocation. The cost is per segment, so it grows with the number
of low-rate stories.

| Option | Result |
|---|---|
| One file for the small id files of one build | Not built. It needs a new format and reference counts, and a holder gets only some of each build's stories |
| Keep the newest ids in memory, and write them once a minute or at 8,192 ids | Chosen. Small files were never fsynced, so a power loss already had the effect that a restart has now |

The delay is at most half of `tiers.archive_grace`. So the segments of ids that a restart loses are still on the mergers, and a lookup needs no archive.

## Results

Two mergers took 10,000 events/s with random ids in 200 stories for 130 s. Both builds ran at the same time on a busy machine with ext4, and differed
only in the limit of the buffer. The figures are CPU time in µs per event, for both mergers together, in three runs.

| Build | Threads that write id files | Whole mergers |
|---|---|---|
| A file per segment | 7.4, 9.1, 10.7 | 19.2, 20.0, 22.3 |
| Buffered | 0.9, 1.2, 1.1 | 11.8, 11.7, 10.7 |

The first row is far above the profile's, probably because other jobs were using the same file system.

## What failed

The first version left buffered files out of a compaction's inputs. One can lie between two written files, after a copy from another holder, and the output
would then have claimed its range without its ids. This was found by reading the code. Only buffered files at the end are left out now.

Restarts that lose ids also exposed [a wrong answer](bugs/id-read-omits-lost-range.md) that had needed a power loss before.
