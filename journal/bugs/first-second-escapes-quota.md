# Events from the second of a story's creation escaped the byte quota

**Found** by an independent tester of the quota fixes. **Symptom:** of 1,000 events that were appended to stories with a window of 1 h right
after their creation, 10 counted, and 10 MB were stored under a quota of 2 MB.

**Cause.** Keepers count open events by second, and each append dropped the seconds that start below the shard's closed time. That time is
at least the story's creation time.

**Fix.** They drop only the seconds that start over a window before the partition clock, which the load report omits anyway. **Cost:** none.

**Test:** `LongWindowTest.OpenEventsCountFromTheCreationOfTheirStoryAndAcrossReshards`, which also checks the count after splits, joins, a
restart and the deletion.
