# With over 256 active tokens, a coordinator's HTTPS stalled, and leases were lost

**Found by** a tester of the limits. 0.5.0 has it too.

**Symptom.** 900 agents with their own tokens each renewed a lease of 6 s and appended every 2 s. The median request took 7 s instead of 12 ms, and a rival won all 900 claims.

**Cause.** The coordinator cached the sessions of 256 tokens. With more in rotation, every request missed, and spent 10 ms of the HTTP thread on a TLS context, two connections and a lookup.

**Fix.** It keeps `http.max_connections` sessions, 4,096 by default. Their [payload cache](claim-listing-exhausts-coordinator.md) had to be shared first.

**A regression followed,** which a tester of this fix found. Each session also cached the stories of its chronicles, 4.3 MiB for 5,000, so 900 tokens took 4 GiB. The sessions now share one capacity for that too.
A token's layouts and idle writers of the single stories that it uses are still its own.

**Cost.** More memory and descriptors with many tokens. An idle session closes its connections after a minute or two.

**What remains.** More tokens than that in rotation at one coordinator have the same effect. A renewal that waits at a saturated coordinator has not reached the leader, so its lease runs.
Each new token still costs three or four TLS handshakes once. The tester's script starts its 900 agents within 6 s. On a machine with a load of 120 on 32 cores, it passed once with a median of 9 ms,
and failed twice with 0.9 and 1.5 s, and 140 and 322 lost leases. A profile of the passing run's start had 61% of the samples in handshakes.

**Tests.** `test_many_tokens_in_turn_reuse_their_connections` and `ChronicleCacheTest`.
