# Readers of a lost range kept `status` unhealthy

**Found by** a tester, in a recorded history of 0.5.0.

**Symptom.** After `accept-loss --object`, the status named the object for as long as clients replayed the range.

**Cause.** Each `DATA_LOSS` reply queues a check, and the scrubber postponed the recheck of its reports while any check was queued.

**Fix.** Only pending rechecks postpone the next ones, and they precede the readers' checks.

**Test.** `AcceptedLoss.EndsTheReportWhileClientsKeepReadingALostRange`.
