# `partition reopen` without a loss gave up a later one

**Found** by a developer who read the code. **Symptom:** the command was run while a partition's keepers were only cut off. When their disks were
emptied later, the partition went on without its entries, and `status` never asked the operator, who might have brought a disk back.

**Cause.** The coordinator stored the permission for any partition without a live leader, and it lasts for the whole epoch.

**Fix.** It stores the permission only while a keeper reports lost data, which is when `status` advises the command. Until then the command
is retried, and ends with `UNAVAILABLE`.

**Cost:** none.

**Test:** `LossAcceptanceTest.ReopeningWithoutALossDoesNotApplyToALaterLoss`.
