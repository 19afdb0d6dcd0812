# A leader's uncommitted entry from the future stopped its partition (B81)

- **Found by** a tester of the core, on 0.5.0.
- **Symptom.** A follower was killed, and the leader's clocks jumped an hour ahead. After both had restarted with correct clocks, the partition had no leader, and would have had none for an hour.
- **Cause.** The leader synced an entry that its follower refused. A fence ignores a log that ends in the future, but after two restarts it needs every member's log.
- **Fix.** Such an entry no longer reaches the log. The leader queues an entry whose clock is more than 5 s above every follower's last reported time, and asks the followers until one reports a time that is close enough.
- **Cost.** One round trip after the leader had no acknowledgement for 5 s, as after a pause or `clock accept-jump`. A smaller jump can still stop the partition for its length. No format or message changes, and old followers answer too.
- **Still open.** A leader of 0.5.0 writes such entries, and so does one whose follower has jumped with it.
- **Tests.** `ClockJumpTest`.

Options that were rejected by reading:

| Option | Why not |
|---|---|
| The fence counts that log as the one that may be lost | It also has committed entries, whose only other copy may be on the restarted follower, whose disk may have been rolled back |
| The fence cuts off the entries from the future | If the candidate's clock is the wrong one, they may be committed, with the same second copy. No clock may decide which entries survive |
| The partition clock stops 5 s above the followers' time | After a pause, the leader would judge deadlines and supplied timestamps by an old time |
| The leader steps down | With etcd down, a stall of 5 s would stop the partition until etcd returns |
