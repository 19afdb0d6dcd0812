# A failed job's spooled events are refused although nobody has taken its claim

**Found by** three testers of 0.5.0.

**Symptom.** A job under `storylog run` with a fenced, spooled writer fails or is killed with unsent events. `run` releases the claim, and `spool flush` moves
the events to `*.refused.jsonl` with "it is free".

**Cause.** The leader gave a released claim's holder a stamp bound only until the old `fenced_until`.

**Fix.** It gives new bounds until the next take (`decide_claim_change`). A checkpoint raises `fenced_until` by the lease, but at most 5 s. 0.5.0 reads that
event correctly, so it needs no gate, and clients of 0.5.0 gain too. Raising the fence at every request was rejected: a writer that never stops would keep a
released claim for ever. So a new bound waits until the claim has been free for 1 s. Letting `run` delay the release was rejected too, because it does not know the job's spools.

**Cost.** Such events make a free claim `held` again for up to 5 s, and a long backlog pauses for 1 s in every 6 s. A claim whose pool slot was revoked still refuses its events.

**Tests.** `ClaimTableTest.ReleasedClaimGivesNewBoundsUntilItIsWon` and `test_writer_of_a_released_claim_stores_its_events_until_a_takeover`.
