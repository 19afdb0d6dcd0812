# `run` keeps the user's other programs from passing descriptors

**Found by** a tester of the fixes. It came with [the pipes for a job's groups](run-loses-control-of-job.md#if-both-are-killed), and is in no release.

**Symptom.** With five jobs of 110 process groups each, Python's `multiprocessing` failed with `ETOOMANYREFS` for the same user.

**Cause.** The second holder of each group's pipe was an unread message. The kernel counts unread descriptors per user, and refuses to send more above the sender's soft `RLIMIT_NOFILE`, usually 1,024.

**Fix.** The watchdog receives each message at once, and holds its descriptors until the next. The message holds them until then, so the groups are still killed when the second of the two processes dies, and not before.

**Cost.** Two descriptors in the watchdog for each group. While the watchdog alone is stopped, each scan that finds a new group leaves one more message unread, until it continues or the socket is full.

**Test.** `test_group_pipes_do_not_stay_in_flight`.
