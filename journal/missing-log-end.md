# A missing log end, and a page cache that lies

**Problem.** With all keepers killed and each one's largest WAL file cut to 30-90%, a replay was short and complete every
time. A cut file equals one whose last writes never happened, and [sync marks](corrupted-log-end.md) are cut with it.

**What to record.** File sizes were considered first. They need a list of the files that should exist, which recycling
changes all the time, and they do not say which partition lost something. The end of each epoch's log, 24 bytes per
partition, covers truncation, zeroing and deletion alike, and is what a fence reply needs. Missing entries before a log's end
already show as a gap in its indexes.

**When to make it durable.** One thread wrote 8 KiB to a recycled file and synced it, in a loop, on a shared ext4 virtual
disk. The variants alternated, ten times 400 ms each:

| Evidence | Window after a process crash | After a power loss | Commits | p50 | p99 |
|---|---|---|---|---|---|
| None | | | 13,280 | 248 µs | 1,176 µs |
| Written before the acknowledgement, synced every 100 ms (chosen) | None | 100 ms | 13,253 | 246 µs | 1,161 µs |
| The same, every 10 ms | None | 10 ms | 13,088 | 257 µs | 1,000 µs |
| The same, continuously | None | Two fsyncs | 10,766 | 317 µs | 1,306 µs |
| Synced before the acknowledgement | None | None | 6,852 | 506 µs | 2,107 µs |

The unsynced write takes 2.8 µs at the median. 10 ms is cheap on this disk, but an idle keeper would sync twice as often
as before, and a disk with a cap on operations would pay for 100 more syncs a second. Syncing the evidence in parallel with the WAL
does not close the window: evidence that may precede its entry cannot tell damage from a torn write.

**The evidence can be damaged too.** The existing test damages every file of the data directory, so a missing file must
count against the keeper. A power loss must then never leave it unreadable, hence two synced slots beside the unsynced
one. The file lists the incarnations that it has covered, which also exposes a rollback to before the last restart. Epochs of
version 0.1.0 lack a flag, and are exempt. Sync marks stay, because they find corruption inside the 100 ms.

A first version raised the evidence to every recovered record. A record behind a torn one would then have been reported as damage.

The slot listed only the last 64 incarnations, so 70 restarts during one epoch made intact logs count as damaged. A longer
list would grow the write of every commit. Keeping only incarnations that wrote entries would forget a member that crashed
before its first one. All of them are now appended after the slots, and a slot normally lists one.

## Failed fsync

On ext4 over a loop device whose backing file ran out of space, an fsync of 57,000 bytes failed. A second process synced the file
without an error, and read all 57,000 bytes. After `POSIX_FADV_DONTNEED` it read 3,192. Recovery now syncs, evicts and
then reads. Writing the tail again was rejected: it needs space on a copy-on-write file system, and relies on how each
file system treats blocks whose first write failed. The cost is that a restart reads the WAL from the disk, as after a reboot.

The eviction had a cost that this first test missed. When whole blocks of an extending write fail, ext4 keeps them as delayed
allocations, and every read of them returns `EIO` until a remount, also with `O_DIRECT`. The keeper exited at each start. Treating
every unreadable block as zeros was rejected, because a transient read error would then discard an intact log. Truncating the
file before the exit was rejected, because a killed process does not do it. A read now returns zeros only where `FIEMAP` shows
that the block was never allocated, and recovered files are deleted instead of recycled.

| Other file | After a failed fsync |
|---|---|
| A merger's segment file | The part was refused, but the temporary file stayed and could be continued. It is now removed, and start-up syncs the directory |
| Archive directory, identity, etcd revision, local cluster files | Written to a new temporary file that is renamed only after a successful sync |
| Spilled id filters | Never synced, deleted at start-up, and a block that fails its checksum admits every id |
