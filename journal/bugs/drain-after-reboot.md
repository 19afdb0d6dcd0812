# A drain counted a rebooted machine as two machines

**Found by** the simulation: seed 710002438 on 1b554da never merges a story after all faults have healed.

**Symptom.** A drain was accepted although the other two mergers shared one machine, so merging stopped. The drain of a keeper was
accepted in the same way. No event was lost.

**Cause.** Without `node.machine`, boot ids identify machines, and they are comparable only between processes that run at the same time.
A node counts as live for up to 3 s after its machine loses power. In that time the machine rebooted, and its other merger registered
with the new boot id.

**Fix.** The two nodes on whose boot ids a drain relies must both have answered a poll that was sent after both had registered.
Until then the coordinator replies `UNAVAILABLE`, which the client retries.

**Cost.** In plain use, a drain right after the start of such a node or of the coordinator waits for one poll, about 1 s. With that node's
peer down, it waits up to 3 s. A drain already needed etcd and a coordinator. Split stories, long windows and retentions are unaffected.

**Test.** `DrainAfterRebootTest.CountsTheRebootedMachineOnce`. On 1b554da with only this change, the seed runs unchanged up to that drain, and passes.

**Untried.** Real reboots.
