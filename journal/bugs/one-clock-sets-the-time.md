# One wrong clock sets the cluster time, or stops a partition (B81)

**Found by** a tester of the core, on 0.5.0.

**Symptom.** After a restart with two of three coordinators, the one that is 8 s ahead sets the time. One machine with several nodes whose monotonic clock jumps moves the cluster. A leader's uncommitted entry from the future stops its partition until that time.

**Cause.** The votes take upper medians, and count processes instead of machines. A fence drops a whole reply because of its last clock, but then needs every member.

**Not fixed.** No attempt has been made yet.

**Expected failure.** `test_restart_ignores_one_wrong_clock_among_the_coordinators`. The other two have no test of their own.
