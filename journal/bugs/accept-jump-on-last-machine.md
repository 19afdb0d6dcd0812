# The documents advised `clock accept-jump` for a single remaining machine

**Found by** an independent tester of the operator's tools.

**Symptom.** After a stop, with two of three machines down, the command printed an offset of 0 s, and the coordinator kept waiting.

**Cause.** The command ends the wait for most keepers, but not the earlier wait for a second machine.

**Fix.** The documents now require a second machine first. Ending both waits was tried and undone: the clock started, but the lone coordinator
still answered neither `status` nor a read.

**Test.** None, since only text changed.
