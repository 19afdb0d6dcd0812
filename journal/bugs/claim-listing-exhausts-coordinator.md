# One HTTP listing of claims exhausts a coordinator (part of B74)

**Found by** a tester of the limits, on 0.5.0.

**Symptom.** A listing of 12,000 claims with results of 128 KiB took a coordinator above 4 GiB. One of 400,000 small claims took 3 GiB, and stalled another chronicle's appends for 11 s.

**Cause.** The handler held every payload four times, outside any budget, and encoded the answer in one task of the main event loop.

**Fix.** The listing finds the claims' states first, and then reads the payloads of 256 claims at a time, as the client receives them. It keeps only the first 16 MiB of the payloads that its replay has seen. Its memory
counts towards the process's budget for summaries and selective replays, so a large listing is `OVERLOADED` before its answer starts. With `limit`, it drops the replayed claims beyond that page, and it never keeps
finished claims that `state` excludes. An implicit `limit` was rejected, because programs would silently get fewer claims.

**Cost.** The answer is chunked, and its verdict follows the items. Payloads beyond 16 MiB are read twice. About 800,000 claims exceed the budget alone and need `limit`, which does not help if that many are selected by
`state=held` or `state=free`. The other clients still return a whole list.

**Tests.** `ClaimPartsTest` and `test_large_listing_of_claims_is_streamed_with_its_verdict_last`.
