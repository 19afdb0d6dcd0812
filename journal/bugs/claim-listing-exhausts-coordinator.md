# One HTTP listing of claims exhausts a coordinator (part of B74)

**Found by** a tester of the limits, on 0.5.0.

**Symptom.** A listing of 12,000 claims with results of 128 KiB took a coordinator above 4 GiB. One of 400,000 small claims took 3 GiB, and stalled another chronicle's appends for 11 s.

**Cause.** The handler held every payload four times, outside any budget, and encoded the answer in one task of the main event loop.

**Fix.** The listing finds the claims' states first, and then reads the payloads of 256 claims at a time, as the client receives them. It keeps only the first 16 MiB of the payloads that its replay has seen. Its memory
counts towards the process's budget for summaries and selective replays, so a large listing is `OVERLOADED` before its answer starts. With `limit`, it drops the replayed claims beyond that page, and it never keeps
finished claims that `state` excludes. An implicit `limit` was rejected, because programs would silently get fewer claims.

**Cost.** The answer is chunked, and its verdict follows the items. Payloads beyond 16 MiB are read twice. About 800,000 claims exceed the budget alone and need `limit`, which does not help if that many are selected by
`state=held` or `state=free`. The other clients still return a whole list.

**Two ways remained,** which a later tester of the limits found.

| Symptom | Cause | Fix |
|---|---|---|
| 256 tokens each listed 6,000 claims once, and the idle coordinator kept 4 GiB | Each token's session had its own 16 MiB of cached payloads | The sessions share 64 MiB. The keys include the session, so a token never gets what another has read |
| 300 concurrent listings of 300 payloads of 128 KiB passed 4 GiB | A part of 256 claims was charged after it had been read | A part ends its read at 512 KiB, and is built again with fewer claims. Parts grow again while they are small. Reserving the worst case was rejected, since it would slow the usual small payloads |

Large payloads therefore take more round trips. A page with `limit` that was refused for its payloads is now answered, since it holds less than a read's base allowance.

**Tests.** `test_tokens_share_one_cache_of_claims_payloads_but_not_its_entries`, `ClaimPartsTest` and `test_large_listing_of_claims_is_streamed_with_its_verdict_last`.
