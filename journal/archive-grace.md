# An archive that loses confirmed uploads

One power loss of a single-drive MinIO lost acknowledged events while `status` stayed healthy: the server confirms an upload
whose rename is only in its page cache, and the mergers had deleted their files. A read directly after the upload proves nothing.

[Packs](packs.md) have since replaced the upload copies and the rewriting that this entry describes.

## Where the second copy lives

Only the last option was built. The others were rejected by counterexample.

| Option | Problem |
|---|---|
| Publish the object only after the grace period | `archived_through` lags by minutes, and a direct upload holds the keepers' logs that long |
| Keep the source files | An object joins segments of several files with different holders, so restoring it needs a stored recipe. Direct uploads and manifest pages have no source |
| One copy on the uploader | One lost disk and one power loss lose data, which the fault model forbids |
| The object's own bytes on two mergers (chosen) | Mergers write twice as much: 164 MB each instead of 81 MB in the runs below. Each holder also reads the object back |

A rewritten object needs no copy, because its source stays in the archive for the grace period.

Ids of a lost object: building id runs before each copy is deleted would cost about eight requests per active story every
three minutes. A summary object per file costs one put, and also names the ranges of a missing object.

## Wrong guesses

- The first version restarted the period at every outage. With an outage every 17 s, no copy was deleted for five minutes. Outages now only suspend it.
- It did not replace the copies of a lost disk, because the period is short. 3 of 800 seeds then lost data: the status was healthy, so
  the simulated operator damaged the next disk. A copy now names its partner's process, which costs no request.
- A lost marker stayed lost if its writer's disk was wiped and the other mergers had restarted (1 of 1,200 seeds).
- A draining holder deleted its copy once any merger had one. If the third merger was briefly unavailable, that was its partner,
  and one lost disk then lost the object (seeds 1000534, 1010762 and 1100694). The drain now waits for two machines or the end of the period.

## Power losses on separate machines

Eight virtual machines of 1-2 cores: etcd with a coordinator, three keepers, two mergers, MinIO without `chattr`,
and a recorder at 3,000 events/s. `tiers.merge_after=500ms`, `tiers.archive_after=1s`, the default grace period. Each run has ten power losses of MinIO's machine.

| Version | Duration | Result |
|---|---|---|
| 0.1.0 | 125 s | `DATA_LOSS` in all three stories that were replayed; `status` healthy |
| First version | 330 s | 1,171,330 events; the checker passes; 4 uploads repeated |
| Outages suspend the period | 125 s | 393,345 events; the checker passes; `archive verify` finds 179 intact objects; 3 uploads repeated |
| Copies name their partner | 125 s | 392,799 events; the checker passes; `archive verify` finds 184 intact objects after the last copy is deleted; 1 upload repeated |

All repetitions came at the end of a period and none from a probe, so what was lost was probably the summary: its fsync
commits the rename of the object before it. Lost segment objects are exercised by the simulation and the fault campaign.

## Uploads with a single copy

While mergers on two machines are not available, an upload has one copy, and one machine can hold both it and the archive's
unsynced writes. The simulation had excluded that combination. Only the last option was built.

| Option | Problem |
|---|---|
| Publish at once, but delay the trim | The catalog needs a flag, and a way to replace a lost extent that may be inside a manifest page by then |
| A second copy on a keeper | Bulk writes on the log's disk, and a second file store with its own repair and recovery |
| Publish nothing until a second merger returns | A cluster with one merger never trims |
| Publish such an upload after its grace period (chosen) | The keepers hold two more minutes of events, and a restart of the merger repeats that work |

The periods of successive uploads overlap, so the lag is constant. One run of a local cluster with default settings, at
10,000 events/s of 256 bytes with random ids, in which one of two mergers was killed for three minutes:

| | Two mergers | One merger |
|---|---|---|
| Lag of `merged_through` | 2 s | 123-125 s, and 4 s at the first sample, 5 s after the second merger's restart |
| A keeper's data directory | 65 MiB | 321 MiB, constant after 150 s |
| A keeper's anonymous memory | 104 MiB | 937 MiB, constant after 150 s |

At 88 bytes an event, the index accounts for about 105 MiB of that. The rest is probably the log's cache, which has its own limit.
By the same arithmetic, an index of 1 GiB lasts for about 95,000 events/s on a keeper, above which it refuses appends.

## Manifest pages

A lost page hid every segment that it lists. Rebuilding it needs the tables of all objects, and a twin object needs a catalog
field and does nothing for existing pages. The summary already is a second object of every file, is verified with it, and is
written for old objects by the collector, so it now holds the pages' bytes too.

## A second upload looks like the first

Seed 25789 lost an object in one run of 1,500: a holder uploaded it again after a power loss and was lost, and a second power loss
followed. A regression test confirms the mechanism: the other holder finds the new upload intact at the end of the old one's period,
and deletes its copy. Only the last option was built.

| Option | Problem |
|---|---|
| Verify the object at both ends of the period | Both reads succeed around a loss and a second upload |
| Restart the partner's period before the upload | The uploader can pause for a whole period between the two |
| A new key for each upload | Readers would have to fall back from a damaged original, which a mistaken holder must not delete |
| Announce the upload to a second machine, which keeps its copy until the uploader answers that it has finished (chosen) | While no second machine takes a copy, the object is not uploaded again; reads use the copy, and an unpublished file is built again |

Announcements are not stored, so a holder that restarts asks every merger. Rewritten objects had the same fault, because racing
mergers used one key, derived from the content. They do get a random key for each upload, since readers list them anyway. A holder
that finds a successor instead of the original starts a period for that key. Markers were already safe: their record changes before each write.

## Recovery without a coordinator's mirror

Such a recovery cannot tell whether the keepers have trimmed, so it must extend the catalog over objects that lack upload copies,
and the keepers then trim. Refusing those objects would leave a trimmed story stuck, and a catalog cannot take an extent back.
The recovery therefore waits for one grace period after its seal, when nothing uploads, and reads those objects whole. One that
did not survive is left out. Objects with both copies need no wait.

## Open

- A put that the archive server executes a whole grace period after its caller has timed out or died is an upload that nobody knows of.
