# `status` missed a shard with a stuck handoff

- **Found by** the project: it was a documented limit of the report.
- **Symptom.** If a shard has ended and its leader cannot reach a successor's, the story's reads stop advancing. `status` did not
  count the story as behind.
- **Cause.** Lag was measured per partition, and both partitions kept committing.
- **Fix.** Leaders report the handoffs whose shard ended over 1 s ago, or that have prefetched ids for 30 s. Both are problems. The
  first also makes the story lag, with the successors' leaders as its `overdue_keepers`.
- **Cost.** One more field in the keepers' load reports.
- **Test.** `CutLink.StatusNamesAStoryWhoseHandoffIsStuck`.
- **Untried.** Followers do not forward `TransferShardRequest`, so such a handoff lasts as long as the cut.
