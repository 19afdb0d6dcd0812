# Coordinators disagreed on an expiry at the start of an outage of etcd

**Found by** an independent tester of the fixes to retention. It was not seen on 0.3.0.

**Symptom.** In 4 of 12 pauses of etcd, an event was `EXPIRED` through one coordinator and then readable through another. That was seen up to 0.55 s into
the pause. The simulator showed the same at the end of an outage, for all events that had expired during it.

**Cause.** Each coordinator stops the expiry at its last [confirmation](outdated-story-cache.md). At the start of an outage, a peer waited for etcd
before it shared its later one, so the lookup timed out. From then on, lookups did not wait for the peers at all.

**Fix.** A peer answers after 30 ms at the latest. A lookup that reports an expiry without a recent confirmation first gets a reply from every live
coordinator, to a request that was sent after its arrival.

| Situation | Effect |
|---|---|
| Plain use, one node down, a split story, a long window, no retention | None |
| etcd is down, with a retention | One round trip between the coordinators, which concurrent lookups share |
| etcd is down, and a coordinator stalls | Those lookups take 250 ms until it counts as not live, after about 3 s |
| All coordinators are down | None |

**Tests.** `ExpiryAgreementTest`. The cases for the start and the end of an outage fail without the fix.

**Untried.** If the coordinator with the latest confirmation fails together with etcd, the others' expiry stops up to 500 ms before its own. That is part of
[what cannot be fixed](outdated-story-cache.md#what-cannot-be-fixed). A confirmation counts as recent for 10 ms, as before.
