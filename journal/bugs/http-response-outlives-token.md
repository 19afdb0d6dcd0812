# An HTTP read went on after its token had expired or been revoked (B64)

**Found by** a tester of tokens, with a slow client that followed a merged backlog.

**Symptom.** The follow delivered 77 MB in the 80 s after the expiry.

**Cause.** Only the next request to a node noticed the refusal, and the reader first returned all that it had read ahead. A `latest` read or a summary makes no further request at all.

**Fix.** While a response has unsent or new content, `TokenMonitor` asks a coordinator for the time with the caller's token twice a second, and ends the response on `UNAUTHENTICATED`. The nodes thus remain the only judge of a token.

**Cost.** Two local requests a second for each active response of a cluster with TLS. What the connection had already queued is still sent.

**Test.** `test_revocation_ends_a_response_whose_content_was_already_fetched`.
