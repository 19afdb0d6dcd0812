# Merging stopped while one merger was cut off from the others (K88)

**Found by** a tester, as an [untried lead](../remaining-limits.md#untried-leads), and reproduced in the simulator.

**Symptom.** In a cluster without an archive, one of three mergers reached the keepers and coordinators, but no other merger. A story in its partitions was not merged within 90 s.

**Cause.** That merger was their only poller. Its listings succeeded, so it asked for no standby. It could report to no other owner, and could not store two copies itself.
The existing test had an archive, to which it uploaded the segments after their grace period.

**Fix.** While some merger is unreachable and the rest cannot store two copies, a merger names all of its partitions in its status. The coordinators then ask another one to poll them.

**Cost.** Those partitions are listed twice meanwhile.

**Test.** `CutLink.MergingContinuesWithoutAnArchiveIfAMergerReachesNoOtherMerger`.
