# `std::exit` dropped callback appends unless a writer existed

- **Found by** an independent tester of the clients.
- **Symptom.** After 1,000 calls of `Story::append` with a callback, `std::exit(0)` returned at once. Five runs stored 17 of 5,000.
- **Cause.** Only `Story::writer` registered the exit handler.
- **Fix.** A story's first append or claim registers one too. The first writer still registers its own, so that its flush still
  precedes the destruction of older static objects.
- **Cost.** An exit now waits for pending appends and claims, for up to their timeouts.
- **Test.** `ProcessExitDeathTest.ExitWaitsForCallbacksWithoutAWriter`.
