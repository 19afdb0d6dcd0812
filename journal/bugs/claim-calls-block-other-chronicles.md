# One chronicle's claim calls block a partition's claims, and kept-alive leases expire

**Found by** three testers of 0.5.0.

**Symptom.** After 131,072 calls within their `timeout`, every take, release and finish of the partition was `OVERLOADED` for minutes. At twice that, renewals were refused while the leases ran.

**Cause.** The leader kept each whole reply until its call's deadline, under one limit for all chronicles. The waiting calls had one limit too.

**Fix.** Only an 8-byte hash of the nonce must last until the deadline, so the limit is four million, and each chronicle has the share that appends have. A renewal that names no lease
is harmless to repeat, so it needs no hash and is never refused for one. Waiting renewals, large listings and other calls have a limit each, with shares. A refused renewal
[restarts its lease](lease-runs-while-renewal-waits.md).

Forgetting replies early behind a watermark does not work: a request has a deadline but no start time, so the watermark would refuse new calls with shorter timeouts.

**Cost.** If a reply is lost, and its chronicle makes about 40,000 further calls in the partition before the retry arrives, the call ends in `OUTCOME_UNKNOWN`.

**Tests.** `SmallClaimLimitsTest`.
