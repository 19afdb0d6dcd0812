# A fenced writer keeps a refusal whose cause has ended

**Found by** an independent tester of the claims. It was fixed before 0.5.0 was released.

**Symptom.** A fenced writer without a spool sends its first event while the chronicle is above `stored_bytes`. After the quota is raised, its new
events still fail with `QUOTA_EXCEEDED`, while those of an unfenced writer are stored. The same happens with `INVALID_ARGUMENT` after a retention was
set below the lease and the owner has renewed with a shorter one. A spooling writer recovers from the quota, because it replaces its `StoryWriter`.

**Cause.** `WriterFence::handle_renewal` sets `refusal_` for a recoverable error if the writer has had no bound. Nothing clears it, and
`refresh_bound` then makes no further call.

**Fix.** A refusal for a quota, a token or an invalid lease applies only to the events that are pending. `StoryWriter` postpones later events until
those have their outcomes, and then clears the refusal and renews again. Clearing it at once would be wrong: a late reply to a request with the lowered
deadline could report an event as refused, while its next attempt stores it under the new bound.

**Test.** `test_fenced_writer_continues_after_a_quota_is_raised` in `tests/integration/python/test_claim_interactions.py`.
