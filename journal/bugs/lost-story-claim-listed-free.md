# The claim of a lost story was listed as free and complete

**Found by** an independent tester of the fixes to restores.

**Symptom.** A story was newer than the backup, and an append created it again. Before `accept-loss`, its held claim was listed as
free with `complete` true, and its owner got `LEASE_LOST`. The test showed the same listing while the story was still missing.

**Cause.** A search reads from the story's creation, so it never reached the unknown range before it. It took a missing story as
proof that no claim exists.

**Fix.** A claim without a step is incomplete if its story is missing, or was created, while that loss was not accepted. For a
missing story, the search asks a coordinator. The owner's update then fails with `DATA_LOSS`.

**Cost.** One field in `ResolveStoryRequest`, and one more request for a search in a missing story. In a cluster that was ever
restored, that request reads etcd.

**Test.** `test_claim_of_a_lost_story_is_incomplete`.

**Untried.** A listing of all claims has no flag of its own, so it is just empty, as it is for any claim that is wholly lost.
