# `wait_for_claimable` lists all of its claims ten times a second

**Found by** two testers of 0.5.0.

**Symptoms.** An agent that waited for the last of 6,000 trials caused 19 MB/s of reads of the finished ones. With all trials held, 300 agents caused failovers.

**Cause.** Each poll listed every id.

**Fix.** `ClaimPoller` lists all ids once, and drops the finished ones. Each later poll lists 32 ids in rotation. If more are unfinished, it also asks for the story's free and
expired claims, which the leader has an index for. A longer interval for more ids was rejected, because it delays every takeover.

**Cost.** If the story has over 128 other free or expired claims, or a claim ends by the retention, only the rotation may find it: 320 ids a second. The first listing of each call still reads the finished claims.

**Tests.** `tests/integration/python/test_wait_for_claimable.py`.
