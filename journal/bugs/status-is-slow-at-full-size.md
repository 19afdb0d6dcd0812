# `status` got no reply at full size

**Found by** [the release's runs](../where-the-time-goes.md#the-releases-runs) on 256 machines.

**Symptom.** At 1.2 million events/s, four of five sampled calls of `storylog status --wait=2s` were `UNAVAILABLE`, each for lack of a reply from a different coordinator. In a later run, the coordinators' own
status requests for `/metrics` took over 1 s in two of six samples.

**Cause.** While the archive is slow, a probe waits up to 6.8 s for the mergers' health checks. The client abandoned its first attempt after 1 s and its second after 2 s, and each retry started another probe on another
coordinator. So a probe of over 2 s never answered `--wait=2s`, and one of over 4 s never answered the default timeout.
**This is inferred** from the code and a simulation, because nothing else lets a probe exceed 1.3 s. The runs did not record which check was slow.

**Fix.** An attempt for a status stays pending for up to 8 s while other coordinators are asked. The request also has the caller's timeout, and the coordinator ends the probe 800 ms before it. A node whose check
is still running is then a problem, so the status is never healthy without evidence. `/metrics` passes its 4 s.

**Cost.** A request on a connection that silently drops packets waits 8 s instead of 1 s if there is only one coordinator. Clients of 0.5.0 behave as before. Requests that share a probe wait for the longest timeout among them.

**Test.** `SlowStatusTest`, in which a merger's jobs take 1.5 s. The fix was not run at full size.
