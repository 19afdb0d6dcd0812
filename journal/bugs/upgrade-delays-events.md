# A rolling upgrade delays events by more than 300 ms (open)

**Found by** `bench/run rolling-upgrade --pause-seconds 0 --story-creation-rate 10` on an idle 32-core machine, where all nodes share one disk: 303 and 459 ms at 50,000 events/s,
and 1,749 ms at 150,000 on eight keepers. No append failed, and no answer was wrong.

**Cause.** `status --wait` succeeds before a restarted keeper leads again, which takes 5 s, so without a pause one keeper came to lead three partitions. With the procedure's pause of 10 s,
two runs at 50,000 events/s took at most 228 ms. The protocol itself needs little time: in the simulator, 79 of 80 graceful restarts delayed no event by more than 16 ms.

**What remains.** At 150,000 events/s, a pause of 6 s still left 624 ms on one shared disk, and 200 ms in memory. The [traces](../rolling-upgrades.md#what-a-delay-consists-of) show two causes: syncs that stall
on all keepers at once, of which a change of epoch needs several in sequence, and the saturated loop of the keeper that has taken over.

A stopping keeper now [leaves the partitions that it follows](../follower-removal.md) without an epoch, which removes two of the three changes of epoch at its stop. Its handover, its admission and its return as the leader remain.
Their syncs cannot overlap, because a recovery trusts a recorded epoch to have its checkpoint on two disks. The benchmark was not run again.

**Test.** `ZoneTest.KnownIssueGracefulStopDelaysNoEventBy300MsWhileAllDisksAreSlow` has the first. The simulator counts no CPU time, so only the benchmark shows the second.

**The release's code,** 197bdd69, missed the target in two of four further runs at 50,000 events/s, in 2 of their 36 restarts: 332, 273, 172 and 441 ms. Only the first lost much CPU time to its host. Neither miss was traced.
