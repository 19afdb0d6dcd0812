"""Leases that the client renews: `keep_alive` and `storylog run`."""

import asyncio
import json
import os
import signal
import subprocess
import threading
from pathlib import Path

import pytest

import storylog
from support.cli import BUILD_DIRECTORY
from support.waiting import wait_until

PROGRAM = BUILD_DIRECTORY / "bin/storylog"


def count_renewals(story):
    return len(story.replay(kinds="claim-renewal").events)


def take_over(story, claim_id="launch"):
    """Acts as if the holder had been paused for its whole lease."""
    (status,) = story.list_claims(claim_id)

    def try_takeover():
        story.renew_claim(claim_id, status.owner, status.generation, lease="1ns")
        return story.claim(claim_id, "successor")

    return wait_until(try_takeover)


def test_renews_until_the_block_ends(story):
    claim = story.claim("launch", "agent", lease=0.3)
    with claim.keep_alive():
        wait_until(lambda: count_renewals(story) >= 5)
    wait_until(lambda: story.claim("launch", "successor"))


def test_renews_while_a_writer_spools(story, tmp_path):
    claim = story.claim("launch", "agent", lease=600)
    with story.writer(claim=claim, spool_directory=tmp_path) as writer, claim.keep_alive():
        writer.append("", kind="probe")
        writer.flush()
        claim.renew(lease=0.3)
        wait_until(lambda: count_renewals(story) >= 8)


def test_calls_on_lost_once_after_a_takeover(story):
    story.claim("launch", "agent", lease=0.3)
    calls = threading.Semaphore(0)
    with story.keep_alive("launch", "agent", 1, on_lost=calls.release):
        take_over(story)
        assert calls.acquire(timeout=30)
    assert not calls.acquire(blocking=False)


def test_block_raises_after_a_takeover(story):
    claim = story.claim("launch", "agent", lease=0.3)
    is_lost = threading.Event()
    take_over(story)
    with pytest.raises(storylog.LeaseLostError, match="successor"), claim.keep_alive(), claim.keep_alive(is_lost.set):
        assert is_lost.wait(30)
        story.list_claims()  # Its reply follows those to both renewals.
    with pytest.raises(storylog.LeaseLostError, match="has not won"):
        story.claim("launch", "loser").keep_alive()


@pytest.mark.parametrize("action", ["finish", "release"])
def test_own_finish_or_release_is_no_loss(story, action):
    claim = story.claim("launch", "agent", lease=0.05)
    is_lost = threading.Event()
    with claim.keep_alive(), claim.keep_alive(is_lost.set):
        getattr(claim, action)()
        story.claim("launch", "successor")
        assert not is_lost.wait(0.3)


def test_asyncio_keep_alive(shared_cluster, story):
    async def keep_claim():
        async with storylog.aio.connect(shared_cluster.endpoint) as client:
            async_story = client.story(story.path)
            claim = await async_story.claim("launch", "agent", lease=0.3)
            is_lost = asyncio.Event()
            with pytest.raises(storylog.LeaseLostError):
                async with claim.keep_alive():
                    wait_until(lambda: count_renewals(story) >= 3)  # Blocks the event loop.
                    take_over(story)
                    async with async_story.keep_alive("launch", "agent", 1, is_lost.set):
                        await asyncio.wait_for(is_lost.wait(), 30)
                    await asyncio.sleep(1)
            other = await async_story.claim("other", "agent", lease=0.3)
            async with other.keep_alive():
                await other.finish(1, kind="result")
            assert await async_story.wait_for_claimable("other") == []

    asyncio.run(keep_claim())


@pytest.fixture
def start_job(shared_cluster, story):
    processes = []

    def start(script, *options, program=("sh", "-c")):
        command = [PROGRAM, "run", story.path, "launch", f"--endpoint={shared_cluster.endpoint}", *options]
        processes.append(subprocess.Popen([*command, "--", *program, script], stdout=subprocess.PIPE, text=True))
        return processes[-1]

    yield start
    for process in processes:
        process.kill()
        process.wait()
        process.stdout.close()


def list_exit_statuses(story):
    return [(event.run_id, event.json()["exit_status"]) for event in story.replay(kinds="exit").events]


def has_exited(process_id):
    try:
        return Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()[0] == "Z"
    except (FileNotFoundError, ProcessLookupError):
        return True


def test_run_releases_after_a_failure_and_finishes_after_a_success(story, start_job):
    assert start_job("exit 7", "--run-id=run-1").wait() == 7
    assert start_job("/missing/program", "--run-id=run-1", program=()).wait() == 127
    job = start_job('echo "$STORYLOG_CLAIM_ID $STORYLOG_CLAIM_OWNER $STORYLOG_CLAIM_GENERATION" --json', "--owner=job")
    assert (job.communicate()[0], job.returncode) == ("launch job 3 --json\n", 0)
    loser = start_job("echo started")
    assert (json.loads(loser.communicate()[0])["state"], loser.returncode) == ("finished", 4)
    assert [exit_status for _, exit_status in list_exit_statuses(story)] == [7, 127, 0]
    assert list_exit_statuses(story)[0] == ("run-1", 7)


def test_command_finishes_its_claim_with_a_result(story, start_job):
    holder = '"$STORYLOG_CLAIM_ID" --owner="$STORYLOG_CLAIM_OWNER" --generation="$STORYLOG_CLAIM_GENERATION"'
    script = f'{PROGRAM} claims finish "$STORYLOG_CLAIM_STORY" {holder} --result=0.93 && sleep 0.3'
    assert start_job(script, "--lease=100ms").wait() == 0
    assert story.list_claims("launch")[0].result == b"0.93"
    assert len(list_exit_statuses(story)) == 1


def test_run_stops_its_command_after_a_takeover(story, start_job):
    script = "trap 'echo terminated' TERM; echo started; while :; do sleep 0.05; done"
    job = start_job(script, "--lease=300ms", "--kill-after=2s")
    assert job.stdout.readline() == "started\n"
    wait_until(lambda: count_renewals(story) >= 3)
    take_over(story)
    assert job.stdout.readline() == "terminated\n"
    assert (json.loads(job.stdout.read())["error"], job.wait()) == ("LEASE_LOST", 4)
    assert list_exit_statuses(story) == []


def test_run_forwards_a_signal(story, start_job):
    job = start_job("echo started; exec sleep 600")
    assert job.stdout.readline() == "started\n"
    job.terminate()
    assert job.wait() == 128 + signal.SIGTERM
    assert story.list_claims("launch")[0].state == "free"


def test_children_of_the_command_die_with_run(start_job):
    job = start_job("sleep 600 & echo $!; wait")
    child_id = int(job.stdout.readline())
    os.kill(job.pid, signal.SIGKILL)
    wait_until(lambda: has_exited(child_id))
