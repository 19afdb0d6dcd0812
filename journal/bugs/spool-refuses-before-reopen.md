# A spool gave up its events while their partition waited for `partition reopen`

**Found by** an independent tester of the clients.

**Symptom.** Two keepers returned with empty disks. The spool moved all 100 events to `*.refused.jsonl`. After the reopening none was stored, and
`spool flush` exited with 0.

**Cause.** The partition answered `DATA_LOSS`, which the spool took for a final refusal of each event. It cannot simply retry that code, because
the loss of one id's original has it too, and would block the spool for good.

**Fix.** A spool's requests ask the keeper for an ordinary rejection instead, so that state is an outage like any other.

**Cost.** One field in `AppendRequest`.

**Test.** `test_events_stay_in_the_spool_until_their_partition_is_reopened`.

**Untried.** In that state, a follow with `skip_lost` ends with `DATA_LOSS`. Resuming it after the reopening works.
