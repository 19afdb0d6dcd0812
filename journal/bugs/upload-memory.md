# HTTP read a body before it verified the token

**Found by** an independent tester of the connectors, on 0.3.0.

**Symptom.** 40 unfinished requests with a revoked token, each with 327 bytes of gzip, raised a coordinator's memory by 749 MiB.

**Cause.** Only the token's form was checked before the body. Each upload could hold 16 MiB of errors and 6 MiB of text, and nothing
bounded their sum.

**Fix.** With TLS, appends and claims pause their body until `CheckWriteRightRequest` has passed the node's access policy. The result
holds for a second per token and chronicle; each event is still checked by its keeper. All uploads share `UploadBudget`, 512 MiB. Beyond
it, small uploads continue, and large ones take turns, so they cannot deadlock. The same 40 requests now take 1 MiB.

A tester of that fix found that 200 idle streams exhausted the budget if each had once sent a line of 1 MB. The buffers of a line above
16 KiB are now freed after it, and a stream without input does not ask for a turn (`test_idle_streams_do_not_hold_the_memory_budget`).

**Cost.** A new request type, in wire protocol 5. One call to a coordinator per token, chronicle and second. An upload that gets no turn
within its `timeout` fails with `OVERLOADED`.

**Tests.** `test_token_is_verified_before_the_body_is_read`, `test_unfinished_uploads_share_a_memory_budget` and
`test_uploads_that_exceed_the_memory_budget_take_turns`.
