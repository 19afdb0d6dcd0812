# asyncio appends that waited for buffer space were overtaken

- **Found by** an independent tester of the clients.
- **Symptom.** With one task for each event and a full buffer, 8 of 400 events of one run were out of the order of their calls.
- **Cause.** A new call saw the free space before the waiting ones were woken. `flush` ignored the waiting ones too.
- **Fix.** While a call waits, later appends and flushes queue behind it.
- **Cost.** None while the buffer has space.
- **Test.** `test_appends_that_wait_for_capacity_keep_their_order_and_are_flushed`.
