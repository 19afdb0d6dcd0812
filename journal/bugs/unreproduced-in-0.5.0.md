# Remaining cases of the redesigns of 0.5.0

The authors and a reviewer of the redesigns found these by reading their code. None has been reproduced, and none has a test.

| Case | Cause | Lead |
|---|---|---|
| Later damage counts as accepted | The full load of the claims skips every lost range once a loss has been accepted | Compare each skipped range with the accepted ones |
| No expiry behind a slow etcd | A step of the running time counts only within 5 s of the previous one, and `set-retention` is conditional on a key that changes every second | Scale both with etcd's latency |
| `UNAVAILABLE` instead of `DATA_LOSS` | The claim loader does not pass on the cause of a failed read | Pass it on |
| A slow bucket is unhealthy | The probe must finish within the status request | Accept a probe that began after the request, at the next status |

## Suspicions

Independent testers noted these, and did not confirm them.

- `storylog run`: a `DATA_LOSS` may also leave a successful command's claim unfinished. The `exit` event is not fenced. Ctrl-Z stops only `run`, so the command outlives its lease.
- `LeaseRenewer` may count one refusal of a token after a long outage as a lost lease.
- A repeated finish that adds `kind` may succeed without storing that event.
