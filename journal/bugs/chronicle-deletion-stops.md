# `chronicle delete` did not continue after a timeout

**Found by** a developer who read the code, and then reproduced.

**Symptom.** With the keepers paused, the deletion of a chronicle of 40 stories timed out, and some stories were never deleted.

**Cause.** The client deletes 32 stories at a time, and started no more after the first error.

**Fix.** After a timeout, it has the coordinators record the remaining deletions without waiting for them, and then reports the
timeout. If no coordinator records them either, the command must be repeated, like any change that reaches none.

**Cost.** A new field in `DeleteStoryRequest`. If the coordinators fail during the command, it can take up to three timeouts.

**Test.** `test_chronicle_deletion_continues_after_its_timeout`.
