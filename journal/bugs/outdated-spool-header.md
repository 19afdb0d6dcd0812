# A cached attempt limit was lost too easily, and trusted too easily

**Found by** the developer of [the cached limit](killed-writer-counts-all-as-sent.md), who listed its remaining risks. Both concern a job that is killed within 3 s of its last acknowledgement, in a story with a retention.

| Symptom | Cause | Fix | Test in `CachedLimitTest` |
|---|---|---|---|
| After a reboot, all of the job's unacknowledged events were refused with `EXPIRED`, although the epilog or the watcher had run on its host | Only the acquisition of a log made its limit an ordinary one, and in an outage a sender acquires only a story's first log | Every listing converts the limits of all ended logs | `OutlastsARebootOnceTheEndedLogWasListed` |
| A header that was removed and restored from an older copy was trusted, so an expired event could be stored again | The tag had the inode number, which ext4 reuses at once | It also has the birth time | `IsVoidInACopyThatReplacesTheRemovedHeader`, which fails without the fix only where inode numbers are reused |

**Cost.** A listing writes each such header once.

## What remains, and why

**A reboot before any listing.** The disk may hold an event and lack the later write that recorded its request, since the kernel writes them back in any order. A sender that finds no record therefore cannot tell "never sent" from
"sent, stored and expired". Only a sync before each request would separate them, which [costs](../retry-horizons.md) 0.6 to 1.1 ms on an idle disk and seconds on one that writes a checkpoint. Setting the
ordinary limit sooner than after 3 s would shorten the window without closing it, and add a sync to each delay of that length. Neither was built. The events are kept in `*.refused.jsonl`, and would have expired had they been stored.
Expected failure: `KnownIssueOutlastsARebootThatPrecedesAnyListing`.

**An older copy.** A spool that was copied and whose original was sent too has the same bytes as one that was moved. The second must be sent, so the first is as well, and an event that has expired since is stored again.
That holds for every ordinary limit, and whoever sends two copies has made two calls with one id. The header's `ctime` would expose an overwrite in place, but NFS, a `chmod` or a link changes it too,
which would trade this duplicate for refusals in plain use. Expected failure: `KnownIssueIsVoidInAHeaderThatWasOverwrittenInPlace`.

**A sender of 0.5.0** that gets no reply at all writes nothing, so it leaves the same files as no sender. A new format version would exclude it, but then an epilog of 0.5.0 would send no killed job's events.
It has no test of its own: its files are those of `OnlyTheAttemptedEventsOfAKilledWriterMayHaveBeenSent`.
