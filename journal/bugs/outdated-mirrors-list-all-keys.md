# Each coordinator with an outdated mirror lists all of etcd (open)

**Found by** [`bench/run million-stories`](../million-stories.md).

**Symptom.** With a million stories that are not retired, a start took 126 s while etcd had 8 cores, and 199 s with 4. The goal is 120 s. A coordinator needed 1,440 MiB.

**Cause.** A mirror whose revision etcd has compacted must list every key, and etcd's JSON gateway takes 36-44 µs for each. Every coordinator does so separately.

**Test.** `OutdatedMirrors.KnownIssueEachCoordinatorListsAllKeysAtItsStart` counts the listings of three coordinators. Only the benchmark shows the time and the memory.

**Untried.** A mirror could start from a peer's, and pages could be read through gRPC.
