# `status` takes over 2 s at full size (open)

**Found by** [the release's runs](../where-the-time-goes.md#the-releases-runs) on 256 machines.

**Symptom.** At 1.2 million events/s, four of five sampled calls of `storylog status --wait=2s` were `UNAVAILABLE`, each for lack of a reply from a different coordinator. The first came before any restart.

**Cause.** Unknown. A keeper had resumed from a pause 8 s earlier, so a coordinator may have waited for a problem to end until the client's timeout, which equals the wait. A longer wait was not tried.

**Test.** None.
