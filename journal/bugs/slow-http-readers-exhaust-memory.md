# Slow HTTP readers take a coordinator above 4 GiB

**Found by** a tester of the limits.

**Symptom.** Clients replayed events of 1 MiB at 64 KiB/s. 900 took the coordinator to 2.9 GiB, and 171 of them got 503. 2,000 took it above 4 GiB.

**Cause.** Each read prefetched at least one event outside the budget of reads, and had up to two formatted chunks in its connection's queue. Only `http.max_connections` limited the number of reads.
The 503 had another cause, and also hit 153 of 900 fast readers: all reads of a token share one connection to a merger, which closed it when 128 MiB of pages were queued.

**Fix.**
- Once the reads without a grant buffer 128 MiB, they fetch pages of 128 KiB, and only while their consumer waits.
- `ResponseBudget` charges large unsent chunks, and reserves the next one before it is requested. A chronicle holds at most what remains free. Beyond that, its reads take turns, chunk by chunk.
- A merger answers `OVERLOADED` while 96 MiB of replies are queued on the connection, as keepers do. The reader retries.

With reservations that always ended after 1 s, 2,000 simultaneous readers still took 2.1 GiB, because the mergers needed longer for the first pages. They now last while the chronicle gets large chunks.

**Measured** on four cores of a loaded machine. The tester's 900 readers: 1.4 GiB, without an error. Of 2,000, 1,346 got 429, at 1.5 GiB. 2,000 that start at once: 1.1 GiB, and another chronicle's replay took at most 1.7 s.
900 fast replays of 4 MiB all finish, in 11 s. Before, 747 did, in 12 s.

**Cost.** Slow readers of large events delay other reads of their own chronicle on that coordinator, and a new one gets 429 if the queue stands still for its `timeout`.

**Not fixed.** An idle follow has no reservation, so each may take one large event before it is charged.

**Tests.** `ResponseBudgetTest`, `ReadBudgetTest.StalledReadBuffersNothingWhileMemoryIsScarce` and `test_reads_beyond_the_response_budget_wait_and_finish`.
