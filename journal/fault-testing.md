# Black-box fault testing

## Problem

Histories must cover hundreds of thousands of events per second on many machines, fit in 64 MiB, and not depend on host
clocks.

## Decisions

- An event's content is a function of one integer, and a read is recorded as a count and two hashes. Only each recorder's
  final read lists events, and only its own. The checker rebuilds the log from the appends and recomputes each hash.
  Listing the events of every read was not tried: a campaign round reads each event 9 to 13 times.
- Records are delta-coded columns under zstd. Measured: 13 bytes per event at 2,000 events/s, and 4.1 at 65,000. Checking
  1.05 M events took 3.7 CPU-seconds.
- Order between calls comes from the order of one process's records, and from the highest cluster timestamp that a client
  had seen. So read-your-writes is checked between the clients of one recorder, not between machines.
- Wrong guess: short timeouts would produce `OUTCOME_UNKNOWN`. Without faults, none of 510 did. Closing a client with
  pending appends does.

## Bugs found

| Symptom | Cause |
|---|---|
| The first campaign round had a complete chronicle replay with 259,376 events, where 258,576 existed | A merger's scan listed segments again after archiving had joined them, and read the joined one from the scan's start. Fixed in a358cbf |
| With every keeper's log deleted, truncated or corrupted, reads were `UNAVAILABLE`, not `DATA_LOSS` | Keepers only logged the loss, or retried recovery forever. Fixed as of 8cb3ad1 |
| After jemalloc was linked, the program hung at start-up under libfaketime | jemalloc reads the clock while it initializes, and libfaketime allocates while it does. The program no longer uses jemalloc |

One test was wrong. It expected a node with a damaged identity file to rejoin by itself, which nothing promises. It now
requires that the node refuses to start with `DATA_LOSS`, changes no data file, and rejoins once it is wiped.

## Writer order after a provisional read

Round 15 of the first one-hour campaign (seed 114), and one fault test on a busy machine, found events stamped 3 to 86 ms
below a stamp that their client had already seen. The client raised its lower bound only to acknowledged stamps and to
`complete_through`, not to the events that a read returned above that, so an append to a keeper with a slower clock could
sort before them. It took a load average near 100 to move the cluster clocks far enough apart. Reads now raise the bound
to their last event. Test: `OrdersLaterAppendsAfterProvisionalEvents`.

## A test that waited for a temporary leader

The 8-hour clock test restarted the busiest story's leader under libfaketime, and waited for it to lead again. With a load
average of 100 it timed out twice. A follower had won the partition's first epoch, because candidates were only 50 ms apart, so
the restarted keeper was not the preferred leader and rightly never led again. Candidates for a first epoch are now 400 ms
apart. The test was also wrong, since any failover has the same effect: it now restarts all keepers first and then steps the leader.

## Failures reported in other systems

| Source | Scenario | Tests (`test_...`) |
|---|---|---|
| nats-server #7564, #7567 | Power loss on all nodes, or on one between pauses | `survives_power_loss_on_every_node`, `events_on_two_keepers_survive_power_loss_of_one_while_other_is_paused` |
| nats-server #7549, #7556 | One damaged copy of data or metadata | `other_copy_answers_when_every_data_file_of_node_is_damaged`, `node_with_damaged_identity_deletes_nothing_and_rejoins_once_wiped` |
| nats-server #6888, #7545 | Kills during recovery and membership changes | `survives_repeated_kills_during_startup`, `membership_changes_during_kills_and_partitions` |
| nats-server #6415; pulsar #5218, #6273 | An id without its event; duplicates and new events in one batch | All: the recorder reuses refused ids and sends such batches |
| bookkeeper #2614, #2612 | A lost fence request; a wiped node denies entries | `old_leader_resumes_after_fence_requests_were_lost`, `wiped_keeper_does_not_deny_events_while_other_copy_is_paused` |
| redpanda #3039, #3036 | Lost acknowledgements; a failed write is read | `retries_after_lost_acknowledgements_add_nothing` |
| redpanda #7502, #9815 | Overlapping uploads; reads at a moving tier boundary | `merger_resumes_handoff_that_another_has_taken_over`, `replays_across_moving_boundaries_while_nodes_fail` |
| cockroach #62570, #74909 | A shard join races a leader change; a clock jumps | `reshards_back_and_forth_while_node_is_killed`, `ignores_8_hour_clock_step_while_running_and_across_restart` |
| tiflow #8678; ticdc #5096 | Only fsync hangs; lag stays high afterwards | `serves_while_fsync_hangs_and_lag_recovers` |
| beam #20908 | An unwritten shard delays the verdict | `shards_without_events_do_not_delay_verdict` |
| ChronoLog #700, #685 | The next tier is down; tiers differ in fields or tie order | `events_wait_on_keepers_while_all_mergers_are_down`, `events_wait_on_mergers_while_archive_is_unmounted` |
