# `status` was unhealthy with a slow archive

The probe of the archive had to finish within 600 ms. Accepting an earlier probe would break the rule that health rests on evidence newer than the request. Waiting longer in general would delay the report of an archive that hangs.
So the timeout is twice the duration of the last successful probe, up to 3.6 s, and the merger tells the coordinator how long to wait. The first status after an archive has become slow is still unhealthy.

**Test.** `test_slow_archive_is_healthy`.
