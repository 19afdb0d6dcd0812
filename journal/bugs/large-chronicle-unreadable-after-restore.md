# After a restore, a chronicle with about 100,000 stories could not be read

**Found by** a design review, and shown on the real programs by a tester.

**Symptom.** In a cluster that had ever been restored, every read of a chronicle with 110,000 long paths was `UNAVAILABLE` after its timeout.

**Cause.** A reader replaces the registry's lost range by the records of all stories. They came in one reply, which exceeded the limit of 32 MiB.

**Fix.** The client asks for pages of 16 MiB. It uses the registry's record of the last page, which covers the stories that were retired in between.
It needs a new client and a new coordinator, but no `finalize`: an old coordinator ignores the fields, and sends everything.

**Cost.** The coordinator lists the whole chronicle in etcd for each page.

**Tests.** `RecoveryTest.CoordinatorListsTheRecordsOfAChronicleInPages` and `ChronicleTest.RecordsOfSeveralPagesReplaceALostRangeOfTheRegistry`.
