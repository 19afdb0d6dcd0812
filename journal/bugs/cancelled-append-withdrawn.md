# A cancelled asyncio append was withdrawn silently

- **Found by** a tester of the clients, on 0.5.0.
- **Symptom.** Under `wait_for` and a full buffer, 3 of 10 events were stored, and no `close` raised.
- **Cause.** `Writer.append` buffered its event only after the wait for space.
- **Fix.** It buffers first, and then waits. That also replaces the lock that ordered the waiting calls.
- **Cost.** The buffer or the spool can exceed its limit by the events of the waiting calls, and by 16 MiB of cancelled ones, after which `append` raises `OVERLOADED`.
  The first fix lacked that bound, and a reviewer's loop of cancelled appends grew by 230 MiB in 6 s. A program that repeats a cancelled append without an operation id stores it twice.
  A task that is cancelled before its first step has still not called `append`.
- **Tests.** `test_a_cancelled_append_that_waits_for_buffer_space_is_stored`.
