# Journal

Each entry records one design decision or set of measurements: the problem, the options, their numbers, and the wrong guesses.
An entry describes the code of its time. The [manual](../docs/README.md) describes today's. The developers, testers and reviewers that entries mention are models.

## Read these first

1. [narrow-window](narrow-window.md): a range closes through a log entry, so clocks decide only when
2. [replication](replication.md): three replicas, two fsyncs, and epochs in etcd
3. [cluster-clock](cluster-clock.md): the time that all nodes share
4. [id-registration](id-registration.md): exactly once on a story with many shards
5. [id-index](id-index.md): exactly once at any age
6. [tier-catalog](tier-catalog.md): moving a range between tiers during a read
7. [verdict-tracker](verdict-tracker.md): who decides that an answer is complete
8. [tick](tick.md): the trade between latency and CPU time
9. [flow-control](flow-control.md): what happens under overload
10. [simulation](simulation.md): how all of this is tested

## Replication and durability

- [replication](replication.md): Why failover uses epochs in etcd
- [machines](machines.md): Why two copies count only on two machines
- [zones](zones.md): Surviving the loss of a zone, and reporting when a cluster would not
- [http-proxies](http-proxies.md): Readiness, graceful stops and heartbeats behind a load balancer
- [corrupted-log-end](corrupted-log-end.md): Telling corruption from a torn write
- [missing-log-end](missing-log-end.md): Detecting a truncated log, and surviving a failed fsync
- [log-compaction](log-compaction.md): Why each replica compacts its log, and long windows get no partitions of their own
- [lost-ranges](lost-ranges.md): Reopening a partition that has lost its logs
- [degraded-nodes](degraded-nodes.md): Routing around full and slow nodes
- [etcd-defects](etcd-defects.md): Tolerating etcd's skipped watch events and stale reads
- [cloned-nodes](cloned-nodes.md): Refusing a clone of a running node

## Time

- [cluster-clock](cluster-clock.md): A shared clock that one wrong host cannot move
- [narrow-window](narrow-window.md): Why keeper stamps need no acceptance window
- [occurred-at](occurred-at.md): The time at which an event happened, in two bytes
- [running-time](running-time.md): Why retention counts only running time
- [committed-running-time](committed-running-time.md): Why cutoffs follow from one value in etcd, and from no clock
- [fast-failover](fast-failover.md): Why a silent leader has a shorter, adaptive timeout than one that answers
- [follower-removal](follower-removal.md): Removing a follower without a fence
- [failover-tails](failover-tails.md): What made some failovers slow or needless, and what stalls without a fault
- [catch-up-pacing](catch-up-pacing.md): Why a catch-up sizes its fetches by their delay
- [slow-links](slow-links.md): Timeouts that measure silence, for readers and between servers
- [gray-failures](gray-failures.md): Why peers test a keeper with new connections, and clients have no vote
- [relay](relay.md): Why one opaque relay replaced ten forwarded requests, and how it lends no rights
- [lookups-through-keepers](lookups-through-keepers.md): Why a keeper reads a story's cutoff from etcd while the coordinators are slow

## Operation ids and claims

- [keeper-state](keeper-state.md): The keeper's index, id table and snapshots
- [id-registration](id-registration.md): Order and deduplication on a split story
- [buffered-ids](buffered-ids.md): Indexing small segments without a file for each
- [id-eviction](id-eviction.md): Copies of id files in the archive, for idle stories and absent holders
- [id-file-copies](id-file-copies.md): Giving a new holder its id index without the archive
- [id-index](id-index.md): Finding the ids of events that have left the keepers
- [id-runs](id-runs.md): The design that the id index replaced
- [lagging-id-holders](lagging-id-holders.md): Why keepers trim only what a holder has indexed
- [expiring-ids](expiring-ids.md): Ids that expire during a call
- [id-floor](id-floor.md): Servers report which ids may have been reused, so no replay has one twice
- [leases](leases.md): Leases and conditional claims without server state
- [claims-at-one-leader](claims-at-one-leader.md): Why one leader decides claims, and leases pause in outages
- [leases](leases.md): Leases and conditional claims without server state, until 0.4.0
- [claim-client](claim-client.md): The client of claims that a leader decides: outcomes, listings and keep-alive

## Speed of appends

- [tick](tick.md): One batching interval for writers, entries and pages
- [tick-by-utilization](tick-by-utilization.md): Spending spare CPU time on latency, and what limits each headline load
- [steady-path-limits](steady-path-limits.md): Which waits form the tail of each headline load, and what stands in the way
- [speed-goals](speed-goals.md): Each speed goal of 0.5.0, its distance to the limit, and the last attempts
- [saturated-machines](saturated-machines.md): One sync per slot, and a longer tick for overloaded machines
- [campaign-rise](campaign-rise.md): Why new stories froze during the rise, and what a handoff waits for
- [window-floor](window-floor.md): Why writers drained their backlogs slowly
- [hot-story-readers](hot-story-readers.md): What the hot story costs a reader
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
- [story-set](story-set.md): One owner of a read's stories, and follows that resume below a cutoff
- [queries](queries.md): Reads that cost what they return
- [pushed-feeds](pushed-feeds.md): Pushing new events instead of long polls
- [follower-packets](follower-packets.md): The packets of followers, and catching up
- [read-budget](read-budget.md): One memory budget for a process's reads
- [rollups](rollups.md): Answering `latest` without reading every finished run's pack
- [summaries](summaries.md): Statistics by group, with the verdict of a replay
- [restarting-agents](restarting-agents.md): Serving many cold reads of the archive at once
- [tier-reads](tier-reads.md): Reading from several mergers at once

## Tiers and the archive

- [segment-format](segment-format.md): Block size, compression and filters
- [tier-catalog](tier-catalog.md): The catalog, and the handoff between tiers
- [merger-cost](merger-cost.md): What an event costs a merger
- [archive-grace](archive-grace.md): An archive that loses confirmed uploads
- [packs](packs.md): One story per archive object, published after its grace period
- [archive-markers](archive-markers.md): Telling an unmounted archive from an empty one
- [archive-replay](archive-replay.md): Reading an archive without a cluster
- [backup-manifests](backup-manifests.md): Why a backup lists its objects, and how old ones are deleted
- [merged-file-placement](merged-file-placement.md): Why three mergers filled their disks, and how long repairs take under faults
- [outdated-mirrors-and-backups](outdated-mirrors-and-backups.md): What a recovery and a backup may take on trust, and what the checks cost
- [offline-commands](offline-commands.md): Recovery, replays, verification and backups that start from the catalog
- [many-clients](many-clients.md): What 90,000 clients and 100,000 stories cost, and what broke first
- [million-stories](million-stories.md): Why a cluster with a million stories did not start
- [retired-stories](retired-stories.md): Deleted stories leave etcd, and listings outlive a compaction
- [real-object-stores](real-object-stores.md): libcurl, credentials, throttling and NFS
- [scrub-pace](scrub-pace.md): How fast to scrub the archive

## etcd

- [etcd-gateway](etcd-gateway.md): Requests and watches through the JSON gateway
- [etcd-versions](etcd-versions.md): Versions 3.4 to 3.6, and authentication
- [etcd-load](etcd-load.md): The load of 1,000 nodes and 20,000 stories
- [history-benchmark](history-benchmark.md): Measuring a year of history in minutes
- [long-history](long-history.md): Starting with the metadata of a long history
- [etcd-rollback](etcd-rollback.md): Detecting an outdated etcd
- [etcd-recovery](etcd-recovery.md): Rebuilding a lost etcd
- [unknown-time](unknown-time.md): What a recovery can prove complete

## Clients and packages

- [client-writer](client-writer.md): Deadlines, retries and routing in the writer
- [writer-queue](writer-queue.md): One queue in the writer
- [python-payloads](python-payloads.md): Encoding Python payloads natively
- [client-cost](client-cost.md): What an event costs a client
- [retry-horizons](retry-horizons.md): A retry in a later call keeps its first id horizon
- [spool](spool.md): Keeping events on disk through an outage
- [process-exit](process-exit.md): Flushing writers at exit and on signals
- [json-output](json-output.md): Replays as JSON on several threads
- [http-api](http-api.md): Rights, statuses and speed of the HTTP API
- [log-tools](log-tools.md): Plain JSON Lines and OTLP, and ids that tell a retry from an equal record
- [web-page](web-page.md): The page of runs: its chart library, what it reads, and why the tail polls
- [name-resolution](name-resolution.md): Several addresses, and a silent name server
- [packages-and-payloads](packages-and-payloads.md): Portable packages, NaN and export columns

## Operation and security

- [cluster-health](cluster-health.md): What a healthy status proves
- [dependency-checks](dependency-checks.md): Checking etcd and the archive
- [plumbing-libraries](plumbing-libraries.md): XML, base64 and UTF-16
- [runbook](runbook.md): Tested procedures, and work after a restore
- [access-control](access-control.md): TLS and revocable tokens
- [token-rotation](token-rotation.md): Replacing a running client's token, expiry, last use and the audit log
- [node-certificates](node-certificates.md): Which certificates are nodes, and who may claim
- [foreign-clusters](foreign-clusters.md): Requests that reach another cluster

## Structure of the code

- [event-loop](event-loop.md): epoll instead of Boost.Asio
- [serialization](serialization.md): Message encoding and field numbers
- [cluster-version](cluster-version.md): One version and one gate for rolling upgrades
- [rolling-upgrades](rolling-upgrades.md): The test of an upgrade, the graceful stop, and the frozen client protocol
- [retries-and-callbacks](retries-and-callbacks.md): One mechanism for retries, and one rule for callbacks
- [shared-requests](shared-requests.md): One request coalescer and one cache
- [simplification](simplification.md): What removing duplicate mechanisms cost and gained

## Testing

- [newcomer-test](newcomer-test.md): What stopped a first reader of the manual, and what was untrue in it
- [ci-phases](ci-phases.md): Concurrent phases and shared caches in CI
- [simulation](simulation.md): The design of the simulation, and the bugs that it found
- [simulation-with-small-limits](simulation-with-small-limits.md): Seeds whose keepers have small budgets
- [fault-testing](fault-testing.md): Recording and checking real clusters
- [fuzzing-and-sanitizers](fuzzing-and-sanitizers.md): Fuzzing behind checksums
- [promise-checks](promise-checks.md): An independent check of the promises
- [code-review](code-review.md): The code, read against the guarantees
- [service-contracts](service-contracts.md): The etcd and S3 clients, read against those services' documentation
- [changed-tests-0.5.0](changed-tests-0.5.0.md): An independent review of the tests that the redesigns of 0.5.0 changed
- [changed-tests-0.6.0](changed-tests-0.6.0.md): An independent review of the tests that the fixes of 0.6.0 changed
- [test-runs](test-runs.md): Results of long simulations and fault campaigns
- [release-check-0.5.0](release-check-0.5.0.md): The independent check of the promises after the last fixes of 0.5.0
- [checking-all-promises](checking-all-promises.md): TLS, tokens, quotas, upgrades and exports in the fault campaign

## Measurements

- [benchmark-method](benchmark-method.md): The benchmark's events, verification and clock
- [baseline](baseline.md): The first version that was measured
- [figures-0.1.0](figures-0.1.0.md): The figures of releases 0.1.0 and 0.2.0
- [figures-0.3.0](figures-0.3.0.md): The figures of releases 0.3.0 and 0.4.0, and of the development of 0.5.0
- [targets-0.1.0](targets-0.1.0.md): Release 0.1.0 against its targets
- [large-cluster-runs](large-cluster-runs.md): Runs on up to 960 machines
- [one-machine-runs](one-machine-runs.md): The data path of 0.3.0 on one machine
- [campaign-start](campaign-start.md): The campaign start at full size
- [slow-machines](slow-machines.md): How the balancer and the failure detector treat machines whose hosts steal CPU time
- [where-the-time-goes](where-the-time-goes.md): The time of an event and of a machine at full size, beside the limit
- [peer-comparison](peer-comparison.md): Why the earlier comparisons with Valkey were unfair, and its best settings
- [cost-of-0.4.0](cost-of-0.4.0.md): What the fixes of 0.4.0 cost on the data path

## Bugs

[Bugs](bugs/README.md) has one entry for each defect, with its cause.
