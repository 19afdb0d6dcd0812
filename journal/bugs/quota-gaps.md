# Three ways around a quota

An independent tester of the connectors **found** the first two. The third was a known defect, found with seed 7105.

| Symptom | Cause | Fix |
|---|---|---|
| A story with a window of 1 h stored 13.8 MB under a quota of 100 kB | Only merged events counted | Leaders report the events in the open ranges of windows from 5 s on. Those cannot be merged yet, so none counts twice |
| One request of 1,000 events passed a quota of 10 per second, and blocked the other writers | The bucket admitted any request, and its debt was unbounded | A request above the bucket is rejected with a limit, at which the writer splits its batches |
| A keeper that restarted without a coordinator enforced no quota | The allowances were only in memory | It keeps them in the file `quotas` |

**Cost:** new fields in wire protocol 5, and a new file that is written when a limit changes, and at most every 10 s for the keeper's
part of a rate. An event does not count between its closing and its merge.

**Tests:** `OpenEventsCountOnceTowardsTheByteQuota`, `HoldsARateQuotaAgainstOneLargeBatch` and
`KeepersThatRestartWithoutACoordinatorKeepTheQuota`.

## A regression of the first fix

**Found** by an independent tester of these fixes. **Symptom:** while a leader was paused, a chronicle at 60% of its quota got
`QUOTA_EXCEEDED` for 1.5 s. **Cause:** the coordinator added that leader's last report, which it keeps for 2 s, to that of the successor.

**Fix.** Leaders report open events by partition, and only the report with the highest epoch counts. The field moved within wire protocol 5.
During a change of leader, a partition's open events can still be omitted briefly, which refuses nobody.

**Test:** `LongWindowTest.OpenEventsCountOnceWhileTheirLeaderIsUnreachable`.
