# Under a rate quota, some calls never succeed (B77)

**Found by** testers of quotas and of the connectors, on 0.5.0.

**Symptom.** A repeated request that is larger than one timeout's share never advances. Claim calls starve beside a throttled writer. Without coordinators, a keeper keeps a share of 0.

**Cause.** Duplicates are charged before they are known. A meter without appends is erased before it is reported, so claim calls have no demand. A share has neither a minimum nor an end.

**Partly fixed.** [Claim calls](claim-calls-starve-under-quota.md) get their share. No attempt has been made at the other two.

**Expected failure.** `test_repeated_export_advances_under_a_rate_quota`. The share of 0 has no test of its own.
