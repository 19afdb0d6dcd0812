# One HTTP client's requests make other clients' fail (B80)

**Found by** testers of the core and of quotas, on 0.5.0.

**Symptom.** While the mergers are down, one late retry blocks all new events of its story and token. Uploads that a quota throttles make other chronicles' OTLP exports fail.

**Cause.** All requests of a token share one ordered writer per story, and all uploads one budget without shares.

**Not fixed.** No attempt has been made yet.

**Expected failure.** `test_late_retry_blocks_no_other_http_client_while_the_mergers_are_down`. The uploads have no test of their own.
