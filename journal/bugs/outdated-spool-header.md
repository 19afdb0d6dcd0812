# A cached attempt limit was lost too easily, and trusted too easily

**Found by** the developer of [the cached limit](killed-writer-counts-all-as-sent.md), who listed its remaining risks. Both concern a job that is killed within 3 s of its last acknowledgement, in a story with a retention.

| Symptom | Cause | Fix | Test in `CachedLimitTest` |
|---|---|---|---|
| After a reboot, all of the job's unacknowledged events were refused with `EXPIRED`, although the epilog or the watcher had run on its host | Only the acquisition of a log made its limit an ordinary one, and in an outage a sender acquires only a story's first log | Every listing converts the limits of all ended logs | `OutlastsARebootOnceTheEndedLogWasListed` |
| A header that was removed and restored from an older copy was trusted, so an expired event could be stored again | The tag had the inode number, which ext4 reuses at once | It also has the birth time | `IsVoidInACopyThatReplacesTheRemovedHeader`, which fails without the fix only where inode numbers are reused |

**Cost.** A listing writes each such header once.

## A reboot before any listing: open

**Cause.** The disk may hold an event and lack the later write that recorded its request, since the kernel writes them back in any order. A sender that finds no record therefore cannot tell "never sent" from
"sent, stored and expired". Only a sync before each request separates them.

**A fix that was undone.** In a story with a retention, a running writer kept an ordinary limit, and synced it before each request, until it read a supplied timestamp.

**Its cost.** Measured with three alternating runs of one writer on a local cluster, with the spool on the shared disk of a machine whose load average was above 100:

| | Without a retention | With one |
|---|---|---|
| Blocking append, median in ms | 0.70, 0.45, 0.82 | 1.5, 2.5, 3.8 |
| 200 events/s, median time to the stamp in ms | 0.4, 11, 11 | 12, 14, 14 |
| Events of 1 KB, thousand a second | 95, 76, 78 | 70, 50, 42 |

**Its regression,** found by a tester, lost events without any fault in the cluster. Each 256 KiB of keeper-stamped events waited for a sync, and later supplied timestamps were refused with `OUTSIDE_ACCEPTANCE_WINDOW`:

| Sync | Window | Preceding burst | Stored of 50, in three runs | Without the fix, in one run |
|---|---|---|---|---|
| 20 ms | 1 s | 20,000 events of 1 KB | 12, 4, 5 | 50 |
| 5 ms | 300 ms | The same | 42, 40, 50 | 50 |
| 200 ms | 100 ms | None | 43, 40, 40 | 50 |

The syncs of 200 such stories also filled a client's sync pool, so that a story without a retention stored only 21 and 23 of 50 supplied timestamps. Without the fix it stores all.

**Why it was not repaired.** One sync for all events that were read would shorten a burst, but would not help the last row. A writer cannot know that a supplied timestamp will follow, and while the disk has an ordinary limit,
that event must wait for a sync, which can take seconds during a checkpoint. If it did not wait, a power loss could leave a header that denies the request, and an expired event would be stored again. Neither variant was built.
The original bug needs a kill, a reboot and an outage beyond the retention, so it is the lesser one.

**Tests.** `KilledWriterTest.ASuppliedTimestampAfterKeeperStampedEventsWaitsForNoSync` fails with that fix. The open bug's expected failures are `KilledWriterTest.KnownIssueOnlyItsSentEventsHaveARetryHorizonAfterAReboot` and
`CachedLimitTest.KnownIssueOutlastsARebootThatPrecedesAnyListing`.

## A copy was sent after its original

**Cause.** A spool that was copied and whose original was sent too has the same bytes as one that was moved. Both were sent, so an event that had expired since was stored again.

**Fix.** The `*.origin` file records the header's inode and birth time. A copy is sent as before while the story still has the ids of its time. After that, the sender keeps its files and reports `EXPIRED`, and `--force` sends it.

**Cost.** A spool that is moved to another file system, or whose file system has no stable inode numbers, needs `--force` after an outage that outlasts the retention. The story's next writer then overtakes it.

**Tests.** `KilledWriterTest.ACopyThatIsOlderThanTheRetentionNeedsForce` and `test_a_copy_of_a_killed_jobs_spool_waits_for_force_after_the_retention`. Since the sync was undone, both list the spool before they copy it:
a copy with a cached limit counts as sent, so its events are refused. The Python test keeps its former steps as an expected failure.

## What remains, and why

**Every running writer has the cached limit,** and so the refusal after a reboot and the wrong answers below. The refused events are kept in `*.refused.jsonl`.

**An original that is sent after its copy** has the same files, inodes included, as one that was never copied, and the cluster has dropped the ids. No sender can tell them apart.

**A header that is overwritten in place** by an older copy keeps its inode. Its `ctime` would expose that, but NFS, a `chmod` or a link changes it too. A marker with the limit in its name would survive the overwrite, at the price of
a rename for each request, which on NFS is a round trip under the lock that `append` takes. Neither was built. Expected failure: `KnownIssueIsVoidInAHeaderThatWasOverwrittenInPlace`.

**A sender of 0.5.0** that finds a cached limit and gets no reply at all writes nothing, so it leaves the same files as no sender. A new format version would exclude it, but then an epilog of 0.5.0 would send no killed job's events.
It has no test of its own: its files are those of `OnlyTheAttemptedEventsOfAKilledWriterMayHaveBeenSent`.

**The check of copies has a gap,** which a tester of it found. A flush of the copy that times out writes its own attempt limit and horizon into the header. `find_original_horizon` then sees no event above the limit,
so a later flush stores an expired event again without `--force`. A fix must keep the original's limit and horizon in the copy. It was not attempted, and has no test.
