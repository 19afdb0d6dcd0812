# OTLP dropped records with status 200 (B52, K1)

**Found by** a review of the manual, which stated the first case as intended, and by a tester of the connectors.

**Symptom.** The second of two equal exports was not stored, although a source with whole seconds sends those whenever it repeats a line. A record whose time was an uptime, in another unit, or before 1970 was rejected,
which Python's exporter does not report beside a stored record.

**Cause.** Each record without a uid got its id from the hash of the body. And the time went through `validate_timestamp`, which is meant for what a user types.

**Fix.** The hash counts only if the body identifies the export: one record has a uid, or a time with a fraction of a second. Otherwise the ids are generated. The decision is per request, since one precise
record makes the whole body unique. Every repetition that is not stored now has the warning, because a coarse clock can have digits below milliseconds too. A time outside 1980 to 2262 counts as absent.

**Cost.** The retry of a request without uids and fractions stores its records twice. No server can have both; a duplicate log line is the smaller harm.

**Tests.** `test_equal_requests_with_whole_seconds_or_no_times_are_all_stored` and `test_record_with_an_implausible_time_gets_its_observed_time_or_its_arrival`. Two cases of `test_bad_record_is_rejected_alone`
required the rejection, and were deleted.
