"""What reads and appends observe of expired and deleted events. The mergers discard them only minutes later."""

import asyncio
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import storylog
import storylog.aio
from support.http_client import HttpClient, make_story_url
from support.waiting import wait_until


def wait_for_expiry(client, path, timestamp):
    wait_until(lambda: client.admin().describe_story(path).retained_from > timestamp)


def append_events(story, count):
    with story.writer() as writer:
        for index in range(count):
            writer.append("x", operation_id=f"event-{index}")
    return story.replay(wait=60).events


@pytest.fixture
def campaign_events(client, chronicle_name):
    """The events of the story `campaign`. A later event of the story `scratch` has expired."""
    events = append_events(client.story(f"{chronicle_name}/campaign"), 100)
    scratch_path = f"{chronicle_name}/scratch"
    client.admin().create_story(scratch_path, retention=1)
    wait_for_expiry(client, scratch_path, client.story(scratch_path).append("x").timestamp)
    return events


def test_replay_of_several_stories_returns_all_retained_events(shared_cluster, chronicle_name, campaign_events):
    paths = [f"{chronicle_name}/campaign", f"{chronicle_name}/scratch"]

    *events, verdict = shared_cluster.run_client_command("replay", *paths, "--wait=1m").records

    assert [event["operation_id"] for event in events] == [event.operation_id for event in campaign_events]
    assert (verdict["verdict"], verdict["skipped_stories"]) == ("complete", paths[1:])


def test_follow_of_several_stories_returns_all_retained_events(client, chronicle_name, campaign_events):
    last_id = client.story(f"{chronicle_name}/campaign").append("x").operation_id
    source = client.stories([f"{chronicle_name}/campaign", f"{chronicle_name}/scratch"])

    operation_ids = []
    for event in source.follow():
        operation_ids.append(event.operation_id)
        if event.operation_id == last_id:
            break

    assert operation_ids == [*(event.operation_id for event in campaign_events), last_id]


def test_replay_of_a_chronicle_and_an_expiring_story_omits_nothing(client, chronicle_name, campaign_events):
    other_story = client.story(f"{chronicle_name}-other/story")
    events = append_events(other_story, 10)
    scratch_path = f"{chronicle_name}/scratch"
    wait_for_expiry(client, scratch_path, events[-1].timestamp)

    assert client.stories([f"{chronicle_name}-other", scratch_path]).replay(wait=60).events == events
    with pytest.raises(storylog.ExpiredError):
        client.chronicle(chronicle_name).replay(start=0)
    for options in [{}, {"start": 0, "skip_expired": True}]:
        result = client.chronicle(chronicle_name).replay(wait=60, **options)
        assert (result.events, result.skipped_stories) == (campaign_events, [scratch_path])


@pytest.mark.parametrize("tier", ["keeper", "merged"])
def test_id_of_an_expired_event_is_stored_again_exactly_once(shared_cluster, client, chronicle_name, story, tier):
    path = f"{chronicle_name}/story"
    originals = [story.append("x", operation_id="chosen"), story.append("x")]
    assert story.claim("launch", "first").won
    last = story.append("x")
    if tier == "merged":
        wait_until(lambda: (client.admin().describe_story(path).merged_through or 0) > last.timestamp)
    client.admin().set_retention(path, 1)
    wait_for_expiry(client, path, last.timestamp)
    client.admin().set_retention(path, 0)

    for original in originals:
        assert story.append("x", operation_id=original.operation_id).timestamp == original.timestamp
    with pytest.raises(storylog.ExpiredError):
        story.append("y", operation_id=originals[1].operation_id)
    repeat = story.append("y", operation_id="chosen")
    claim = story.claim("launch", "second")

    assert (repeat.duplicate, claim.won) == (False, True)
    wait_until(lambda: (client.admin().describe_story(path).merged_through or 0) > claim.timestamp)
    retry = story.append("y", operation_id="chosen")
    assert (retry.duplicate, retry.timestamp) == (True, repeat.timestamp)
    assert story.claim("launch", "third").owner == "second"
    assert [event.operation_id for event in story.replay().events] == ["chosen", "launch"]


@pytest.mark.parametrize("removal", ["deletion", "expiry"])
def test_long_lived_clients_read_no_removed_event(shared_cluster, client, chronicle_name, story, removal):
    path = f"{chronicle_name}/story"
    timestamp = story.append("x").timestamp
    wait_until(lambda: (client.admin().describe_story(path).merged_through or 0) > timestamp)
    api = HttpClient(shared_cluster)
    url = f"{make_story_url(chronicle_name)}?start={timestamp}&end={timestamp + 1}"
    assert len(api.send_request(url).records) == 2
    assert len(story.replay(timestamp, timestamp + 1).events) == 1

    with storylog.connect(shared_cluster.endpoint) as other_client:
        if removal == "deletion":
            other_client.admin().delete_story(path)
        else:
            other_client.admin().set_retention(path, 1)
            wait_for_expiry(other_client, path, timestamp)

    for tier in [None, "merged"]:
        api.send_request(url + (f"&tier={tier}" if tier else ""), expected_status=410)
        with pytest.raises(storylog.ExpiredError):
            story.replay(timestamp, timestamp + 1, tier=tier)


def test_suspend_of_all_machines_does_not_count_towards_retention(cluster):
    pids = [node["pid"] for node in cluster.list_nodes()]
    with storylog.connect(cluster.endpoint) as client:
        client.admin().create_story("lab/campaign", retention=20)
        story = client.story("lab/campaign")
        claim = story.claim("launch", "first")

        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(25)
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
        time.sleep(3)  # The clocks confirm each other once a second.

        assert story.claim("launch", "second").owner == "first"
        assert [event.timestamp for event in story.replay(wait=60).events] == [claim.timestamp]
        wait_for_expiry(client, "lab/campaign", claim.timestamp)


def test_replay_across_an_expiry_returns_an_id_once(client, chronicle_name):
    path = f"{chronicle_name}/story"
    client.admin().create_story(path, retention=2)
    story = client.story(path)
    timestamp = story.append("first", operation_id="reused").timestamp
    with ThreadPoolExecutor(1) as executor:
        replay = executor.submit(story.replay, end=timestamp + 4 * 10**9, wait=60)
        wait_for_expiry(client, path, timestamp)
        story.append("second", operation_id="reused")
        assert len(replay.result().events) <= 1


@pytest.mark.parametrize("uses_asyncio", [False, True])
@pytest.mark.parametrize("option_name", ["kinds", "run_ids", "operation_ids"])
def test_restarted_replay_keeps_its_filter(shared_cluster, story, monkeypatch, option_name, uses_asyncio):
    for name in ("selected", "other"):
        story.append("x", kind=name, run_id=name, operation_id=name)
    pending_errors = []
    stream_class = storylog.aio.EventStream if uses_asyncio else storylog.EventStream
    method_name = "__anext__" if uses_asyncio else "__next__"
    read_event = getattr(stream_class, method_name)

    def read_event_or_raise(stream):
        if pending_errors:
            raise pending_errors.pop()
        return read_event(stream)

    async def replay_with_asyncio(options):
        async with storylog.aio.connect(shared_cluster.endpoint) as client:
            return await client.story(story.path).replay(**options)

    def replay_ids(values):
        pending_errors.append(storylog.ExpiredError("events have expired during the replay"))
        options = {option_name: values, "wait": 60, "timeout": 60}
        result = asyncio.run(replay_with_asyncio(options)) if uses_asyncio else story.replay(**options)
        assert not pending_errors
        return [event.operation_id for event in result.events]

    monkeypatch.setattr(stream_class, method_name, read_event_or_raise)
    assert replay_ids(None) == ["selected", "other"]
    assert replay_ids("selected") == ["selected"]
    assert replay_ids(iter(["selected"])) == ["selected"]
