# `format=raw` gave a status that shippers drop for a batch with valid lines (B53)

**Found by** a tester of the connectors, with a chronicle at its quota and a batch whose first line was truncated.

**Symptom.** Status 400, on which the documented shipper drops the batch, although 999 lines had failed only with `QUOTA_EXCEEDED`.

**Cause.** The status was that of the first failure, unless one was transient. The same list gave 207 for a stored line beside one that the quota refused, and 409 for `INCOMPATIBLE_VERSION`.

**Fix.** The list is inverted: it names the four codes whose cause is in the event. Any other failure decides the status, which is then never 207, 400 or 409.

**Test.** `test_batch_with_a_line_that_a_quota_refuses_gets_no_status_that_a_shipper_drops`.
