# `archive replay` counted downtime as retention

**Found by** independent testers of the reads and of the operator's tools, on 0.3.0.

**Symptom.** With a retention of 40 s and 42 s of downtime, it was complete without events that the restarted cluster returned.

**Cause.** It assumed that the cluster had run for a minute after its last archived time. It also had its own copy of the
retention rule, which lacked the minimum that follows from the acceptance window.

**Fix.** Retention counts up to the archived time, by the function that coordinators use. The minute now only excuses missing
objects, which retention may have deleted after the metadata was copied.

**Cost.** The command can print events that expired after the last archived time, which lags by up to 33 s.

**Test.** `test_downtime_expires_nothing[59s]`.
