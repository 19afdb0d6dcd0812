# Some Python tests failed now and then

**Found by** CI, whose excerpt did not name the failed test, and then by nine runs of the Python tests at load averages of 200 to 450.

| Symptom | Cause | Fix |
|---|---|---|
| "signal only works in main thread", in 2 runs | pytest-xdist sometimes runs a worker's tests outside its main thread, and `stream_command` set a signal handler | The call is gone. The controller sets that handler, so the workers inherit the default |
| Retries in `tests/upgrade` timed out, in 3 runs | 2,100 ordered retries in a story that 0.1.0 or 0.2.0 split take 1.3 s, but over the default 10 s under such a load | The test's bulk append has a timeout of 60 s. Its assertions are unchanged |
| A merger logged "the peer requires TLS" | A released cluster first contacts its stored ports, where another test's cluster listened | No test uses those ports |

A [fourth failure](last-attempt-hides-cause.md) was a bug of the client. `.ci/run` now repeats the failures at the end of its output.

**Open.** `test_client_error_names_failed_resolution[silent_server-200ms]` failed once, at a load of 200 on 32 cores. The error said "no reply" instead of naming the lookup. By reading, the call's deadline came before its attempt's own timeout,
which has that cause. A fix needs the RPC client to describe a pending connection.
