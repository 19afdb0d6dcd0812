# Bugs

Each bug is listed under one model-labelled cause. [Remaining limits](../remaining-limits.md) says which recorded defects are no bugs, and has the untried leads.

## Open

The [known issues](../../docs/known-issues.md) also list what remains of partly fixed bugs.

- [upgrade-delays-events](upgrade-delays-events.md): A rolling upgrade delays events by more than 300 ms
- [new-ids-wait-for-an-upload](new-ids-wait-for-an-upload.md): New ids wait for an upload that has lost events
- [sudden-load-and-slow-keepers](sudden-load-and-slow-keepers.md): A sudden load queues, and a keeper that becomes slow keeps its stories
- [stolen-time-delays-failover](stolen-time-delays-failover.md): A failover is slow on a machine that loses CPU time
- [first-appends-time-out](first-appends-time-out.md): Appends time out when 80,000 writers create their stories at once
- [resumed-follow-unnecessary-expiry](resumed-follow-unnecessary-expiry.md): A resumed follow is `EXPIRED` although it has missed no event
- [outdated-mirrors-list-all-keys](outdated-mirrors-list-all-keys.md): Each coordinator with an outdated mirror lists all of etcd
- [full-disk-delays-erasure](full-disk-delays-erasure.md): Open events delay the erasure of a deleted story on a nearly full disk
- [future-timestamp-delays-appends](future-timestamp-delays-appends.md): Reading another writer's future timestamp delays the client's appends
- [idle-entries-use-up-reserve](idle-entries-use-up-reserve.md): Full keepers used up their reserve, and did not recover when the mergers returned
- [restore-refills-complete-range](restore-refills-complete-range.md): A restore with clocks behind refills ranges that were read as complete
- [claims-end-with-their-evidence](claims-end-with-their-evidence.md): Claims whose deciding events are gone
- [outdated-spool-header](outdated-spool-header.md): A cached attempt limit was lost too easily, and trusted too easily
- [paused-id-owner-slows-hot-story](paused-id-owner-slows-hot-story.md): A paused id owner slows the hot story for the whole pause
- [security-limits](security-limits.md): The documented security limits
- [undecidable-storage-faults](undecidable-storage-faults.md): Limits of storage and restores that stay open
- [starting-node-adopts-jumped-clock](starting-node-adopts-jumped-clock.md): A starting node adopts one machine's jumped clock
- [etcd-snapshot-goes-unnoticed](etcd-snapshot-goes-unnoticed.md): A restored snapshot of etcd went unnoticed
- [cold-start-by-a-minority](cold-start-by-a-minority.md): A minority with wrong clocks set the cluster time after 45 s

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
- [claim-calls-block-other-chronicles](claim-calls-block-other-chronicles.md): One chronicle's claim calls block a partition's claims, and kept-alive leases expire
- [claim-calls-starve-under-quota](claim-calls-starve-under-quota.md): Claim calls starve beside a throttled writer (part of B77)
- [claim-listing-exhausts-coordinator](claim-listing-exhausts-coordinator.md): One HTTP listing of claims exhausts a coordinator (part of B74)
- [claim-listing-repeats-timeout](claim-listing-repeats-timeout.md): An HTTP listing of claims waits for its timeout once for each part
- [claim-suspicions](claim-suspicions.md): Suspected bugs of claims and `storylog run`
- [claim-two-results](claim-two-results.md): Two owners and two results when a claim's events expire
- [claim-without-first-steps](claim-without-first-steps.md): A claim without its first 17 steps was won again although later ones survived
- [claims-list-hides-loss](claims-list-hides-loss.md): After a loss, `storylog claims list` prints a shorter list and exits with 0
- [claims-need-a-direct-coordinator](claims-need-a-direct-coordinator.md): Leases freeze on a leader without coordinators, and conditions and finishes fail
- [claims-refused-after-acceptance](claims-refused-after-acceptance.md): Claims stay refused after a successful `accept-loss`
- [conditional-claims](conditional-claims.md): Conditional claims: expired leases, evicted owners and unreadable ranges
- [ending-claims-stall-leader](ending-claims-stall-leader.md): The end of a large claim table made leaders fail over in a loop
- [example-evaluates-twice](example-evaluates-twice.md): The example agent stored an evaluation twice
- [example-evaluation-conflict](example-evaluation-conflict.md): A run of the example could never finish once two agents had chosen different learning rates
- [fenced-writer-keeps-refusal](fenced-writer-keeps-refusal.md): A fenced writer keeps a refusal whose cause has ended
- [finish-inside-lost-range](finish-inside-lost-range.md): A claim whose finish survived inside a lost range was won again
- [foreign-events-in-claims](foreign-events-in-claims.md): Other events that disturbed a claim
- [full-load-ends-paused-lease](full-load-ends-paused-lease.md): The retention ends a paused lease that awaits a full load
- [generation-repeats-after-loss](generation-repeats-after-loss.md): A generation is won twice after an accepted loss
- [interrupted-acceptance](interrupted-acceptance.md): An interrupted `accept-loss` gave a claim two owners
- [keep-alive-misses-shorter-lease](keep-alive-misses-shorter-lease.md): `keep_alive` misses a shorter lease
- [lease-from-outdated-layout](lease-from-outdated-layout.md): An outdated layout admitted a lease that outlasted the retention
- [lease-runs-while-renewal-waits](lease-runs-while-renewal-waits.md): A lease runs while its renewal waits
- [lease-runs-without-coordinators](lease-runs-without-coordinators.md): A lease runs for up to 3 s while all coordinators are down
- [loss-scans-time-out-renewals](loss-scans-time-out-renewals.md): Concurrent renewals timed out in their scans of a lost range
- [lost-claim-continues-from-cache](lost-claim-continues-from-cache.md): The owner of a lost claim evicted the new owner
- [lost-claim-payload](lost-claim-payload.md): A claim whose take was lost had no payload, but was complete
- [lost-story-claim-listed-free](lost-story-claim-listed-free.md): The claim of a lost story was listed as free and complete
- [lost-take-with-surviving-steps](lost-take-with-surviving-steps.md): A claim whose take was lost was won again although later steps survived
- [lost-takes-use-rate-quota](lost-takes-use-rate-quota.md): Takes that lost used up a rate quota
- [mcp-conditional-claim-timeout](mcp-conditional-claim-timeout.md): MCP's `claim` cannot win with `unchanged_since` if the window exceeds 10 s
- [pending-claim-fails-listing](pending-claim-fails-listing.md): One pending conditional claim failed the listing of all claims
- [pending-claim-fails-takes](pending-claim-fails-takes.md): Takes failed at once while a conditional claim was pending
- [pending-takes-saturate-leader](pending-takes-saturate-leader.md): Pending takes saturated their leader
- [pool-revocations-abort-keepers](pool-revocations-abort-keepers.md): A take with a lower pool limit aborts the leader and its successor
- [preempted-job-is-finished](preempted-job-is-finished.md): A preempted job that exits with 0 is finished for good
- [recovery-forgets-lost-claims](recovery-forgets-lost-claims.md): A claim had two winners after a recovery without the merged files
- [recovery-frees-claims](recovery-frees-claims.md): A recovery freed the claims of a split story
- [recovery-gap-frees-claims](recovery-gap-frees-claims.md): A gap in a recovered catalog freed claims
- [release-by-command-reported-as-loss](release-by-command-reported-as-loss.md): `storylog run` reports its command's release as a lost lease
- [new-claims-need-archive](new-claims-need-archive.md): New claims need the archive after an accepted loss
- [released-claim-looks-won](released-claim-looks-won.md): A released claim looks like the caller's own win, and its keep-alive ends silently
- [released-claim-refuses-spool](released-claim-refuses-spool.md): A failed job's spooled events are refused although nobody has taken its claim
- [released-claims-fill-table](released-claims-fill-table.md): Released claims make a story refuse new ones for good
- [renewal-needs-merger-after-accept-loss](renewal-needs-merger-after-accept-loss.md): After `accept-loss`, owners could not renew while the mergers were down
- [renewals-wait-behind-appends](renewals-wait-behind-appends.md): A client's own appends delay its renewals until the lease is lost
- [replaced-writer-waits-for-revoked-bound](replaced-writer-waits-for-revoked-bound.md): After an accepted loss, a replaced owner's fenced appends timed out
- [restarted-agent-loses-lease](restarted-agent-loses-lease.md): A restarted agent that claims again loses its lease
- [retention-ends-paused-lease](retention-ends-paused-lease.md): The retention ends a claim whose lease is paused
- [run-abandons-claim-at-quota](run-abandons-claim-at-quota.md): `storylog run` abandons a successful command's claim while a quota is exceeded
- [run-cannot-end-stopped-command](run-cannot-end-stopped-command.md): A signal to `storylog run` does not end a stopped command
- [run-exhausts-descriptors-in-flight](run-exhausts-descriptors-in-flight.md): `run` keeps the user's other programs from passing descriptors
- [run-loses-control-of-job](run-loses-control-of-job.md): `storylog run` cannot stop a job that leaves its process group, or kills it without a delay
- [run-owner-and-credentials](run-owner-and-credentials.md): Two `storylog run` processes share an owner, and a command gets no credentials
- [shorter-retention-ends-lease](shorter-retention-ends-lease.md): A shorter retention ends a running lease and its fence
- [signal-ends-run-before-finish](signal-ends-run-before-finish.md): A signal ends `storylog run` while it records a success
- [stale-take-revokes-pool-member](stale-take-revokes-pool-member.md): A stale take revokes an expired member of its pool
- [upgrade-frees-claim-and-drops-result](upgrade-frees-claim-and-drops-result.md): After the upgrade from 0.4.0, a held claim is free, and a finished one lacks its result
- [upgraded-claim-two-owners](upgraded-claim-two-owners.md): A lease of 0.3.0 had a second owner after the upgrade
- [waiting-agents-list-all-claims](waiting-agents-list-all-claims.md): `wait_for_claimable` lists all of its claims ten times a second
- [waiting-agents-stall-keeper](waiting-agents-stall-keeper.md): Agents that wait for work cause failovers

## Spools

The client keeps durable queues in directories that other processes change.

- [acknowledgement-hides-sync-error](acknowledgement-hides-sync-error.md): An acknowledgement cleared a spool's failed sync
- [append-lists-own-event](append-lists-own-event.md): The manual's `resend` handler stored an event twice if the writer had a spool
- [backlog-stalls-connected-writer](backlog-stalls-connected-writer.md): Leftovers stalled a connected writer while the coordinators were down
- [denied-sender-keeps-lock](denied-sender-keeps-lock.md): A writer that could not send leftovers kept their lock
- [generated-id-ahead-stored-again](generated-id-ahead-stored-again.md): A generated id from a clock that was ahead was stored again
- [idle-writer-misses-removed-leftovers](idle-writer-misses-removed-leftovers.md): A writer without unsent events did not raise for removed leftovers
- [killed-writer-counts-all-as-sent](killed-writer-counts-all-as-sent.md): A spool refused the unsent events of a killed job, and `flush` hid a refusal
- [next-writer-skips-leftovers](next-writer-skips-leftovers.md): A client's later writer of a story did not send what other writers had left
- [rehearsal-takes-spool](rehearsal-takes-spool.md): The rehearsal of a restore took the original cluster's spooled events
- [sent-leftovers-reported-as-lost](sent-leftovers-reported-as-lost.md): A writer raised `DATA_LOSS` for leftovers that another process had sent
- [shared-refusal-file](shared-refusal-file.md): Two users shared one file of refused events
- [spool-ancestors-not-synced](spool-ancestors-not-synced.md): A flush did not sync the name of a new spool directory
- [spool-backlog-in-busy-story](spool-backlog-in-busy-story.md): A spool could not send its backlog to a busy story
- [spool-backlog-not-synced](spool-backlog-not-synced.md): A spool with a backlog was not synced while acknowledgements arrived
- [spool-copy-ignored-after-removal](spool-copy-ignored-after-removal.md): A sender skipped leftovers if their spool is replaced by a copy and the original is removed
- [spool-descriptors](spool-descriptors.md): Finished spooling writers exhausted the job's file descriptors
- [spool-false-data-loss](spool-false-data-loss.md): After a power loss, `spool flush` reported `DATA_LOSS` for stored events
- [spool-flush-ignores-earlier-refusals](spool-flush-ignores-earlier-refusals.md): `spool flush` succeeded although refused events remained
- [spool-full-disk-refusal](spool-full-disk-refusal.md): A spool on a full disk could not drain past a refused event
- [spool-goes-to-any-cluster](spool-goes-to-any-cluster.md): The spool of a writer that never reached a cluster was sent to any
- [spool-header-damage](spool-header-damage.md): A damaged spool header blocked all events of its log
- [spool-lost-end](spool-lost-end.md): `spool flush` took the damaged end of a spool for its end
- [spool-mixed-ids-are-not-batched](spool-mixed-ids-are-not-batched.md): A spool did not batch a run with both forms of id on a split story
- [spool-recreated-story](spool-recreated-story.md): A spool's events could fill a recreated story
- [spool-refuses-after-lost-object](spool-refuses-after-lost-object.md): A lost archive object made a spool refuse events that it had never sent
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
- [spooled-pipe-stops-reading](spooled-pipe-stops-reading.md): A spooled pipe stopped reading under a rate quota, and a signal then dropped its lines
- [spools-prevent-reconnection](spools-prevent-reconnection.md): At the descriptor limit, a spooling client did not recover after an outage
- [stalled-spool-disk-stops-client](stalled-spool-disk-stops-client.md): A stalled spool disk stopped the whole client
- [watcher-waits-for-other-story](watcher-waits-for-other-story.md): `spool flush --watch` sent no other story while one was slow
- [zeroed-spool-tail](zeroed-spool-tail.md): A power loss made `spool flush` report damage

## Signals, fork and asyncio

The client runs threads inside the user's process.

- [asyncio-append-order](asyncio-append-order.md): asyncio appends that waited for buffer space were overtaken
- [asyncio-cancellation](asyncio-cancellation.md): An asyncio cancellation withdrew buffered events after 1 s
- [asyncio-stream-duplicates](asyncio-stream-duplicates.md): Tasks that shared an asyncio stream each got every event
- [cancelled-append-withdrawn](cancelled-append-withdrawn.md): A cancelled asyncio append was withdrawn silently
- [child-changes-start-method](child-changes-start-method.md): A forked child that set another start method exited without its flush
- [child-thread-exit](child-thread-exit.md): A forked child lost the events of a thread that connected late
- [child-with-same-process-id](child-with-same-process-id.md): A forked child with its parent's process id hung at exit
- [close-after-interrupt](close-after-interrupt.md): After Ctrl-C, `close` in a `finally` block waited for the writer's timeout
- [exit-in-handler-during-wait](exit-in-handler-during-wait.md): `std::exit` in a signal handler deadlocked with the wait for a result
- [exit-in-signal-handler](exit-in-signal-handler.md): `std::exit` in a signal handler deadlocked with an append
- [exit-without-writer](exit-without-writer.md): `std::exit` dropped callback appends unless a writer existed
- [fork-during-first-connect](fork-during-first-connect.md): A child forked during its parent's first connect hung
- [fork-during-host-lookup](fork-during-host-lookup.md): A child forked during its parent's host lookup could never connect
- [fork-during-thread-start](fork-during-thread-start.md): A child forked while a client started a thread could abort
- [fork-inherits-backup-lock](fork-inherits-backup-lock.md): A child that was forked during `write_backup` blocked later backups
- [fork-inherits-selection-budget](fork-inherits-selection-budget.md): A forked child stayed charged for its parent's `last` or `latest`
- [handled-interrupt-in-asyncio](handled-interrupt-in-asyncio.md): One handled Ctrl-C shortened the later closes of an asyncio program
- [interactive-exit-after-interrupt](interactive-exit-after-interrupt.md): An earlier Ctrl-C shortened the exit of an interactive interpreter
- [interrupt-of-runnable-task](interrupt-of-runnable-task.md): Ctrl-C waited for the writer's timeout in a runnable asyncio task
- [logging-handler-relative-paths](logging-handler-relative-paths.md): A forked `LoggingHandler` resolved relative paths again
- [repeated-sigint-drops-results](repeated-sigint-drops-results.md): `timeout -s INT` could end `append --file` without its results
- [signal-cuts-follow-output](signal-cuts-follow-output.md): A signal cut the output of `follow` if its consumer was slow
- [signal-during-finalization](signal-during-finalization.md): A signal during Python's finalization ended a job without a flush
- [thread-limit-abort](thread-limit-abort.md): At the thread limit, the client aborted its job
- [tls-fork](tls-fork.md): With TLS, a forked child could hang in `connect`

## Backups, restores and recoveries

A backup was the union of whatever had been copied, and a restore left caches behind. See [backup-manifests](../backup-manifests.md).

- [abandoned-successor-hides-entries](abandoned-successor-hides-entries.md): A rewritten object of an abandoned history made live stories read as lost
- [append-hangs-after-restore](append-hangs-after-restore.md): After a restore, a running client's appends timed out if the path had a tombstone
- [archive-now-is-2262](archive-now-is-2262.md): `now` was the year 2262 in an archive with a deleted story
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
- [backup-revives-given-up-pack](backup-revives-given-up-pack.md): A backup that overlapped an accepted loss had an id twice
- [cached-layout-of-lost-story](cached-layout-of-lost-story.md): A connected client replayed a story that a restore had lost
- [chronicle-omits-unknown-range](chronicle-omits-unknown-range.md): A chronicle's replay was complete in a range that its story reported as lost
- [coordinator-misses-recovery](coordinator-misses-recovery.md): A coordinator that missed a recovery kept running, and accepted revoked tokens
- [damaged-successor-unnamed](damaged-successor-unnamed.md): `archive verify` named a missing key for a damaged rewritten object
- [endless-lost-range](endless-lost-range.md): After a restore, a connected client saw a lost range without an end
- [erased-events-stay-in-copies](erased-events-stay-in-copies.md): Deleted and expired events stayed in temporary files and in new backups
- [expired-events-return-after-recovery](expired-events-return-after-recovery.md): Expired events returned after a recovery
- [finished-recovery-keeps-tokens](finished-recovery-keeps-tokens.md): `recover` without `--keep-tokens` succeeded although the tokens had been kept
- [follow-across-restore](follow-across-restore.md): A follow took a story that a restore had lost for a deleted one
- [follow-takes-loss-for-deletion](follow-takes-loss-for-deletion.md): A follow took a lost story for its deleted predecessor
- [foreign-objects-stop-backups](foreign-objects-stop-backups.md): A foreign object, or a bucket with Object Lock, stopped every backup
- [keeper-confirms-layout-before-restore](keeper-confirms-layout-before-restore.md): A keeper's confirmation made a client adopt the cluster id from before a restore
- [keeper-confirms-outdated-unknown-ranges](keeper-confirms-outdated-unknown-ranges.md): A keeper confirms a chronicle's layout whose unknown ranges are outdated
- [keeper-failure-after-recovery](keeper-failure-after-recovery.md): A keeper that fails between its report to a recovery and the first epoch stops its partitions
- [large-chronicle-unreadable-after-restore](large-chronicle-unreadable-after-restore.md): After a restore, a chronicle with about 100,000 stories could not be read
- [latest-backup-and-replacement](latest-backup-and-replacement.md): `latest` ignored the cluster, and a damaged backup made an intact archive unusable
- [latest-with-several-lineages](latest-with-several-lineages.md): `latest` failed, or selected a stale backup, in a location with several lineages
- [lost-redirect](lost-redirect.md): A rewritten file without its redirect was missing from listings
- [lost-story-reads-as-deleted](lost-story-reads-as-deleted.md): After a restore, a lost story read as deleted
- [lost-story-unavailable](lost-story-unavailable.md): A connected client's replay of a lost story timed out after a restore
- [metadata-gap-repeats-ids](metadata-gap-repeats-ids.md): A restore with a gap in the metadata had an operation id twice
- [new-story-false-loss](new-story-false-loss.md): After a restore and `accept-loss`, a new story with a long window failed its chronicle's reads
- [newest-object-lost](newest-object-lost.md): `archive verify` cannot notice the loss of the newest object with its summary
- [older-restore-invalidates-backup](older-restore-invalidates-backup.md): After the restore of an older backup, the next backup can make the usual location unrestorable
- [outdated-mirror-wins-recovery](outdated-mirror-wins-recovery.md): A directory that had missed a restore made a recovery refuse all current ones
- [overlapping-deletions-leave-no-backup](overlapping-deletions-leave-no-backup.md): Two overlapping `backup delete` commands left no backup
- [paused-backup-deletion](paused-backup-deletion.md): A paused `backup delete` removed objects of a later backup
- [recovered-log-end](recovered-log-end.md): Recovery left a new epoch out of the progress file
- [recovery-admits-outdated-directory](recovery-admits-outdated-directory.md): A recovery admitted a directory that had missed an earlier one
- [recovery-publishes-abandoned-upload](recovery-publishes-abandoned-upload.md): A recovery replaced intact archive objects with an upload that had one copy
- [recovery-waits-for-retired-story](recovery-waits-for-retired-story.md): A recovery waited for an unreadable object of a retired story
- [recovery-without-coordinator](recovery-without-coordinator.md): A mirror without a registered coordinator counted as current
- [rehearsal-backups-count-as-original](rehearsal-backups-count-as-original.md): A rehearsal's backups counted as the original's
- [rehearsal-on-backup](rehearsal-on-backup.md): A rehearsal on the backup itself spoiled all later backups
- [repeated-backup-deletion](repeated-backup-deletion.md): A repeated `backup delete latest` deleted a second backup
- [repeated-recovery-keeps-tokens](repeated-recovery-keeps-tokens.md): A repeated `recover` ignored a change of `--keep-tokens`
- [replace-skips-checks-without-marker](replace-skips-checks-without-marker.md): `restore --replace` skipped its checks if a bucket lacked its marker
- [restore-beside-original](restore-beside-original.md): A restored cluster acted on its original's nodes
- [restore-deletes-foreign-objects](restore-deletes-foreign-objects.md): A restore deleted other tools' objects
- [restore-deletes-repaired-object](restore-deletes-repaired-object.md): `restore --replace` deleted the only copy of an object that the backup lacked
- [restore-deletes-restored-packs](restore-deletes-restored-packs.md): A restore deleted the packs that it had just copied if its backup was deleted meanwhile
- [restore-expires-intact-events](restore-expires-intact-events.md): A restore expired intact events after an accepted loss
- [restore-keeps-client-caches](restore-keeps-client-caches.md): A connected client omitted a story that a restore had brought back
- [restore-keeps-damaged-object](restore-keeps-damaged-object.md): The runbook's restore kept corrupted archive objects
- [restore-names-expired-packs](restore-names-expired-packs.md): A restored catalog named expired packs that the backup lacked
- [restore-orphans-deleted-packs](restore-orphans-deleted-packs.md): After a restore, a deleted story's packs were never collected
- [restore-repeats-epochs](restore-repeats-epochs.md): Connected clients could not append after a restore
- [restore-resumes-too-early](restore-resumes-too-early.md): A restore could resume in ranges that were read as complete
- [restore-retention](restore-retention.md): A restore expired ranges by the wall clock and by an unconfirmed retention
- [restore-revives-tokens](restore-revives-tokens.md): A restore revived revoked tokens
- [restored-story-short-replay](restored-story-short-replay.md): After a restore, a complete replay became a shorter complete one
- [retention-change-in-slow-backup](retention-change-in-slow-backup.md): A retention that is set or shortened during a backup left an operation id twice
- [runbook-accepts-empty-source](runbook-accepts-empty-source.md): The runbook's backup and restore succeeded with an empty source
- [second-restore-false-loss](second-restore-false-loss.md): After a second restore, a new story turned an accepted range into a larger loss
- [skipped-story-stops-follow-after-restore](skipped-story-stops-follow-after-restore.md): A story that a follow had skipped as deleted stopped it after a restore
- [slow-backup-becomes-latest](slow-backup-becomes-latest.md): A slow backup with older content became `latest`
- [slow-backup-repeats-ids](slow-backup-repeats-ids.md): A slow backup had an operation id twice
- [stale-archive-metadata](stale-archive-metadata.md): One merger's fault froze the archive's metadata
- [stalled-restore-replaces-live-archive](stalled-restore-replaces-live-archive.md): A stalled `backup restore --replace` replaced an archive that was in use again
- [superseded-torn-metadata](superseded-torn-metadata.md): A torn, superseded metadata object blocked a restore
- [undetected-mixed-histories](undetected-mixed-histories.md): A location with two histories passes verification if their revisions ascend
- [unknown-range-future-events](unknown-range-future-events.md): After a restore, a lost event with a future timestamp read as complete and empty
- [unreadable-metadata-object](unreadable-metadata-object.md): One torn metadata object in S3 blocked the recovery of etcd
- [unreadable-segment-object](unreadable-segment-object.md): One corrupted segment object in S3 blocked the recovery of etcd
- [unreported-recovery-precautions](unreported-recovery-precautions.md): A recovery revoked all tokens without the operator being told
- [verify-after-restore](verify-after-restore.md): Every backup failed its verification after a restore
- [verify-ignores-metadata](verify-ignores-metadata.md): `archive verify` passed a backup with lost metadata
- [verify-misses-joined-pack](verify-misses-joined-pack.md): `archive verify` passed although a pack of etcd's catalog was missing
- [verify-passes-damaged-object](verify-passes-damaged-object.md): An unpublished copy hid a damaged object from `archive verify`
- [verify-rejects-previous-release-backup](verify-rejects-previous-release-backup.md): A backup's abandoned objects are not ignored if release 0.3.0 did the restore

## Losses and their acceptance

Losses are recorded in several copies, which are compared by time. See [lost-ranges](../lost-ranges.md).

- [accept-loss-aborts](accept-loss-aborts.md): `story accept-loss '*'` stopped at a deleted story
- [accept-loss-restarts-its-pass](accept-loss-restarts-its-pass.md): `accept-loss '*'` never finished with many stories
- [accept-loss-skips-empty-chronicle](accept-loss-skips-empty-chronicle.md): `accept-loss` skipped a chronicle whose stories were all deleted
- [accept-loss-with-cut-merger](accept-loss-with-cut-merger.md): `accept-loss` timed out while one merger was cut off from etcd
- [accept-loss-without-effect](accept-loss-without-effect.md): `accept-loss` succeeded without giving anything up
- [acceptance-covers-later-loss](acceptance-covers-later-loss.md): `accept-loss` covered a later loss, and missed an earlier one
- [accepted-loss-removes-fence](accepted-loss-removes-fence.md): An accepted loss removes a fence
- [cached-id-page-outlives-accepted-loss](cached-id-page-outlives-accepted-loss.md): A cached page of ids outlived `accept-loss`
- [damaged-pack-table-stays](damaged-pack-table-stays.md): A pack with a damaged table could be neither repaired nor given up
- [delayed-acceptance](delayed-acceptance.md): A delayed `accept-loss` request covered a later loss
- [deletion-stuck-after-reopen](deletion-stuck-after-reopen.md): A story that was deleted during a partition's loss stayed `deleting`
- [earlier-ids-need-archive-after-loss](earlier-ids-need-archive-after-loss.md): After a loss, the retries of all earlier ids needed the archive
- [failed-catalog-read-reported-as-loss](failed-catalog-read-reported-as-loss.md): `status` reported intact files as lost while etcd was overloaded
- [follow-reports-loss-early](follow-reports-loss-early.md): A follow reported `DATA_LOSS` before the intact events below the lost range
- [future-id-stored-twice-after-reopening](future-id-stored-twice-after-reopening.md): A generated id from a clock that is ahead is stored twice after a reopening
- [id-read-after-accepted-loss](id-read-after-accepted-loss.md): After `accept-loss`, a read by operation id was complete without a lost event
- [id-read-omits-lost-range](id-read-omits-lost-range.md): A read by id omitted a lost range that a holder had indexed as empty
- [large-run-table-reads-as-lost](large-run-table-reads-as-lost.md): An intact pack with a large run table was reported as lost
- [long-window-after-loss](long-window-after-loss.md): After a loss, a long window blocked its story and its readers' appends
- [lost-manifest](lost-manifest.md): A lost manifest blocked its story for good
- [lost-node-judged-by-one-coordinator](lost-node-judged-by-one-coordinator.md): One coordinator's polls decided that a node was down
- [lost-object-cannot-be-accepted](lost-object-cannot-be-accepted.md): `accept-loss` did not give up a lost archive object whose summary existed
- [lost-registry-range-stops-retirement](lost-registry-range-stops-retirement.md): A chronicle whose registry had a lost range kept its deleted stories' keys
- [lost-tombstone-of-retired-story](lost-tombstone-of-retired-story.md): A lost tombstone of a retired story failed every later read of its chronicle
- [node-misses-accepted-loss](node-misses-accepted-loss.md): `accept-loss` succeeded although a node had missed it
- [outdated-evidence-of-a-loss](outdated-evidence-of-a-loss.md): Three decisions about losses rested on outdated evidence
- [outdated-merger-list-declares-loss](outdated-merger-list-declares-loss.md): An outdated list of mergers made intact files lost
- [readers-keep-status-unhealthy](readers-keep-status-unhealthy.md): Readers of a lost range kept `status` unhealthy
- [rebuilt-manifest-revives-given-up-pack](rebuilt-manifest-revives-given-up-pack.md): The rebuild of a manifest revived a pack that was given up
- [reopen-returns-before-last-repair](reopen-returns-before-last-repair.md): The last `partition reopen` returned while another partition was being restored
- [reopen-without-loss](reopen-without-loss.md): `partition reopen` without a loss gave up a later one
- [resumed-follow-fails-before-loss](resumed-follow-fails-before-loss.md): A resumed follow failed with `DATA_LOSS` before its intact events
- [selection-across-a-loss](selection-across-a-loss.md): `last` and `latest` omitted surviving events before a lost range
- [stale-ids-after-accepted-loss](stale-ids-after-accepted-loss.md): A merger that was paused during `accept-loss` reported the given-up ids as stored
- [stale-summary-after-accepted-loss](stale-summary-after-accepted-loss.md): A repeated summary was complete after `accept-loss`
- [status-forgets-lost-object](status-forgets-lost-object.md): `status` forgot a lost object when its merger was removed
- [untrimmed-id-outlives-accepted-loss](untrimmed-id-outlives-accepted-loss.md): Keepers answered "duplicate" for events that `accept-loss` had given up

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
- [busy-story-falls-behind-in-the-archive](busy-story-falls-behind-in-the-archive.md): A busy story fell ever further behind a saturated archive
- [cancelled-drain-finishes-the-next](cancelled-drain-finishes-the-next.md): The report of a cancelled drain finished the next one
- [creation-needs-merger](creation-needs-merger.md): Creating or deleting a story could need a merger
- [cut-off-poller-stops-merging](cut-off-poller-stops-merging.md): Merging stopped while one merger was cut off from the others
- [damaged-upload-stays](damaged-upload-stays.md): A damaged, unpublished shared object without a summary was never deleted
- [drain-after-reboot](drain-after-reboot.md): A drain counted a rebooted machine as two machines
- [drained-merger-cannot-be-removed](drained-merger-cannot-be-removed.md): A drained, stopped merger could not be removed after a coordinator's restart
- [drained-mergers-take-files](drained-mergers-take-files.md): Drained mergers took files again
- [equal-timestamps](equal-timestamps.md): Many events at one timestamp made a merged story unreadable
- [full-archive-prevents-repair](full-archive-prevents-repair.md): A full or hanging archive prevented repairs and drains
- [healthy-with-one-mirror](healthy-with-one-mirror.md): `status` was healthy with one mirror of the metadata
- [id-lookup-waits-for-lost-mergers](id-lookup-waits-for-lost-mergers.md): An id lookup waits for each lost merger
- [idle-pack-outlives-retention](idle-pack-outlives-retention.md): The pack of an idle story spanned more than a quarter of its retention
- [last-with-small-pages](last-with-small-pages.md): `last` on a chronicle took a round trip for each candidate if its pages were small
- [late-put-makes-pack-young](late-put-makes-pack-young.md): A late PUT made a published pack young again
- [lookup-waits-for-a-substitutes-rebuild](lookup-waits-for-a-substitutes-rebuild.md): After a zone's loss, a lookup waited for a merger that had to build the index
- [lookup-waits-for-substitute-holder](lookup-waits-for-substitute-holder.md): An id lookup waited for a lost merger that was no holder
- [lookups-wait-for-a-rebuild](lookups-wait-for-a-rebuild.md): Lookups waited for a rebuild of the id index
- [merger-drain-ignores-zones](merger-drain-ignores-zones.md): The drain of a second zone's last merger stopped all merging
- [merger-stop-waits-for-archive](merger-stop-waits-for-archive.md): A merger did not stop while S3 hung
- [nearly-full-archive-stalls-deletions](nearly-full-archive-stalls-deletions.md): An archive without room for a snapshot deleted nothing
- [oversized-publication](oversized-publication.md): A publication could exceed the limit of a transaction
- [reads-exhaust-mergers](reads-exhaust-mergers.md): Summaries, `latest` and many runs exhausted a merger's memory
- [rejected-pack-delays-its-range](rejected-pack-delays-its-range.md): A pack that could no longer be published delayed its range by a grace period
- [removal-lowers-failure-domain](removal-lowers-failure-domain.md): Removing a lost zone let one zone acknowledge events
- [resharding-hides-stalled-build](resharding-hides-stalled-build.md): Resharding hid a build that never answered
- [retry-needs-evicted-catalog-record](retry-needs-evicted-catalog-record.md): Without etcd, a retry failed if the mergers had evicted the story's record
- [run-filters-stall-mergers](run-filters-stall-mergers.md): Replays with many `run_ids` made other chronicles' reads fail
- [s3-retries-one-address](s3-retries-one-address.md): All attempts of an S3 request went to the address that answered 503 (T7)
- [s3-xml-depth](s3-xml-depth.md): Deeply nested XML from an S3 endpoint overflowed the stack
- [segment-index-sizes](segment-index-sizes.md): A segment index dictated the size of allocations
- [single-machine-tolerates-machine](single-machine-tolerates-machine.md): A single machine was said to tolerate the loss of a machine
- [single-upload-copy-reported-after-reboot](single-upload-copy-reported-after-reboot.md): The status reports unpublished upload copies after a reboot of the only merger machine
- [slow-archive-is-unhealthy](slow-archive-is-unhealthy.md): `status` was unhealthy with a slow archive
- [slow-bucket-is-unhealthy](slow-bucket-is-unhealthy.md): `status` was never healthy if S3 took 330 ms per request
- [status-blames-healthy-merger](status-blames-healthy-merger.md): `status` reported both mergers as silent just after one was paused
- [torn-probe-stays-unhealthy](torn-probe-stays-unhealthy.md): A torn probe object made a merger unhealthy until its restart
- [unreported-single-copy](unreported-single-copy.md): `status` was healthy while a published file had one copy
- [uploads-repeat-with-full-etcd](uploads-repeat-with-full-etcd.md): Mergers repeated uploads while etcd refused writes
- [uploads-repeat-without-etcd](uploads-repeat-without-etcd.md): Mergers repeated uploads while etcd was down
- [very-slow-links-repeat-builds](very-slow-links-repeat-builds.md): Mergers repeated builds on very slow links
- [zone-reported-before-files-move](zone-reported-before-files-move.md): `status` reported `zone` before the merged files had moved

## Replication, clocks and etcd

- [accept-jump-on-last-machine](accept-jump-on-last-machine.md): The documents advised `clock accept-jump` for a single remaining machine
- [cold-start-follows-keepers-clocks](cold-start-follows-keepers-clocks.md): A cold start followed the keepers' wall clocks
- [cut-off-balancer-erases-standbys](cut-off-balancer-erases-standbys.md): A balancer that reaches etcd but no keeper keeps its role, and erases every standby
- [deadlines-after-clock-step](deadlines-after-clock-step.md): After a step of the cluster time, a connected client's claim calls and appends fail
- [delayed-first-clock-sample](delayed-first-clock-sample.md): A coordinator's delayed first sample shifted the cluster time
- [denied-member-list](denied-member-list.md): `status` was never healthy if etcd denied the list of its members
- [extended-deadline-reorders-after-handoff](extended-deadline-reorders-after-handoff.md): After a clock step and a handoff, a writer's event is stored behind a later one
- [follower-removal-freezes](follower-removal-freezes.md): After a zone's loss, dropping the followers froze most partitions again
- [future-entry-stops-partition](future-entry-stops-partition.md): A leader's uncommitted entry from the future stopped its partition
- [hung-reads-block-restart](hung-reads-block-restart.md): One keeper's hung reads stopped its partitions after a restart
- [log-end-evidence](log-end-evidence.md): A shortened log could go unnoticed after a power loss
- [one-clock-sets-the-time](one-clock-sets-the-time.md): One wrong clock set the cluster time
- [outdated-story-cache](outdated-story-cache.md): A coordinator without etcd applied outdated retentions
- [read-error-counted-as-loss](read-error-counted-as-loss.md): A read error that had ended counted as lost entries
- [reads-without-etcd](reads-without-etcd.md): Without etcd and one merger, archived stories were unreadable
- [repeated-registrations](repeated-registrations.md): Repeated ids stalled the keepers of a split story
- [resharding-exhausts-indexes](resharding-exhausts-indexes.md): Resharding stories with a long window filled every keeper's index
- [restart-loop-fills-partition-record](restart-loop-fills-partition-record.md): A keeper that restarted in a loop stopped its partitions for good
- [retried-slow-leader-freeze](retried-slow-leader-freeze.md): The retry of a slow leader froze its stories for 400 ms
- [salvage-ignores-removed-follower](salvage-ignores-removed-follower.md): A reopening discarded the intact log of a removed follower
- [shard-records-outgrow-an-entry](shard-records-outgrow-an-entry.md): Shard records could outgrow a log entry, which aborts each leader in turn
- [slow-disk-stops-two-keepers](slow-disk-stops-two-keepers.md): With one keeper down, slow fsyncs on another stopped all appends
- [stale-read-reports-absence](stale-read-reports-absence.md): A stale read of etcd gave `NOT_FOUND` or `DATA_LOSS` for intact stories
- [standby-and-assignee-alternate](standby-and-assignee-alternate.md): A starved follower and a standby kept replacing each other
- [unreadable-wal-after-fsync](unreadable-wal-after-fsync.md): A WAL file gives EIO after a failed fsync
- [untrimmed-entries-take-memory](untrimmed-entries-take-memory.md): Untrimmed entries took memory outside a keeper's budget
- [watch-skips-changes](watch-skips-changes.md): etcd skipped watch events, and `recover` then revived a removed retention
- [candidate-waits-for-pauses](candidate-waits-for-pauses.md): A candidate's catch-up waited for other partitions' pauses
- [slow-etcd-stalls-failover](slow-etcd-stalls-failover.md): A slow etcd stalls a failover
- [zone-faults-fail-calls](zone-faults-fail-calls.md): Some faults of one zone make other zones' calls fail

## Interfaces, administration and tests

- [acceptance-test-races-with-upload](acceptance-test-races-with-upload.md): A test of `accept-loss` failed if a merge came first
- [append-file-input-end](append-file-input-end.md): `append --file` dropped a last byte, and the lines after an array
- [batch-refusals](batch-refusals.md): One event's refusal failed its whole batch
- [campaign-stalls-reads-beyond-idle-timeout](campaign-stalls-reads-beyond-idle-timeout.md): The fault campaign stalled HTTP reads for longer than the server allows
- [check-accepts-other-host](check-accepts-other-host.md): `server --check` accepted a certificate for another host
- [checker-misses-expiry-on-lagging-keeper](checker-misses-expiry-on-lagging-keeper.md): The simulation's checker reported the reuse of an expired id as a duplicate
- [chronicle-token-reads-need-etcd](chronicle-token-reads-need-etcd.md): While etcd is down, a token for one chronicle cannot read merged events
- [client-input-edges](client-input-edges.md): Matrices, unparsable MCP requests, generations and spool leftovers
- [concurrent-appends-overloaded](concurrent-appends-overloaded.md): Concurrent appends above 256 MiB failed at once
- [concurrent-node-removals](concurrent-node-removals.md): Concurrent `node remove` commands removed the last nodes of a role
- [corrupt-gzip-stream](corrupt-gzip-stream.md): A small, corrupt gzip body stored altered events
- [dataclass-dict-payload](dataclass-dict-payload.md): A dataclass that subclasses `dict` got other bytes than in 0.4.0
- [drains-ignore-zones](drains-ignore-zones.md): Drains ignored zones, and `status` counted drained nodes as a further zone
- [empty-endpoint](empty-endpoint.md): An empty `STORYLOG_ENDPOINT` selected the default address
- [empty-range-without-rights](empty-range-without-rights.md): A token without the read right got the verdict of an empty range
- [event-stream-has-no-start-id](event-stream-has-no-start-id.md): An HTTP follow from `now` skipped events when it reconnected
- [expired-bytes-count-towards-quota](expired-bytes-count-towards-quota.md): Expired events count towards `stored_bytes` for ten minutes
- [extreme-intervals-and-starts](extreme-intervals-and-starts.md): A long `tiers.collect_interval` overflowed, and the highest start hung a replay
- [fast-writer-on-a-slower-path](fast-writer-on-a-slower-path.md): A fast writer fell behind when its path became slower
- [fields-and-order-of-summaries](fields-and-order-of-summaries.md): `fields` turned NaN into text, and rows without a run id sorted first
- [http-exhausts-coordinators](http-exhausts-coordinators.md): HTTP requests exhaust a coordinator's memory
- [http-reset-drops-results](http-reset-drops-results.md): The reset of an HTTP/1.0 connection discarded results
- [http-response-outlives-token](http-response-outlives-token.md): An HTTP read went on after its token had expired or been revoked
- [http-slow-reader](http-slow-reader.md): An HTTP replay was cut off although its client read
- [interrupted-local-stop](interrupted-local-stop.md): After an interrupted `local recover` or `local stop`, the next command fails
- [json-stream-not-streamed](json-stream-not-streamed.md): A chunked `application/json` stream was not streamed
- [last-coordinator-removed](last-coordinator-removed.md): `node remove` removed the last coordinator
- [last-skips-nan](last-skips-nan.md): A summary's `last` skipped NaN, so a diverged run ranked by its earlier loss
- [late-administrative-requests](late-administrative-requests.md): A late attempt of an administrative call undid a later one
- [late-now-uses-up-wait](late-now-uses-up-wait.md): A replay to `now` was incomplete if `now` took long to resolve
- [later-lines-overtake-timeout](later-lines-overtake-timeout.md): After a timeout, `append --file` stored a run's later lines first
- [long-corrupt-gzip-member](long-corrupt-gzip-member.md): A corrupt gzip member above 6 MiB stored altered events
- [manual-contradictions](manual-contradictions.md): Pages of the manual contradicted each other
- [many-tokens-stall-http](many-tokens-stall-http.md): With over 256 active tokens, a coordinator's HTTPS stalled, and leases were lost
- [masked-matrix-payload](masked-matrix-payload.md): A masked `numpy.matrix` raised an unclear error
- [mcp-cancellation-crash](mcp-cancellation-crash.md): The MCP server crashed if a call was cancelled as it finished
- [mcp-reply-size](mcp-reply-size.md): An MCP reply could exceed 64 KiB
- [mcp-summary-pages-skip-rows](mcp-summary-pages-skip-rows.md): The pages of an MCP summary skipped retained rows
- [mcp-unanswered-requests](mcp-unanswered-requests.md): The MCP server did not answer batches, fractional ids and invalid JSON
- [mcp-unparsed-request](mcp-unparsed-request.md): The MCP server never answered a call with half of a surrogate pair
- [node-removal-stops](node-removal-stops.md): A `node remove` that timed out did not continue
- [ordered-sets-sorted](ordered-sets-sorted.md): `dict.keys()` in a payload was sorted, and `values()` was not
- [ordered-writer-holds-timestamps](ordered-writer-holds-timestamps.md): An ordered writer held supplied timestamps until their window had passed
- [otlp-drops-records](otlp-drops-records.md): OTLP dropped records with status 200
- [otlp-uid-with-surrogate](otlp-uid-with-surrogate.md): Two OTLP uids with unpaired surrogates became equal
- [paused-machine-loses-time](paused-machine-loses-time.md): A pause of the only running machine sets the cluster time behind
- [payload-conversions](payload-conversions.md): Python payloads lost values or units
- [piped-lines-out-of-order](piped-lines-out-of-order.md): A pipe stored later lines while earlier ones were missing
- [plan-overload](plan-overload.md): Retries kept a slow merger overloaded with plans
- [rate-quotas-starve-calls](rate-quotas-starve-calls.md): Under a rate quota, some calls never succeed
- [raw-status-hides-valid-lines](raw-status-hides-valid-lines.md): `format=raw` gave a status that shippers drop for a batch with valid lines
- [readmitted-disk-counts-as-removed](readmitted-disk-counts-as-removed.md): A readmitted disk still counted as removed
- [relay-probe-times-out](relay-probe-times-out.md): A new writer with long round trips found its relay late
- [removal-waits-for-backlog](removal-waits-for-backlog.md): A follower's removal stopped appends until the other follower had its whole backlog
- [repeated-route-starves-client](repeated-route-starves-client.md): A busy client did not recover from an outage of the keepers
- [repeated-upload-reorders-run](repeated-upload-reorders-run.md): A repeated HTTP upload stored a run's later lines first
- [replace-fails-on-unreadable-metadata](replace-fails-on-unreadable-metadata.md): One unreadable metadata object fails `backup restore --replace`
- [replay-ignores-timeout](replay-ignores-timeout.md): A replay with an explicit end failed after 2 s of silence, whatever its timeout
- [resend-handler-loses-events](resend-handler-loses-events.md): The manual's `resend` handler lost the events of a second error
- [resend-unknown-outcome](resend-unknown-outcome.md): `resend` forgot that an event might be stored
- [restart-counts-expired-bytes](restart-counts-expired-bytes.md): After a coordinator's restart, expired bytes count towards the quota again
- [revocation-evicts-other-tokens](revocation-evicts-other-tokens.md): Any revocation made nodes forget the other idle tokens
- [revocation-test-assumes-a-gap](revocation-test-assumes-a-gap.md): The test of a lost revocation assumed a gap that it had not made
- [shared-writers-block-other-clients](shared-writers-block-other-clients.md): One HTTP client's requests make other clients' fail
- [simulated-fault-outlasts-its-wait](simulated-fault-outlasts-its-wait.md): A simulated fault lasted longer than the wait for its end
- [simulated-operator-omits-accept-jump](simulated-operator-omits-accept-jump.md): The simulated operator never ran `clock accept-jump`
- [simulated-operator-removes-unregistered-node](simulated-operator-removes-unregistered-node.md): The simulated operator waited for the removal of a node that never registered
- [simulation-cpu-limit](simulation-cpu-limit.md): Seed 300200052 exceeds its CPU limit on 0.3.0
- [slow-http-readers-exhaust-memory](slow-http-readers-exhaust-memory.md): Slow HTTP readers take a coordinator above 4 GiB
- [slow-uplink-resends-events](slow-uplink-resends-events.md): A slow or long link made a writer resend its events until they timed out
- [status-discards-slow-reply](status-discards-slow-reply.md): `status --timeout 2s` failed just after a merger was paused
- [status-is-slow-at-full-size](status-is-slow-at-full-size.md): `status` got no reply at full size
- [streamed-append-status](streamed-append-status.md): The status of a streamed append claimed more than was stored
- [stuck-handoff-status](stuck-handoff-status.md): `status` missed a shard with a stuck handoff
- [unreadable-directory-hides-packs](unreadable-directory-hides-packs.md): A failed listing of a directory hid its packs, and a recovery gave them up
- [unreliable-python-tests](unreliable-python-tests.md): Some Python tests failed now and then
- [upload-memory](upload-memory.md): HTTP read a body before it verified the token
- [wait-notice-fails-test](wait-notice-fails-test.md): A test failed for the notice of a slow flush
- [web-page-misstates-data](web-page-misstates-data.md): The page showed stale, expired or deleted data as complete, and ranked unlike a summary
- [writers-wait-at-a-paused-relay](writers-wait-at-a-paused-relay.md): Writers wait at a paused relay
