# Deduplication against published events

[The id index](id-index.md) has since replaced the id runs and filters of this entry.

**Problem.** A retry must get its original timestamp for as long as the event is retained, but keepers hold only the last
few seconds, and the archive may take at most 0.3 bytes per payload byte.

| Option | Bytes per event in the archive | Outcome |
|---|---|---|
| Fingerprint, timestamp and content checksum for every id, in segment and run | 64 | Rejected: 0.06 of the 0.3 budget |
| Key and timestamp only, confirmed by reading the event | 32 | Chosen for caller-chosen ids |
| No index if a generated id's own time brackets the event | 0 | Chosen; avoids separate runs for generated ids |

**No catalog for runs.** Publishing runs in etcd beside the segments would have needed its own compare-and-swap,
garbage collection and repair. A run is a pure function of a closed range, so naming it by that range makes races
harmless, and a damaged run is deleted and rebuilt from the id sections.

**Keepers build the newest filter themselves.** Loading a filter after every publication would cost 20,000 stories x 3
replicas / 5 s = 12,000 requests a second, and trimming would wait for it. The ids are already in the keeper's memory, so
it hashes them as they leave, and fetches runs only every 262,144 ids or 10 minutes: about 100 requests a second.

**Filter.** A 16-bit binary fuse filter takes 2.25 bytes per id but three cache misses per probe, cannot grow
incrementally, and needs three reads once spilled. The 64-byte blocked Bloom filter takes 3 bytes and one miss or read.
These are calculated figures; the test measures under 1 false positive in 8,000 for the chosen filter.

## Stalls after a restart or under load

On 30 machines, writers of caller-chosen ids lagged by up to 20 s after a restart of all servers, and two simulation seeds
never appended again. `tests/unit/tiers/id_lookup_test.cc` reproduced three causes in simulated time.

| Case | Cause | Fix | Before | After |
|---|---|---|---|---|
| 1,000 retried lookups, 20-40 ms per merger job | A story's searches ran in turn, each cached one event, and stayed queued for 5 s, twice. Keepers wait 3 s, so no answer arrived in time | One shared deadline; cache hits do not queue; four reads at a time, each of 2 s of the story | None found in 20 s | All in 1.6 s |
| Restart with a paused merger | The request for runs had a 10 s timeout, because indexing may be slow | The merger replies within 1.5 s and keeps indexing, so the timeout is 3 s | 10.5 s | 3.6 s |
| Restart with 150 stories of 30 segments | Two fetches per segment, four stories at a time | 16 stories and 16 segments at a time | 8.8 s | 8.2 s |
| | | One fetch for a small segment's index and ids | 8.2 s | 4.4 s |

The guess that concurrency was the limit in the third case was wrong: the decode threads were already busy.

The failing seeds showed a fourth cause, 831 and 1,992 times. A lookup was discarded whenever a trim passed its start, so
none succeeded while lookups took longer than `tiers.merge_after`. It is now discarded only if a filter over the newly
trimmed range matches.

## A story with 100 million ids

The expected limits were filter probes and lookups of false positives. They were not: 128-byte events went in at 1.16-1.35
million a second from the first id to the 121 millionth. Caller-chosen ids cost the keepers about 2 µs more, mostly in cache
misses of the id table and the filters. Three changes came from that profile and from reading the code, and were not timed alone:

- Each trim nearly emptied the table, which then removed and rebuilt its buckets. It now keeps 128 buckets per entry.
- Trimmed ids enter their filter in prefetched batches.
- A merge of runs briefly doubles their filters. A filter that spilled then stayed on disk; it now returns to memory.

With 16 ordered writers, untagged ids reach 55% of the rate with generated ids, and tagged ids 82% (means). The same number of
pending events spread over 64 writers also reaches 82%, so the limit is each writer's round trip per block of 1,000 ids.
Larger blocks would hide that, but would send writers that share a counter to one shard for longer.

## Run searches overloaded the archive after a restart

The 30-machine fault check on `df70c9b` found no wrong answer, but did not recover under load from the power loss of all
servers. For the remaining 95 s, some appends waited for their whole timeout: 1.2% of the benchmark's failed, and 27% of those
of the recorders' writers. The mergers answered `256 id lookups are pending`.

A restart moves all old ids from cached id sections into runs, and each search of a run made two uncached requests to the
one-core S3 server. With timers in the lookup, over 90% of its time went to those searches. The queue took about 6 s and the
timeout is 3 s, so a merger answered 5 lookups a second in time. A writer waits for its lookup, so its later events waited too.

Mergers now load a single-part run once its searches have cost about as much as reading it, and keep 64 MiB of them. In the same
check, no benchmark append failed, the slowest took 13 s, and 0.1% of the recorders' writers' appends failed (one run each).
Runs of several parts stay uncached, and the queue still executes searches whose caller has timed out.

One diagnostic run ended in `DATA_LOSS` instead: a published object was missing in MinIO after the power loss. With `curl` alone,
MinIO lost the last of three confirmed uploads on 6 of 6 machines, and on none of 6 with `chattr +D`, which the later runs used.
Lookups that needed the lost object filled the queue, and `storylog status` stayed healthy.
