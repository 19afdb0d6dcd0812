# `storylog run` reports its command's release as a lost lease

**Found by** an independent tester of the claims. It is open.

**Symptom.** The command releases its claim with `storylog claims release`, another agent wins it, and the command exits with status 0. `run` exits
with status 4 and `LEASE_LOST`, and stores no `exit` event. Without the second take, it accepts the release. The manual says that the owner's release
ends the renewals silently.

**Cause.** `has_holder_ended_claim`, in both `run_command.cc` and `LeaseRenewer`, recognizes a release by another process only while the claim still
has that generation. So a renewal after the next take would also stop a command that is still running.

**Possible fix.** After `LEASE_LOST`, look for the generation's release among the events of kind `claim`, or record in each take how the previous
generation ended.

**Test.** `test_run_accepts_a_release_by_its_command_before_the_next_take` in `tests/integration/python/test_claim_interactions.py` is an expected
failure.
