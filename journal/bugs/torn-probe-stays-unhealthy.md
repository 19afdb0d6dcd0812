# A torn probe object made a merger unhealthy until its restart

**Found by** the fault campaign on MinIO, with seed 9101.

**Cause.** A health check puts one of two objects and deletes the other, and swapped their roles only after a success. MinIO answers the deletion of an object whose metadata a power loss
has truncated with status 500, so every later check failed in the same way. Uploads and reads were not affected.

**Fix.** The roles are swapped after every check, and the put replaces the torn object. A server that refuses all deletions still fails each check.

**Test.** `test_status_recovers_after_a_power_loss_has_torn_a_probe`.
