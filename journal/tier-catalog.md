# Catalog and handoff between tiers

## Problem

20,000 live stories must each leave the keepers every few seconds, because any one of them keeps a shared log file from
being freed. That is about 4,000 segments a second, against a budget of a few hundred small etcd transactions a second
and an etcd size that must not follow the history.

## Decisions

Only the chosen options were built; the others were rejected on paper.

| Question | Chosen | Rejected |
|---|---|---|
| Who merges a story | Rendezvous hashing, with compare-and-swap as the only guard | Leases: more etcd traffic, and a paused holder needs the compare-and-swap anyway |
| Where the manifest's root is | In the etcd record, like the digits of a base-16 counter | In the archive: each round would read and rewrite one root per story, and a damaged root would stop archiving |
| How files are tracked | Each file lists its segments, and the story records decide their state | A key per file and holder: it cannot change atomically with more than 128 stories |
| What an archive object is | Up to 64 MiB of joined segments | The merged file unchanged: no catalog update, but tiny objects at low load |
| Who serves a read | Any merger, fetching compressed blocks from the holder | Redirecting the client: read-ahead would restart at every slice of a hot story |
| One of two mergers is down | Store directly in the archive | Waiting: the keepers' disks would fill within minutes |

A copy that is written but not yet published looks superseded, since the catalog names another file for its range.
Deleting it then would lose data once its transaction commits. Each copy therefore records its source file, and is
pending for as long as the catalog names that source. This needs no fencing transaction and no timeout.

## Measurements

`catalog_benchmark` with 36 M segments in one story (a year at 780 TB a month): the record has 427 bytes, the pages take
1.5 GB in six levels, and a lookup with empty merger caches takes 0.31 ms at p50 and 1.5 ms at p99. The pages were in the
operating system's cache; on S3 the same lookup is six sequential requests.

Five minutes of `storylog bench --stories 20000 --rate 30000` on a local cluster with two mergers and default settings:

| Figure | Value |
|---|---|
| etcd | 52 transactions and 5,500 key writes a second; one read per story in the whole run |
| etcd size | 765 MB, nearly all of it history that awaits compaction; equal in only the last two samples |
| Disk of one keeper; of one merger | Level at 280-400 MB; at 350-380 MB |
| Merger memory at peak | 472 MiB |
| Archive | 0.298 bytes per payload byte, in 114 objects; most segments held only a few events |

The history would approach etcd's default quota of 2 GB as records lengthen, so the quota is now 8 GB. The scheduler
scanned every story five times per tick, a seventh of a merger's CPU time in that run; it now scans once.

## Long records

Only archived extents become manifest pages, so without an archive a story stopped at the limit of 4,096 extents. Pages on mergers were rejected: a repair changes
merged extents, and the pages would need repair themselves. A long record is instead stored as a head and chunks in etcd, under the head's compare-and-swap, so
no edit or lookup had to change. etcd then grows with the mergers' disks, and each update still copies the whole record in memory.

## Deleted stories

Moving the other stories out of a shared archive object would rewrite a path of manifest pages and a record for each of up to 16,384 entries. Overwriting the object
with zeros would free nothing and break the rule that a key never changes. The object is instead repacked under a key that readers find when the original is gone,
and the catalog does not change. After 8,400 stories were written and deleted on a local cluster, the archive held 0.8 MB, about the size of their registries.

The three etcd keys of a deleted story stay. Without `stories/`, a late writer would revive the name. Without `catalog/`, a paused merger's first publication would succeed again. Without
`story_paths/`, deleting a file would rest on a missing key instead of positive evidence.

## Bugs that tests found

- A complete replay returned events twice under a fault campaign. A scan had read to the end of a segment, archiving
  then joined that segment with the next, and the scan read the joined segment from its own original start. Each listing
  now has its own start. Random simulation had missed it; `ScanRepeatsNoEventAfterItsSegmentIsJoinedWithTheNext`
  reproduces it.
- `node remove` unregistered a merger that still held a file, because the coordinator trusted a file count from before
  the drain. A merger now reports itself drained only after it has seen its own draining state.
- A review of a file delayed its next move by two seconds. Compaction skipped those files, so adjacent segments were not
  joined and records stayed long.
- Stories with and without retention shared archive objects, so retention freed nothing. Objects are now separated by
  retention.
