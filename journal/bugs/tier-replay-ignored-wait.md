# A replay of one tier with a future end ignored `wait` and `timeout`

**Found by** an independent tester of the reads.

**Symptom.** `replay --tier archive --end now+1h --wait 0s --timeout 2s` of an idle story gave no verdict until its end.

**Cause.** Beyond the published range, a merger answers with the time through which the story has closed without events. The client
took each such answer as progress, and never looked at its wait deadline.

**Fix.** Such an answer before the end is `NOT_FOUND`, unless the range is due to close within the remaining `wait`.

**Cost.** None.

**Test.** `AReplayOfOneTierWaitsOnlyForARangeThatIsDue`.

**Untried.** During its `wait`, the client asks again as soon as a merger answers, which it does at once while the end is over 500 ms away.
