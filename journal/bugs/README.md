# Bugs

Each bug is listed under one model-labelled cause. [Remaining limits](../remaining-limits.md) says which recorded defects are no bugs, and has the untried leads.

## Open

The [known issues](../../docs/known-issues.md) also list what remains of partly fixed bugs.

- [stale-summary-after-accepted-loss](stale-summary-after-accepted-loss.md): A merger that is cut off during `accept-loss` returns the given-up events that the archive still has
- [follower-removal-freezes](follower-removal-freezes.md): After a zone's loss, dropping the followers freezes most partitions again
- [upgrade-delays-events](upgrade-delays-events.md): A rolling upgrade delays events by more than 300 ms
- [new-ids-wait-for-an-upload](new-ids-wait-for-an-upload.md): New ids wait for an upload that has lost events
- [sudden-load-and-slow-keepers](sudden-load-and-slow-keepers.md): A sudden load queues, and a keeper that becomes slow keeps its stories
- [stolen-time-delays-failover](stolen-time-delays-failover.md): A failover is slow on a machine that loses CPU time
- [first-appends-time-out](first-appends-time-out.md): Appends time out when 80,000 writers create their stories at once
- [resumed-follow-unnecessary-expiry](resumed-follow-unnecessary-expiry.md): A resumed follow is `EXPIRED` although it has missed no event
- [outdated-mirrors-list-all-keys](outdated-mirrors-list-all-keys.md): Each coordinator with an outdated mirror lists all of etcd
- [status-is-slow-at-full-size](status-is-slow-at-full-size.md): `status` takes over 2 s at full size
- [very-slow-links-repeat-builds](very-slow-links-repeat-builds.md): Mergers repeat builds on very slow links
- [full-disk-delays-erasure](full-disk-delays-erasure.md): Open events delay the erasure of a deleted story on a nearly full disk

## Expiry and id reuse

Nodes inferred an expiry from their own clocks and cached retentions. [committed-running-time](../committed-running-time.md) and [id-floor](../id-floor.md) replaced that.

- [archive-replay-downtime](archive-replay-downtime.md): `archive replay` counted downtime as retention
- [coordinators-disagree-on-expiry](coordinators-disagree-on-expiry.md): Coordinators disagreed on an expiry at the start of an outage of etcd
- [cut-coordinator-saves-gap](cut-coordinator-saves-gap.md): Expired events return if a coordinator was cut off while etcd refused writes
- [described-cutoff-decreases](described-cutoff-decreases.md): `retained_from` decreased between two descriptions
- [downtime-with-etcd-counts](downtime-with-etcd-counts.md): A downtime counted towards retention if etcd and three nodes outlasted it
- [expired-after-slow-lookup](expired-after-slow-lookup.md): A client returned expired events after one slow lookup
- [expired-despite-skipping](expired-despite-skipping.md): The default start and `skip_expired` did not prevent `EXPIRED`
- [expired-read-discards-layouts](expired-read-discards-layouts.md): Without coordinators, one expired read ended a client's use of its stories
- [expiry-after-clock-jump](expiry-after-clock-jump.md): Expired events are returned again directly after `clock accept-jump`
- [expiry-undone-by-set-retention](expiry-undone-by-set-retention.md): A longer retention revived expired events, and a finished claim was won again
- [extension-in-partition](extension-in-partition.md): Extending a retention through a partitioned coordinator revived expired events
- [id-twice-after-slow-now](id-twice-after-slow-now.md): A replay had an operation id twice if a retention was set while it resolved `now`
- [id-twice-in-one-replay](id-twice-in-one-replay.md): One complete replay had an operation id twice
- [id-twice-with-lagging-clock](id-twice-with-lagging-clock.md): A replay had an operation id twice if its keeper's clock lagged, or its range was about to close
- [id-twice-with-outdated-layout](id-twice-with-outdated-layout.md): A replay with an outdated layout had an operation id twice
- [isolated-coordinator-expiry](isolated-coordinator-expiry.md): A coordinator that reached etcd but no other node returned expired events
- [local-time-peers](local-time-peers.md): A coordinator that sampled only its own machine misjudged whether the cluster ran
- [lost-object-counts-as-expired](lost-object-counts-as-expired.md): A lost archive object counted as expired
- [resend-reorders-with-retention](resend-reorders-with-retention.md): `resend` reordered an ordered writer's events in a story with a retention
- [resend-repeats-expired-event](resend-repeats-expired-event.md): `resend` stored an expired event again, after later ones
- [restart-with-clocks-behind](restart-with-clocks-behind.md): A restart with clocks behind repeated the time in which etcd was down
- [resumed-coordinator-expiry](resumed-coordinator-expiry.md): A resumed coordinator returned an event that had expired through another
- [resumed-follow-skips-after-suspension](resumed-follow-skips-after-suspension.md): A resumed follow silently skipped events that expired when a loss was accepted
- [stale-retention-horizon](stale-retention-horizon.md): A cached retention kept appends from being retried
- [surviving-coordinator-downtime](surviving-coordinator-downtime.md): A downtime counted towards retention if one coordinator outlasted it
- [unsaved-running-time-lost](unsaved-running-time-lost.md): Events that expired while etcd refused writes return after the coordinators restart

## Claims

Clients searched a chain of events, and acted on cached results. [claims-at-one-leader](../claims-at-one-leader.md) replaced that.

- [cached-claim-after-abandoned-segments](cached-claim-after-abandoned-segments.md): A claim in an abandoned segment was finished twice
- [checkpoint-makes-claim-stale](checkpoint-makes-claim-stale.md): One claim's checkpoint made another claim stale
- [claim-suspicions](claim-suspicions.md): Suspected bugs of claims and `storylog run`
- [claim-two-results](claim-two-results.md): Two owners and two results when a claim's events expire
- [claim-without-first-steps](claim-without-first-steps.md): A claim without its first 17 steps was won again although later ones survived
- [conditional-claims](conditional-claims.md): Conditional claims: expired leases, evicted owners and unreadable ranges
- [example-evaluates-twice](example-evaluates-twice.md): The example agent stored an evaluation twice
- [example-evaluation-conflict](example-evaluation-conflict.md): A run of the example could never finish once two agents had chosen different learning rates
- [fenced-writer-keeps-refusal](fenced-writer-keeps-refusal.md): A fenced writer keeps a refusal whose cause has ended
- [finish-inside-lost-range](finish-inside-lost-range.md): A claim whose finish survived inside a lost range was won again
- [foreign-events-in-claims](foreign-events-in-claims.md): Other events that disturbed a claim
- [full-load-ends-paused-lease](full-load-ends-paused-lease.md): The retention ends a paused lease that awaits a full load
- [interrupted-acceptance](interrupted-acceptance.md): An interrupted `accept-loss` gave a claim two owners
- [keep-alive-misses-shorter-lease](keep-alive-misses-shorter-lease.md): `keep_alive` misses a shorter lease
- [lease-from-outdated-layout](lease-from-outdated-layout.md): An outdated layout admitted a lease that outlasted the retention
- [lease-runs-without-coordinators](lease-runs-without-coordinators.md): A lease runs for up to 3 s while all coordinators are down
- [loss-scans-time-out-renewals](loss-scans-time-out-renewals.md): Concurrent renewals timed out in their scans of a lost range
- [lost-claim-continues-from-cache](lost-claim-continues-from-cache.md): The owner of a lost claim evicted the new owner
- [lost-claim-payload](lost-claim-payload.md): A claim whose take was lost had no payload, but was complete
- [lost-story-claim-listed-free](lost-story-claim-listed-free.md): The claim of a lost story was listed as free and complete
- [lost-take-with-surviving-steps](lost-take-with-surviving-steps.md): A claim whose take was lost was won again although later steps survived
- [pending-claim-fails-listing](pending-claim-fails-listing.md): One pending conditional claim failed the listing of all claims
- [pending-claim-fails-takes](pending-claim-fails-takes.md): Takes failed at once while a conditional claim was pending
- [recovery-forgets-lost-claims](recovery-forgets-lost-claims.md): A claim had two winners after a recovery without the merged files
- [recovery-frees-claims](recovery-frees-claims.md): A recovery freed the claims of a split story
- [recovery-gap-frees-claims](recovery-gap-frees-claims.md): A gap in a recovered catalog freed claims
- [release-by-command-reported-as-loss](release-by-command-reported-as-loss.md): `storylog run` reports its command's release as a lost lease
- [new-claims-need-archive](new-claims-need-archive.md): New claims need the archive after an accepted loss
- [renewal-needs-merger-after-accept-loss](renewal-needs-merger-after-accept-loss.md): After `accept-loss`, owners could not renew while the mergers were down
- [retention-ends-paused-lease](retention-ends-paused-lease.md): The retention ends a claim whose lease is paused
- [run-abandons-claim-at-quota](run-abandons-claim-at-quota.md): `storylog run` abandons a successful command's claim while a quota is exceeded
- [run-cannot-end-stopped-command](run-cannot-end-stopped-command.md): A signal to `storylog run` does not end a stopped command
- [stale-take-revokes-pool-member](stale-take-revokes-pool-member.md): A stale take revokes an expired member of its pool
- [upgraded-claim-two-owners](upgraded-claim-two-owners.md): A lease of 0.3.0 had a second owner after the upgrade

## Spools

The client keeps durable queues in directories that other processes change.

- [backlog-stalls-connected-writer](backlog-stalls-connected-writer.md): Leftovers stalled a connected writer while the coordinators were down
- [generated-id-ahead-stored-again](generated-id-ahead-stored-again.md): A generated id from a clock that was ahead was stored again
- [idle-writer-misses-removed-leftovers](idle-writer-misses-removed-leftovers.md): A writer without unsent events did not raise for removed leftovers
- [next-writer-skips-leftovers](next-writer-skips-leftovers.md): A client's later writer of a story did not send what other writers had left
- [sent-leftovers-reported-as-lost](sent-leftovers-reported-as-lost.md): A writer raised `DATA_LOSS` for leftovers that another process had sent
- [spool-backlog-not-synced](spool-backlog-not-synced.md): A spool with a backlog was not synced while acknowledgements arrived
- [spool-copy-ignored-after-removal](spool-copy-ignored-after-removal.md): A sender skipped leftovers if their spool is replaced by a copy and the original is removed
- [spool-descriptors](spool-descriptors.md): Finished spooling writers exhausted the job's file descriptors
- [spool-false-data-loss](spool-false-data-loss.md): After a power loss, `spool flush` reported `DATA_LOSS` for stored events
- [spool-full-disk-refusal](spool-full-disk-refusal.md): A spool on a full disk could not drain past a refused event
- [spool-header-damage](spool-header-damage.md): A damaged spool header blocked all events of its log
- [spool-lost-end](spool-lost-end.md): `spool flush` took the damaged end of a spool for its end
- [spool-mixed-ids-are-not-batched](spool-mixed-ids-are-not-batched.md): A spool did not batch a run with both forms of id on a split story
- [spool-recreated-story](spool-recreated-story.md): A spool's events could fill a recreated story
- [spool-refuses-before-reopen](spool-refuses-before-reopen.md): A spool gave up its events while their partition waited for `partition reopen`
- [spool-refuses-unsent-events](spool-refuses-unsent-events.md): A spool refused events that it had never sent
- [spool-removal-unreported](spool-removal-unreported.md): `flush` and `close` succeeded although unsent events had been removed from the spool
- [spool-removed-directory](spool-removed-directory.md): After the removal of its directory, a spool lost later events or refused them
- [spool-rename-skips-leftovers](spool-rename-skips-leftovers.md): After a rename of the spool, senders skipped the logs that they had listed
- [spool-renamed-directory](spool-renamed-directory.md): Renaming a spool's directory made its sender discard intact events
- [spool-replaced-by-copy](spool-replaced-by-copy.md): A writer lost events if a copy of its renamed spool had the old path
- [spool-shared-failures](spool-shared-failures.md): A spooled writer's flush succeeded although its event was refused
- [spool-stores-expired-event](spool-stores-expired-event.md): A spool stored an expired event again
- [spool-timeout-counts-ticks](spool-timeout-counts-ticks.md): A starved job's spooled exit took longer than 3 s
- [spools-prevent-reconnection](spools-prevent-reconnection.md): At the descriptor limit, a spooling client did not recover after an outage

## Signals, fork and asyncio

The client runs threads inside the user's process.

- [asyncio-append-order](asyncio-append-order.md): asyncio appends that waited for buffer space were overtaken
- [asyncio-cancellation](asyncio-cancellation.md): An asyncio cancellation withdrew buffered events after 1 s
- [asyncio-stream-duplicates](asyncio-stream-duplicates.md): Tasks that shared an asyncio stream each got every event
- [child-thread-exit](child-thread-exit.md): A forked child lost the events of a thread that connected late
- [close-after-interrupt](close-after-interrupt.md): After Ctrl-C, `close` in a `finally` block waited for the writer's timeout
- [exit-in-signal-handler](exit-in-signal-handler.md): `std::exit` in a signal handler deadlocked with an append
- [exit-without-writer](exit-without-writer.md): `std::exit` dropped callback appends unless a writer existed
- [fork-during-first-connect](fork-during-first-connect.md): A child forked during its parent's first connect hung
- [fork-during-host-lookup](fork-during-host-lookup.md): A child forked during its parent's host lookup could never connect
- [fork-during-thread-start](fork-during-thread-start.md): A child forked while a client started a thread could abort
- [fork-inherits-backup-lock](fork-inherits-backup-lock.md): A child that was forked during `write_backup` blocked later backups
- [fork-inherits-selection-budget](fork-inherits-selection-budget.md): A forked child stayed charged for its parent's `last` or `latest`
- [handled-interrupt-in-asyncio](handled-interrupt-in-asyncio.md): One handled Ctrl-C shortened the later closes of an asyncio program
- [interrupt-of-runnable-task](interrupt-of-runnable-task.md): Ctrl-C waited for the writer's timeout in a runnable asyncio task
- [logging-handler-relative-paths](logging-handler-relative-paths.md): A forked `LoggingHandler` resolved relative paths again
- [repeated-sigint-drops-results](repeated-sigint-drops-results.md): `timeout -s INT` could end `append --file` without its results
- [signal-during-finalization](signal-during-finalization.md): A signal during Python's finalization ended a job without a flush
- [thread-limit-abort](thread-limit-abort.md): At the thread limit, the client aborted its job
- [tls-fork](tls-fork.md): With TLS, a forked child could hang in `connect`

## Backups, restores and recoveries

A backup was the union of whatever had been copied, and a restore left caches behind. See [backup-manifests](../backup-manifests.md).

- [abandoned-successor-hides-entries](abandoned-successor-hides-entries.md): A rewritten object of an abandoned history made live stories read as lost
- [archive-replay-after-restore](archive-replay-after-restore.md): After a restore, `archive replay` of a chronicle was never complete
- [archive-replay-oversized-offset](archive-replay-oversized-offset.md): `archive replay` reported `DATA_LOSS` for over 8 MiB of events at one timestamp
- [archive-replay-verdicts](archive-replay-verdicts.md): Wrong verdicts of `archive replay`
- [backup-after-older-restore](backup-after-older-restore.md): After the restore of an older backup, later backups revived an abandoned story
- [backup-after-upgrade-rollback](backup-after-upgrade-rollback.md): A backup after going back from an upgrade restored the abandoned metadata
- [backup-mixes-two-clusters](backup-mixes-two-clusters.md): A backup that held two clusters passed `archive verify`
- [backup-of-several-buckets](backup-of-several-buckets.md): The runbook's backup did not verify for an archive with several buckets
- [backup-procedure](backup-procedure.md): The documented backup overwrote intact objects, and failed on a busy archive
- [backup-reuses-incomplete-subtree](backup-reuses-incomplete-subtree.md): A new backup lacked a pack that the location had lost
- [backup-revives-abandoned-deletion](backup-revives-abandoned-deletion.md): A backup soon after the restore of an older one kept abandoned deletions and events
- [chronicle-omits-unknown-range](chronicle-omits-unknown-range.md): A chronicle's replay was complete in a range that its story reported as lost
- [coordinator-misses-recovery](coordinator-misses-recovery.md): A coordinator that missed a recovery kept running, and accepted revoked tokens
- [damaged-successor-unnamed](damaged-successor-unnamed.md): `archive verify` named a missing key for a damaged rewritten object
- [endless-lost-range](endless-lost-range.md): After a restore, a connected client saw a lost range without an end
- [finished-recovery-keeps-tokens](finished-recovery-keeps-tokens.md): `recover` without `--keep-tokens` succeeded although the tokens had been kept
- [follow-across-restore](follow-across-restore.md): A follow took a story that a restore had lost for a deleted one
- [follow-takes-loss-for-deletion](follow-takes-loss-for-deletion.md): A follow took a lost story for its deleted predecessor
- [keeper-confirms-layout-before-restore](keeper-confirms-layout-before-restore.md): A keeper's confirmation made a client adopt the cluster id from before a restore
- [keeper-confirms-outdated-unknown-ranges](keeper-confirms-outdated-unknown-ranges.md): A keeper confirms a chronicle's layout whose unknown ranges are outdated
- [keeper-failure-after-recovery](keeper-failure-after-recovery.md): A keeper that fails between its report to a recovery and the first epoch stops its partitions
- [latest-backup-and-replacement](latest-backup-and-replacement.md): `latest` ignored the cluster, and a damaged backup made an intact archive unusable
- [lost-redirect](lost-redirect.md): A rewritten file without its redirect was missing from listings
- [lost-story-unavailable](lost-story-unavailable.md): A connected client's replay of a lost story timed out after a restore
- [metadata-gap-repeats-ids](metadata-gap-repeats-ids.md): A restore with a gap in the metadata had an operation id twice
- [new-story-false-loss](new-story-false-loss.md): After a restore and `accept-loss`, a new story with a long window failed its chronicle's reads
- [newest-object-lost](newest-object-lost.md): `archive verify` cannot notice the loss of the newest object with its summary
- [older-restore-invalidates-backup](older-restore-invalidates-backup.md): After the restore of an older backup, the next backup can make the usual location unrestorable
- [outdated-mirror-wins-recovery](outdated-mirror-wins-recovery.md): A directory that had missed a restore made a recovery refuse all current ones
- [paused-backup-deletion](paused-backup-deletion.md): A paused `backup delete` removed objects of a later backup
- [recovered-log-end](recovered-log-end.md): Recovery left a new epoch out of the progress file
- [recovery-admits-outdated-directory](recovery-admits-outdated-directory.md): A recovery admitted a directory that had missed an earlier one
- [recovery-publishes-abandoned-upload](recovery-publishes-abandoned-upload.md): A recovery replaced intact archive objects with an upload that had one copy
- [recovery-waits-for-retired-story](recovery-waits-for-retired-story.md): A recovery waited for an unreadable object of a retired story
- [recovery-without-coordinator](recovery-without-coordinator.md): A mirror without a registered coordinator counted as current
- [rehearsal-on-backup](rehearsal-on-backup.md): A rehearsal on the backup itself spoiled all later backups
- [repeated-recovery-keeps-tokens](repeated-recovery-keeps-tokens.md): A repeated `recover` ignored a change of `--keep-tokens`
- [restore-beside-original](restore-beside-original.md): A restored cluster acted on its original's nodes
- [restore-keeps-client-caches](restore-keeps-client-caches.md): A connected client omitted a story that a restore had brought back
- [restore-keeps-damaged-object](restore-keeps-damaged-object.md): The runbook's restore kept corrupted archive objects
- [restore-repeats-epochs](restore-repeats-epochs.md): Connected clients could not append after a restore
- [restore-resumes-too-early](restore-resumes-too-early.md): A restore could resume in ranges that were read as complete
- [restore-retention](restore-retention.md): A restore expired ranges by the wall clock and by an unconfirmed retention
- [restore-revives-tokens](restore-revives-tokens.md): A restore revived revoked tokens
- [restored-story-short-replay](restored-story-short-replay.md): After a restore, a complete replay became a shorter complete one
- [retention-change-in-slow-backup](retention-change-in-slow-backup.md): A retention that is set or shortened during a backup left an operation id twice
- [runbook-accepts-empty-source](runbook-accepts-empty-source.md): The runbook's backup and restore succeeded with an empty source
- [second-restore-false-loss](second-restore-false-loss.md): After a second restore, a new story turned an accepted range into a larger loss
- [skipped-story-stops-follow-after-restore](skipped-story-stops-follow-after-restore.md): A story that a follow had skipped as deleted stopped it after a restore
- [slow-backup-repeats-ids](slow-backup-repeats-ids.md): A slow backup had an operation id twice
- [stale-archive-metadata](stale-archive-metadata.md): One merger's fault froze the archive's metadata
- [superseded-torn-metadata](superseded-torn-metadata.md): A torn, superseded metadata object blocked a restore
- [undetected-mixed-histories](undetected-mixed-histories.md): A location with two histories passes verification if their revisions ascend
- [unknown-range-future-events](unknown-range-future-events.md): After a restore, a lost event with a future timestamp read as complete and empty
- [unreadable-metadata-object](unreadable-metadata-object.md): One torn metadata object in S3 blocked the recovery of etcd
- [unreadable-segment-object](unreadable-segment-object.md): One corrupted segment object in S3 blocked the recovery of etcd
- [unreported-recovery-precautions](unreported-recovery-precautions.md): A recovery revoked all tokens without the operator being told
- [verify-after-restore](verify-after-restore.md): Every backup failed its verification after a restore
- [verify-ignores-metadata](verify-ignores-metadata.md): `archive verify` passed a backup with lost metadata
- [verify-passes-damaged-object](verify-passes-damaged-object.md): An unpublished copy hid a damaged object from `archive verify`
- [verify-rejects-previous-release-backup](verify-rejects-previous-release-backup.md): A backup's abandoned objects are not ignored if release 0.3.0 did the restore

## Losses and their acceptance

Losses are recorded in several copies, which are compared by time. See [lost-ranges](../lost-ranges.md).

- [accept-loss-aborts](accept-loss-aborts.md): `story accept-loss '*'` stopped at a deleted story
- [accept-loss-skips-empty-chronicle](accept-loss-skips-empty-chronicle.md): `accept-loss` skipped a chronicle whose stories were all deleted
- [accept-loss-with-cut-merger](accept-loss-with-cut-merger.md): `accept-loss` timed out while one merger was cut off from etcd
- [acceptance-covers-later-loss](acceptance-covers-later-loss.md): `accept-loss` covered a later loss, and missed an earlier one
- [delayed-acceptance](delayed-acceptance.md): A delayed `accept-loss` request covered a later loss
- [deletion-stuck-after-reopen](deletion-stuck-after-reopen.md): A story that was deleted during a partition's loss stayed `deleting`
- [failed-catalog-read-reported-as-loss](failed-catalog-read-reported-as-loss.md): `status` reported intact files as lost while etcd was overloaded
- [follow-reports-loss-early](follow-reports-loss-early.md): A follow reported `DATA_LOSS` before the intact events below the lost range
- [future-id-stored-twice-after-reopening](future-id-stored-twice-after-reopening.md): A generated id from a clock that is ahead is stored twice after a reopening
- [id-read-after-accepted-loss](id-read-after-accepted-loss.md): After `accept-loss`, a read by operation id was complete without a lost event
- [id-read-omits-lost-range](id-read-omits-lost-range.md): A read by id omitted a lost range that a holder had indexed as empty
- [long-window-after-loss](long-window-after-loss.md): After a loss, a long window blocked its story and its readers' appends
- [lost-manifest](lost-manifest.md): A lost manifest blocked its story for good
- [lost-object-cannot-be-accepted](lost-object-cannot-be-accepted.md): `accept-loss` did not give up a lost archive object whose summary existed
- [lost-registry-range-stops-retirement](lost-registry-range-stops-retirement.md): A chronicle whose registry had a lost range kept its deleted stories' keys
- [lost-tombstone-of-retired-story](lost-tombstone-of-retired-story.md): A lost tombstone of a retired story failed every later read of its chronicle
- [reopen-returns-before-last-repair](reopen-returns-before-last-repair.md): The last `partition reopen` returned while another partition was being restored
- [reopen-without-loss](reopen-without-loss.md): `partition reopen` without a loss gave up a later one
- [resumed-follow-fails-before-loss](resumed-follow-fails-before-loss.md): A resumed follow failed with `DATA_LOSS` before its intact events
- [selection-across-a-loss](selection-across-a-loss.md): `last` and `latest` omitted surviving events before a lost range
- [stale-ids-after-accepted-loss](stale-ids-after-accepted-loss.md): A merger that was paused during `accept-loss` reported the given-up ids as stored
- [status-forgets-lost-object](status-forgets-lost-object.md): `status` forgot a lost object when its merger was removed

## The stories of a read, and deletions

Several classes each follow deletion and re-creation.

- [chronicle-deletion-stops](chronicle-deletion-stops.md): `chronicle delete` did not continue after a timeout
- [default-follow-resumption](default-follow-resumption.md): A follow with the default start could not resume from its own cursor
- [deferred-story-ignores-tombstone](deferred-story-ignores-tombstone.md): A deleted story blocked a resumed follow although its tombstone was read
- [deleting-story-fails-later-reads](deleting-story-fails-later-reads.md): Deleting a story with a future timestamp failed its chronicle's later reads
- [deleting-story-readable](deleting-story-readable.md): A chronicle's replay returned a deleted story's events
- [deleting-story-stores-id-again](deleting-story-stores-id-again.md): A retry got a new timestamp while its story was being deleted
- [follow-call-blocks-for-window](follow-call-blocks-for-window.md): Python's `follow(start="now")` blocked for one acceptance window
- [follow-expires-with-live-story](follow-expires-with-live-story.md): A paused follow of a list ended although one of its stories always existed
- [follow-omissions](follow-omissions.md): A follow did not report what it had omitted
- [list-read-misses-recreated-story](list-read-misses-recreated-story.md): A follow of a list never returned the events of a re-created story
- [now-omits-deleting-story](now-omits-deleting-story.md): A replay up to now omitted a story that was being deleted, without reporting it
- [recreated-story-gap](recreated-story-gap.md): A chronicle read returned a deleted story, and skipped its successor
- [recreated-story-not-found](recreated-story-not-found.md): A recreated story was `NOT_FOUND` while no coordinator answered
- [replay-restart-drops-filter](replay-restart-drops-filter.md): A restarted Python replay lost filters that were iterators
- [tier-replay-ignored-wait](tier-replay-ignored-wait.md): A replay of one tier with a future end ignored `wait` and `timeout`

## Cut links and fallback peers

Each call site chose its own fallback peer.

- [added-coordinators-unused](added-coordinators-unused.md): Keepers and mergers never used a coordinator that started after them
- [bad-certificate-blocks-host-name](bad-certificate-blocks-host-name.md): A bad certificate at a host name's first address failed every new client
- [blocked-follower-takes-over](blocked-follower-takes-over.md): A follower with a blocked port deposed a healthy leader
- [coordinator-cut-link](coordinator-cut-link.md): One coordinator that could not reach the mergers made reads and id lookups fail
- [creation-stalls-on-cut-link](creation-stalls-on-cut-link.md): One cut link between a coordinator and a leader stalled the creation of stories
- [cut-coordinator-hides-mergers](cut-coordinator-hides-mergers.md): A coordinator that reached no merger and no peer stopped id lookups and merging
- [cut-keeper-blocks-administration](cut-keeper-blocks-administration.md): A leader that no coordinator reaches blocks changes to its stories
- [first-append-not-retried](first-append-not-retried.md): A new client's append was not retried across a failover
- [handoff-across-cut-link](handoff-across-cut-link.md): One cut link between two leaders blocked a handoff
- [hidden-rejection-cause](hidden-rejection-cause.md): A keeper without a replica hid the cause of a failed call
- [host-name-not-hedged](host-name-not-hedged.md): A paused coordinator behind one host name delayed each new client by 2 to 7 s
- [isolated-etcd-member-behind-host-name](isolated-etcd-member-behind-host-name.md): With one host name for all etcd members, nodes stayed with an isolated member
- [keeper-cannot-reach-own-address](keeper-cannot-reach-own-address.md): Keepers that could not connect to their own addresses started no partition
- [keeper-relays-unconfirmed-reply](keeper-relays-unconfirmed-reply.md): A keeper relayed the reply of a coordinator that was cut off
- [last-attempt-hides-cause](last-attempt-hides-cause.md): An unanswered last attempt hid the cause of a failed call
- [leader-without-incoming-connections](leader-without-incoming-connections.md): A leader whose port dropped all incoming packets was never replaced
- [long-replay-without-coordinators](long-replay-without-coordinators.md): Without coordinators, a long replay is about 10 times slower
- [merger-cut-link](merger-cut-link.md): One cut link stopped merging, and then appends, while `status` was healthy
- [no-failover-behind-nat](no-failover-behind-nat.md): Behind a NAT without hairpinning, a dead leader was not replaced
- [one-bad-certificate](one-bad-certificate.md): One endpoint's bad certificate failed some connects
- [paused-coordinator-blocks-host-name](paused-coordinator-blocks-host-name.md): One paused coordinator blocked new clients whose endpoint was one name for all coordinators
- [peers-do-not-list-retired-stories](peers-do-not-list-retired-stories.md): A coordinator did not learn of a retired story from its peers
- [reused-address-keeps-node-live](reused-address-keeps-node-live.md): A dead node counted as live if another one had its address
- [revocation-announcement](revocation-announcement.md): A node without etcd kept a revoked token
- [short-writers-keep-removed-shard](short-writers-keep-removed-shard.md): Writers with a timeout below 1 s never replaced a removed shard in the client's cache
- [successor-route-needs-coordinator](successor-route-needs-coordinator.md): Without coordinators, a connected client could not use a story that was split earlier

## Space limits and long windows

All stories of a partition share one log.

- [catch-up-exhausts-reserve](catch-up-exhausts-reserve.md): A catch-up used up a small disk reserve
- [chronicles-exhaust-index](chronicles-exhaust-index.md): Four busy chronicles exhausted the keepers' index
- [deleted-future-event-not-erased](deleted-future-event-not-erased.md): A deleted story's future event stayed in the WAL
- [excluded-keeper-copies-logs](excluded-keeper-copies-logs.md): After a peer's crash, an excluded keeper copied logs until its disk was full
- [excluded-keeper-retains-deleted-events](excluded-keeper-retains-deleted-events.md): A keeper that was out for a share retained deleted events
- [excluded-keeper-retains-wal-files](excluded-keeper-retains-wal-files.md): A keeper without replicas stayed excluded because of its unused WAL files
- [first-second-escapes-quota](first-second-escapes-quota.md): Events from the second of a story's creation escaped the byte quota
- [full-disks-unnamed](full-disks-unnamed.md): Errors did not name the full disks
- [later-event-before-deletion](later-event-before-deletion.md): A later event before the deletion kept a deleted story in the WAL
- [leader-near-its-limit](leader-near-its-limit.md): A leader near its limit did not exclude a full follower
- [long-window-prevents-cleanup](long-window-prevents-cleanup.md): A steadily written story with a long window prevented two cleanups
- [long-window-retains-log](long-window-retains-log.md): A long window kept other stories' events in the WAL
- [one-full-keeper](one-full-keeper.md): One keeper's disk stopped appends that the others could take
- [quota-gaps](quota-gaps.md): Three ways around a quota
- [story-count-quota-exceeded](story-count-quota-exceeded.md): Concurrent `story create` calls exceeded the story quota
- [tombstones-fill-shard-tables](tombstones-fill-shard-tables.md): One chronicle's tombstones fill the shard tables
- [two-nearly-full-keepers](two-nearly-full-keepers.md): Two nearly full keepers both left

## Mergers and the archive

Copies that the catalog did not list, and shared queues for slow storage.

- [archive-stall-blocks-last](archive-stall-blocks-last.md): Reads of a stalled archive blocked `last` in a story with archived events
- [archive-stall-blocks-merged-reads](archive-stall-blocks-merged-reads.md): Reads of a stalled archive blocked reads of merged ranges
- [builds-repeat-with-full-etcd](builds-repeat-with-full-etcd.md): Mergers repeated builds while etcd refused writes
- [creation-needs-merger](creation-needs-merger.md): Creating or deleting a story could need a merger
- [damaged-upload-stays](damaged-upload-stays.md): A damaged, unpublished shared object without a summary was never deleted
- [drain-after-reboot](drain-after-reboot.md): A drain counted a rebooted machine as two machines
- [drained-merger-cannot-be-removed](drained-merger-cannot-be-removed.md): A drained, stopped merger could not be removed after a coordinator's restart
- [equal-timestamps](equal-timestamps.md): Many events at one timestamp made a merged story unreadable
- [full-archive-prevents-repair](full-archive-prevents-repair.md): A full or hanging archive prevented repairs and drains
- [id-lookup-waits-for-lost-mergers](id-lookup-waits-for-lost-mergers.md): An id lookup waits for each lost merger
- [idle-pack-outlives-retention](idle-pack-outlives-retention.md): The pack of an idle story spanned more than a quarter of its retention
- [last-with-small-pages](last-with-small-pages.md): `last` on a chronicle took a round trip for each candidate if its pages were small
- [lookups-wait-for-a-rebuild](lookups-wait-for-a-rebuild.md): Lookups waited for a rebuild of the id index
- [merger-stop-waits-for-archive](merger-stop-waits-for-archive.md): A merger did not stop while S3 hung
- [nearly-full-archive-stalls-deletions](nearly-full-archive-stalls-deletions.md): An archive without room for a snapshot deleted nothing
- [oversized-publication](oversized-publication.md): A publication could exceed the limit of a transaction
- [rejected-pack-delays-its-range](rejected-pack-delays-its-range.md): A pack that could no longer be published delayed its range by a grace period
- [s3-xml-depth](s3-xml-depth.md): Deeply nested XML from an S3 endpoint overflowed the stack
- [segment-index-sizes](segment-index-sizes.md): A segment index dictated the size of allocations
- [single-upload-copy-reported-after-reboot](single-upload-copy-reported-after-reboot.md): The status reports unpublished upload copies after a reboot of the only merger machine
- [slow-archive-is-unhealthy](slow-archive-is-unhealthy.md): `status` was unhealthy with a slow archive
- [slow-bucket-is-unhealthy](slow-bucket-is-unhealthy.md): `status` was never healthy if S3 took 330 ms per request
- [status-blames-healthy-merger](status-blames-healthy-merger.md): `status` reported both mergers as silent just after one was paused
- [torn-probe-stays-unhealthy](torn-probe-stays-unhealthy.md): A torn probe object made a merger unhealthy until its restart
- [unreported-single-copy](unreported-single-copy.md): `status` was healthy while a published file had one copy
- [uploads-repeat-with-full-etcd](uploads-repeat-with-full-etcd.md): Mergers repeated uploads while etcd refused writes
- [uploads-repeat-without-etcd](uploads-repeat-without-etcd.md): Mergers repeated uploads while etcd was down

## Replication, clocks and etcd

- [accept-jump-on-last-machine](accept-jump-on-last-machine.md): The documents advised `clock accept-jump` for a single remaining machine
- [cold-start-by-a-minority](cold-start-by-a-minority.md): A minority with wrong clocks set the cluster time after 45 s
- [delayed-first-clock-sample](delayed-first-clock-sample.md): A coordinator's delayed first sample shifted the cluster time
- [denied-member-list](denied-member-list.md): `status` was never healthy if etcd denied the list of its members
- [log-end-evidence](log-end-evidence.md): A shortened log could go unnoticed after a power loss
- [outdated-story-cache](outdated-story-cache.md): A coordinator without etcd applied outdated retentions
- [reads-without-etcd](reads-without-etcd.md): Without etcd and one merger, archived stories were unreadable
- [repeated-registrations](repeated-registrations.md): Repeated ids stalled the keepers of a split story
- [retried-slow-leader-freeze](retried-slow-leader-freeze.md): The retry of a slow leader froze its stories for 400 ms
- [stale-read-reports-absence](stale-read-reports-absence.md): A stale read of etcd gave `NOT_FOUND` or `DATA_LOSS` for intact stories
- [unreadable-wal-after-fsync](unreadable-wal-after-fsync.md): A WAL file gives EIO after a failed fsync
- [watch-skips-changes](watch-skips-changes.md): etcd skipped watch events, and `recover` then revived a removed retention
- [candidate-waits-for-pauses](candidate-waits-for-pauses.md): A candidate's catch-up waited for other partitions' pauses
- [slow-etcd-stalls-failover](slow-etcd-stalls-failover.md): A slow etcd stalls a failover

## Interfaces, administration and tests

- [append-file-input-end](append-file-input-end.md): `append --file` dropped a last byte, and the lines after an array
- [batch-refusals](batch-refusals.md): One event's refusal failed its whole batch
- [check-accepts-other-host](check-accepts-other-host.md): `server --check` accepted a certificate for another host
- [checker-misses-expiry-on-lagging-keeper](checker-misses-expiry-on-lagging-keeper.md): The simulation's checker reported the reuse of an expired id as a duplicate
- [client-input-edges](client-input-edges.md): Matrices, unparsable MCP requests, generations and spool leftovers
- [concurrent-node-removals](concurrent-node-removals.md): Concurrent `node remove` commands removed the last nodes of a role
- [corrupt-gzip-stream](corrupt-gzip-stream.md): A small, corrupt gzip body stored altered events
- [dataclass-dict-payload](dataclass-dict-payload.md): A dataclass that subclasses `dict` got other bytes than in 0.4.0
- [drains-ignore-zones](drains-ignore-zones.md): Drains ignored zones, and `status` counted drained nodes as a further zone
- [empty-endpoint](empty-endpoint.md): An empty `STORYLOG_ENDPOINT` selected the default address
- [empty-range-without-rights](empty-range-without-rights.md): A token without the read right got the verdict of an empty range
- [http-reset-drops-results](http-reset-drops-results.md): The reset of an HTTP/1.0 connection discarded results
- [http-slow-reader](http-slow-reader.md): An HTTP replay was cut off although its client read
- [json-stream-not-streamed](json-stream-not-streamed.md): A chunked `application/json` stream was not streamed
- [last-coordinator-removed](last-coordinator-removed.md): `node remove` removed the last coordinator
- [late-administrative-requests](late-administrative-requests.md): A late attempt of an administrative call undid a later one
- [masked-matrix-payload](masked-matrix-payload.md): A masked `numpy.matrix` raised an unclear error
- [mcp-cancellation-crash](mcp-cancellation-crash.md): The MCP server crashed if a call was cancelled as it finished
- [mcp-reply-size](mcp-reply-size.md): An MCP reply could exceed 64 KiB
- [mcp-unanswered-requests](mcp-unanswered-requests.md): The MCP server did not answer batches, fractional ids and invalid JSON
- [mcp-unparsed-request](mcp-unparsed-request.md): The MCP server never answered a call with half of a surrogate pair
- [node-removal-stops](node-removal-stops.md): A `node remove` that timed out did not continue
- [otlp-uid-with-surrogate](otlp-uid-with-surrogate.md): Two OTLP uids with unpaired surrogates became equal
- [payload-conversions](payload-conversions.md): Python payloads lost values or units
- [plan-overload](plan-overload.md): Retries kept a slow merger overloaded with plans
- [readmitted-disk-counts-as-removed](readmitted-disk-counts-as-removed.md): A readmitted disk still counted as removed
- [resend-unknown-outcome](resend-unknown-outcome.md): `resend` forgot that an event might be stored
- [simulated-operator-omits-accept-jump](simulated-operator-omits-accept-jump.md): The simulated operator never ran `clock accept-jump`
- [simulation-cpu-limit](simulation-cpu-limit.md): Seed 300200052 exceeds its CPU limit on 0.3.0
- [slow-uplink-resends-events](slow-uplink-resends-events.md): A slow or long link made a writer resend its events until they timed out
- [status-discards-slow-reply](status-discards-slow-reply.md): `status --timeout 2s` failed just after a merger was paused
- [streamed-append-status](streamed-append-status.md): The status of a streamed append claimed more than was stored
- [stuck-handoff-status](stuck-handoff-status.md): `status` missed a shard with a stuck handoff
- [unreadable-directory-hides-packs](unreadable-directory-hides-packs.md): A failed listing of a directory hid its packs, and a recovery gave them up
- [unreliable-python-tests](unreliable-python-tests.md): Some Python tests failed now and then
- [upload-memory](upload-memory.md): HTTP read a body before it verified the token
