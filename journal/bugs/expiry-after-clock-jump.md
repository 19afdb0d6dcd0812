# Expired events are returned again directly after `clock accept-jump`

**Found by** an independent tester of the reads. 0.3.0 has it too.

**Symptom.** Directly after a jump of one hour, about 10 reads through three coordinators returned up to 100 events that an earlier read had omitted as expired.

**Cause.** A [gap](../running-time.md) starts 5 s after the measured time, so a jump advances the retention cutoffs by 5 s. The coordinator that accepts the jump steps at once,
and the others in their next round of the clock, about a second later. Until then, they report the earlier cutoff. In the simulator, it was 4.9 s lower.

**Not fixed.** These options were analysed, and none was built, because none is small and safe:

| Option | Obstacle |
|---|---|
| Start an accepted jump's gap at the time of the jump | A coordinator that has stepped, but has not read the saved gap yet, still adds the 5 s by itself |
| Omit the 5 s from every gap | Expired events would return after each restart |
| Each confirmation of the story cache reads the saved time, and lookups wait for the step | It changes every lookup of a story with a retention |

Another fix, which keeps the cutoffs continuous, was built. It was not merged, because no independent tester had tried it.

**Fix.** Cutoffs follow from the [committed running time](../committed-running-time.md), and no longer from a coordinator's clock.

**Test.** `ExpiryAgreementTest.HoldsDirectlyAfterAnAcceptedClockJump`.
