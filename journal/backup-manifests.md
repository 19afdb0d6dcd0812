# Backups are manifests

## The problem

Through 0.4.0 a backup was an `rclone` script that added the archive's objects to a location and never deleted one. The location was thus the union of all
copies. Whenever the cluster's history forked, by the restore of an older backup or a return to copied disks, the union had both branches, and readers had to
guess which objects belonged together. Six bugs were fixed by adding guesses, and three stayed open:
[two histories that pass](bugs/undetected-mixed-histories.md), [a location that a restore invalidates](bugs/older-restore-invalidates-backup.md) and
[abandoned events after a restore by 0.3.0](bugs/verify-rejects-previous-release-backup.md). In each, two different histories leave the same bytes.
A union also never shrinks, so no old backup could be removed.

## Options

| Option | Result |
|---|---|
| More inference, such as "a deleted story never becomes active" | Misses histories that differ only in events, and a false positive makes a good backup unrestorable |
| A history id in the metadata | A rollback of disks copies it too |
| An empty location for each backup | Correct, but copies everything each time |
| **A manifest of the objects of one pass, over shared objects** | Chosen. Each backup is a state of one archive, and nothing is inferred |

## Decisions

- **What is skipped.** The first plan was "what an earlier manifest lists". That repeats an interrupted first backup from the start, and trusts objects that the
  location has lost. The location's listing decides instead, by key and size. The hash is in the stored key, so skipping reads nothing.
- **Damage in the archive.** Skipping makes a damaged copy permanent, so each object's own checksum is checked when it is copied. A damaged one is stored under
  another name, because its other blocks are still readable, and is read again by each later backup.
- **A lost object must not stop all backups.** A loss that two consecutive passes have is the archive's own. The backup is then recorded, and the command fails.
- **List first, copy afterwards.** The script listed each prefix when it reached it, so its segments could be hours newer than its metadata. Now only the
  listings lie between them. An object that vanishes before its copy is judged by the verifier, and if the catalog needs it, the pass is repeated.
- **Earlier copies fill gaps.** Repeating on every vanished object never ends while events expire. A needed file that the location already has is added
  instead. File ids are random, so that cannot mix histories. Deleting old backups therefore does not delete the last copy of an object that the archive has lost.
- **A restore during the pass** would mix histories within one manifest. The pass ends by checking that the archive's mirror still continues the copied one.
- **Deletion needs a lock,** because a running creation relies on objects that no manifest lists yet. `ObjectStore` has neither conditional writes nor
  modification times. Each side writes a lock object and lists the other's, and a lock that stays unchanged for a minute is abandoned. A holder stops by itself after
  half of that without a renewal. What remains is a process that is paused for over 30 s between that check and its request.
- **The unfinished restore has its own marker.** Writing the cluster's marker last is not enough: a repetition could not tell its own leftovers from an archive that
  has lost its marker, and a new cluster could take the location. A random id in the marker also stops an earlier restore that is still running.
- **`archive verify` asks etcd.** The archive alone [cannot show](bugs/newest-object-lost.md) the loss of its newest object. The verifier now takes the catalog from etcd if
  one is configured and holds the archive's cluster. Otherwise it states the time through which it vouches.

## What stayed

- **A story that was deleted after the backup returns.** The backup has the same bytes with and without the deletion, and undoing a deletion is one of its
  purposes. The fault model says so, and `restore` prints the stories and their time.
- **The inference of mixed histories.** The plan was to delete it. But old backups are unions, and without it a location that 0.4.0 refuses would be restored with wrong
  content. Limiting it to old metadata would add code, and remove the only protection of someone whose script keeps running after the upgrade. What it cannot detect is why
  `recover --archive-only` needs `--unverified-history` for old metadata.

## Measurements

A directory archive of 1.2 GB in 90 objects of up to 90 MB, on one disk of a 32-core machine that other work loaded heavily; three runs.

| Command | Time | Peak memory |
|---|---|---|
| First `create` | 1.5-1.8 s | 596-747 MiB |
| Second `create`, which copies nothing | 0.06-0.07 s | Not measured |
| `verify` | 0.7-1.1 s | 657-727 MiB |
| `restore` | 1.8-1.9 s | 652-694 MiB |

With 30,000 more objects of one byte, `create` took 9.7 s, its repetition 1.0 s, and `delete` 0.5 s (one run).

The first version listed each of the 256 directories of three prefixes separately, in the archive and in the location. With the two marker checks of a listing, that is 11,500
requests for two and three buckets, however small the archive. A prefix whose first directory has at most 100 objects is now listed at once. The test with MinIO on both sides
went from 82 s to 49 s (one run each).

## Untried

- The check of a pass reads every object's table twice, so its requests and memory grow with the archive, as those of `recover` do. A catalog that lists whole objects would remove that.
- A server-side copy between buckets.
