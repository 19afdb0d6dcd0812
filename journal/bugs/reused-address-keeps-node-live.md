# A dead node counted as live if another one had its address

**Found by** an independent tester of the operator's tools.

**Symptom.** A keeper or merger was replaced at the same address under a new name. `node remove --lost` refused the old one, and its files stayed at one copy.

**Cause.** The coordinators' polls checked the name only of coordinators.

**Fix.** The polls, and the mergers' probes of each other, name their recipient. Any other node refuses them, and ignores their quota allowances.

**Cost.** One field in each of two requests.

**Other conditions.** The check needs no other node or etcd, and concerns no story. A node that restarts under its name answers as before.

**Test.** `NodeLifecycleTest.NodeIsNotLiveIfAnotherOneAnswersAtItsAddress`.
