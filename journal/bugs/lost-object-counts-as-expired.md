# A lost archive object counted as expired

**Found by** an independent tester of expiry and backups, on 0.5.0.

**Symptom.** A story had a retention of 20 s, and its cluster was killed 2 s after the first events. Their object was then deleted. `archive verify`, `backup create` and
`archive replay` reported that loss at first, but no longer 20 s later, although nothing expires in a stopped cluster. After a restore, `retained_from` lay above the lost
events, no lost range covered them, and a default replay was complete without them.

**Cause.** `MetadataImage::compute_collectable_through` adds up to a minute of the host's wall time to the running time. The verifier excuses a missing object below the
resulting cutoff, and `expire_missing_prefix` makes its end the story's cutoff. A clock thus decides an expiry that was never committed. The minute dates from
[archive-replay-downtime](archive-replay-downtime.md).

**Extent.** A story's oldest objects, if they are lost and were within a minute of their expiry. With a retention below a minute, that can be all of them.

**Tried: no allowance.** Mergers delete a file ten `tiers.collect_interval`s after its expiry, so the archived running time seemed sufficient. With
`kMaxUnarchivedRunningTime` at zero the test below passes, but a correct deletion can become `DATA_LOSS`. In the counterexample, a story has a retention of 12 s and
`tiers.collect_interval` is 200 ms. The cluster is killed as soon as the collector has deleted the story's object. Each cell is one run of `archive verify` and `backup create`:

| `tiers.archive_grace` | Mirror's deferred delay | Allowance of 1 min | No allowance |
|---|---|---|---|
| 2 min (default) | 30 s | both succeed | both report `DATA_LOSS` |
| 1 s | 250 ms | both succeed | both succeed |

The running time and the catalog are deferred keys, and no deletion waits for the archive's mirror. The archive therefore looks the same after a loss and after a deletion
that its mirror has not recorded, and no change of the reader alone can distinguish them. With the default interval, the deletion delay of 10 min covers the mirror's usual
lag, but a reader does not know the interval. By the same reasoning, a mirror that stalls for longer than the deletion delay plus the minute already causes a false
`DATA_LOSS`; that was not reproduced.

**Rejected without a trial.**

- A deferred delay of at most `tiers.collect_interval`. It still depends on timing: a standby takes over the mirror after 3 s or more, which exceeds ten short intervals.
- A call of `load_mirror` before each deletion. It is exact, but reads all metadata once for each deleted object.
- A comparison of `find_last_mirror_position` with the catalog's current revision. A busy story's catalog is almost always ahead of the mirror, so its objects would stay.

**Fix.** An object is deleted or replaced by its rewrite only after the archive's mirror has the evidence. `MirrorBarrier` reads etcd's revision after the catalog has
proven the object obsolete, and polls one listing of `metadata/` until a snapshot and its continuations reach that revision. This is the third rejected option with a
fixed target instead of a moving one. All waiting objects share the requests, and the pass continues meanwhile. Readers give a missing object no allowance, and read no clock.
The same wait removes the false `DATA_LOSS` after a stalled mirror, and covers deleted stories and replaced objects.

Archives of earlier releases get no allowance either. Those releases stored the cutoff in the story's record, an urgent key, before they deleted a file. An `rclone` copy
that took its metadata before such a deletion and its objects afterwards now reports that range as lost, which is all that it can prove.

**Cost.** A deletion waits for the mirror's deferred delay, up to 30 s. An archive that refuses even the mirror's small writes frees no space by itself.

**Power loss.** At first a deletion followed the barrier at once, so an archive that dropped its newest mirror objects and kept the deletion showed a false loss.
Now it passes the barrier, waits for `tiers.archive_grace`, and passes the barrier again: up to 3 minutes with the defaults. The wait is not inside `MirrorBarrier`, whose other callers
need none: `UploadCopyCollector` waits for one file at a time. A mirror object that is lost and rewritten during that grace period gets no new one, so two power losses within two grace periods could still show it.
[A later change](../outdated-mirrors-and-backups.md#deletions-and-the-archives-mirror) fixed that and the full archive.

**Tests.** `test_lost_object_of_a_stopped_cluster_does_not_count_as_expired`, the counterexample `test_object_that_was_collected_just_before_a_stop_is_no_loss`, and `StalledMirror.*`.
