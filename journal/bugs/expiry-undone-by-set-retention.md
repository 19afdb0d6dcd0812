# A longer retention revived expired events, and a finished claim was won again

**Found by** an independent tester of the core.

**Symptom.** `set-retention` raised 3 s to 1 h, and its write to etcd took 0.8 s. An event that was `EXPIRED` during the write was
readable afterwards. A client that had read during the write still omitted it, listed a finished claim as free, and won it.

**Cause.** The change stored the old retention's cutoff as of the start of its transaction, while lookups reported later cutoffs
until the commit. A client never lowers its cached cutoff.

**Fix.** A retention is [extended in two writes](../../docs/internals/coordinator.md#changing-a-retention), so that the stored cutoff
is computed after the reported ones have stopped advancing. Lowering the client's cutoff instead would leave the claims that are won
during the write. Storing each cutoff before it is reported would cost a write for each read.

**Cost.** Extending or removing a retention takes a second write and the maximum clock offset (250 ms), and readers' lookups of that story wait
meanwhile. If etcd fails between the writes, those of the next 1.5 s wait for an etcd request to time out. The old retention applies
until the second write. The story's record has a new field.

**Tests.** `RetentionExtensionTest` in tests/unit/coordinator/outdated_cache_test.cc.

## Untried

- The delay between the writes assumes that the coordinators' cluster clocks differ by at most that offset.
- A coordinator that cannot make the second write reports the first write's cutoff, so that reads continue without etcd. Until etcd
  returns, a new client can then read an event that expired during the first write, as in [other outages](outdated-story-cache.md#what-cannot-be-fixed).

**Replaced.** With a [committed running time](../committed-running-time.md), one conditional write does the same.
