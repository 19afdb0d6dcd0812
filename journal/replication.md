# Replication and failover

**Problem.** Commit on two fsyncs, keep every closed range through any crash, and fail over within 500 ms.

**Chosen:** vertical Paxos with the epoch chain in etcd. Further decisions:

- *Snapshots are log entries.* A separate snapshot transfer would need its own file format, its own crash rules and a
  second catch-up path. With the shard table inside an ordinary entry, a wiped keeper just starts fetching at that entry.
- *Commit indexes are kept per epoch.* The first sketch had one per replica, raised by catch-up too. A stale candidate
  could then have received an index from a later epoch in a fence reply and marked its own dead suffix as committed,
  which is the model's `commit_index_across_epochs`. Entries fetched by catch-up are stored with epoch 0 instead.
- *The log pulls entries from the state machine.* If the keeper pushed batches while the log wrote its own empty closing
  entries, a close could overtake events that were stamped but not yet proposed.
- *The claim names its claimant.* Two candidates write identical bytes otherwise, so after an unconfirmed transaction
  neither could tell whose claim had committed.
- *Activation is retried if only the placement changed.* The first plan failed it on any change of the key; safety needs only
  that no later epoch was claimed.
- *Idle entries every 40 ms and a 200 ms timeout,* instead of 100 ms and 150 ms, which leave 50 ms for a slow fsync. In
  the simulator, pausing or isolating the leader stops commits for under 350 ms, and a planned change or a hung leader
  disk for under 70 ms (the idle interval included).
- *A fence reply whose last entry is from the future is ignored.* Otherwise a leader whose clock jumped 8 hours would
  supply the longest log, and every new follower would refuse the carry-over for 8 hours.
- *A full disk stalls the WAL instead of ending the process,* since trimming needs a running process to free space.

**Check.** `RandomFaultsTest` aims 150 faults per seed at the moments just after a claim or an activation, with one
keeper's disk wiped, rolled back or corrupted throughout. Seeds 0 to 3,999 pass; the suite runs 40.
