# `storylog run` cannot stop a job that leaves its process group, or kills it without a delay

**Found by** three testers of 0.5.0.

**Symptoms.** A job under `timeout`, or in its own session, got no signal and ran beside its successor. A job under a shell script got `SIGKILL` milliseconds
after `SIGTERM`, and lost its buffered events. A job survived when `run` was killed by name.

**Cause.** `run` knew only one process group and its direct child, and its watchdog was a fork with the same name.

**Fix.** The watchdog is now the command's parent and a child subreaper, and has its own name and command line. `ProcessTree` finds all descendants in `/proc`, and
signals their groups. `run` ends a claim only when none is left. If `run` dies, the watchdog sends `SIGTERM`, and renews the lease during `--kill-after`: otherwise a
lease below that delay would expire while the job still runs. If both die, two pipes with `F_SETSIG` make the kernel kill the command's group.

Making the command a group leader was rejected, because `setsid` then fails or forks. Control groups and PID namespaces need privileges that jobs lack.

A reviewer found three faults in the first version. It signalled children before their parents, so a nested `run` finished preempted trials. A forwarded `SIGUSR1`
killed `timeout`, and so did a `SIGHUP` under `nohup`. Parents now come first, and those two signals spare such wrappers.

A fourth was that `run -- setsid --fork JOB` killed the job and finished its claim, which dropped a run that 0.5.0 completed. After a success, other sessions are now left alone, unless the finish
fails. Waiting for them would hang on any daemon that the command has started, and a finished claim has no successor that they could run beside.

A second reviewer showed that this was incomplete. A job in another group of the same session (`timeout 1h JOB &`, `set -m`) was still ended, and a kill pipe fired at the exit of `run` if the command
itself had called `setsid`. After a success, `run` now ends only the group in which the command started, as 0.5.0 did, and disarms both pipes once the claim is finished.

**Cost.** `run` needs `/proc`, and stores one more renewal before the start. The command inherits two descriptors from 100 on. A process that the command leaves
behind delays the finish by up to `--kill-after`.

## If both are killed

The two pipes covered only the command's first group and the one that it may create. `run` now lists the job's groups in `/proc`, and gives each a pipe whose two ends both signal it. `run` holds them,
and [sends them to the watchdog](run-exhausts-descriptors-in-flight.md), so the kernel fires when the second of the two dies, and the job inherits nothing more. A first idea, pipes that only the watchdog holds, would have killed those groups
without their delay when the watchdog alone died. The scans start after 50 ms and slow down to one a second, or to 0.5% of a core if that is rarer. Each group costs `run` two descriptors, up to 126 groups.

**Open.** A group that is newer than the last scan survives. Without privileges, the kernel has no way to tie an unknown process to its dead ancestors that leaves the job as it is:

| Option | Why not |
|---|---|
| A control group | It needs delegation, and somebody alive to write `cgroup.kill` |
| A PID namespace | It needs a user namespace, which changes the job's ids and disables setuid programs |
| `ptrace` with `PTRACE_O_EXITKILL` | It disables setuid programs, debuggers and profilers |
| A seccomp filter that reports `setsid` and `setpgid` | It needs `no_new_privs`, and those calls fail for good in the work that a successful command has detached |
| A pipe that the job inherits | Its signal goes to one owner that was named in advance, not to whoever holds it |
| A third process that searches `/proc` for an inherited mark | What kills `run` and the renamed watchdog together, such as a kill of all of `run`'s children, kills it too |
| The successor searches for that mark | It usually runs on another host |
| `LD_PRELOAD` for `setsid` and `setpgid` | It misses static programs, and loads code into every process of the job |

These were judged by reading. The expected failure is `test_newly_detached_process_ends_if_run_and_its_watchdog_are_killed`.

**Tests.** `tests/integration/python/test_run_supervision.py`.
