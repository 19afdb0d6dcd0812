# Offline commands that start from the catalog

**Problem.** `recover`, `archive replay`, `archive verify` and `backup create` read the table of every archive object and kept every segment in memory. On 0.4.0, ten million
segments took 1.7 GiB, and replaying one event of 13,800 objects took 30,260 requests. A lab would have lost the ability to repair etcd on its second day.

## Trusting the mirror

A permanent pack is never replaced, and [no object is deleted before the archive's mirror says why](bugs/lost-object-counts-as-expired.md). So a record's permanent extents need
no request, and one listing from its first other extent finds everything newer. The design also listed each story's first key, to detect an expiry after the mirror; the
barrier made that unnecessary. Packs that a present extent of the record covers are skipped by their keys, so the replaced packs of the last hour cost nothing.

| Question | Choice | Rejected |
|---|---|---|
| Stories that the mirror lacks | A listing with a delimiter: 1,000 stories per request | Continuing each story's listing into the next story. A directory archive would read all of `packs/` for each story |
| A pack that may be unverified | It waits for the grace period only if it discards another copy, and no source is absent from both of its holders | Waiting for every new pack. The mirror is nearly always a few packs behind, so each recovery would take two minutes longer |
| Shared objects in a replay | Read up to 256. Above that, only under old metadata or if a story has a gap | Never reading them: an empty tail after an unmirrored object would show a false loss |
| A pack that vanishes | Reload the story if the mirror has advanced, once per file | Listing the story again, which cannot tell an expiry from a loss |

## Backups

A backup's index named every object: about 2.4 GB of memory for each month of the lab (calculated). Three replacements were considered, and only the last was built.

1. **The backup's mirror is the list**, and packs keep their keys. A paused deletion [needs a second key](bugs/paused-backup-deletion.md) for an object, which the catalog cannot name, and no hash would cover a pack.
2. **Index chunks by time.** A manifest is written after its packs but has their end in its key, so a sealed chunk misses it.
3. **One index per manifest.** It is as immutable as the manifest, so backups share it, whatever their history. Only expiry differs, so each index records the cutoff below which it omits packs.

A shared index is a single point of failure for several backups. If it is lost, the location's listing of its range replaces it. `create` no longer notices a stored pack that
someone has deleted below a manifest; `verify` does, and `create --full` repairs it.

## Found on the way

- `ArchiveScan` kept references to the planner's stories, which were freed. `--last` or `--latest` with `--skip-lost` read them again after a loss. `SelectionAcrossALossOutlivesItsPlanner` covers it.
- `copied_object_count` added up all passes, and each pass copied the whole mirror again, so a loaded test saw 619 new objects of 390. It now counts only the objects that the backup has.

## Figures

`PackArchiveTest.RequestsDoNotGrowWithTheHistory` requires equal request counts with 65 and with 1,025 packs. [history-benchmark](history-benchmark.md) has the figures of a month and a year.
