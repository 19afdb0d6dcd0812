# Concurrent appends above 256 MiB failed at once

- **Found by** a tester of the clients, on 0.5.0.
- **Symptom.** Of 600 gathered appends of 1 MiB with a timeout of 120 s, 226 to 312 failed with `OVERLOADED` within 0.6 s.
- **Cause.** `Story::append` refused events above an undocumented limit.
- **Fix.** The limit is deleted. A call that waited for space would keep its event in memory just the same.
- **Cost.** A C++ program that starts appends with callbacks faster than they finish is bounded only by their timeouts. A writer has backpressure.
- **Tests.** `WriteBufferTest.DirectAppendsAreNotRefusedForTheirTotalSize`.
