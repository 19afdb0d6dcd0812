# `std::exit` in a signal handler deadlocked with the wait for a result

- **Found by** a review of the code, and reproduced by a tester on 0.5.0.
- **Symptom.** 3 of 1,700 jobs that polled a future never ended.
- **Cause.** `Completion::wait_for` held a mutex with the signals unblocked. The exit's flush waited for the loop, which needed that mutex.
- **Fix.** The wait uses a futex and no lock. Blocking the signals instead would have delayed every handler by up to 50 ms.
- **Cost.** None.
- **Tests.** `ProcessExitDeathTest.HandlerThatInterruptsAWaitDoesNotBlockTheResult`.
