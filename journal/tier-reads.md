# Reads from the mergers

## Reads that never finished

30 of 100,000 simulation seeds ended with a read that did not finish, or a replay that did not complete, within 120 s of
healing. The twelve examined had 22-145 stories, and mergers whose disk and worker jobs take up to 10 or 40 ms. A log
of every page in their last 100 s showed an overload that sustained itself:

| Cause | Evidence | Fix |
|---|---|---|
| Every request that was queued for 250 ms was hedged to all other mergers | Seed 3788: 84,899 pages served for 8,637 positions, a third on each merger | No early hedge while the merger sends other pages |
| A read that timed out lost all its work, and its retry started from nothing | Seed 4725: 15,067 pages for 617 positions; a follow failed 67 times without one event | A cache of indexes and small segments, with shared fetches |
| A segment of 300 bytes cost two disk jobs and two worker jobs per reader | Seed 5388: 2.9 s for a page of 267 bytes, on average | Read a small segment whole, and decode it on the event loop |
| A page in memory queued behind 32 calls that waited for the disk | Seed 3585: replays with one event per page got four pages a second | Such a page bypasses the queue |

Shedding requests after 1 s in the queue, an earlier fix, could not help: the mean page took 0.8-1.6 s, so the mergers
mostly finished pages for callers that had just timed out. The fixes were not measured apart.
