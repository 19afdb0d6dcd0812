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
200 replays of 40 small segments with a 1 s timeout now all finish within 10 s, where none did.

Later seeds found two more stalls:

- A drain moved under 100 segments in 130 s, because up to 512 idle scans each kept one read-ahead fetch pending. Idle
  scans now fetch nothing while the fetcher is saturated.
- With small limits, a chronicle replay went silent. Its registry compared evicted entries with the frontier of the
  previous update, so after an empty page had moved the frontier to them, neither a request nor an update followed.

## A follower that could not catch up

On machines where a kilobyte costs 8 µs at each end, one merger received a compressed block from its holder, decoded it and
sent five times as many bytes: about 11 µs per event, on a core that also builds segments.

| Option | Merger cost per event, estimated | Verdict |
|---|---|---|
| Decoded slices from several mergers | 10 µs | Not built: 200,000 events/s would also cost the client 1.6 cores of network time |
| Stored blocks from one merger | 3.4 µs | Not built: about 130,000 events/s |
| Stored blocks from their holders, decoded by the client | 1.7 µs | Chosen |
| Keepers delay their trim for a lagging follower | None | Not built: it gives keepers state per reader and helps only for short lags, as a longer `tiers.merge_after` already does |

Filters stay on the mergers. The first page is always decoded there too, so short and wide reads are unchanged.

A story received 100,000 events/s on five keepers and six mergers of one core each. Its follower, on three cores, stopped
reading for 10 s. Three alternating runs, with a client built with and without slices:

| Client | Events/s after the pause | Result | Peak memory |
|---|---|---|---|
| Without | 40,000, 48,000, 44,000 | 19-20 s behind after 16 s | 80-93 MiB |
| With | 541,000, 589,000, 669,000 | Within 0.3 s of live after 2.2, 2.0 and 1.7 s | 149-167 MiB |

On one shared machine with a load average of about 40, 1.35 M events, three alternating runs:

| Client | Merged, M events/s | Archive, M events/s | 1% filter, M events/s covered | Merger CPU | Client CPU |
|---|---|---|---|---|---|
| Without | 0.84-1.10 | 1.11-1.21 | 34-67 | 2.5-2.9 s | 0.7-0.8 s |
| With | 1.82-2.45 | 1.86-1.97 | 30-51 | 0.3-0.5 s | 2.1-2.5 s |

At a load average of 60 to 130, most runs of either client reached only 0.56-0.81 M/s. The filtered read runs the same code in
both; it follows the unfiltered one, which without slices has cached every index on the merger that it asks.
Validating pages that another thread had decoded took 11% of the client's time in cache misses, and under 3% with prefetching.

The first version had two bugs that gave wrong answers, and the unit tests and 60 ordinary seeds passed with both:

| Found by | Bug | Fix |
|---|---|---|
| Fault tests, and 11 of about 60 seeds with small limits | Another reader's idle, decoding scan answered a request for blocks. The client saw no blocks and skipped the page | Scans match the whole request, and the client checks the page's size |
| 4 of 400 seeds with small slices, as a crash | Pages were buffered during an update, so a registry's frontier passed entries that were not applied | Pages are buffered between updates |

Ordinary seeds rarely had megabytes in one story. The slice size is now a setting, which they vary.
