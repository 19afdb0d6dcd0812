# Expired events count towards `stored_bytes` for ten minutes (B82)

**Found by** a tester of quotas, on 0.5.0.

**Symptom.** After the retention was shortened, as the refusal advises, appends stayed `QUOTA_EXCEEDED` for 640 s.

**Cause.** The quota uses the totals of the catalog, whose expiry lags by ten `tiers.collect_interval`s.

**Not fixed.** No attempt has been made yet.

**Expected failure.** `test_expired_events_do_not_count_towards_the_stored_bytes`.
