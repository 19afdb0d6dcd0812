# HTTP requests exhaust a coordinator's memory (B74)

**Found by** testers of the limits and of tokens, on 0.5.0.

**Symptom.** 200 concurrent summaries, uploads whose clients gave up during an outage, or one listing of large claims each took a coordinator above 4 GiB. Each token's summary cache keeps up to 64 MiB.

**Cause.** Results, abandoned events and the caches of the 256 sessions are outside the budgets of reads and uploads.

**Partly fixed.** [Listings of claims](claim-listing-exhausts-coordinator.md) are bounded. No attempt has been made at the others. They belong in one budget per process, and work has to end with its client.

**Expected failure.** `test_summaries_of_many_tokens_share_the_memory_for_reads`. The other two triggers have no test of their own.
