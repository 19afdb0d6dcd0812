# One event's refusal failed its whole batch

**Found** by an independent tester of the connectors. **Symptom:** at the byte quota, retries of stored events got `QUOTA_EXCEEDED` if their
batch had a new event. With a write-only token, one line of kind `claim` made its neighbours `PERMISSION_DENIED`.

**Cause.** The keeper could refuse or reject only a whole request. The same held for back pressure, for a lost range, for a failed id
lookup or registration, for expired ids that a claim requires, and for a stamp that is too far ahead.

**Fix.** `EventRefusals` applies each of these causes to the events that it concerns, and the reply has three more statuses. The client
fails the refused events, and sends the deferred ones again from the batch's position. Requests that are pipelined behind a deferred event
are still rejected, so the order holds. An id owner that rejects new ids still returns the originals that it knows.

A writer sends in order, so a retry in a later batch still waits behind a deferred event, and can time out with it.

**Cost:** new fields in wire protocol 5. A reply with mixed outcomes waits for a commit.

**Tests:** `EventRefusalTest`, `StoryWriterTest.*Deferred*`, `test_stored_bytes_quota_refuses_new_events_until_a_story_is_deleted` and
`test_write_only_token_cannot_forge_a_claim_inside_a_batch`.
