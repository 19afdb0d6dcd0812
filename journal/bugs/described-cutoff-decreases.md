# `retained_from` decreased between two descriptions

**Symptom.** `test_expiry_continues_and_holds_while_coordinators_and_etcd_fail` failed once on a loaded machine: `retained_from` returned
to the story's creation time after it had advanced by 85 ms.

**Cause.** `describe_story` read the story's record from etcd, but applied the running time of the coordinator's last periodic confirmation.
That is up to 500 ms old even without faults, so a second coordinator could report the previous step. Lookups already waited for a new
confirmation. The committed cutoff never decreased.

**Fix.** For a story with a retention, `describe_story` reads `applied_running_time` and replies once the coordinator has adopted that value.
After 5 s it is `UNAVAILABLE`. One wait for a confirmation, as in a lookup, passes both tests too, but its 250 ms timeout permits an older value while etcd is slow.
A lookup must continue without etcd, but a description needs it anyway.

**Tests.** `ExpiryAgreementTest.HoldsInDescriptions` and `HoldsInADescriptionAfterAnOutage`.
