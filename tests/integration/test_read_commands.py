import json
import os
import pty
import signal
import subprocess
import uuid

import pytest

from support.cli import STORYLOG_BINARY
from support.streaming import read_record, stream_command


@pytest.fixture
def chronicle(shared_cluster):
    """A chronicle with the payloads 1 and 3 in story a, and 2 in story b."""
    name = str(uuid.uuid4())
    for payload, story, kind in [(1, "a", "launch"), (2, "b", "[x,y]"), (3, "a", "crash")]:
        shared_cluster.run_client_command("append", f"{name}/{story}", "--kind", kind, f"--run-id=r{payload}", payload)
    return name


def replay_payloads(cluster, *arguments):
    *events, verdict = cluster.run_client_command("replay", *arguments).records
    assert (verdict["verdict"], verdict["complete_through"], verdict["closes_at"]) == ("complete", verdict["end"], None)
    return "".join(event["payload"] for event in events)


def test_replay_merges_and_filters(shared_cluster, chronicle):
    assert replay_payloads(shared_cluster, f"{chronicle}/a") == "13"
    assert replay_payloads(shared_cluster, f"{chronicle}/b", f"{chronicle}/a") == "123"
    assert replay_payloads(shared_cluster, "--kind", "crash", "--kind", "[x,y]", chronicle) == "23"
    assert replay_payloads(shared_cluster, chronicle, "--kind=crash", "--run-id=r1") == ""


def test_ranges_are_half_open(shared_cluster, chronicle):
    _, second, third, _ = shared_cluster.run_client_command("replay", chronicle).records
    assert (
        replay_payloads(shared_cluster, chronicle, "--start", second["timestamp"], "--end", third["timestamp"]) == "2"
    )


def test_open_range_is_incomplete_with_provisional_events(shared_cluster, chronicle):
    story = f"{chronicle}/open"
    shared_cluster.run_client_command("story", "create", story, "--acceptance-window=1m")
    shared_cluster.run_client_command("append", story, "a")
    event, verdict = shared_cluster.run_client_command("replay", story, "--wait=0s", expected_status=3).records
    assert event["provisional"] is True
    assert verdict["verdict"] == "incomplete"
    assert verdict["complete_through"] <= event["timestamp"] < verdict["end"] < verdict["closes_at"]


@pytest.mark.parametrize(
    ("command", "options", "exit_status", "error"),
    [
        ("replay", ["missing/story"], 1, "NOT_FOUND"),
        ("follow", ["missing"], 1, "NOT_FOUND"),
        ("replay", ["--start=2", "--end=1"], 1, "INVALID_ARGUMENT"),
        ("replay", ["--start=yesterday"], 2, "INVALID_ARGUMENT"),
        ("replay", ["--tier=tape"], 2, "INVALID_ARGUMENT"),
        ("follow", ["--cursor=0123456789"], 1, "INVALID_ARGUMENT"),
        ("follow", ["--cursor=01", "--start=now"], 2, "INVALID_ARGUMENT"),
    ],
)
def test_errors_are_json_lines(shared_cluster, chronicle, command, options, exit_status, error):
    result = shared_cluster.run_client_command(command, chronicle, *options, expected_status=exit_status)
    assert result.record["error"] == error


def test_terminal_output_escapes_control_characters(shared_cluster, chronicle):
    shared_cluster.run_client_command("append", f"{chronicle}/a", "--kind=\x07", "\x1b[2J\nx")
    controller, terminal = pty.openpty()
    with os.fdopen(controller) as screen, os.fdopen(terminal) as output:
        command = [STORYLOG_BINARY, "replay", chronicle, "--kind=\x07", "--endpoint", shared_cluster.endpoint]
        subprocess.run(command, stdout=output, check=True, timeout=120)
        assert screen.readline().endswith("kind=\\u0007  \\u001b[2J\\nx\n")
        assert screen.readline().startswith("complete: ")


def test_interrupted_follow_resumes_at_its_last_cursor(shared_cluster, chronicle):
    with stream_command(shared_cluster, "follow", chronicle) as process:
        assert [read_record(process, "payload")["payload"] for _ in range(3)] == ["1", "2", "3"]
        process.send_signal(signal.SIGINT)
        cursor = read_record(process, "cursor")["cursor"]
        assert process.wait() == -signal.SIGINT
    shared_cluster.run_client_command("append", f"{chronicle}/new", "4")
    with stream_command(shared_cluster, "follow", chronicle, "--cursor", cursor) as process:
        assert read_record(process, "payload")["payload"] == "4"


def test_interrupted_follow_ends_with_a_mark_for_a_consumer_that_reads_only_later(shared_cluster, chronicle):
    shared_cluster.append_events(f"{chronicle}/large", [{"payload": index} for index in range(3000)])
    with stream_command(shared_cluster, "follow", f"{chronicle}/large") as process:
        read_record(process, "payload")
        process.send_signal(signal.SIGINT)
        assert process.wait() == -signal.SIGINT
        assert "cursor" in json.loads(process.stdout.read().splitlines()[-1])


def test_follow_ends_silently_when_its_output_is_closed(shared_cluster, chronicle):
    with stream_command(shared_cluster, "follow", chronicle, "--start=now") as process:
        read_record(process, "complete_through")
        process.stdout.close()
        assert (process.wait(), process.stderr.read()) == (-signal.SIGPIPE, b"")


def test_wide_follow_misses_nothing_across_a_reshard_and_a_failover(cluster):
    stories = [f"wide/{index}" for index in range(24)]
    for story in stories:
        cluster.run_client_command("story", "create", story)
    with stream_command(cluster, "follow", "wide") as process:

        def append_and_follow():
            for story in stories:
                acknowledgement = cluster.run_client_command("append", story, "a").record
                assert read_record(process, "payload")["operation_id"] == acknowledgement["operation_id"]

        append_and_follow()
        cluster.run_client_command("story", "reshard", stories[0], "--shards=4")
        append_and_follow()
        cluster.kill_node("keeper-0")
        append_and_follow()
