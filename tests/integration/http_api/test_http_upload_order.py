"""An upload with operation ids stores no event after an earlier one that has timed out."""

import contextlib
import itertools
import json
import signal
import time

from support.http_client import HttpClient, encode_lines, make_story_url


@contextlib.contextmanager
def pause_keepers(cluster):
    names = [keeper["name"] for keeper in cluster.list_nodes("keeper")]
    for name in names:
        cluster.signal_node(name, signal.SIGSTOP)
    try:
        yield
    finally:
        for name in names:
            cluster.signal_node(name, signal.SIGCONT)


def make_event(step, payload=""):
    return {"operation_id": str(step), "run_id": "run", "payload": payload}


def list_steps(cluster):
    return [int(event["operation_id"]) for event in cluster.replay_events("lab/story")]


def test_live_stream_stores_its_failed_events_before_the_later_ones(cluster):
    api = HttpClient(cluster)
    api.send_request(make_story_url("lab", "events?timeout=60s"), make_event(0))
    steps = itertools.count(1)
    with api.open_socket() as connection, connection.makefile("rb") as response:
        url = make_story_url("lab", "events?timeout=2s")
        connection.sendall(f"POST {url} HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n".encode())

        def append_next_event():
            chunk = encode_lines([make_event(next(steps))])
            connection.sendall(b"%x\r\n%b\r\n" % (len(chunk), chunk))
            return json.loads(next(line for line in response if line.startswith(b"{")))

        with pause_keepers(cluster):
            assert [append_next_event()["error"] for _ in range(2)] == ["OUTCOME_UNKNOWN"] * 2
        assert any("error" not in append_next_event() for _ in range(30))
    assert list_steps(cluster) == list(range(next(steps)))


def test_upload_ends_once_too_many_events_have_timed_out_and_can_be_repeated(cluster):
    api = HttpClient(cluster)
    api.send_request(make_story_url("lab", "events?timeout=60s"), make_event(0))
    event_count = 400
    body = encode_lines(make_event(step, "x" * 100_000) for step in range(1, event_count))
    with pause_keepers(cluster):
        results = api.send_request(make_story_url("lab", "events?timeout=500ms"), body, 504).records
    assert "the rest of the body was ignored" in results[-1]["message"]
    api.send_request(make_story_url("lab", "events?timeout=2m"), body)
    assert list_steps(cluster) == list(range(event_count))


def test_repeated_otlp_export_keeps_its_order_under_a_rate_quota(cluster):
    api = HttpClient(cluster)
    api.send_request(make_story_url("lab", "events?timeout=60s"), make_event(0))
    event_count = 400
    records = [
        {
            "body": {"stringValue": "x" * 100_000},
            "attributes": [{"key": "log.record.uid", "value": {"stringValue": str(step)}}],
        }
        for step in range(1, event_count)
    ]
    body = {"resourceLogs": [{"scopeLogs": [{"logRecords": records}]}]}

    def send_export(timeout):
        url = f"/v1/logs?story=lab/story&timeout={timeout}"
        return api.send_request(url, body, None, headers={"Content-Type": "application/json"}).status

    cluster.run_client_command("chronicle", "set-quota", "lab", "--events-per-second", "40")
    time.sleep(2)  # The keepers receive their shares.
    assert send_export("2s") in (200, 503)
    assert send_export("2m") == 200
    assert list_steps(cluster) == list(range(event_count))


def test_supplied_timestamp_does_not_wait_for_the_result_of_an_earlier_event(cluster):
    api = HttpClient(cluster)
    cluster.run_client_command("story", "create", "lab/story", "--acceptance-window=1m")
    api.send_request(make_story_url("lab", "events?timeout=60s"), make_event(0))

    def generate_body():
        for step in (1, 2):
            yield encode_lines([make_event(step) | {"timestamp": time.time_ns()}])
            time.sleep(1)

    with pause_keepers(cluster):
        results = api.send_request(make_story_url("lab", "events?timeout=3s"), generate_body(), 504).records
    assert len(results) == 2 and not any("an earlier one timed out" in result["message"] for result in results)
