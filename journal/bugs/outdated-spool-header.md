# A cached attempt limit was lost too easily, and trusted too easily

**Found by** the developer of [the cached limit](killed-writer-counts-all-as-sent.md), who listed its remaining risks. Both concern a job that is killed within 3 s of its last acknowledgement, in a story with a retention.

| Symptom | Cause | Fix | Test in `CachedLimitTest` |
|---|---|---|---|
| After a reboot, all of the job's unacknowledged events were refused with `EXPIRED`, although the epilog or the watcher had run on its host | Only the acquisition of a log made its limit an ordinary one, and in an outage a sender acquires only a story's first log | Every listing converts the limits of all ended logs | `OutlastsARebootOnceTheEndedLogWasListed` |
| A header that was removed and restored from an older copy was trusted, so an expired event could be stored again | The tag had the inode number, which ext4 reuses at once | It also has the birth time | `IsVoidInACopyThatReplacesTheRemovedHeader`, which fails without the fix only where inode numbers are reused |

**Cost.** A listing writes each such header once.

## A reboot before any listing

**Cause.** The disk may hold an event and lack the later write that recorded its request, since the kernel writes them back in any order. A sender that finds no record therefore cannot tell "never sent" from
"sent, stored and expired". Only a sync before each request separates them.

**Fix.** In a story with a retention, a running writer keeps an ordinary limit, and syncs it before each request. It reads no further events until that request is answered, so an outage also leaves
fewer events in doubt. A sender of 0.5.0 understands that limit.

**Cost.** Measured with three alternating runs of one writer on a local cluster, with the spool on the shared disk of a machine whose load average was above 100:

| | Without a retention | With one |
|---|---|---|
| Blocking append, median in ms | 0.70, 0.45, 0.82 | 1.5, 2.5, 3.8 |
| 200 events/s, median time to the stamp in ms | 0.4, 11, 11 | 12, 14, 14 |
| Events of 1 KB, thousand a second | 95, 76, 78 | 70, 50, 42 |

While the disk writes a checkpoint, a sync can take seconds, and such a story's events wait for it.

**Tests.** `KilledWriterTest.OnlyItsSentEventsHaveARetryHorizonAfterAReboot`, and `SpoolFaultTest` with a retention.

## A copy was sent after its original

**Cause.** A spool that was copied and whose original was sent too has the same bytes as one that was moved. Both were sent, so an event that had expired since was stored again. The fix above would have extended that to
every copy of a running writer's spool.

**Fix.** The `*.origin` file records the header's inode and birth time. A copy is sent as before while the story still has the ids of its time. After that, the sender keeps its files and reports `EXPIRED`, and `--force` sends it.

**Cost.** A spool that is moved to another file system, or whose file system has no stable inode numbers, needs `--force` after an outage that outlasts the retention. The story's next writer then overtakes it.

**Tests.** `KilledWriterTest.ACopyThatIsOlderThanTheRetentionNeedsForce` and `test_a_copy_of_a_killed_jobs_spool_waits_for_force_after_the_retention`.

## What remains, and why

**Two kinds of writer keep the cached limit,** and so the refusal after a reboot and the two wrong answers below. One supplies timestamps, which a slow sync would delay beyond their window: a loss under plainer conditions than this one.
The other had its layout before the story got a retention. Covering it would make every spooled writer of every story wait for its disk, although most stories never expire anything.
The expected failure is `CachedLimitTest.KnownIssueOutlastsARebootThatPrecedesAnyListing`.

**An original that is sent after its copy** has the same files, inodes included, as one that was never copied, and the cluster has dropped the ids. No sender can tell them apart.

**A header that is overwritten in place** by an older copy keeps its inode. Its `ctime` would expose that, but NFS, a `chmod` or a link changes it too. A marker with the limit in its name would survive the overwrite, at the price of
a rename for each request, which on NFS is a round trip under the lock that `append` takes. Neither was built. Expected failure: `KnownIssueIsVoidInAHeaderThatWasOverwrittenInPlace`.

**A sender of 0.5.0** that finds a cached limit and gets no reply at all writes nothing, so it leaves the same files as no sender. A new format version would exclude it, but then an epilog of 0.5.0 would send no killed job's events.
It has no test of its own: its files are those of `OnlyTheAttemptedEventsOfAKilledWriterMayHaveBeenSent`.
