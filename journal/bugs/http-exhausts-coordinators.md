# HTTP requests exhaust a coordinator's memory (B74)

**Found by** testers of the limits and of tokens, on 0.5.0.

**Symptom.** 200 concurrent summaries, uploads whose clients gave up during an outage, or one listing of large claims each took a coordinator above 4 GiB. Each token's summary cache keeps up to 64 MiB.

**Cause.** Results, abandoned events and the caches of the 256 sessions are outside the budgets of reads and uploads.

**Fix.** The peaks are those of the testers' scripts. [Listings of claims](claim-listing-exhausts-coordinator.md) have an entry of their own.

| Trigger | Change | Peak |
|---|---|---|
| Concurrent summaries | Rows, and the copy of a cached table, are charged to the read budget before they are built | 353 MiB |
| Caches | All tokens share one cache of 128 MiB, whose keys include the session | 313 MiB with 40 tokens |
| Abandoned uploads | An upload has [its own writer](shared-writers-block-other-clients.md), which ends with it. Kinds and ids are charged too | 748 MiB |

**Cost.** Summaries do not queue: 195 of the 200 concurrent ones got `OVERLOADED`, and the estimate of their rows is high. A client that closes its connection
early loses the events that were not sent yet. Abandoned single events of up to 4 KiB without an id stay outside the budget, up to 1 MiB per story and token.

**Tests.** `test_unread_summaries_share_the_memory_for_reads`, `test_summaries_of_many_tokens_share_the_memory_for_reads`, `test_abandoned_uploads_release_their_memory`.
