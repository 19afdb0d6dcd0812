# Errors did not name the full disks

**Found** by an independent tester. **Symptom:** once another program had filled all keepers' disks, appends and replays failed with "no
reply" or "does not lead".

**Cause.** Back pressure applied only to new events at a leader. A request that waited for a commit got no answer, since nothing committed,
and a keeper whose failover could not finish said only that it did not lead.

**Fix.** If a replica has applied nothing for 1 s while a keeper is exhausted, its rejections name that cause. A leader then also ends
the requests that wait for a commit with `OUTCOME_UNKNOWN`, so that their retries get it. No cost.

**Test:** `ErrorsNameTheDisksThatAnotherProgramHasFilled`.
