"""Faults that must not fail a read, and readers that must not stop anybody else."""

import contextlib
import functools
import itertools
import json
import multiprocessing
import os
import resource
import time
import uuid
from concurrent.futures import ProcessPoolExecutor

import storylog
from fault.network import CLIENT_GROUP_ID
from support.http_client import parse_server_sent_events
from support.waiting import wait_until

TIMEOUT_SECONDS = 120
STORY_COUNT = 20
SLOW_READ_COUNT = 100
RESUMED_READ_COUNT = 5
IDLE_CONNECTION_COUNT = 5000


def append_to_stories(client, chronicle, events_per_story):
    """Returns the timestamps and operation ids of the new events, in the chronicle's order."""
    keys = []
    for story in (f"{chronicle}/{index}" for index in range(STORY_COUNT)):
        for _ in range(events_per_story):
            acknowledgement = client.story(story).append(os.urandom(10_000).hex(), timeout=TIMEOUT_SECONDS)
            keys.append((acknowledgement.timestamp, story, acknowledgement.operation_id))
    return [(timestamp, operation_id) for timestamp, _, operation_id in sorted(keys)]


@contextlib.contextmanager
def create_chronicle(cluster, events_per_story):
    """Yields a client, the name of a new chronicle, and the result of append_to_stories."""
    chronicle = f"readers-{uuid.uuid4()}"
    with storylog.connect(cluster.endpoint, timeout=TIMEOUT_SECONDS) as client:
        yield client, chronicle, append_to_stories(client, chronicle, events_per_story)
    cluster.run_client_command("chronicle", "delete", chronicle, "--timeout=2m")


def replay_chronicle(client, chronicle, **options):
    result = client.chronicle(chronicle).replay(**options)
    assert result.complete, result
    return [(event.timestamp, event.operation_id) for event in result.events]


@functools.cache
def connect_in_client_group(endpoint):
    os.setgid(CLIENT_GROUP_ID)
    return storylog.connect(endpoint, timeout=TIMEOUT_SECONDS)


def replay_in_client_group(endpoint, chronicle):
    return replay_chronicle(connect_in_client_group(endpoint), chronicle)


def replay_without_leader_link(cluster, network):
    """Breaks the link while a connected client replays, and then starts a new client."""
    with (
        create_chronicle(cluster, events_per_story=2) as (client, chronicle, expected),
        ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as reader,
    ):
        start_replay = functools.partial(reader.submit, replay_in_client_group, cluster.endpoint, chronicle)
        assert start_replay().result() == expected
        leader = cluster.wait_for_leader(f"{chronicle}/0")
        broken_link = network.keep_client_link_broken(leader)
        replays = [start_replay() for _ in range(20)]
        with broken_link as has_dropped_packets:
            assert all(replay.result() == expected for replay in replays)
            expected += append_to_stories(client, chronicle, events_per_story=1)
            assert start_replay().result() == expected
            *events, verdict = cluster.run_client_command("replay", chronicle, group=CLIENT_GROUP_ID).records
            assert verdict["verdict"] == "complete"
            assert [event["operation_id"] for event in events] == [operation_id for _, operation_id in expected]
            wait_until(has_dropped_packets)


def replay_recent_range(cluster, keep_fault, roles, duration_seconds):
    """A connected client reads the new events of a chronicle while `keep_fault` stops all nodes with `roles`."""
    with create_chronicle(cluster, events_per_story=1) as (client, chronicle, expected):
        assert replay_chronicle(client, chronicle) == expected
        cluster.wait_for_watermark(f"{chronicle}/0", "archived_through")  # So the keepers have trimmed the registry.
        with keep_fault(*(name for role in roles for name in cluster.list_node_names(role))):
            deadline = time.monotonic() + duration_seconds
            while time.monotonic() < deadline:
                recent = append_to_stories(client, chronicle, events_per_story=1)
                assert replay_chronicle(client, chronicle, start=recent[0][0]) == recent


@contextlib.contextmanager
def keep_http_reads_stalled(cluster):
    """Starts replays and follows of 8 MB without receiving them. Then resumes a few, and abandons the others."""
    http_client = cluster.create_http_client()
    with create_chronicle(cluster, events_per_story=20) as (_, chronicle, expected), contextlib.ExitStack() as stack:
        expected_ids = [operation_id for _, operation_id in expected]

        def start_reads(route):
            path = f"/v1/chronicles/{chronicle}/{route}"
            return [stack.enter_context(http_client.open_response(path)) for _ in range(SLOW_READ_COUNT)]

        replays, follows = start_reads("events"), start_reads("follow")
        assert {response.status for response in replays + follows} == {200}
        yield
        for index in range(0, SLOW_READ_COUNT, SLOW_READ_COUNT // RESUMED_READ_COUNT):
            *events, verdict = map(json.loads, replays[index].read().splitlines())
            assert verdict["verdict"] == "complete"
            assert [event["operation_id"] for event in events] == expected_ids
            messages = parse_server_sent_events(follows[index])
            followed_ids = (message["data"]["operation_id"] for message in messages if message["event"] == "message")
            assert list(itertools.islice(followed_ids, len(expected_ids))) == expected_ids


@contextlib.contextmanager
def keep_connections_idle(cluster, name="coordinator-0"):
    """Opens more connections to a node's HTTP port than http.max_connections, and requires that it still answers."""
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    http_client = cluster.create_http_client(name)
    with contextlib.ExitStack() as stack:
        for _ in range(IDLE_CONNECTION_COUNT):
            stack.enter_context(http_client.open_socket())
        for path in ["/healthz", "/metrics", *(["/v1/nodes"] if name.startswith("coordinator") else [])]:
            http_client.send_request(path)
        yield
