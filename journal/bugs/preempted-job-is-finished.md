# A preempted job that exits with 0 is finished for good

**Found by** three testers of 0.5.0.

**Symptom.** The job saves a checkpoint on `SIGTERM` and exits with 0. `run` finishes the claim without a result, so the requeued job never runs.

**Cause.** `record_exit` looked only at the exit status.

**Fix.** `run` releases the claim if it has received a terminating signal before the command's exit. A signal that it was started to ignore counts only if the
command exits within `--kill-after`, and under `nohup`, `SIGHUP` is not forwarded at all. Otherwise it would repeat a successful trial. A signal after the exit no longer ends `run` before its first
attempt to finish or release the claim.

**Cost.** A job that ignores the signal and completes is run again, unless it finishes its claim itself.

**Tests.** `test_preempted_command_that_exits_with_0_is_released` and `test_hangup_under_nohup_does_not_release_a_successful_command`.
