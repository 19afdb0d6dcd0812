# A lost archive object counts as expired (open)

**Found by** an independent tester of expiry and backups, on 0.5.0.

**Symptom.** A story had a retention of 20 s, and its cluster was killed 2 s after the first events. Their object was then deleted. `archive verify`, `backup create` and
`archive replay` reported that loss at first, but no longer 20 s later, although nothing expires in a stopped cluster. After a restore, `retained_from` lay above the lost
events, no lost range covered them, and a default replay was complete without them.

**Cause.** `MetadataImage::compute_collectable_through` adds up to a minute of the host's wall time to the running time. The verifier excuses a missing object below the
resulting cutoff, and `expire_missing_prefix` makes its end the story's cutoff. A clock thus decides an expiry that was never committed. The minute dates from
[archive-replay-downtime](archive-replay-downtime.md).

**Extent.** A story's oldest objects, if they are lost and were within a minute of their expiry. With a retention below a minute, that can be all of them.

**Lead.** Mergers now delete a file ten `tiers.collect_interval`s after its expiry, so the archived running time may be sufficient. Untried.

**Test.** `test_lost_object_of_a_stopped_cluster_does_not_count_as_expired[120]`.
