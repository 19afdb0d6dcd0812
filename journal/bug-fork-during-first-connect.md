# A child forked during its parent's first connect hangs (open)

**Found by** an independent tester of the fixes. It breaks P41. 0.3.0 has it too (15 of 300 jobs).

**Symptom.** A job forked while another thread made the process's first `connect`. In 25 of 600 jobs, a worker hung in `connect` beyond its timeout,
also with numeric addresses. After one earlier `connect`, none of 300 did.

**Cause.** `get_process_read_budget` (`src/client/read/read_budget.cc`) and `get_fork_count` (`src/client/threaded/client_loop.cc`) call `pthread_atfork`
while they initialize a function-local static. That call waits for a running `fork`, so the child inherits a held initialization guard. gdb showed
`__cxa_guard_acquire` at both. `src/client/spool/lock_file.cc` has the same pattern, which was not tested.

**Not fixed.** It was found late, and no fix was attempted. **Untried:** register the handlers at namespace scope, as `src/runtime/linux/fork_lock.cc` does.
That can change the order in which the handlers take their locks.

**Test.** `ForkRegistrationTest.KnownIssueChildHangsAfterAForkDuringTheFirstUseOfTheReadBudget` blocks a thread in `pthread_atfork` and forks.
It covers only `get_process_read_budget`.
