# A stale read of etcd gave `NOT_FOUND` or `DATA_LOSS` for intact stories

- **Found by** a check of etcd's changelog against the code, and reproduced with a proxy.
- **Symptom.** Through a coordinator whose member answered from an old state, a new story did not exist, and a read of its chronicle reported a loss.
- **Cause.** Every absence rested on one read, which etcd before 3.4.42, 3.5.28 and 3.6.9 can answer from an old state after a pause.
- **Fix.** Every read passes through etcd's Raft log, and administrative requests refresh the caches from which they decide. See [etcd-defects](../etcd-defects.md).
- **Tests.** `StaleReadTest` and `test_stale_etcd_reads.py`.
