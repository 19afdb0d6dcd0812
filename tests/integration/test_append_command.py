import json
import os
import signal
import subprocess
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cli import STORYLOG_BINARY
from support.http_client import HttpClient, make_story_url
from support.streaming import read_record, stream_command
from support.waiting import wait_until


@pytest.fixture
def story():
    return f"{uuid.uuid4()}/story"


def replay_events(cluster, story):
    return cluster.run_client_command("replay", story).records[:-1]


def test_retry_gets_the_original_timestamp_and_other_content_conflicts(shared_cluster, story):
    arguments = ["append", story, "--operation-id", "launch-1"]
    original = shared_cluster.run_client_command(*arguments, "a").record
    assert original == {"timestamp": original["timestamp"], "operation_id": "launch-1", "duplicate": False}
    assert shared_cluster.run_client_command(*arguments, "a").record == {**original, "duplicate": True}
    conflict = shared_cluster.run_client_command(*arguments, "b", expected_status=4).record
    assert (conflict["error"], conflict["timestamp"]) == ("OPERATION_ID_CONFLICT", original["timestamp"])


@pytest.mark.parametrize("timestamp", ["now-1h", "now+1h", "2020-01-01T00:00:00+02:00"])
def test_timestamp_outside_the_window_is_refused(shared_cluster, story, timestamp):
    result = shared_cluster.run_client_command("append", story, "--timestamp", timestamp, "a", expected_status=4)
    assert result.record["error"] == "OUTSIDE_ACCEPTANCE_WINDOW"
    assert replay_events(shared_cluster, story) == []


@pytest.mark.parametrize("payload", ["", "[1, 2]", "[]", "{}", '"quoted"', "--flag", " é\n"])
def test_payload_argument_is_stored_exactly(shared_cluster, story, payload):
    shared_cluster.run_client_command("append", story, "--", payload)
    assert [event["payload"] for event in replay_events(shared_cluster, story)] == [payload]


@pytest.mark.parametrize("arguments", [[], ["a", "--file=-"], ["--file=-", "--operation-id=x"], ["a", "--timestamp=x"]])
def test_contradictory_arguments_are_usage_errors(shared_cluster, story, arguments):
    result = shared_cluster.run_client_command("append", story, *arguments, expected_status=2)
    assert result.record["error"] == "INVALID_ARGUMENT"


def test_bad_lines_get_their_line_numbers_and_lose_no_other_line(shared_cluster, story):
    lines = [
        b'\xef\xbb\xbf{"payload": {"loss": 0.10, "step": 12345678901234567890123}}',
        b"",
        b'{"payload": "a", "runid": "r"}',
        b"not JSON",
        b"x" * 20_000_000,
        json.dumps({"payload": "x" * (2**20 + 1)}).encode(),
        b'{"payload_base64": "/wA=", "kind": "own"}',
    ]
    results = shared_cluster.run_client_command(
        "append", story, "--file=-", "--kind=default", stdin=b"\r\n".join(lines), expected_status=1
    ).records
    assert [result.get("line") for result in results] == [None, 3, 4, 5, 6, None]
    first, last = replay_events(shared_cluster, story)
    assert (first["kind"], first["payload"]) == ("default", '{"loss": 0.10, "step": 12345678901234567890123}')
    assert (last["kind"], last["payload_base64"]) == ("own", "/wA=")


@pytest.mark.parametrize("encoding", ["utf-16-le", "utf-16-be"])
def test_utf16_input_is_stored_as_utf8(shared_cluster, story, encoding):
    text = '\ufeff{"payload": "größe 😀"}\r\n\r\n{"payload": "\u0a0a"}'
    shared_cluster.run_client_command("append", story, "--file=-", stdin=text.encode(encoding))
    assert [event["payload"] for event in replay_events(shared_cluster, story)] == ["größe 😀", "\u0a0a"]


def test_file_keeps_its_order_in_results_and_story(shared_cluster, story, tmp_path):
    identifiers = [str(index) for index in range(70_000)]
    path = tmp_path / "events.jsonl"
    path.write_text("\n".join(json.dumps({"operation_id": name, "payload": name}) for name in identifiers))
    results = shared_cluster.run_client_command("append", story, "--file", path, "--timeout=2m").records
    assert [result["operation_id"] for result in results] == identifiers
    assert [event["payload"] for event in replay_events(shared_cluster, story)] == identifiers


def test_missing_file_is_named(shared_cluster, story, tmp_path):
    result = shared_cluster.run_client_command("append", story, "--file", tmp_path / "absent", expected_status=1)
    assert "absent: No such file" in result.record["message"]


def test_closed_standard_input_is_empty(shared_cluster, story):
    command = [STORYLOG_BINARY, "append", story, "--file=-", f"--endpoint={shared_cluster.endpoint}"]
    assert subprocess.check_output(["sh", "-c", 'exec "$@" <&-', "sh", *command], timeout=120) == b""


def test_results_arrive_before_the_input_ends(shared_cluster, story):
    with stream_command(shared_cluster, "append", story, "--file", "-") as process:
        for name in "ab":
            process.stdin.write(json.dumps({"operation_id": name, "payload": 1}).encode() + b"\n")
            process.stdin.flush()
            assert read_record(process, "duplicate")["operation_id"] == name
        process.send_signal(signal.SIGINT)
        assert process.wait() == -signal.SIGINT


def test_exactly_one_claim_wins(shared_cluster, story):
    def run_claim(owner):
        return shared_cluster.run_client_command("claim", story, "launch/9", "--owner", owner, expected_status=None)

    with ThreadPoolExecutor(6) as executor:
        results = dict(zip("abcdef", executor.map(run_claim, "abcdef"), strict=True))
    (winner,) = [owner for owner, result in results.items() if result.record["won"]]
    for owner, result in results.items():
        assert (result.record["owner"], result.exit_status) == (winner, 0 if owner == winner else 4)


def test_only_a_lost_claim_has_exit_status_4(shared_cluster, story):
    shared_cluster.run_client_command("append", story, "--operation-id=launch", "not a claim")
    result = shared_cluster.run_client_command("claim", story, "launch", "--owner=a", expected_status=1)
    assert result.record["error"] == "OPERATION_ID_CONFLICT"


def test_claim_that_runs_out_of_time_is_not_lost(shared_cluster, story):
    shared_cluster.run_client_command("append", story, "a")
    url = make_story_url(story.split("/")[0], "claims")
    api = HttpClient(shared_cluster)
    api.send_request(url, {"operation_id": "first", "owner": "a"})
    # The coordinator now knows the story's keeper, so these requests are sent, and arrive after their deadlines.
    for index in range(20):
        claim = {"operation_id": str(index), "owner": "a"}
        assert api.send_request(f"{url}?timeout={10 * (index + 1)}us", claim, None).status in (200, 503, 504)


def test_unix_seconds_are_refused(shared_cluster, story):
    shared_cluster.run_client_command("append", story, "a")
    for command, *arguments in [
        ["append", "b", "--timestamp=1799400000"],
        ["append", "--file=-"],
        ["replay", "--end=1799400000"],
        ["follow", "--start=1799400000"],
    ]:
        line = b'{"payload": "b", "timestamp": 1799400000}'
        error = shared_cluster.run_client_command(command, story, *arguments, stdin=line, expected_status=1).record
        assert error["error"] == "INVALID_ARGUMENT" and "Unix seconds" in error["message"]


def test_termination_gives_every_piped_line_a_result(cluster):
    with stream_command(cluster, "append", "chronicle/story", "--file=-", "--timeout=5m") as process:
        process.stdin.write(b'{"payload": "first"}\n')
        process.stdin.flush()
        read_record(process, "duplicate")
        keepers = cluster.list_nodes("keeper")
        for pid in [keeper["pid"] for keeper in keepers] + [process.pid]:
            os.kill(pid, signal.SIGSTOP)
        try:
            process.stdin.write(b'{"payload": "unread at the signal"}\n' * 100)
            process.stdin.flush()
            process.terminate()
            process.send_signal(signal.SIGCONT)
            errors = [json.loads(line)["error"] for line in process.stdout]
            assert process.wait() == -signal.SIGTERM
        finally:
            for keeper in keepers:
                os.kill(keeper["pid"], signal.SIGCONT)
    # The lines after the first request wait for its reply, so they are never sent.
    sent_count = errors.count("OUTCOME_UNKNOWN")
    assert sent_count > 0 and errors == ["OUTCOME_UNKNOWN"] * sent_count + ["UNAVAILABLE"] * (100 - sent_count)
    assert len(cluster.replay_events("chronicle/story")) <= 1 + sent_count


def write_numbered_lines(path, line_count):
    path.write_text(
        "".join(json.dumps({"payload": index, "operation_id": f"step-{index}"}) + "\n" for index in range(line_count))
    )
    return path


def test_the_lines_of_a_file_after_a_timeout_fail_too(cluster, tmp_path):
    path = write_numbered_lines(tmp_path / "events.jsonl", 70_000)  # More than the command reads ahead.
    cluster.append_events("lab/run", [{"payload": "creates the story"}])
    keeper_names = [keeper["name"] for keeper in cluster.list_nodes("keeper")]
    try:
        for name in keeper_names:
            cluster.signal_node(name, signal.SIGSTOP)
        result = cluster.run_client_command("append", "lab/run", "--file", path, "--timeout=3s", expected_status=None)
    finally:
        for name in keeper_names:
            cluster.signal_node(name, signal.SIGCONT)
    assert result.records[-1]["message"] == "line 70000: the event was not sent, because an earlier one timed out"


@pytest.mark.parametrize("has_operation_ids", [True, False])
def test_a_live_pipe_continues_after_a_timeout(cluster, has_operation_ids):
    with stream_command(cluster, "append", "lab/run", "--file", "-", "--timeout", "5s") as process:

        def append_line():
            line = {"payload": 0} | ({"operation_id": str(uuid.uuid4())} if has_operation_ids else {})
            process.stdin.write(json.dumps(line).encode() + b"\n")
            process.stdin.flush()
            return json.loads(process.stdout.readline())

        assert "timestamp" in append_line()
        cluster.stop_nodes()
        assert "error" in append_line()
        cluster.run_local_command("start")
        wait_until(lambda: "timestamp" in append_line())


@pytest.mark.parametrize("has_spool", [False, True])
def test_a_pipe_stores_its_failed_lines_before_the_later_ones(cluster, tmp_path, has_spool):
    options = ["--spool-directory", tmp_path / "spool", "--max-spool-bytes=1"] * has_spool
    operation_ids = []
    with stream_command(cluster, "append", "lab/run", "--file=-", "--timeout=5s", *options) as process:

        def append_line():
            operation_ids.append(f"step-{len(operation_ids)}")
            process.stdin.write(json.dumps({"payload": 0, "operation_id": operation_ids[-1]}).encode() + b"\n")
            process.stdin.flush()
            return json.loads(process.stdout.readline())

        wait_until(lambda: "timestamp" in append_line())
        cluster.stop_nodes()
        if has_spool:
            assert append_line()["spooled"]
        errors = [append_line().get("error") for _ in range(2)]
        cluster.run_local_command("start")
        wait_until(lambda: "timestamp" in append_line())
        process.stdin.close()
        assert (process.stdout.read(), process.wait()) == (b"", 5)
    assert [event["operation_id"] for event in cluster.replay_events("lab/run", "--wait=1m")] == operation_ids
    assert errors == ["OUTCOME_UNKNOWN"] * 2


def test_a_pipe_stores_no_later_line_once_it_has_dropped_its_failed_ones(cluster):
    def write_lines(process, indexes, payload):
        for index in indexes:
            process.stdin.write(json.dumps({"payload": payload, "operation_id": f"step-{index}"}).encode() + b"\n")
        process.stdin.flush()

    arguments = ["append", "lab/run", "--file=-", "--timeout=5s"]
    with stream_command(cluster, *arguments, timeout_seconds=400) as process, ThreadPoolExecutor() as pool:
        write_lines(process, [0], "")
        assert "error" not in json.loads(process.stdout.readline())
        cluster.stop_nodes()
        writing = pool.submit(write_lines, process, range(1, 281), "x" * 1_000_000)
        assert all("error" in json.loads(process.stdout.readline()) for _ in range(280))
        writing.result()
        cluster.run_local_command("start")
        write_lines(process, [281], "")
        assert "of earlier lines have failed" in json.loads(process.stdout.readline()).get("message", "")
    assert len(cluster.replay_events("lab/run", "--wait=1m")) == 1


def test_the_lines_after_one_that_a_full_spool_has_refused_fail_too(cluster, tmp_path):
    path = write_numbered_lines(tmp_path / "events.jsonl", 3)
    arguments = ["--file", path, "--timeout=1s", "--spool-directory", tmp_path / "spool", "--max-spool-bytes=1"]
    cluster.stop_nodes()
    records = cluster.run_client_command("append", "lab/run", *arguments, expected_status=1).records
    assert records[0]["spooled"] and "max_spool_bytes=1" in records[1]["message"]
    assert "the spool refused an earlier one" in records[2]["message"]


def test_a_spooled_pipe_keeps_reading_under_a_rate_quota(shared_cluster, story, tmp_path):
    line_count = 80_000  # Exceeds the lines that may wait for their results.
    shared_cluster.run_client_command("append", story, "creates the chronicle")
    shared_cluster.run_client_command("chronicle", "set-quota", story.split("/")[0], "--events-per-second=20")
    arguments = ["append", story, "--file=-", "--raw", "--spool-directory", tmp_path / "spool"]
    with stream_command(shared_cluster, *arguments) as process, ThreadPoolExecutor() as executor:
        output = executor.submit(process.stdout.read)
        written = executor.submit(process.stdin.write, b'{"step": 0}\n' * line_count)
        try:
            wait_until(written.done, timeout_seconds=60)
        finally:
            process.kill()
        assert written.exception() is None
        assert b'"error"' not in output.result()
