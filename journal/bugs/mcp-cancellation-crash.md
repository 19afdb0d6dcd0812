# The MCP server crashed if a call was cancelled as it finished

- **Found by** an independent tester of the connectors.
- **Symptom.** The server exited with status 1 after 8 to 126 calls, each cancelled within 6 ms. Without cancellations, 900 calls passed.
- **Cause.** The MCP library answers a cancellation at once. A task whose result is already available is not interrupted, so the library
  answered again, and failed its assertion "Request already responded to".
- **Failed attempt.** Raising a pending cancellation at the end of `call_tool` avoided the assertion, but the server still ended, with `BrokenResourceError`.
- **Fix.** The library no longer receives cancellations. The server cancels the call itself, which then has exactly one reply. A call that has not started yet runs
  to its end, as the protocol allows.
- **Test.** `test_survives_cancellation_of_finishing_calls`.
