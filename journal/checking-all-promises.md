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
