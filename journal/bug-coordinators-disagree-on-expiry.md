# Coordinators disagreed on an expiry at the start of an outage of etcd

**Found by** an independent tester of the fixes to retention. It was not seen on 0.3.0.

**Symptom.** In 4 of 12 pauses of etcd, an event was `EXPIRED` through one coordinator and then readable through another. That was seen up to 0.55 s into
the pause, and not after 2.5 s.

**Cause.** Each coordinator stops the expiry at its own last [confirmation](bug-outdated-story-cache.md), and adopts a later one only when it asks its peers.

**Open.** The coordinators would have to agree on each cutoff before they use it, and a read would then need all of them or a write to etcd. Expiring by the
clock alone, as 0.3.0 does, hides retained events and frees claims, which is worse.

**Untried.** A peer waits for etcd before it shares its confirmation. Answering after 30 ms would narrow the difference to about 10 ms.

**Test.** `OutdatedCacheTest.KnownIssueCoordinatorsAgreeOnTheExpiryAtTheStartOfAnOutage`.
