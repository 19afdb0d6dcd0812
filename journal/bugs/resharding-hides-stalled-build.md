# Resharding hid a build that never answered

**Found by** the simulation, in one of the first hundred seeds with the long cut from etcd. The cut itself had no part in it.

A story was not merged for over 130 s after all faults had healed, and files with its unpublished segments could not be repaired. Its owner waited for a build that had
stored its file while the simulator was losing messages, and such a build has a timeout of 5 min.

**Cause.** Pollers give a stalled story to a second owner, but judge only open shards. This story was resharded every few seconds. An ended shard cannot count, because
its events legitimately wait for the acceptance window of its successors.

**Fix.** The owner reports a story as failing once the build at its watermark has been pending for 70 s, and the pollers then add a second owner. `status` still names such a story only if a shard stays open.

**Test.** `StalledBuild.SecondOwnerMergesAStoryThatIsReshardedOften`.
