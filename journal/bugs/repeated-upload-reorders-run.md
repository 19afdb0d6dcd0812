# A repeated HTTP upload stored a run's later lines first

**Found by** a tester of the limits. 0.5.0 has it too.

**Symptom.** One request had 60,000 lines of a run, with ids. Under a rate quota, or with the keepers paused for 13 s, it got 504, and 200 when it was repeated. The story then had steps 34,906 to 59,999 before the others, so `latest` was wrong for good.

**Cause.** Each event had its own deadline, and the handler went on after a timeout. [The fix of `append --file`](later-lines-overtake-timeout.md) had missed this path.

**Fix.** An upload whose first event has an id gets a writer with a shared deadline. `UploadWriter` retains the events that time out while more input may come, and sends them again, with their retry horizons, before the next one.
Failing all later lines was rejected, because a live stream would then end at its first outage. Uploads without ids keep their separate deadlines: nobody can repeat them, and a shared one would fail more of their lines.
OTLP stopped submitting after a timeout, but the records that it had submitted later kept their later deadlines. It now shares the deadline too.

**A regression followed,** which a tester of this fix found. With syncs of 100 ms and a window of 200 ms, up to 796 of a live upload's 2,000 supplied timestamps were refused, because the shared deadline holds new events until the earlier ones have results.
Those events now keep their own deadlines, since a retry cannot reorder them. The libraries' ordered writers [had the same bug](ordered-writer-holds-timestamps.md).
The tester also read that a callback could outlive its `UploadWriter` if the only pending event was invalid. It now has a scope, but no test.

**Cost.** Those results are `OUTCOME_UNKNOWN` instead of `UNAVAILABLE` or `OVERLOADED`. An event has at least 7/8 of `timeout`, and a long upload drains its pipeline once in each eighth. Beyond 16 MiB of such events the upload ends with an error,
which a live stream of 50 kB/s reaches after an outage of five minutes. It continued before, with a gap.

**Tests.** `test_http_upload_order.py`.
