# A cached retention kept appends from being retried

**Found by** the developer of [the first append's retry](bug-first-append-not-retried.md) as a lead, and reproduced in the simulator.

**Symptom.** After a story's retention was shortened, an append whose reply was lost ended as `OUTCOME_UNKNOWN` at once, for each new
writer of a client that had used the story before.

**Cause.** A new sender takes its [id horizon](expiring-ids.md) from the cached layout. The keeper's refusal corrected only that sender.

**Fix.** A refused horizon also refreshes the session's layout in the background.

**Cost.** One request to a coordinator after such a refusal. No append waits for it.

**Test.** `ClaimExpiryTest.NewWriterRetriesAfterAnotherHasMetTheShortenedRetention`.

**Open.** If the very attempt that would be refused first loses its reply, the append still ends as `OUTCOME_UNKNOWN`. A retry with its
operation id is safe. `ClaimExpiryTest.KnownIssueFirstAppendAfterAShortenedRetentionIsNotRetried` shows it. These were not built:

| Option | Objection |
|---|---|
| Raise the horizon of an unanswered attempt | Only a clock could show that the attempt stored nothing below the new one |
| Refresh an old layout before sending | Each idle writer would wait for a coordinator |
| Always use the horizon of the shortest retention | More conflicts would lie below it and be `OUTCOME_UNKNOWN`, and a small clock error would put it in the open range |
