# A client returned expired events after one slow lookup

**Symptom.** The coordinators stalled for 0.6 s, and etcd's latency was 30 ms. A second later, a replay returned an event 21 s after its expiry.

**Cause.** For 2 s after one timeout of 500 ms, a replay waited only 20 ms for its layouts, and then used cached ones of any age. So did the replay that timed out.

**Fix.** A [cut needs proof](../committed-running-time.md#slow-lookups), and ends with the first reply. That still took 2 s of silence for a cut, and missed a deletion
that had only begun, so [keepers now answer the lookup](../lookups-through-keepers.md).

**Tests.** `SlowLookupTest` and `OutdatedCacheTest.ClientReadsExpiredEventOnlyWhileItIsCutOff`.
