# Reading another writer's future timestamp delays the client's appends

**Found by** a tester of the core, on 0.5.0.

**Symptom.** After a replay with an end in the future, the client's next append to another chronicle took 447 ms instead of 2.

**Cause.** A stamp must follow everything that the client has seen. A read cannot tell a keeper's stamp from a supplied timestamp, so `RangeScan::raise_min_timestamp` counts every event up to 500 ms ahead.

**Not fixed.** No attempt has been made yet. Pages would have to mark supplied timestamps, or carry the replica's clock as a bound.

**Expected failure.** `test_replay_of_a_future_timestamp_delays_no_append`.
