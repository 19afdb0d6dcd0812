# Journal

Each entry records one design decision or set of measurements: the problem, the options, their numbers, and the wrong guesses.
An entry describes the code of its time. The [manual](../docs/README.md) describes today's.

## Replication and durability

- [replication](replication.md): Why failover uses epochs in etcd
- [machines](machines.md): Why two copies count only on two machines
- [corrupted-log-end](corrupted-log-end.md): Telling corruption from a torn write
- [missing-log-end](missing-log-end.md): Detecting a truncated log, and surviving a failed fsync
- [lost-ranges](lost-ranges.md): Reopening a partition that has lost its logs
- [degraded-nodes](degraded-nodes.md): Routing around full and slow nodes
- [cloned-nodes](cloned-nodes.md): Refusing a clone of a running node

## Time

- [cluster-clock](cluster-clock.md): A shared clock that one wrong host cannot move
- [narrow-window](narrow-window.md): Why keeper stamps need no acceptance window
- [running-time](running-time.md): Why retention counts only running time

## Operation ids and claims

- [keeper-state](keeper-state.md): The keeper's index, id table and snapshots
- [id-registration](id-registration.md): Order and deduplication on a split story
- [id-index](id-index.md): Finding the ids of events that have left the keepers
- [id-runs](id-runs.md): The design that the id index replaced
- [expiring-ids](expiring-ids.md): Ids that expire during a call
- [leases](leases.md): Leases and conditional claims without server state

## Speed of appends

- [tick](tick.md): One batching interval for writers, entries and pages
- [bulk-path](bulk-path.md): Logging compressed batches unchanged
- [small-request-compression](small-request-compression.md): Dictionaries for small requests
- [keeper-speed](keeper-speed.md): The first profile of the keeper
- [keeper-machine](keeper-machine.md): The keeper's machine against its roofline
- [fleet-speed](fleet-speed.md): Thousands of writers of single events
- [data-path-trade-offs](data-path-trade-offs.md): Five choices of which both sides were built
- [scaling](scaling.md): Why messages decide the cost on small machines

## Load and placement

- [admission-control](admission-control.md): Keeping a busy story from delaying others
- [congestion-collapse](congestion-collapse.md): Why saturated disks stopped all progress
- [flow-control](flow-control.md): Which flow-control mechanisms are needed
- [partition-placement](partition-placement.md): Placing partitions by one cost function
- [load-balancing](load-balancing.md): Splitting and moving shards by machine utilization
- [automatic-sharding](automatic-sharding.md): The balancer of releases 0.1.0 and 0.2.0
- [story-operations](story-operations.md): Resumable creation, resharding and deletion

## Reads

- [reads](reads.md): One set of sources per story
- [verdict-tracker](verdict-tracker.md): One class for the verdict
- [queries](queries.md): Reads that cost what they return
- [pushed-feeds](pushed-feeds.md): Pushing new events instead of long polls
- [follower-packets](follower-packets.md): The packets of followers, and catching up
- [read-budget](read-budget.md): One memory budget for a process's reads
- [tier-reads](tier-reads.md): Reading from several mergers at once

## Tiers and the archive

- [segment-format](segment-format.md): Block size, compression and filters
- [tier-catalog](tier-catalog.md): The catalog, and the handoff between tiers
- [merger-cost](merger-cost.md): What an event costs a merger
- [archive-grace](archive-grace.md): An archive that loses confirmed uploads
- [archive-markers](archive-markers.md): Telling an unmounted archive from an empty one
- [archive-replay](archive-replay.md): Reading an archive without a cluster
- [real-object-stores](real-object-stores.md): libcurl, credentials, throttling and NFS
- [scrub-pace](scrub-pace.md): How fast to scrub the archive

## etcd

- [etcd-gateway](etcd-gateway.md): Requests and watches through the JSON gateway
- [etcd-versions](etcd-versions.md): Versions 3.4 to 3.6, and authentication
- [etcd-load](etcd-load.md): The load of 1,000 nodes and 20,000 stories
- [long-history](long-history.md): Starting with the metadata of a long history
- [etcd-rollback](etcd-rollback.md): Detecting an outdated etcd
- [etcd-recovery](etcd-recovery.md): Rebuilding a lost etcd
- [unknown-time](unknown-time.md): What a recovery can prove complete

## Clients and packages

- [client-writer](client-writer.md): Deadlines, retries and routing in the writer
- [client-cost](client-cost.md): What an event costs a client
- [spool](spool.md): Keeping events on disk through an outage
- [process-exit](process-exit.md): Flushing writers at exit and on signals
- [http-api](http-api.md): Rights, statuses and speed of the HTTP API
- [name-resolution](name-resolution.md): Several addresses, and a silent name server
- [packages-and-payloads](packages-and-payloads.md): Portable packages, NaN and export columns

## Operation and security

- [cluster-health](cluster-health.md): What a healthy status proves
- [dependency-checks](dependency-checks.md): Checking etcd and the archive
- [runbook](runbook.md): Tested procedures, and work after a restore
- [access-control](access-control.md): TLS and revocable tokens
- [node-certificates](node-certificates.md): Which certificates are nodes, and who may claim
- [foreign-clusters](foreign-clusters.md): Requests that reach another cluster

## Structure of the code

- [event-loop](event-loop.md): epoll instead of Boost.Asio
- [serialization](serialization.md): Message encoding and field numbers
- [retries-and-callbacks](retries-and-callbacks.md): One mechanism for retries, and one rule for callbacks
- [shared-requests](shared-requests.md): One request coalescer and one cache
- [simplification](simplification.md): What removing duplicate mechanisms cost and gained

## Testing

- [simulation](simulation.md): The design of the simulation, and the bugs that it found
- [fault-testing](fault-testing.md): Recording and checking real clusters
- [fuzzing-and-sanitizers](fuzzing-and-sanitizers.md): Fuzzing behind checksums
- [promise-checks](promise-checks.md): An independent check of the promises
- [code-review](code-review.md): The code, read against the guarantees
- [service-contracts](service-contracts.md): The etcd and S3 clients, read against those services' documentation
- [test-runs](test-runs.md): Results of long simulations and fault campaigns

## Measurements

- [benchmark-method](benchmark-method.md): The benchmark's events, verification and clock
- [baseline](baseline.md): The first version that was measured
- [figures-0.1.0](figures-0.1.0.md): The figures of releases 0.1.0 and 0.2.0
- [targets-0.1.0](targets-0.1.0.md): Release 0.1.0 against its targets
- [large-cluster-runs](large-cluster-runs.md): Runs on up to 960 machines
- [one-machine-runs](one-machine-runs.md): The data path of 0.3.0 on one machine
- [campaign-start](campaign-start.md): The campaign start at full size
- [cost-of-0.4.0](cost-of-0.4.0.md): What the fixes of 0.4.0 cost on the data path

## Bugs

[Remaining limits](remaining-limits.md) says which recorded defects are no bugs, and has the untried leads.

- [abandoned-successor-hides-entries](bug-abandoned-successor-hides-entries.md): A rewritten object of an abandoned history made live stories read as lost
- [accept-jump-on-last-machine](bug-accept-jump-on-last-machine.md): The documents advised `clock accept-jump` for a single remaining machine
- [accept-loss-aborts](bug-accept-loss-aborts.md): `story accept-loss '*'` stopped at a deleted story
- [accept-loss-skips-empty-chronicle](bug-accept-loss-skips-empty-chronicle.md): `accept-loss` skipped a chronicle whose stories were all deleted
- [accept-loss-with-cut-merger](bug-accept-loss-with-cut-merger.md): `accept-loss` timed out while one merger was cut off from etcd
- [acceptance-covers-later-loss](bug-acceptance-covers-later-loss.md): `accept-loss` covered a later loss, and missed an earlier one
- [added-coordinators-unused](bug-added-coordinators-unused.md): Keepers and mergers never used a coordinator that started after them
- [append-file-input-end](bug-append-file-input-end.md): `append --file` dropped a last byte, and the lines after an array
- [archive-replay-after-restore](bug-archive-replay-after-restore.md): After a restore, `archive replay` of a chronicle was never complete
- [archive-replay-downtime](bug-archive-replay-downtime.md): `archive replay` counted downtime as retention
- [archive-replay-verdicts](bug-archive-replay-verdicts.md): Wrong verdicts of `archive replay`
- [archive-stall-blocks-last](bug-archive-stall-blocks-last.md): Reads of a stalled archive blocked `last` in a story with archived events
- [archive-stall-blocks-merged-reads](bug-archive-stall-blocks-merged-reads.md): Reads of a stalled archive blocked reads of merged ranges
- [asyncio-append-order](bug-asyncio-append-order.md): asyncio appends that waited for buffer space were overtaken
- [asyncio-cancellation](bug-asyncio-cancellation.md): An asyncio cancellation withdrew buffered events after 1 s
- [asyncio-stream-duplicates](bug-asyncio-stream-duplicates.md): Tasks that shared an asyncio stream each got every event
- [backlog-stalls-connected-writer](bug-backlog-stalls-connected-writer.md): Leftovers stalled a connected writer while the coordinators were down
- [backup-after-older-restore](bug-backup-after-older-restore.md): After the restore of an older backup, later backups revived an abandoned story
- [backup-after-upgrade-rollback](bug-backup-after-upgrade-rollback.md): A backup after going back from an upgrade restored the abandoned metadata
- [backup-mixes-two-clusters](bug-backup-mixes-two-clusters.md): A backup that held two clusters passed `archive verify`
- [backup-of-several-buckets](bug-backup-of-several-buckets.md): The runbook's backup did not verify for an archive with several buckets
- [backup-procedure](bug-backup-procedure.md): The documented backup overwrote intact objects, and failed on a busy archive
- [backup-revives-abandoned-deletion](bug-backup-revives-abandoned-deletion.md): A backup soon after the restore of an older one kept abandoned deletions and events
- [bad-certificate-blocks-host-name](bug-bad-certificate-blocks-host-name.md): A bad certificate at a host name's first address failed every new client
- [batch-refusals](bug-batch-refusals.md): One event's refusal failed its whole batch
- [blocked-follower-takes-over](bug-blocked-follower-takes-over.md): A follower with a blocked port deposed a healthy leader
- [builds-repeat-with-full-etcd](bug-builds-repeat-with-full-etcd.md): Mergers repeated builds while etcd refused writes
- [cached-claim-after-abandoned-segments](bug-cached-claim-after-abandoned-segments.md): A claim in an abandoned segment was finished twice
- [catch-up-exhausts-reserve](bug-catch-up-exhausts-reserve.md): A catch-up used up a small disk reserve
- [check-accepts-other-host](bug-check-accepts-other-host.md): `server --check` accepted a certificate for another host
- [checker-misses-expiry-on-lagging-keeper](bug-checker-misses-expiry-on-lagging-keeper.md): The simulation's checker reported the reuse of an expired id as a duplicate
- [checkpoint-makes-claim-stale](bug-checkpoint-makes-claim-stale.md): One claim's checkpoint made another claim stale
- [child-thread-exit](bug-child-thread-exit.md): A forked child lost the events of a thread that connected late
- [chronicle-deletion-stops](bug-chronicle-deletion-stops.md): `chronicle delete` did not continue after a timeout
- [chronicle-omits-unknown-range](bug-chronicle-omits-unknown-range.md): A chronicle's replay was complete in a range that its story reported as lost
- [chronicles-exhaust-index](bug-chronicles-exhaust-index.md): Four busy chronicles exhausted the keepers' index
- [claim-two-results](bug-claim-two-results.md): Two owners and two results when a claim's events expire
- [claim-without-first-steps](bug-claim-without-first-steps.md): A claim without its first 17 steps was won again although later ones survived
- [client-input-edges](bug-client-input-edges.md): Matrices, unparsable MCP requests, generations and spool leftovers
- [close-after-interrupt](bug-close-after-interrupt.md): After Ctrl-C, `close` in a `finally` block waited for the writer's timeout
- [cold-start-by-a-minority](bug-cold-start-by-a-minority.md): A minority with wrong clocks set the cluster time after 45 s
- [concurrent-node-removals](bug-concurrent-node-removals.md): Concurrent `node remove` commands removed the last nodes of a role
- [conditional-claims](bug-conditional-claims.md): Conditional claims: expired leases, evicted owners and unreadable ranges
- [coordinator-cut-link](bug-coordinator-cut-link.md): One coordinator that could not reach the mergers made reads and id lookups fail
- [coordinator-misses-recovery](bug-coordinator-misses-recovery.md): A coordinator that missed a recovery kept running, and accepted revoked tokens
- [coordinators-disagree-on-expiry](bug-coordinators-disagree-on-expiry.md): Coordinators disagreed on an expiry at the start of an outage of etcd
- [corrupt-gzip-stream](bug-corrupt-gzip-stream.md): A small, corrupt gzip body stored altered events
- [creation-needs-merger](bug-creation-needs-merger.md): Creating or deleting a story can need a merger
- [creation-stalls-on-cut-link](bug-creation-stalls-on-cut-link.md): One cut link between a coordinator and a leader stalled the creation of stories
- [cut-coordinator-hides-mergers](bug-cut-coordinator-hides-mergers.md): A coordinator that reached no merger and no peer stopped id lookups and merging
- [cut-coordinator-saves-gap](bug-cut-coordinator-saves-gap.md): Expired events return if a coordinator was cut off while etcd refused writes
- [cut-keeper-blocks-administration](bug-cut-keeper-blocks-administration.md): A leader that no coordinator reaches blocks changes to its stories (open)
- [damaged-successor-unnamed](bug-damaged-successor-unnamed.md): `archive verify` named a missing key for a damaged rewritten object
- [default-follow-resumption](bug-default-follow-resumption.md): A follow with the default start could not resume from its own cursor
- [deferred-story-ignores-tombstone](bug-deferred-story-ignores-tombstone.md): A deleted story blocked a resumed follow although its tombstone was read
- [delayed-acceptance](bug-delayed-acceptance.md): A delayed `accept-loss` request covered a later loss
- [delayed-first-clock-sample](bug-delayed-first-clock-sample.md): A coordinator's delayed first sample shifted the cluster time
- [deleted-future-event-not-erased](bug-deleted-future-event-not-erased.md): A deleted story's future event stayed in the WAL
- [deleting-story-fails-later-reads](bug-deleting-story-fails-later-reads.md): Deleting a story with a future timestamp failed its chronicle's later reads
- [deleting-story-readable](bug-deleting-story-readable.md): A chronicle's replay returned a deleted story's events
- [deleting-story-stores-id-again](bug-deleting-story-stores-id-again.md): A retry got a new timestamp while its story was being deleted
- [downtime-with-etcd-counts](bug-downtime-with-etcd-counts.md): A downtime counted towards retention if etcd and three nodes outlasted it
- [drain-after-reboot](bug-drain-after-reboot.md): A drain counted a rebooted machine as two machines
- [drained-merger-cannot-be-removed](bug-drained-merger-cannot-be-removed.md): A drained, stopped merger could not be removed after a coordinator's restart
- [empty-endpoint](bug-empty-endpoint.md): An empty `STORYLOG_ENDPOINT` selected the default address
- [empty-range-without-rights](bug-empty-range-without-rights.md): A token without the read right got the verdict of an empty range
- [endless-lost-range](bug-endless-lost-range.md): After a restore, a connected client saw a lost range without an end
- [equal-timestamps](bug-equal-timestamps.md): Many events at one timestamp made a merged story unreadable
- [example-evaluates-twice](bug-example-evaluates-twice.md): The example agent stored an evaluation twice
- [example-evaluation-conflict](bug-example-evaluation-conflict.md): A run of the example could never finish once two agents had chosen different learning rates
- [excluded-keeper-copies-logs](bug-excluded-keeper-copies-logs.md): After a peer's crash, an excluded keeper copied logs until its disk was full
- [excluded-keeper-retains-deleted-events](bug-excluded-keeper-retains-deleted-events.md): A keeper that was out for a share retained deleted events
- [excluded-keeper-retains-wal-files](bug-excluded-keeper-retains-wal-files.md): A keeper without replicas stayed excluded because of its unused WAL files
- [exit-in-signal-handler](bug-exit-in-signal-handler.md): `std::exit` in a signal handler deadlocked with an append
- [exit-without-writer](bug-exit-without-writer.md): `std::exit` dropped callback appends unless a writer existed
- [expired-despite-skipping](bug-expired-despite-skipping.md): The default start and `skip_expired` did not prevent `EXPIRED`
- [expired-read-discards-layouts](bug-expired-read-discards-layouts.md): Without coordinators, one expired read ended a client's use of its stories
- [expiry-after-clock-jump](bug-expiry-after-clock-jump.md): Expired events are returned again directly after `clock accept-jump` (open)
- [expiry-undone-by-set-retention](bug-expiry-undone-by-set-retention.md): A longer retention revived expired events, and a finished claim was won again
- [extension-in-partition](bug-extension-in-partition.md): Extending a retention through a partitioned coordinator revived expired events
- [finish-inside-lost-range](bug-finish-inside-lost-range.md): A claim whose finish survived inside a lost range was won again
- [finished-recovery-keeps-tokens](bug-finished-recovery-keeps-tokens.md): `recover` without `--keep-tokens` succeeded although the tokens had been kept
- [first-append-not-retried](bug-first-append-not-retried.md): A new client's append was not retried across a failover
- [first-second-escapes-quota](bug-first-second-escapes-quota.md): Events from the second of a story's creation escaped the byte quota
- [follow-across-restore](bug-follow-across-restore.md): A follow took a story that a restore had lost for a deleted one
- [follow-call-blocks-for-window](bug-follow-call-blocks-for-window.md): Python's `follow(start="now")` blocked for one acceptance window
- [follow-expires-with-live-story](bug-follow-expires-with-live-story.md): A paused follow of a list ended although one of its stories always existed
- [follow-omissions](bug-follow-omissions.md): A follow did not report what it had omitted
- [follow-reports-loss-early](bug-follow-reports-loss-early.md): A follow reported `DATA_LOSS` before the intact events below the lost range
- [follow-takes-loss-for-deletion](bug-follow-takes-loss-for-deletion.md): A follow took a lost story for its deleted predecessor
- [foreign-events-in-claims](bug-foreign-events-in-claims.md): Other events that disturbed a claim
- [fork-during-first-connect](bug-fork-during-first-connect.md): A child forked during its parent's first connect hung
- [fork-during-host-lookup](bug-fork-during-host-lookup.md): A child forked during its parent's host lookup could never connect
- [fork-during-thread-start](bug-fork-during-thread-start.md): A child forked while a client started a thread could abort
- [fork-inherits-backup-lock](bug-fork-inherits-backup-lock.md): A child that was forked during `write_backup` blocked later backups
- [fork-inherits-selection-budget](bug-fork-inherits-selection-budget.md): A forked child stayed charged for its parent's `last` or `latest`
- [full-archive-prevents-repair](bug-full-archive-prevents-repair.md): A full or hanging archive prevented repairs and drains
- [full-disks-unnamed](bug-full-disks-unnamed.md): Errors did not name the full disks
- [handled-interrupt-in-asyncio](bug-handled-interrupt-in-asyncio.md): One handled Ctrl-C shortened the later closes of an asyncio program
- [handoff-across-cut-link](bug-handoff-across-cut-link.md): One cut link between two leaders blocked a handoff
- [hidden-rejection-cause](bug-hidden-rejection-cause.md): A keeper without a replica hid the cause of a failed call
- [host-name-not-hedged](bug-host-name-not-hedged.md): A paused coordinator behind one host name delayed each new client by 2 to 7 s
- [http-slow-reader](bug-http-slow-reader.md): An HTTP replay is cut off although its client reads (open)
- [id-read-after-accepted-loss](bug-id-read-after-accepted-loss.md): After `accept-loss`, a read by operation id was complete without a lost event
- [id-twice-in-one-replay](bug-id-twice-in-one-replay.md): One complete replay had an operation id twice
- [id-twice-with-lagging-clock](bug-id-twice-with-lagging-clock.md): A replay had an operation id twice if its keeper's clock lagged, or its range was about to close
- [id-twice-with-outdated-layout](bug-id-twice-with-outdated-layout.md): A replay with an outdated layout had an operation id twice
- [idle-writer-misses-removed-leftovers](bug-idle-writer-misses-removed-leftovers.md): A writer without unsent events did not raise for removed leftovers
- [interrupt-of-runnable-task](bug-interrupt-of-runnable-task.md): Ctrl-C waited for the writer's timeout in a runnable asyncio task
- [interrupted-acceptance](bug-interrupted-acceptance.md): An interrupted `accept-loss` gave a claim two owners
- [isolated-coordinator-expiry](bug-isolated-coordinator-expiry.md): A coordinator that reached etcd but no other node returned expired events
- [isolated-etcd-member-behind-host-name](bug-isolated-etcd-member-behind-host-name.md): With one host name for all etcd members, nodes stayed with an isolated member
- [json-stream-not-streamed](bug-json-stream-not-streamed.md): A chunked `application/json` stream was not streamed
- [keeper-cannot-reach-own-address](bug-keeper-cannot-reach-own-address.md): Keepers that could not connect to their own addresses started no partition
- [keeper-failure-after-recovery](bug-keeper-failure-after-recovery.md): A keeper that fails between its report to a recovery and the first epoch stops its partitions
- [last-attempt-hides-cause](bug-last-attempt-hides-cause.md): An unanswered last attempt hid the cause of a failed call
- [last-coordinator-removed](bug-last-coordinator-removed.md): `node remove` removed the last coordinator
- [late-administrative-requests](bug-late-administrative-requests.md): A late attempt of an administrative call undid a later one
- [later-event-before-deletion](bug-later-event-before-deletion.md): A later event before the deletion kept a deleted story in the WAL
- [leader-near-its-limit](bug-leader-near-its-limit.md): A leader near its limit did not exclude a full follower
- [leader-without-incoming-connections](bug-leader-without-incoming-connections.md): A leader whose port dropped all incoming packets was never replaced
- [lease-from-outdated-layout](bug-lease-from-outdated-layout.md): An outdated layout admitted a lease that outlasted the retention
- [list-read-misses-recreated-story](bug-list-read-misses-recreated-story.md): A follow of a list never returned the events of a re-created story
- [local-time-peers](bug-local-time-peers.md): A coordinator that sampled only its own machine misjudged whether the cluster ran
- [log-end-evidence](bug-log-end-evidence.md): A shortened log could go unnoticed after a power loss
- [logging-handler-relative-paths](bug-logging-handler-relative-paths.md): A forked `LoggingHandler` resolved relative paths again
- [long-replay-without-coordinators](bug-long-replay-without-coordinators.md): Without coordinators, a long replay is about 10 times slower
- [long-window-after-loss](bug-long-window-after-loss.md): After a loss, a long window blocked its story and its readers' appends
- [long-window-prevents-cleanup](bug-long-window-prevents-cleanup.md): A steadily written story with a long window prevented two cleanups
- [long-window-retains-log](bug-long-window-retains-log.md): A long window kept other stories' events in the WAL
- [lookups-wait-for-a-rebuild](bug-lookups-wait-for-a-rebuild.md): Lookups wait for a rebuild of the id index (open)
- [loss-scans-time-out-renewals](bug-loss-scans-time-out-renewals.md): Concurrent renewals timed out in their scans of a lost range
- [lost-claim-continues-from-cache](bug-lost-claim-continues-from-cache.md): The owner of a lost claim evicted the new owner
- [lost-claim-payload](bug-lost-claim-payload.md): A claim whose take was lost had no payload, but was complete
- [lost-manifest](bug-lost-manifest.md): A lost manifest blocked its story for good
- [lost-object-cannot-be-accepted](bug-lost-object-cannot-be-accepted.md): `accept-loss` does not give up a lost archive object whose summary exists
- [lost-redirect](bug-lost-redirect.md): A rewritten file without its redirect was missing from listings
- [lost-story-claim-listed-free](bug-lost-story-claim-listed-free.md): The claim of a lost story was listed as free and complete
- [lost-story-unavailable](bug-lost-story-unavailable.md): A connected client's replay of a lost story timed out after a restore
- [lost-take-with-surviving-steps](bug-lost-take-with-surviving-steps.md): A claim whose take was lost was won again although later steps survived
- [masked-matrix-payload](bug-masked-matrix-payload.md): A masked `numpy.matrix` raised an unclear error
- [mcp-cancellation-crash](bug-mcp-cancellation-crash.md): The MCP server crashed if a call was cancelled as it finished
- [mcp-reply-size](bug-mcp-reply-size.md): An MCP reply can exceed 64 KiB (open)
- [mcp-unparsed-request](bug-mcp-unparsed-request.md): The MCP server never answered a call with half of a surrogate pair
- [merger-cut-link](bug-merger-cut-link.md): One cut link stopped merging, and then appends, while `status` was healthy
- [merger-stop-waits-for-archive](bug-merger-stop-waits-for-archive.md): A merger did not stop while S3 hung
- [metadata-gap-repeats-ids](bug-metadata-gap-repeats-ids.md): A restore with a gap in the metadata had an operation id twice
- [new-claims-need-archive](bug-new-claims-need-archive.md): New claims need the archive after an accepted loss (open)
- [new-ids-wait-for-an-upload](bug-new-ids-wait-for-an-upload.md): New ids wait for an upload that has lost events (open)
- [new-story-false-loss](bug-new-story-false-loss.md): After a restore and `accept-loss`, a new story with a long window failed its chronicle's reads
- [newest-object-lost](bug-newest-object-lost.md): `archive verify` cannot notice the loss of the newest object with its summary
- [next-writer-skips-leftovers](bug-next-writer-skips-leftovers.md): A client's later writer of a story did not send what other writers had left
- [no-failover-behind-nat](bug-no-failover-behind-nat.md): Behind a NAT without hairpinning, a dead leader was not replaced
- [node-removal-stops](bug-node-removal-stops.md): A `node remove` that timed out did not continue
- [now-omits-deleting-story](bug-now-omits-deleting-story.md): A replay up to now omitted a story that was being deleted, without reporting it
- [older-restore-invalidates-backup](bug-older-restore-invalidates-backup.md): After the restore of an older backup, the next backup can make the usual location unrestorable (open)
- [one-bad-certificate](bug-one-bad-certificate.md): One endpoint's bad certificate failed some connects
- [one-full-keeper](bug-one-full-keeper.md): One keeper's disk stopped appends that the others could take
- [outdated-mirror-wins-recovery](bug-outdated-mirror-wins-recovery.md): A directory that had missed a restore made a recovery refuse all current ones
- [outdated-story-cache](bug-outdated-story-cache.md): A coordinator without etcd applied outdated retentions
- [oversized-publication](bug-oversized-publication.md): A publication could exceed the limit of a transaction
- [paused-coordinator-blocks-host-name](bug-paused-coordinator-blocks-host-name.md): One paused coordinator blocked new clients whose endpoint was one name for all coordinators
- [payload-conversions](bug-payload-conversions.md): Python payloads lost values or units
- [pending-claim-fails-listing](bug-pending-claim-fails-listing.md): One pending conditional claim failed the listing of all claims
- [pending-claim-fails-takes](bug-pending-claim-fails-takes.md): Takes failed at once while a conditional claim was pending
- [plan-overload](bug-plan-overload.md): Retries kept a slow merger overloaded with plans
- [quota-gaps](bug-quota-gaps.md): Three ways around a quota
- [readmitted-disk-counts-as-removed](bug-readmitted-disk-counts-as-removed.md): A readmitted disk still counted as removed
- [reads-without-etcd](bug-reads-without-etcd.md): Without etcd and one merger, archived stories were unreadable
- [recovered-log-end](bug-recovered-log-end.md): Recovery left a new epoch out of the progress file
- [recovery-admits-outdated-directory](bug-recovery-admits-outdated-directory.md): A recovery admitted a directory that had missed an earlier one
- [recovery-forgets-lost-claims](bug-recovery-forgets-lost-claims.md): A claim had two winners after a recovery without the merged files
- [recovery-frees-claims](bug-recovery-frees-claims.md): A recovery freed the claims of a split story
- [recovery-gap-frees-claims](bug-recovery-gap-frees-claims.md): A gap in a recovered catalog freed claims
- [recovery-publishes-abandoned-upload](bug-recovery-publishes-abandoned-upload.md): A recovery replaced intact archive objects with an upload that had one copy
- [recovery-without-coordinator](bug-recovery-without-coordinator.md): A mirror without a registered coordinator counted as current
- [recreated-story-gap](bug-recreated-story-gap.md): A chronicle read returned a deleted story, and skipped its successor
- [recreated-story-not-found](bug-recreated-story-not-found.md): A recreated story was `NOT_FOUND` while no coordinator answered
- [rehearsal-on-backup](bug-rehearsal-on-backup.md): A rehearsal on the backup itself spoiled all later backups
- [renewal-needs-merger-after-accept-loss](bug-renewal-needs-merger-after-accept-loss.md): After `accept-loss`, owners could not renew while the mergers were down
- [reopen-without-loss](bug-reopen-without-loss.md): `partition reopen` without a loss gave up a later one
- [repeated-recovery-keeps-tokens](bug-repeated-recovery-keeps-tokens.md): A repeated `recover` ignored a change of `--keep-tokens`
- [repeated-registrations](bug-repeated-registrations.md): Repeated ids stalled the keepers of a split story
- [repeated-sigint-drops-results](bug-repeated-sigint-drops-results.md): `timeout -s INT` could end `append --file` without its results
- [replay-restart-drops-filter](bug-replay-restart-drops-filter.md): A restarted Python replay lost filters that were iterators
- [resend-reorders-with-retention](bug-resend-reorders-with-retention.md): `resend` reordered an ordered writer's events in a story with a retention
- [resend-repeats-expired-event](bug-resend-repeats-expired-event.md): `resend` stores an expired event again, after later ones (open)
- [resend-unknown-outcome](bug-resend-unknown-outcome.md): `resend` forgot that an event might be stored
- [restart-with-clocks-behind](bug-restart-with-clocks-behind.md): A restart with clocks behind repeated the time in which etcd was down
- [restore-beside-original](bug-restore-beside-original.md): A restored cluster acted on its original's nodes
- [restore-keeps-client-caches](bug-restore-keeps-client-caches.md): A connected client omitted a story that a restore had brought back
- [restore-keeps-damaged-object](bug-restore-keeps-damaged-object.md): The runbook's restore kept corrupted archive objects
- [restore-repeats-epochs](bug-restore-repeats-epochs.md): Connected clients could not append after a restore
- [restore-resumes-too-early](bug-restore-resumes-too-early.md): A restore could resume in ranges that were read as complete
- [restore-retention](bug-restore-retention.md): A restore expired ranges by the wall clock and by an unconfirmed retention
- [restore-revives-tokens](bug-restore-revives-tokens.md): A restore revived revoked tokens
- [restored-story-short-replay](bug-restored-story-short-replay.md): After a restore, a complete replay became a shorter complete one
- [resumed-coordinator-expiry](bug-resumed-coordinator-expiry.md): A resumed coordinator returned an event that had expired through another
- [resumed-follow-fails-before-loss](bug-resumed-follow-fails-before-loss.md): A resumed follow failed with `DATA_LOSS` before its intact events
- [retention-change-in-slow-backup](bug-retention-change-in-slow-backup.md): A retention that is set or shortened during a backup left an operation id twice
- [retried-slow-leader-freeze](bug-retried-slow-leader-freeze.md): The retry of a slow leader froze its stories for 400 ms
- [reused-address-keeps-node-live](bug-reused-address-keeps-node-live.md): A dead node counted as live if another one had its address
- [revocation-announcement](bug-revocation-announcement.md): A node without etcd kept a revoked token
- [runbook-accepts-empty-source](bug-runbook-accepts-empty-source.md): The runbook's backup and restore succeeded with an empty source
- [s3-xml-depth](bug-s3-xml-depth.md): Deeply nested XML from an S3 endpoint overflowed the stack
- [second-restore-false-loss](bug-second-restore-false-loss.md): After a second restore, a new story turned an accepted range into a larger loss
- [segment-index-sizes](bug-segment-index-sizes.md): A segment index dictated the size of allocations
- [selection-across-a-loss](bug-selection-across-a-loss.md): `last` and `latest` omitted surviving events before a lost range
- [sent-leftovers-reported-as-lost](bug-sent-leftovers-reported-as-lost.md): A writer raised `DATA_LOSS` for leftovers that another process had sent
- [short-writers-keep-removed-shard](bug-short-writers-keep-removed-shard.md): Writers with a timeout below 1 s never replaced a removed shard in the client's cache
- [signal-during-finalization](bug-signal-during-finalization.md): A signal during Python's finalization ended a job without a flush
- [simulated-operator-omits-accept-jump](bug-simulated-operator-omits-accept-jump.md): The simulated operator never ran `clock accept-jump`
- [simulation-cpu-limit](bug-simulation-cpu-limit.md): Seed 300200052 exceeds its CPU limit on 0.3.0
- [single-upload-copy-reported-after-reboot](bug-single-upload-copy-reported-after-reboot.md): The status reports unpublished upload copies after a reboot of the only merger machine
- [skipped-story-stops-follow-after-restore](bug-skipped-story-stops-follow-after-restore.md): A story that a follow had skipped as deleted stopped it after a restore
- [slow-backup-repeats-ids](bug-slow-backup-repeats-ids.md): A slow backup had an operation id twice
- [slow-etcd-stalls-failover](bug-slow-etcd-stalls-failover.md): A slow etcd stalls a failover (open)
- [spool-backlog-not-synced](bug-spool-backlog-not-synced.md): A spool with a backlog was not synced while acknowledgements arrived
- [spool-copy-ignored-after-removal](bug-spool-copy-ignored-after-removal.md): A sender skipped leftovers if their spool is replaced by a copy and the original is removed
- [spool-descriptors](bug-spool-descriptors.md): Finished spooling writers exhausted the job's file descriptors
- [spool-false-data-loss](bug-spool-false-data-loss.md): After a power loss, `spool flush` reported `DATA_LOSS` for stored events
- [spool-full-disk-refusal](bug-spool-full-disk-refusal.md): A spool on a full disk could not drain past a refused event
- [spool-header-damage](bug-spool-header-damage.md): A damaged spool header blocked all events of its log
- [spool-lost-end](bug-spool-lost-end.md): `spool flush` took the damaged end of a spool for its end
- [spool-recreated-story](bug-spool-recreated-story.md): A spool's events could fill a recreated story
- [spool-refuses-before-reopen](bug-spool-refuses-before-reopen.md): A spool gave up its events while their partition waited for `partition reopen`
- [spool-removal-unreported](bug-spool-removal-unreported.md): `flush` and `close` succeeded although unsent events had been removed from the spool
- [spool-removed-directory](bug-spool-removed-directory.md): After the removal of its directory, a spool lost later events or refused them
- [spool-rename-skips-leftovers](bug-spool-rename-skips-leftovers.md): After a rename of the spool, senders skipped the logs that they had listed
- [spool-renamed-directory](bug-spool-renamed-directory.md): Renaming a spool's directory made its sender discard intact events
- [spool-replaced-by-copy](bug-spool-replaced-by-copy.md): A writer lost events if a copy of its renamed spool had the old path
- [spool-shared-failures](bug-spool-shared-failures.md): A spooled writer's flush succeeded although its event was refused
- [spool-timeout-counts-ticks](bug-spool-timeout-counts-ticks.md): A starved job's spooled exit took longer than 3 s
- [spools-prevent-reconnection](bug-spools-prevent-reconnection.md): At the descriptor limit, a spooling client did not recover after an outage
- [stale-archive-metadata](bug-stale-archive-metadata.md): One merger's fault froze the archive's metadata
- [stale-retention-horizon](bug-stale-retention-horizon.md): A cached retention kept appends from being retried
- [status-blames-healthy-merger](bug-status-blames-healthy-merger.md): `status` reported both mergers as silent just after one was paused
- [status-discards-slow-reply](bug-status-discards-slow-reply.md): `status --timeout 2s` failed just after a merger was paused
- [status-forgets-lost-object](bug-status-forgets-lost-object.md): `status` forgot a lost object when its merger was removed
- [story-count-quota-exceeded](bug-story-count-quota-exceeded.md): Concurrent `story create` calls exceeded the story quota
- [streamed-append-status](bug-streamed-append-status.md): The status of a streamed append claimed more than was stored
- [stuck-handoff-status](bug-stuck-handoff-status.md): `status` missed a shard with a stuck handoff
- [successor-route-needs-coordinator](bug-successor-route-needs-coordinator.md): Without coordinators, a connected client could not use a story that was split earlier
- [superseded-torn-metadata](bug-superseded-torn-metadata.md): A torn, superseded metadata object blocked a restore
- [surviving-coordinator-downtime](bug-surviving-coordinator-downtime.md): A downtime counted towards retention if one coordinator outlasted it
- [thread-limit-abort](bug-thread-limit-abort.md): At the thread limit, the client aborted its job
- [tier-replay-ignored-wait](bug-tier-replay-ignored-wait.md): A replay of one tier with a future end ignored `wait` and `timeout`
- [tls-fork](bug-tls-fork.md): With TLS, a forked child could hang in `connect`
- [tombstones-fill-shard-tables](bug-tombstones-fill-shard-tables.md): One chronicle's tombstones fill the shard tables
- [two-nearly-full-keepers](bug-two-nearly-full-keepers.md): Two nearly full keepers both left
- [undetected-mixed-histories](bug-undetected-mixed-histories.md): A location with two histories passes verification if their revisions ascend (open)
- [unknown-range-future-events](bug-unknown-range-future-events.md): After a restore, a lost event with a future timestamp read as complete and empty
- [unreadable-metadata-object](bug-unreadable-metadata-object.md): One torn metadata object in S3 blocked the recovery of etcd
- [unreadable-segment-object](bug-unreadable-segment-object.md): One corrupted segment object in S3 blocked the recovery of etcd
- [unreadable-wal-after-fsync](bug-unreadable-wal-after-fsync.md): A WAL file gives EIO after a failed fsync
- [unreliable-python-tests](bug-unreliable-python-tests.md): Some Python tests failed now and then
- [unreported-recovery-precautions](bug-unreported-recovery-precautions.md): A recovery revoked all tokens without the operator being told
- [unreported-single-copy](bug-unreported-single-copy.md): `status` was healthy while a published file had one copy
- [unsaved-running-time-lost](bug-unsaved-running-time-lost.md): Events that expired while etcd refused writes return after the coordinators restart
- [upgraded-claim-two-owners](bug-upgraded-claim-two-owners.md): A lease of 0.3.0 had a second owner after the upgrade
- [upload-memory](bug-upload-memory.md): HTTP read a body before it verified the token
- [uploads-repeat-with-full-etcd](bug-uploads-repeat-with-full-etcd.md): Mergers repeated uploads while etcd refused writes
- [uploads-repeat-without-etcd](bug-uploads-repeat-without-etcd.md): Mergers repeated uploads while etcd was down
- [verify-after-restore](bug-verify-after-restore.md): Every backup failed its verification after a restore
- [verify-ignores-metadata](bug-verify-ignores-metadata.md): `archive verify` passed a backup with lost metadata
- [verify-passes-damaged-object](bug-verify-passes-damaged-object.md): An unpublished copy hid a damaged object from `archive verify`
- [verify-rejects-previous-release-backup](bug-verify-rejects-previous-release-backup.md): A backup's abandoned objects are not ignored if release 0.3.0 did the restore (open)
