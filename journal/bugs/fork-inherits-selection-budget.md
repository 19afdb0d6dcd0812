# A forked child stayed charged for its parent's `last` or `latest`

**Found by** an independent tester of the clients.

**Symptom.** A process forked while a `scan(last=290)` of 290 MB was open. The same scan, the child's only read, was `OVERLOADED`.

**Cause.** The fork handler reset the counters of the process's `ReadBudget` by name, and omitted `selected_bytes`.

**Fix.** It constructs the whole budget again. A child never destroys its parent's scans, so no counter can underflow.

**Cost.** None. Only the child's counters change, whatever the state of the cluster or the story.

**Test.** `ReadBudgetForkTest.ChildIsNotChargedForTheReadsOfItsParent`.
