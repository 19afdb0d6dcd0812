# The last `partition reopen` returned while another partition was being restored

**Found by** `test_reopened_partitions_take_appends_and_claims` at a load average of 450.

**Symptom.** The runbook promises that the last `reopen` returns once all partitions take appends. `storylog status` then still reported that the
shards of partition 2 were being restored.

**Cause.** The earlier commands return at once, naming the partitions that block them. The last one polled only its own partition. `LossRepair`
clears one partition at a time, and skips a partition until two of its members have caught up, so the last one reopened can be repaired first.

**Fix.** The poll reports an open partition only when no partition has an accepted loss or an unrepaired epoch, unless one still needs the operator.

**Test.** `StaleReadTest.ReopeningWaitsForTheRepairOfAnotherPartition`, and `reopen_partitions` in `tests/fault/test_partition_loss.py`.

**Two other failures of that run were errors of the tests.** The stalled HTTP reads lasted longer than `http.idle_timeout`; a value of 3 s reproduces
the truncation at the same byte. A `claims list` failed with a relayed "does not lead partition". Pausing the keepers and etcd for up to 3 to 7 s at a
time reproduces that message, always after the whole timeout of 10 s. With pauses of up to 1 s, no listing failed, and the slowest took 2.5 s.
