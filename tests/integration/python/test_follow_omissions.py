"""A follow lists the stories and the lost ranges that it skips."""

import itertools
import json
import pickle

import pytest

import storylog
from support.recovery import SETTINGS, append_events, wait_until_archived
from support.streaming import stream_command
from support.waiting import wait_until


def test_follow_lists_a_deleted_story_before_any_later_event(shared_cluster, client, chronicle_name):
    deleted_path = f"{chronicle_name}/deleted"
    client.story(deleted_path).append("omitted")
    story = client.story(f"{chronicle_name}/kept")
    for _ in range(3):
        story.append("kept")
    events = story.replay(wait=60).events
    client.admin().delete_story(deleted_path)
    chronicle = client.chronicle(chronicle_name)

    with chronicle.follow(0, skip_expired=True, progress=True) as stream:
        marks = list(itertools.takewhile(lambda item: isinstance(item, storylog.ProgressMark), stream))
    assert [path for mark in marks for path in mark.skipped_stories] == [deleted_path]
    assert stream.skipped_stories == {deleted_path}
    assert marks[-1].complete_through <= events[0].timestamp
    with chronicle.follow(cursor=marks[-1].cursor, skip_expired=True) as stream:
        assert list(itertools.islice(stream, len(events))) == events

    with stream_command(shared_cluster, "follow", chronicle_name, "--start=0", "--skip-expired") as process:
        marks = list(itertools.takewhile(lambda record: "cursor" in record, map(json.loads, process.stdout)))
    assert [path for mark in marks for path in mark.get("skipped_stories", [])] == [deleted_path]


def append_stories(client, chronicle_name):
    """Append three events to one story, and then one to another. Return the other story."""
    for index in range(3):
        client.story(f"{chronicle_name}/kept").append(index)
    story = client.story(f"{chronicle_name}/omitted")
    story.append("")
    return story


def test_event_cursors_keep_the_default_start(client, chronicle_name):
    story = append_stories(client, chronicle_name)
    chronicle = client.chronicle(chronicle_name)
    events = chronicle.replay(wait=60).events[:3]
    cursor_before_deletion = next(chronicle.follow()).cursor
    client.admin().delete_story(story.path)
    assert chronicle.replay(end="now+2s", wait=60).complete  # The client's estimate of the cluster time may lag.

    cursor = None
    for expected in events:
        event = next(chronicle.follow(cursor=cursor))
        assert (event, hash(event), repr(event)) == (expected, hash(expected), repr(expected))
        assert isinstance(event, storylog.Event)
        cursor = pickle.loads(pickle.dumps(event)).cursor
    with pytest.raises(storylog.ExpiredError):
        list(itertools.islice(chronicle.follow(cursor=cursor_before_deletion), 3))


def test_follow_resumes_below_events_that_had_expired_before_it_began(client, chronicle_name):
    client.admin().create_story(f"{chronicle_name}/omitted", retention=1)
    story = append_stories(client, chronicle_name)
    chronicle = client.chronicle(chronicle_name)
    wait_until(lambda: not story.replay(wait=60, skip_expired=True).events)
    cursor = pickle.loads(pickle.dumps(next(chronicle.follow(skip_expired=True)))).cursor
    client.story(f"{chronicle_name}/kept").append(3)
    with chronicle.follow(cursor=cursor) as stream:
        assert [event.json() for event in itertools.islice(stream, 3)] == [1, 2, 3]
        assert stream.skipped_stories == {story.path}


def test_follow_lists_a_lost_range_before_any_later_event(start_cluster):
    cluster = start_cluster(settings=SETTINGS)
    with storylog.connect(cluster.endpoint) as client:
        story = client.story("lab/job")
        wait_until_archived(client, story.path, append_events(client, story.path, 1))
        for node in cluster.list_nodes("merger"):
            cluster.kill_node(node["name"])
        story.append("lost", timeout=60)
        keepers = [node["name"] for node in cluster.list_nodes("keeper")]
        for name in keepers:
            cluster.kill_node(name)
        for name in keepers:
            cluster.wipe_node(name)
        cluster.run_local_command("start", expected_status=None)
        for partition in (1, 2, 3):
            arguments = ("partition", "reopen", partition)
            wait_until(
                lambda arguments=arguments: (
                    cluster.run_client_command(*arguments, expected_status=None).exit_status == 0
                )
            )
        later_events = append_events(client, story.path, 2)
        wait_until_archived(client, story.path, later_events)
        # Once the keepers have trimmed, one page of a merger has both the lost range and the later events.
        arguments = ("replay", story.path, "--tier=keeper", f"--start={later_events[-1][0]}")
        wait_until(lambda: cluster.run_client_command(*arguments, expected_status=None).exit_status == 1)

        lost_ranges = []
        with story.follow(skip_lost=True, progress=True) as stream:
            while getattr(item := next(stream), "timestamp", None) != later_events[0][0]:
                lost_ranges += getattr(item, "lost_ranges", [])

    assert [lost_range.story for lost_range in lost_ranges[:1]] == [story.path]
