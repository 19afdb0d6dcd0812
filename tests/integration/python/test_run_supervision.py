"""`storylog run` controls every process that its command starts."""

import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

import storylog
from support.cli import BUILD_DIRECTORY
from support.waiting import wait_until

PROGRAM = BUILD_DIRECTORY / "bin/storylog"
# After SIGTERM, it exits with status 0 once the file exists.
WORKER_SOURCE = """
import os, signal, sys, time
signal.signal(signal.SIGUSR1, lambda *_: print("checkpoint", flush=True))
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
print(os.getpid(), flush=True)
signal.sigwaitinfo([signal.SIGTERM])
print("terminated", flush=True)
while not os.path.exists(sys.argv[1]):
    time.sleep(0.01)
print("saved", flush=True)
"""
WRAPPERS = {
    "timeout": ["timeout", "1h"],
    "script": ["sh", "-c", '"$@"; echo unexpected', "sh"],
    "timeout_in_script": ["sh", "-c", 'timeout 1h "$@"; echo unexpected', "sh"],
    "setsid": ["setsid"],
    "daemon": ["sh", "-c", '(setsid "$@" &); sleep 600', "sh"],
}


def read_state(process_id):
    try:
        return Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()[0]
    except (FileNotFoundError, ProcessLookupError):
        return "Z"


def is_blocked(process_id, signal_number):
    mask = Path(f"/proc/{process_id}/status").read_text().partition("SigBlk:")[2].split()[0]
    return bool(int(mask, 16) >> (signal_number - 1) & 1)


def is_quota_exceeded(story):
    try:
        story.append("filler")
    except storylog.QuotaExceededError:
        return True
    return False


def find_watchdog(job):
    (process_id,) = Path(f"/proc/{job.pid}/task/{job.pid}/children").read_text().split()
    return int(process_id)


def kill_run_and_watchdog(job):
    watchdog_id = find_watchdog(job)
    job.send_signal(signal.SIGSTOP)
    os.kill(watchdog_id, signal.SIGKILL)
    job.kill()


def wait_for_group_pipe(job):
    """Waits until `run` has armed both ends of a pipe, besides the two for the command's own groups."""

    def is_armed(path):
        with contextlib.suppress(FileNotFoundError):
            return bool(int(path.read_text().partition("flags:")[2].split()[0], 8) & os.O_ASYNC)
        return False

    wait_until(lambda: sum(map(is_armed, Path(f"/proc/{job.pid}/fdinfo").iterdir())) >= 4)


def take_over(story, job):
    job.send_signal(signal.SIGSTOP)
    wait_until(lambda: story.claim("launch", "successor"))
    job.send_signal(signal.SIGCONT)


@pytest.fixture
def exit_path(tmp_path):
    return tmp_path / "exit"


@pytest.fixture
def start_job(shared_cluster, story, exit_path):
    """Returns the process of `run`, and the id of the worker."""
    with contextlib.ExitStack() as stack:

        def kill_worker(descriptor):
            with contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(descriptor, signal.SIGKILL)
            os.close(descriptor)

        def start(wrapper=(), kill_after="1h", lease="1h", prefix=()):
            command = [*prefix, PROGRAM, "run", story.path, "launch", f"--endpoint={shared_cluster.endpoint}"]
            command += [f"--lease={lease}", f"--kill-after={kill_after}", "--", *wrapper]
            command += [sys.executable, "-c", WORKER_SOURCE, exit_path]
            job = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
            stack.callback(job.kill)
            worker_id = int(job.stdout.readline())
            stack.callback(kill_worker, os.pidfd_open(worker_id))
            return job, worker_id

        yield start


@pytest.mark.parametrize("wrapper", WRAPPERS)
@pytest.mark.parametrize("cause", ["signal", "takeover", "kill"])
def test_every_process_gets_sigterm_and_time_to_exit(story, start_job, exit_path, wrapper, cause):
    job, worker_id = start_job(WRAPPERS[wrapper], lease="1s")
    {"signal": job.terminate, "takeover": lambda: take_over(story, job), "kill": job.kill}[cause]()
    assert job.stdout.readline() == "terminated\n"
    if cause != "takeover":  # The lease is renewed for as long as the worker runs.
        renewal_count = len(story.replay(kinds="claim-renewal").events)
        wait_until(lambda: len(story.replay(kinds="claim-renewal").events) >= renewal_count + 2)
    exit_path.touch()
    assert job.stdout.readline() == "saved\n"
    job.wait()
    wait_until(lambda: read_state(worker_id) == "Z")
    expected_state = {"signal": "free", "takeover": "held", "kill": "expired"}[cause]
    wait_until(lambda: story.list_claims()[0].state == expected_state)


@pytest.mark.parametrize("cause", ["takeover", "kill", "kill_of_watchdog"])
def test_process_that_outlasts_the_delay_is_killed(story, start_job, cause):
    job, worker_id = start_job(WRAPPERS["daemon"], kill_after="100ms", lease="1s")
    if cause == "takeover":
        take_over(story, job)
    else:
        os.kill(job.pid if cause == "kill" else find_watchdog(job), signal.SIGKILL)
    assert job.wait() == {"takeover": 4, "kill": -signal.SIGKILL, "kill_of_watchdog": 128 + signal.SIGKILL}[cause]
    wait_until(lambda: read_state(worker_id) == "Z")


@pytest.mark.parametrize(("wrapper", "status"), [("nohup", 0), ("timeout 1h", 1), ("setsid", 1)])
def test_claim_ends_after_the_processes_that_the_command_leaves(story, start_job, exit_path, tmp_path, wrapper, status):
    script = f'{wrapper} "$@" & while [ ! -e {tmp_path}/done ]; do sleep 0.01; done; exit {status}'
    job, _ = start_job(["sh", "-c", script, "sh"])
    (tmp_path / "done").touch()
    assert job.stdout.readline() == "terminated\n"
    assert story.list_claims()[0].state == "held"
    exit_path.touch()
    assert (job.stdout.read(), job.wait(), story.list_claims()[0].state) == (
        "saved\n",
        status,
        "free" if status else "finished",
    )


@pytest.mark.parametrize("finishes_itself", [False, True])
@pytest.mark.parametrize(
    ("wrapper", "launch"),
    [
        ([], 'setsid "$@"'),
        ([], 'timeout 1h "$@"'),
        ([], 'set -m; "$@"'),
        (["setsid"], '"$@"'),
        (["timeout", "1h"], '"$@"'),
    ],
    ids=["child_session", "child_timeout", "job_control", "command_session", "command_timeout"],
)
def test_successful_command_may_detach_its_work(
    story, start_job, exit_path, tmp_path, finishes_itself, wrapper, launch
):
    script = f"{launch} & set +m; while [ ! -e {tmp_path}/done ]; do sleep 0.01; done"
    job, worker_id = start_job([*wrapper, "bash", "-c", script, "bash"], kill_after="1s")
    if finishes_itself:
        [claim] = story.list_claims()
        story.finish_claim("launch", claim.owner, claim.generation)
    if not wrapper:
        wait_for_group_pipe(job)
    (tmp_path / "done").touch()
    assert (job.wait(), story.list_claims()[0].state) == (0, "finished")
    os.kill(worker_id, signal.SIGUSR1)
    os.kill(worker_id, signal.SIGTERM)
    exit_path.touch()
    assert sorted(job.stdout.read().split()) == ["checkpoint", "saved", "terminated"]


def test_command_that_exits_with_0_after_a_takeover_detaches_nothing(story, start_job):
    script = 'trap "exit 0" TERM; timeout 1h "$@" & wait'
    job, worker_id = start_job(["sh", "-c", script, "sh"], kill_after="100ms", lease="1s")
    take_over(story, job)
    assert job.wait() == 4
    wait_until(lambda: read_state(worker_id) == "Z")


def test_watchdog_does_not_have_the_name_of_run(start_job):
    job, _ = start_job()
    for name in ("comm", "cmdline"):
        assert Path(f"/proc/{find_watchdog(job)}/{name}").read_text().strip("\0\n") == "job-watchdog"


@pytest.mark.parametrize("wrapper", ["timeout", "script", "setsid"])
def test_job_ends_if_run_and_its_watchdog_are_killed(start_job, wrapper):
    job, worker_id = start_job(WRAPPERS[wrapper])
    kill_run_and_watchdog(job)
    wait_until(lambda: read_state(worker_id) == "Z")


@pytest.mark.parametrize("wrapper", ["daemon", "timeout_in_script"])
def test_detached_process_ends_if_run_and_its_watchdog_are_killed(start_job, wrapper):
    job, worker_id = start_job(WRAPPERS[wrapper])
    wait_for_group_pipe(job)
    kill_run_and_watchdog(job)
    wait_until(lambda: read_state(worker_id) == "Z")


def test_group_pipes_do_not_stay_in_flight(start_job):
    """The kernel limits the unread descriptors in the sockets of all of a user's programs together."""
    job, worker_id = start_job(WRAPPERS["daemon"])
    wait_for_group_pipe(job)

    def count_unread_descriptors(path):
        with contextlib.suppress(FileNotFoundError):
            return sum(int(line.split()[1]) for line in path.read_text().splitlines() if line.startswith("scm_fds:"))
        return 0

    wait_until(lambda: sum(map(count_unread_descriptors, Path(f"/proc/{job.pid}/fdinfo").iterdir())) == 0)
    kill_run_and_watchdog(job)
    wait_until(lambda: read_state(worker_id) == "Z")


@pytest.mark.parametrize("victim", ["run", "watchdog"])
def test_detached_process_gets_time_to_exit_if_only_one_of_them_is_killed(start_job, exit_path, victim):
    job, _ = start_job(WRAPPERS["daemon"])
    wait_for_group_pipe(job)
    os.kill(job.pid if victim == "run" else find_watchdog(job), signal.SIGKILL)
    assert job.stdout.readline() == "terminated\n"
    exit_path.touch()
    assert job.stdout.readline() == "saved\n"


@pytest.mark.xfail(reason="the kernel kills only the process groups that `run` has found")
def test_newly_detached_process_ends_if_run_and_its_watchdog_are_killed(start_job, tmp_path):
    script = f'echo $$; while [ ! -e {tmp_path}/start ]; do sleep 0.01; done; (setsid "$@" &); sleep 600'
    job, _ = start_job(["sh", "-c", script, "sh"])
    job.send_signal(signal.SIGSTOP)
    wait_until(lambda: read_state(job.pid) == "T")
    (tmp_path / "start").touch()
    worker_id = int(job.stdout.readline())
    kill_run_and_watchdog(job)
    try:
        wait_until(lambda: read_state(worker_id) == "Z", timeout_seconds=2)
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.kill(worker_id, signal.SIGKILL)


@pytest.mark.parametrize("wrapper", ["timeout", "script", "timeout_in_script"])
def test_user_signal_reaches_the_job_and_spares_its_wrappers(story, start_job, exit_path, wrapper):
    exit_path.touch()
    job, worker_id = start_job(WRAPPERS[wrapper])
    wait_until(lambda: read_state(worker_id) == "S")
    job.send_signal(signal.SIGUSR1)
    assert job.stdout.readline() == "checkpoint\n"
    os.kill(worker_id, signal.SIGTERM)
    assert (job.wait(), story.list_claims()[0].state) == (0, "finished")


def test_nested_run_releases_its_preempted_command(story, start_job, exit_path):
    exit_path.touch()
    job, _ = start_job([PROGRAM, "run", story.path, "trial", "--"])
    job.terminate()
    assert (job.wait(), [status.state for status in story.list_claims()]) == (0, ["free", "free"])


def test_sigtstp_stops_every_process(start_job):
    job, worker_id = start_job(WRAPPERS["daemon"])
    job.send_signal(signal.SIGTSTP)
    wait_until(lambda: read_state(worker_id) == read_state(job.pid) == "T")
    job.send_signal(signal.SIGCONT)
    wait_until(lambda: read_state(worker_id) == "S")


def test_preempted_command_that_exits_with_0_is_released(story, start_job, exit_path):
    exit_path.touch()
    job, _ = start_job()
    job.terminate()
    assert (job.wait(), story.list_claims()[0].state) == (0, "free")
    assert [event.json()["signal"] for event in story.replay(kinds="exit").events] == [signal.SIGTERM]


def test_hangup_under_nohup_does_not_release_a_successful_command(story, start_job, exit_path):
    exit_path.touch()
    job, worker_id = start_job(WRAPPERS["timeout"], prefix=["nohup"])
    job.send_signal(signal.SIGHUP)
    os.kill(worker_id, signal.SIGTERM)
    assert (job.wait(), story.list_claims()[0].state) == (0, "finished")


def test_earlier_child_of_the_shell_is_no_part_of_the_job(start_job, exit_path, tmp_path):
    exit_path.touch()
    job, _ = start_job(prefix=["sh", "-c", f'sleep 600 >&- & echo $! > {tmp_path}/id; exec "$@"', "sh"])
    child_id = int((tmp_path / "id").read_text())
    job.terminate()
    assert job.wait() == 0
    assert read_state(child_id) != "Z"
    os.kill(child_id, signal.SIGKILL)


def test_default_owner_has_more_than_the_host_and_process_id(story, start_job):
    job, _ = start_job()
    _host, process_id, suffix = story.list_claims()[0].owner.rsplit(":", 2)
    assert (int(process_id), len(suffix)) == (job.pid, 16)


def test_signals_do_not_end_run_while_it_records_a_success(client, chronicle_name, story, start_job, exit_path):
    exit_path.touch()
    job, worker_id = start_job()
    watchdog_id = find_watchdog(job)
    client.admin().set_quota(chronicle_name, stored_bytes=1)
    wait_until(lambda: is_quota_exceeded(story))
    os.kill(worker_id, signal.SIGTERM)
    wait_until(lambda: not Path(f"/proc/{watchdog_id}").exists())
    # `run` unblocks SIGTSTP once a call has failed.
    wait_until(lambda: not is_blocked(job.pid, signal.SIGTSTP))
    job.send_signal(signal.SIGUSR1)
    job.terminate()
    client.admin().set_quota(chronicle_name, stored_bytes=2**40)
    assert (job.wait(), story.list_claims()[0].state) == (0, "finished")
