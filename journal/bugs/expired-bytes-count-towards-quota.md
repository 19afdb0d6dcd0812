# Expired events count towards `stored_bytes` for ten minutes (B82)

**Found by** a tester of quotas, on 0.5.0.

**Symptom.** After the retention was shortened, as the refusal advises, appends stayed `QUOTA_EXCEEDED` for 640 s.

**Cause.** The quota used the totals of the catalog, whose expiry lags by ten `tiers.collect_interval`s. Replays and retries need that lag.

**Fix.** `RetainedTotals` asks a merger for the totals above the real cutoff, as `story describe` does, and subtracts the difference from the head's. The tester's append
now succeeds after 0.5 s. A story is asked about at most every 2 s if its chronicle uses half of its quota, and otherwise every 20 s.

**Cost and limit.** Each request reads etcd once. A coordinator sends at most 32 a second for chronicles near their quotas, and 4 for all others, and none for stories
without an expiry. By that arithmetic, the old lag remains with about 20,000 expiring stories near quotas, and in the displayed figures with 2,400 others. Neither was measured.
Exact totals in the head would remove the limit, but need a catalog write for each step of the expiry.

**Test.** `test_expired_events_do_not_count_towards_the_stored_bytes`.
