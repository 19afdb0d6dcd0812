# Remaining cases of the redesigns of 0.5.0

The authors and a reviewer of the redesigns found these by reading their code. None has been reproduced, and none has a test.

| Case | Cause | Lead |
|---|---|---|
| No expiry behind a slow etcd | A step of the running time counts only within 5 s of the previous one, and `set-retention` is conditional on a key that changes every second | Scale both with etcd's latency |
| A slow bucket is unhealthy | The probe must finish within the status request | Accept a probe that began after the request, at the next status |
