# Deduplication against published events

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
