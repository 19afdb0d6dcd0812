# `status` forgot a lost object when its merger was removed

**Found by** an independent tester of the operator's tools.

**Symptom.** After `node remove` of the merger that had found a lost object, `status` was healthy until a read or a scrub found it again.

**Cause.** Only that merger's disk recorded the loss.

**Fix.** A draining merger sends its losses to an active one, which reports and rechecks them. The drain waits for that.

**Cost.** One new request between mergers, sent only during the drain of a merger with losses. It needs neither etcd nor a particular merger,
and a transferred report ends like any other, when its range is restored, deleted or expired. Splits and windows have no effect.

**Test.** `ArchiveStatus.StatusNamesALossAfterTheMergerThatFoundItIsRemoved`.

**Untried.** A merger that is wiped or declared lost cannot transfer its losses, so a read or a scrub must find them again.
