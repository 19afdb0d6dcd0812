# One command checks all promises

**Problem.** The recorded check of the promises had no TLS, tokens, quotas, upgrades, summaries, exports or fenced writers. Each had its own tests, but never met the random faults or each other.

| Option | Verdict |
|---|---|
| Add them to `storylog_record` and `storylog_check` | Exports exist only in Python. With the credentials in its environment, the C++ recorder already covers TLS, rotation and the upgrade |
| A second campaign | The features would not meet the first one's faults and checks |
| **More Python agents, and the options `--secure` and `--upgrade`** | Chosen. `make check-promises` runs it |

Violations are planted in each round's own records instead of in constructed ones. A constructed record still passes its test after the recorder has stopped producing its like.
A round also waits until it has a record for each planted violation, which shows that the promise was exercised.

## What the checks allow

| Promise | Limit, and why |
|---|---|
| A revoked token is refused about a second later | No use succeeds after 20 healthy statuses, at least 5 s. A paused node may answer before it hears of the revocation, so time alone proves nothing |
| A token expires at `expires_at` | Within 1 s of the keepers' stamps before and after the call |
| `last_used_at` | Between creation and expiry. A lower bound would not hold, because restarts may lose ten minutes |
| The rate quota | Twice the quota over 10 s, because each new leader starts with a burst |
| The bytes quota | A refusal must occur, and not below 80% of the quota. How far the bytes overshoot is not checked |

## Runs

The first run found an error of the checker: `connect` may be `UNAUTHENTICATED` if the token has expired by then. That refusal is now compared with the expiry like any other.
Two more rounds ended because the program was linked again while they ran, and passed when their seeds were repeated.

Eighteen rounds with `--secure --upgrade` then passed, two of them with MinIO, on a machine with a load average of 70 to 160. Seventeen had 120 s of faults and stored 1.1 to 1.6 million events each.
Each detected all 20 planted violations, and none found a bug of the product. Such a round takes about four and a half minutes.

| Also tried, by scripts of their own | Result |
|---|---|
| A paused lease and a lost log, followed by eight random faults and the acceptance | 120 sequences passed. `ClaimLossSequenceTest` keeps four |
| A token's expiry during follows, an HTTP upload, a keep-alive, a spooled writer, and an outage of etcd and the coordinators | Each was refused, and the upload stored no later event |
| 60 rotations in 11 s under a follow and a fenced writer, by a symbolic link and by overwriting | No error, gap or repeat |
| 600 concurrent creations and their deletion; line breaks in names; a secret as a token's id | Every change has its audit line, and no line is forged or has the secret |
