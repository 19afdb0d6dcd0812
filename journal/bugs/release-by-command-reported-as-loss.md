# `storylog run` reports its command's release as a lost lease

**Found by** an independent tester of the claims. It was fixed before 0.5.0 was released.

**Symptom.** The command releases its claim with `storylog claims release`, another agent wins it, and the command exits with status 0. `run` exits
with status 4 and `LEASE_LOST`, and stores no `exit` event. Without the second take, it accepts the release. The manual says that the owner's release
ends the renewals silently.

**Cause.** `has_holder_ended_claim`, in both `run_command.cc` and `LeaseRenewer`, recognizes a release by another process only while the claim still
has that generation. So a renewal after the next take would also stop a command that is still running.

**Fix.** If the claim has a later generation, `LeaseRenewer` looks for the release among the events of kind `claim` between its last renewal and
that take. The search delays the report of a real takeover, so it ends after 2 s, and a release that cannot be read by then counts as a loss. `run` has no
check of its own any more: a call that fails with `LEASE_LOST` makes the client's renewers of that generation renew at once, and `run` waits for their result.

**Test.** `test_run_accepts_a_release_by_its_command_before_the_next_take` in `tests/integration/python/test_claim_interactions.py`.
