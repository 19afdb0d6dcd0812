"""Claims combined with quotas, retention, pools, outages, and changes by another process."""

import contextlib
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import storylog
from support.cli import BUILD_DIRECTORY
from support.waiting import wait_until

PROGRAM = BUILD_DIRECTORY / "bin/storylog"


@pytest.fixture
def start_job(shared_cluster, story):
    with contextlib.ExitStack() as stack:

        def start(script):
            command = [PROGRAM, "run", story.path, "launch", f"--endpoint={shared_cluster.endpoint}"]
            command += ["--", "sh", "-c", script]
            job = stack.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
            stack.callback(job.kill)
            return job

        yield start


def is_quota_exceeded(story):
    try:
        story.append("filler")
    except storylog.QuotaExceededError:
        return True
    return False


@contextlib.contextmanager
def exhaust_quota(client, chronicle_name, story):
    client.story(f"{chronicle_name}/filler").append("filler")
    client.admin().set_quota(chronicle_name, stored_bytes=1)
    wait_until(lambda: is_quota_exceeded(story))
    yield
    client.admin().set_quota(chronicle_name, stored_bytes=2**40)
    wait_until(lambda: not is_quota_exceeded(story))


def test_run_finishes_its_claim_after_a_quota_is_raised(client, chronicle_name, story, start_job):
    job = start_job("echo started; cat")
    job.stdout.readline()
    with exhaust_quota(client, chronicle_name, story):
        job.stdin.close()
        with contextlib.suppress(subprocess.TimeoutExpired):
            job.wait(10)
    assert (job.wait(60), story.list_claims("launch")[0].state) == (0, "finished")


def test_fenced_writer_continues_after_a_quota_is_raised(client, chronicle_name, story):
    writer = story.writer(claim=story.claim("launch", "agent", lease=600))
    with exhaust_quota(client, chronicle_name, story), contextlib.suppress(storylog.StorylogError):
        writer.append("first", kind="probe")
        writer.flush()
    with writer:
        writer.append("second", kind="probe")
    assert story.replay(kinds="probe").events[-1].payload == b"second"


def test_claim_outlasts_the_retention_while_its_lease_is_paused(client, chronicle_name, story):
    client.admin().create_story(story.path, retention=4)
    with story.claim("launch", "agent", lease=3).keep_alive(on_lost=lambda: None):
        with exhaust_quota(client, chronicle_name, story):
            deadline = time.monotonic() + 15
            wait_until(lambda: story.list_claims("launch")[0].state != "held" or time.monotonic() > deadline)
        assert not story.claim("launch", "successor")


def test_keep_alive_follows_a_shorter_lease(story):
    claim = story.claim("launch", "agent", lease=600)
    with claim.keep_alive():
        wait_until(lambda: story.replay(kinds="claim-renewal").events)
        claim.renew(lease=1)
        deadline = time.monotonic() + 10
        while time.monotonic() < deadline:
            assert not story.claim("launch", "successor")
            time.sleep(0.1)


def test_run_accepts_a_release_by_its_command_before_the_next_take(story, start_job):
    holder = '--owner="$STORYLOG_CLAIM_OWNER" --generation="$STORYLOG_CLAIM_GENERATION"'
    job = start_job(f"{PROGRAM} claims release {story.path} launch {holder}; cat")
    job.stdout.readline()
    story.claim("launch", "successor")
    job.stdin.close()
    assert (job.wait(60), len(story.replay(kinds="exit").events)) == (0, 1)


def is_stopped(process_id):
    return Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()[0] == "T"


def test_run_stops_and_continues_with_its_command(start_job):
    job = start_job("trap '' TSTP; echo $$; read line; true")
    command_id = int(job.stdout.readline())
    job.send_signal(signal.SIGTSTP)
    wait_until(lambda: is_stopped(job.pid) and is_stopped(command_id))
    job.send_signal(signal.SIGCONT)
    job.stdin.close()
    assert job.wait(60) == 0


def test_run_terminates_a_stopped_command(start_job):
    job = start_job("echo $$; kill -STOP $$")
    command_id = int(job.stdout.readline())
    wait_until(lambda: is_stopped(command_id))
    job.terminate()
    assert job.wait(3) == 128 + signal.SIGTERM


def test_stale_take_leaves_an_expired_member_in_its_pool(client, story):
    client.admin().create_story(story.path, acceptance_window=10)
    member = story.claim("member", "agent", lease=0.01, pool="gpus", limit=1)
    wait_until(lambda: story.list_claims(states="expired"))
    condition = {"unchanged_since": member.timestamp, "kinds": "probe", "timeout": 60}
    with ThreadPoolExecutor() as executor:
        take = executor.submit(story.claim, "launch", "other", lease=600, pool="gpus", limit=1, **condition)
        wait_until(lambda: not story.list_claims(states="expired").complete)  # The take is pending.
        story.append("", kind="probe", timestamp=member.timestamp)
        assert take.result().stale
    assert member.renew(lease=600).state == "held"


def test_lease_pauses_while_all_coordinators_are_down(cluster):
    process_ids = [node["pid"] for node in cluster.list_nodes("coordinator")]
    with storylog.connect(cluster.endpoint) as client:
        story = client.story("chronicle/story")
        story.claim("launch", "agent", lease=1)
        with contextlib.ExitStack() as stack:
            for process_id in process_ids:
                os.kill(process_id, signal.SIGSTOP)
                stack.callback(os.kill, process_id, signal.SIGCONT)
            time.sleep(4)
            assert not story.claim("launch", "successor")
