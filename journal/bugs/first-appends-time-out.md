# Appends time out when 80,000 writers create their stories at once (open)

**Found by** [`bench/run many-clients`](../many-clients.md#results), in one run.

**Symptom.** 80,000 writers created 100,000 stories by their first appends, at 4,000 events/s. 176,000 of 360,000 appends and 19 follows failed in 90 s. No answer was wrong.
With stories that had been created before, no append failed.

**Cause.** It was not traced. One machine ran all clients and servers and was saturated, so clients could not connect to coordinators within 3 s. Every slow resolution is hedged, so each
client had two connections to coordinators, which adds load. Whether separate machines have this limit is unknown.

**No test.** The failure needs saturated cores, and the simulator counts no CPU time. A test with delayed coordinators would show only the hedges, which are intended, and timeouts that it had injected itself.

**Workaround.** Create that many stories before their jobs start, as [sizing](../../docs/operator/sizing.md#clients-and-stories) says.
