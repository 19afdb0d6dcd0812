"""Writers whose events a claim fences, with and without a spool."""

import asyncio
import json

import pytest

import storylog
from support.waiting import wait_until


@pytest.fixture(params=[False, True], ids=["memory", "spool"])
def spool_directory(request, tmp_path):
    return tmp_path if request.param else ""


def list_payloads(story):
    return [event.payload for event in story.replay(kinds="probe").events]


def test_replaced_owner_stores_no_event(story, spool_directory):
    first = story.claim("launch", "agent", lease=1)
    writer = story.writer(claim=first, spool_directory=spool_directory)
    writer.append("early", kind="probe")
    writer.flush()
    second = wait_until(lambda: story.claim("launch", "agent", lease=600))
    with story.writer(claim=("launch", "agent", second.generation), spool_directory=spool_directory) as successor:
        successor.append("successor", kind="probe")
        writer.append("late", kind="probe")
        with pytest.raises(storylog.LeaseLostError) as raised:
            writer.flush()
    assert [event.payload for event in raised.value.failed_events] == [b"late"]
    assert list_payloads(story) == [b"early", b"successor"]


def test_writer_continues_after_a_finish(story, spool_directory):
    claim = story.claim("launch", "agent", lease=600)
    claim.finish()
    with story.writer(claim=claim, spool_directory=spool_directory) as writer:
        writer.append("last", kind="probe")
    assert list_payloads(story) == [b"last"]


def test_released_claim_is_held_until_its_bound(story):
    claim = story.claim("launch", "agent", lease=600)
    with story.writer(claim=claim) as writer:
        writer.append("")
    assert claim.release().state == "held"
    assert not story.claim("launch", "successor")
    for status in (story.claim("launch", "agent"), *story.list_claims()):
        assert (status.state, status.owner) == ("held", None)


def test_writer_of_a_released_claim_stores_its_events_until_a_takeover(story, spool_directory):
    claim = story.claim("launch", "agent", lease=600)
    assert claim.release().state == "free"
    with story.writer(claim=claim, spool_directory=spool_directory) as writer:
        writer.append("crash", kind="probe").result()
    assert list_payloads(story) == [b"crash"]


@pytest.mark.parametrize(("lease", "message"), [(None, "has no lease"), (600, "takes no timestamp")])
def test_refuses_what_cannot_be_fenced(story, spool_directory, lease, message):
    claim = story.claim("launch", "agent", lease=lease)
    writer = story.writer(claim=claim, spool_directory=spool_directory)
    with pytest.raises(storylog.InvalidArgumentError, match=message), writer:
        writer.append("", kind="probe", timestamp=claim.timestamp if lease else None)
    assert list_payloads(story) == []


def test_asyncio_writer_is_fenced(shared_cluster, story):
    async def append_event():
        async with (
            storylog.aio.connect(shared_cluster.endpoint) as client,
            client.story(story.path).writer(claim=("launch", "agent", 1)) as writer,
        ):
            await writer.append("", kind="probe")

    story.claim("launch", "other", lease=600)
    with pytest.raises(storylog.LeaseLostError):
        asyncio.run(append_event())


def test_append_command_is_fenced(shared_cluster, story):
    story.claim("launch", "agent", lease=600)
    command = ("append", story.path, "text", "--kind=probe", "--claim=launch", "--owner=agent")
    shared_cluster.run_client_command(*command, "--generation=1")
    refusal = shared_cluster.run_client_command(*command, "--generation=2", expected_status=4)
    assert refusal.record["error"] == "LEASE_LOST"
    shared_cluster.run_client_command(*command, expected_status=2)
    assert list_payloads(story) == [b"text"]


@pytest.mark.parametrize("has_header", [True, False])
def test_spool_of_an_ended_writer_keeps_its_fence(unreachable_endpoint, spool_endpoint, story, tmp_path, has_header):
    with storylog.connect(unreachable_endpoint) as offline_client:
        for claim_id in ("kept", "taken"):
            story.claim(claim_id, "agent", lease=1)
            writer = offline_client.story(story.path).writer(claim=(claim_id, "agent", 1), spool_directory=tmp_path)
            writer.append(claim_id, kind="probe")
    wait_until(lambda: story.claim("taken", "successor"))
    for header_path in [] if has_header else tmp_path.glob("*.spool"):
        header_path.unlink()
    with storylog.connect(spool_endpoint) as client, pytest.raises(storylog.StorylogError):
        client.flush_spool(tmp_path)
    assert list_payloads(story) == [b"kept"]
    (refusal_path,) = tmp_path.glob("*.refused.jsonl")
    assert json.loads(refusal_path.read_text())["error"] == "LEASE_LOST"
