# An id lookup waited for a lost merger that was no holder

**Found by** `RestartedIdHolderTest`, which failed in three of nine cases once the keepers listed the mergers at other times. The mistake is in 0.5.0 too.

**Symptom.** After a zone's loss, one story's events took 1.9 s instead of under a second. No answer was wrong.

**Cause.** A keeper's list of the mergers is up to 5 s old, and had one holder as absent, because it was restarting. The next merger took its rank, and was in the other holder's zone. The lookup took both for holders, and waited for their timeouts, twice.

**Fix.** If a holder is absent and the first two mergers are silent, the lookup goes on as if a holder lacked the index. The nine cases now take 71 to 336 ms.

| Rejected | Reason |
|---|---|
| Go on once the first merger is silent | 3.1 s: the second is not yet known to be silent, and gets the read of the events |
| Go on whenever both are silent | Under overload, each slow lookup would add a read of events |

**Test.** `RestartedIdHolderTest`, unchanged.
