# Keepers and mergers never used a coordinator that started after them

**Found by** an independent tester of the operator's tools.

**Symptom.** After the first coordinators were replaced, retries of merged ids ended in `OUTCOME_UNKNOWN` until the keepers restarted, while
`status` was healthy. If a deployment starts one machine after another, one crash of the first coordinator did the same.

**Cause.** A node copied the coordinators' addresses once, at its start. A session learns of others when it resolves a story, which only clients do.

**Fix.** A server's session also uses the coordinators that its clock currently samples. The clock learns of new ones from time messages, without etcd.

**Cost.** None.

**Test.** `CoordinatorAdditionTest.NodesUseACoordinatorThatStartedAfterThem`.
