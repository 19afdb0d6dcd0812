# Remaining cases of the redesigns of 0.5.0

The authors and a reviewer of the redesigns found these by reading their code. None has been reproduced, and none has a test.

| Case | Cause | Lead |
|---|---|---|
| A spool stores an event twice | A healthy spool does not sync its horizon, and falls back to the wall clock after a power loss; see [retry-horizons](../retry-horizons.md) | Sync the horizon before the first request, and measure that |
| `NOT_FOUND` from an old state | A node knows a lower bound of etcd's revision only from its own requests and those of the mirrors. Some administrative commands read a cache | Confirm each absence with a barrier |
| A replay misses a deletion | A keeper can prove that a story never had a retention, and the client then does not wait for a coordinator; see [running-time](../running-time.md) | End the shards before the deletion is visible |
| An old backup with two histories | It has no manifest. Plain `recover` and `local recover` do not ask for `--unverified-history` | None for the copy itself |
| A paused `backup delete` | Its lease is checked before a request, not by the store | Delete in two passes, a grace period apart |
| No expiry behind a slow etcd | A step of the running time counts only within 5 s of the previous one, and `set-retention` is conditional on a key that changes every second | Scale both with etcd's latency |
| A slow bucket is unhealthy | The probe must finish within the status request | Accept a probe that began after the request, at the next status |
| An emptied spool header hides a loss | An empty header looks like one that a power loss caught before its writeback, even after a flush; see [changed-tests-0.5.0](../changed-tests-0.5.0.md) | Record in the segment that the header was synced |
| Slow coordinators count as a cut | The client stops waiting after 2 s | Relay the lookup through a keeper, and tell silence from a slow reply |
| An old spool stores an expired event again | Its header has no horizon, so it takes one at its first send | Flush before the upgrade |

## Suspicions

Independent testers noted these, and did not confirm them.

- The backup name `latest` ignores the cluster id. `backup restore --replace` with a damaged backup may leave an intact archive unusable, and its output omits stories that only segments name.
