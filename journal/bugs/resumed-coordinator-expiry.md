# A resumed coordinator returned an event that had expired through another

**Found by** an independent tester of the fixes to retention.

**Symptom.** With a retention of 3 s, one coordinator was paused for 11 s. The first replay through it then returned an event that was `EXPIRED` through
another. If etcd was down when it resumed, replays did so until the outage ended. Release 0.3.0 has the bug too.

**Cause.** The coordinators [shared the time of a confirmation](coordinators-disagree-on-expiry.md), but each subtracted the retention by its own record of
the running time, in which its pause was a downtime of the cluster. The simulator showed three more symptoms of that cause:

- A pause during an outage of etcd moved a coordinator's own cutoff backwards.
- After an outage, one coordinator applied running time that it had measured, although a resumed one could still save that time as a gap.
- A resumed coordinator that removed a retention stored a cutoff below a reported one, which revived events for good.

**Fix.** A confirmation [includes the running time](../../docs/internals/coordinator.md#age-of-the-story-cache), and cutoffs are computed from that copy alone. A coordinator
keeps the copy that reaches furthest. No pause is counted as running time unless another node ran, so nothing expires early.

| Situation | Effect |
|---|---|
| Plain use, one node down, a split story, a long window | None |
| A retention is extended | One more confirmation before the second write |
| A coordinator has just resumed | Its lookups of stories with a retention wait for its clock or another coordinator, for 250 ms at most |
| etcd is down | None. After the outage, expiry resumes once a coordinator has saved the time, or after 10 s if etcd refuses writes |
| All coordinators are down | None |

**Tests.** `ExpiryAgreementTest`, from `HoldsIfACoordinatorResumesDuringAnOutage` to `HoldsIfAResumedCoordinatorRemovesTheRetention`. All five fail without the fix.
`OutdatedCacheTest.PauseOfAllNodesExpiresNothing` covers the opposite mistake.

**Untried.** If etcd answers reads but refuses writes for over 10 s, unsaved running time counts, as before. A coordinator that was paused then can later save it as a gap.
