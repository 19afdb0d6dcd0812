# A generation is won twice after an accepted loss

**Found by** a tester of 0.5.0.

**Symptom.** The take of generation 2 was lost. The owner of generation 1 then renewed or released, and the next take got generation 2 again.

**Cause.** The leader inferred a possibly lost take from the claim's last call, which the surviving owner had moved past the loss.

**Fix.** It compares the time of the take instead, with the lost range and the shard's last loss.

**Cost.** The next generation of every claim that was taken before a loss is the time in microseconds.

**Test.** `ClaimLossTest.LostGenerationDoesNotRepeatAfterACallOfTheSurvivingOwner`.
