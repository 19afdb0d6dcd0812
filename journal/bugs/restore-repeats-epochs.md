# Connected clients could not append after a restore

**Found by** an independent tester of the operator's tools.

**Symptom.** After the restore of a backup that predated a recovery, a client that had stayed connected failed with "does not
lead partition" until it was restarted.

**Cause.** Epochs follow from the count of recoveries that the backup knows, so they were lower than those in the client's
routes, and the client ignored them.

**Fix.** Each restore has [its own id](restore-beside-original.md). When a coordinator names another one, the client
forgets its epochs. It also ignores the earlier cluster's routes in its cached layouts, which would otherwise bring that id back.

**Cost.** None.

**Test.** `test_connected_client_continues_after_a_restore_that_repeats_epochs`.

**Untried.** The tester also saw a connected client get `UNAVAILABLE` instead of `NOT_FOUND` for a story that the backup lacks.
