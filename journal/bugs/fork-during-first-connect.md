# A child forked during its parent's first connect hung

**Found by** an independent tester of the fixes. It breaks P41. 0.3.0 has it too (15 of 300 jobs).

**Symptom.** A job forked while another thread made the process's first `connect`. In 25 of 600 jobs, a worker hung in `connect` beyond its timeout,
also with numeric addresses. After one earlier `connect`, none of 300 did.

**Cause.** `get_process_read_budget` (`src/client/read/read_budget.cc`) and `get_fork_count` (`src/client/threaded/client_loop.cc`) called `pthread_atfork`
while they initialized a function-local static. That call waits for a running `fork`, so the child inherits a held initialization guard. gdb showed
`__cxa_guard_acquire` at both. `src/client/spool/lock_file.cc` had the same pattern.

**Fix.** The three handlers are registered when the library is loaded. The client's other function-local statics had the same race, with a shorter window, and are
initialized then too: the pattern of `parse_timestamp`, and two constants of `story_reader.cc`. That of `TlsConnection` is initialized under `block_fork`.

**Cost.** Each process compiles one regular expression at its start. The order of the handlers does not matter, because no thread holds the locks of two of them.
Neither the cluster's state nor a story's settings are involved.

**Tests.** `ForkRegistrationTest.ChildUsesTheReadBudgetAfterAForkDuringItsFirstUse` blocks a thread in `pthread_atfork` and forks.
`ForkRegistrationTest.ClientInitializesNoFunctionLocalStatic` counts the guards that a client with a spool acquires.
