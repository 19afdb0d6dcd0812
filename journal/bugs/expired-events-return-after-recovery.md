# Expired events returned after a recovery

**Found by** a review of `lookups-through-keepers.md`, and shown on the real programs by a tester.

**Symptom.** etcd committed a shorter retention, and the coordinators lost etcd before a mirror had it. A keeper reported the expiry to a
reader. etcd was destroyed, and after `recover` the events were back.

**Cause.** Keepers read a story's record from etcd directly, and applied a retention that no mirror had.

**Fix.** A keeper applies a retention only with a running time that is later than its change, and otherwise asks a coordinator. That alone
was not enough, because a step that was written before the change could be applied after it. So the change now also applies the current
step, and every later applied value was mirrored after the change.

**Cost.** For about a second after a shorter retention, or until a coordinator returns, keepers cannot confirm that story's layout.

**Test.** `RecoveryTest.KeeperReportsNoExpiryByARetentionThatTheMirrorsMayLack`.

**Remains.** A keeper still reports a deletion from etcd directly. The tester found that reads need a coordinator before they fail on it.
