# A child forked while a client started a thread could abort

**Found by** an independent tester of the clients.

**Symptom.** With TLS, 5 of about 14,000 children that were forked while other threads connected died of a double free in
`pthread_create`.

**Cause.** When glibc 2.36 reuses a cached stack, it frees the stack's thread-local blocks and only then clears their pointers. A child
that is forked in between frees them again. The tester's C model of this aborted in 77 of 1,768 children, and in 0 of 1,647 with a lock.

**Fix.** The fork lock of the TLS code is now `io::block_fork`, and `start_background_thread` holds it too.

**Cost.** A `fork` waits for a running `pthread_create` of a client.

**Test.** `BackgroundThreadTest.ForkWaitsForTheCreationOfAThread`. The abort itself is too rare for a test.

**Untried.** Threads that other libraries start without the GIL have the same race.
