# A test of `accept-loss` failed if a merge came first

**Found by** a run of the Python tests on a busy machine. `test_acceptance_does_not_apply_to_a_later_loss_of_earlier_claims` waited 120 s for `accept-loss`, which answered that no merger is live.

**Cause.** The test kills the mergers and then accepts a loss. Since [that command checks its effect](accept-loss-without-effect.md), it needs a merger for a story that has a catalog. The story gets one
with its first merge, which was usually later than the kill. The answer is right, so the test was wrong.

**Fix.** The test delays merges until the partitions are reopened, and then restarts the mergers with the usual settings. Its faults and assertions are the same.
A first version delayed only uploads. A second reader added 8 s before the kill, with which that version failed and this one passed.
