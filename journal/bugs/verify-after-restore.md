# Every backup failed its verification after a restore

**Found by** an independent tester of the operator's tools, on 0.3.0.

**Symptom.** After a restore with merged but unarchived events, `archive verify` reported a missing object without a key in each
later backup, which would hide real damage.

**Cause.** The restore publishes such a range as a lost extent without a file, and the verifier expected an object for every extent.

**Fix.** The verifier skips the ranges that the archived catalog itself has as lost. It also reads a manifest whose range is not
covered, because lost and empty extents move into manifests later. That gives it the key of a missing segment there too.

**Cost.** One read for each such manifest.

**Test.** `test_range_that_a_restore_has_lost_is_no_lost_object`.
