# MCP's `claim` cannot win with `unchanged_since` if the window exceeds 10 s

**Found by** two testers of 0.5.0.

**Symptom.** With an acceptance window of 15 s, every such call is `UNAVAILABLE`.

**Cause.** The tool had a fixed timeout of 10 s.

**Fix.** It has a `timeout` argument, whose default is 60 s with `unchanged_since`. Such a call therefore also waits that long in an outage.

**Test.** `test_conditional_claim_waits_for_a_long_acceptance_window`.
