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
behind delays the finish by up to `--kill-after`. If `run` and its watchdog both get `SIGKILL`, a process outside the command's group survives.

**Tests.** `tests/integration/python/test_run_supervision.py`.
