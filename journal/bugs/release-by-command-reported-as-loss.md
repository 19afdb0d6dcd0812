# `storylog run` reports its command's release as a lost lease

**Found by** an independent tester of the claims. It was fixed before 0.5.0 was released.

**Symptom.** The command releases its claim with `storylog claims release`, another agent wins it, and the command exits with status 0. `run` exits
with status 4 and `LEASE_LOST`, and stores no `exit` event. Without the second take, it accepts the release. The manual says that the owner's release
ends the renewals silently.

**Cause.** `has_holder_ended_claim`, in both `run_command.cc` and `LeaseRenewer`, recognizes a release by another process only while the claim still
has that generation. So a renewal after the next take would also stop a command that is still running.

**Fix.** Each take records which of the earlier generations were released, so the reply with `LEASE_LOST` tells. It lists the last eight that were not,
because a claim that serves as a lock has many releases between two renewals. A first fix searched the events for up to 2 s, which delayed the report of a real
takeover and failed without mergers. `run` has no check of its own: a call that fails with `LEASE_LOST` makes the client's renewers of that generation renew at once, and
`run` waits for their result.

**Tests.** `test_run_accepts_a_release_by_its_command_before_the_next_take` and `RecognizesAReleaseByAnotherProcessWithoutAnyRead`.
