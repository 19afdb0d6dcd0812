# Remaining cases of the redesigns of 0.5.0

The authors and a reviewer of the redesigns found these by reading their code. None has been reproduced, and none has a test.

| Case | Cause | Lead |
|---|---|---|
| `set-retention` fails far from etcd | It is conditional on a key that a nearer coordinator changes every second | Forward it to the writer of the running time |
