# A recovery revoked all tokens without the operator being told

**Found by** an independent tester of the operator's tools.

**Symptom.** etcd and one machine were lost while a drained keeper on another was stopped. A merger finished the recovery, which revoked all tokens and
suspended retentions. Neither the command nor the runbook's procedure mentioned that.

**Cause.** The precaution is needed, because any registered node may hold the second copy of a change. Only a command that saw the end reported it.

**Fix.** The runbook describes the case and the steps after it. An unfinished command advises a repetition, which prints the counts.

**Untried.** A report of suspended retentions in `storylog status`. The change is to text only, and has no test.
