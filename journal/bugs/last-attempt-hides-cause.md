# An unanswered last attempt hid the cause of a failed call

**Found by** repeated runs of the Python tests on a loaded machine: `test_cluster_on_one_machine_refuses_appends_until_it_is_declared` failed in 1 of 9.

**Symptom.** A coordinator refused a creation for 3 s and named the cause, but the error said only "no reply within 1995715ns".

**Cause.** A call reported its last attempt's failure. That attempt gets whatever time remains, which can be less than a round trip.

**Fix.** If the last attempt got no reply, the error also has the last definite failure.

**Cost.** None.

**Test.** `SessionTest.UnansweredLastAttemptDoesNotHideAnEarlierError`.
