# A take with a lower pool limit aborts the leader and its successor

**Found by** a tester of 0.5.0.

**Symptom.** A pool had 22,000 expired members, and a take named `limit=64`. The leader aborted on an entry of 19 MB, and the client's retry aborted the next one.

**Cause.** The take stored all revocations in one task, without a flush.

**Fix.** A take revokes at most 128 members in a task, and then decides again. Extensions are batched likewise, and the migration's batches are limited in bytes. Calls wait while the log has a backlog.
The other checks that a claim request can reach were read: they depend on the order of one claim's calls, which only renewals pass, and on sizes that `validate_claim_change` limits.

Revoking only one member would have been cheaper, but the others could then renew, and exceed the limit.

**Cost.** A take that revokes several batches can still return `pool_full`, if enough members renew meanwhile. Those that it has revoked stay revoked.

**Test.** `ClaimRenewalTest.RevocationsOfOneTakeSpanSeveralEntries`.
