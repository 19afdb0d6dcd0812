# One merger's fault froze the archive's metadata

**Found by** an independent tester of the operator's tools.

**Symptom.** While the first live merger lacked etcd or the archive, no change of a setting reached the archive. Without etcd, `status` was
healthy. A later backup passed `archive verify`, and after its restore the former retention deleted the restored events.

**Cause.** Only that merger wrote the mirror and the empty tails, and being live says nothing about its access to etcd or the archive.

**Fix.** A merger's mirror is current if it has just read etcd, its watch has reached the revision of the previous read, and no write has
failed or hangs. Each other merger polls its predecessor, and takes over while no earlier merger is current. `status` names a merger whose mirror lags for 10 s.

**Cost.** Each second, one etcd read for the cluster and one request per merger. A takeover takes about 7 s.

**Effects.** Plain use: one mirror, or briefly several if the first snapshot is slow; mirrors may share a destination. One merger down: its
successor takes over. etcd down: no standby starts, and `status` names the first merger. Coordinators down: the last list of mergers applies.
Splits, windows and retentions: none.

**Test.** `MirrorTakeover.*`.

**Untried.** Hundreds of mergers. A backup that starts and ends during a takeover lacks the changes of those seconds.
