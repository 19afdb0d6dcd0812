# A generated id from a clock that is ahead is stored again (open)

**Found by** an independent tester of the retry horizons, on 0.5.0.

**Symptom.** A job whose wall clock was 60 s ahead spooled an event before it reached the cluster, and `spool flush` stored it. After the retention had deleted its file,
an append with that generated id stored it again instead of failing with `EXPIRED`.

**Cause.** `SpoolBuffer` puts the wall time into an id until it knows the cluster time. `get_retry_horizon` assumes that the event is at most `kMaxIdLead`, 50 ms, older
than that time. The retry counts as new while the id floor lies between the event and that horizon, which in an idle story lasts indefinitely.

**Lead.** The shard logs `highest_future_id_time` for such ids. `decide_outcome` could lower the horizon of an id at or below it. Untried.

**Test.** `test_retry_of_a_dropped_generated_id_is_expired[60]`.
