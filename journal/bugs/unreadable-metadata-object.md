# One torn metadata object in S3 blocked the recovery of etcd

**Found by** an independent tester of the core, on 0.3.0 with MinIO.

**Symptom.** A new object under `metadata/` lost its last 20 bytes on MinIO's disk. It was neither replaced nor reported. After a loss of
etcd, `storylog recover` never finished, although every node's mirror was intact, and its JSON did not say why.

**Cause.** MinIO sends the headers of such an object and then closes the connection, which is `UNAVAILABLE`. The merger's probe took only
`NOT_FOUND` and `DATA_LOSS` for a loss, and the recovery always required the archive's mirror.

**Fix.** Three failed probes of one object start a new snapshot. A recovery continues without the archive's mirror if a node's is at least as
new as the last object that the archive lists. `recover --json` has the field `obstacle`.

**Tests.** `UnreadableMirrorTest`.

**Remaining.** If etcd is lost before the new snapshot, and the unreadable mirror is the newest, the recovery waits and names the object.
