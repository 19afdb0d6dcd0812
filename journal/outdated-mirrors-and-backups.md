# What a recovery and a backup may take on trust

The offline commands are cheap because they [trust the catalog](offline-commands.md). A review listed the places where that trust had no proof. Each was reproduced in
a test before it counted as a bug.

## A manifest whose segments are gone

A shared object holds the manifests of many stories, so it outlives the migration of one. A recovery from a mirror that predates that migration found the manifest's object,
preferred it to the unpublished packs, and never looked inside. The collector then found that the packs did not outrank the manifest, and deleted the last copies.
It takes a lost or truncated `metadata/` together with the coordinators' disks, or a copy of an archive that was made during the migration.

| Option | Result |
|---|---|
| The collector keeps a pack below a shared manifest | The next pack of the surviving segments makes it obsolete again |
| Drop a manifest that a pack overlaps, and rebuild its range from the tables | Forgets the losses and empty ranges that it lists, and puts a month of segments into one record |
| **Expand the manifests that a listed pack overlaps** | Chosen. It is the cluster's own edit, and costs no request while the mirror is current |

`archive replay` of a large old archive does not list the shared objects, and had the same blind spot. It now lists them when one is missing and a pack overlaps it.

The other extents are sound: a permanent pack is never replaced, and the tables show whether a temporary pack, a shared segment or a merged file exists.

## Rebuilding a lost manifest

`accept-loss` chose among the packs of the range by their tables, so the lowest file id won. It could publish a rejected, damaged pack or a replaced temporary one,
and it omitted a pack of which only the table was damaged. It now prefers permanent packs, reads each selected pack that has an alternative, and takes a damaged table from the summary.
The collector's last proof also preceded its wait for the mirror by up to three minutes, in which a rebuild could select the pack. It now follows all waits.

`accept-loss --object` at first succeeded during an outage of the archive, without having checked the object or given it up. It now fails with `UNAVAILABLE`.

## A backup's old subtrees

An absence can be found only by looking, so no check has a constant cost.

| Option | Requests for a story's year of 20,000 objects | Result |
|---|---|---|
| Check a rotating share | Constant | A backup can succeed and be unrestorable |
| Read each subtree index, and compare it with a listing | 650 | Correct |
| Compare the listing's count and size with the subtree's | 21 | A rejected alternative has the size of the pack, and hides its loss |
| **Compare a sum of the hashes of keys and sizes, and read an index only if it differs** | 21 | Chosen |

This is the one exception to "work follows the request". For the lab it is 110,000 listings per backup and year of history (calculated), against
600,000 requests for one day's new packs. A flipped bit in the location still needs `backup verify`.

## Requests of the offline commands

The [history benchmark](history-benchmark.md) counted 116 requests for `archive replay --last 1` and 423 for a second backup, after a year of six stories. Most were fixed costs.

| Change | Saves (counted in single runs) |
|---|---|
| A bucket's marker is checked around every 32nd request, and once before the command relies on its results | 45 of a replay's 48 checks, and two of three requests for each put and listing |
| A command reads each mirror object once | Half of a replay's reads of the mirror, and two of four in a backup |
| The check for mixed histories skips the superseded changes of a current release, and the others are read concurrently | Up to ten minutes of changes: 35 objects here |
| One listing of the location serves a story's subtrees and new packs | Up to three listings per story |

The first sampler skipped 31 checks after each successful one. With 256 threads, every request that began during a check made its own, and half of the puts still had one.
The cluster, restores, deletions and directories keep their checks: a marker fences a superseded cluster, and a directory can be unmounted and mounted again.

A backup also needs about three requests for each story, even an idle one, so its limit in the benchmark has five per story, like that of `recover`.
Both commands still read each change since the mirror's last snapshot, which made a replay take 37 or 83 requests, depending on how long the cluster had run. A snapshot now follows 32 changes instead of 128, or more if the metadata exceeds 1 MiB. [Sizing](../docs/operator/sizing.md#a-year-of-history) has the totals.

## Mixed histories of 0.4.0

The first argument said that a mixed copy is inherently undetectable: an abandoned segment has the same bytes as an upload that was never published. That is true, but
it only rules out being right in both cases. Reporting `DATA_LOSS` in both is safe.

| Option | Result |
|---|---|
| Use only what the mirror names | Loses all that was archived during a long copy, and the last 30 s of every original |
| Mark the other segments as lost, with their events | The collector compares extents with their tables, and would delete them |
| **Use a segment only with evidence of the mirror's history** | Chosen |

The evidence is that a segment was closed after the mirror's time, or ends where an extent of the catalog ends, or where such a segment starts. The abandoned history ended
before the live one began, and after the fork the two close different timestamps. An honest archive loses only a run of segments that a lagging merger wrote after the mirror and did not finish.

Two cases remain, and the flag with them. If the live history's clocks were set back, an abandoned segment seems newer than the mirror, and only the first option could exclude it.
And an object that the catalog names and the copy lacks is replaced by any segments of its range.

A review of that argument found three exemptions in the code through which abandoned events returned without any of those conditions. `MixedHistoryTest` reproduces each, and all are removed.

| Exempt from the evidence | Why that was wrong |
|---|---|
| Segments below `archived_through` | It includes the empty start of the first merged extent. After a rollback, that start is exactly the abandoned range, and no copy has the extent's file |
| Packs | A cluster can go back to 0.4.0 after an upgrade, and the copy keeps the abandoned packs |
| Lost segments | An abandoned one counted as evidence for the segments before it |

## Deletions and the archive's mirror

- **Two power losses.** The second wait for the mirror accepted the young objects that had replaced lost ones. It now counts only the objects that the first wait has listed.
- **A full archive** could not record the expiry that would have freed it. A reserve object was rejected: packs take its space before the next deletion needs it. Deletions now skip the wait
  once the mirror has stood still for a grace period and eight puts in a row have failed while listings succeed. Until the mirror is written again, a reader without etcd
  reports an expired or deleted range as `DATA_LOSS`. No retained event is affected.

## The migration's rate

An owner had two slots for shared objects, but no limit on their rate. It now keeps to `tiers.migration_bytes_per_second`, counts a small segment as 64 KiB, and pauses while merged
extents wait for a slot. That would have put the last copy of a lost upload behind days of migration, so such a range takes the slots of merged extents.
