# A child forked during its parent's host lookup could never connect

**Found by** an independent tester of the clients.

**Symptom.** With an endpoint whose name had two addresses, 3 of 83 children that were forked while other threads connected failed
every append with "the name server has not answered".

**Cause.** `getaddrinfo` takes a lock in `__check_pf` to sort addresses, and glibc 2.36 does not reset that lock in a child. A guard around
`getaddrinfo` alone left 4 failures in 8,934 children: the lookup thread takes the lock of `resolv_conf.c` again when it exits.

**Fix.** A lookup holds a `TimedForkGuard`, under which it also frees its thread's resolver state.
A `fork` delays new lookups, and waits until the running ones have ended or the newest is
250 ms old. `block_fork` would have made it wait for a silent name server.

**Cost.** A `fork` waits for up to 250 ms, and not at all with numeric addresses or established connections. While a node is down, a client
repeats its lookup, so more forks wait for one. etcd, split stories, windows and retentions are not involved.

**Still open.** A lookup that is older than 250 ms can hold such a lock at the instant of a `fork`. Excluding that takes a `fork` that waits for a silent name server,
or a resolver other than glibc's.

**Test.** `HostResolverTest.ForkWaitsForALookupUntilItsDeadline` and `HostResolverTest.KnownIssueChildInheritsTheStateOfASlowLookup`, with a
mock of `getaddrinfo`. The race at the thread's exit is too rare for a test, so `HostResolverTest.LookupThreadHasNoResolverStateAtExit`
checks its precondition.

**Untried.** Lookups by other libraries of the process have the same race.

## Children shared the socket of a slow lookup

**Found by** an independent tester of the fix. It breaks P41. 0.3.0 has it too (6 of 24 children).

**Symptom.** With a name server that takes 0.6 s, 10 of 66 children took more than 3 s. In another run, 4 of 36 appends failed after 8 s, as did one of a parent.
With a name server that takes 0.1 s, none of 480 children stalled.

**Cause.** The name server received the queries of several processes from one UDP port, so they consume each other's replies. The child's lookup thread
reuses the stack of the parent's lookup thread, and with it the `_res` that holds the open socket.

**Fix.** A lookup thread clears its `_res` before `getaddrinfo`. Outside a forked child, it is already clear. A child's other threads can still inherit it.

**Test.** `HostResolverTest.ChildDoesNotUseTheResolverStateOfItsParent`.
