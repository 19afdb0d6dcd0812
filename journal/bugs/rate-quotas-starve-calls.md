# Under a rate quota, some calls never succeed (B77)

**Found by** testers of quotas and of the connectors, on 0.5.0.

**Symptom.** A repeated request that is larger than one timeout's share never advances. Claim calls starve beside a throttled writer. Without coordinators, a keeper keeps a share of 0.

**Cause.** Duplicates are charged before they are known. A meter without appends is erased before it is reported, so claim calls have no demand. A share has neither a minimum nor an end.

**Fix.** The keeper takes tokens after the duplicate check, and only for new events. The balancer divides 5% of a rate evenly, so that no part is zero.
Letting a keeper raise its own part after a timeout was rejected, because the sum could then exceed the quota. [Claim calls](claim-calls-starve-under-quota.md) have an entry of their own.

**Cost.** A throttled request is validated and checked for duplicates before its rejection. A chronicle whose load is on one keeper gets as little as 95% of its rate.
Without coordinators, the other keepers advance, but only at their small parts.

**Tests.** `test_repeated_export_advances_under_a_rate_quota`, `test_every_keeper_has_a_part_of_a_rate_quota_without_coordinators`.
