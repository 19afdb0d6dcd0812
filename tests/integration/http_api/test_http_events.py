import concurrent.futures
import http.client
import itertools
import json
import subprocess
from urllib.parse import quote

import pytest

from support.http_client import HttpClient, encode_lines, make_story_url, parse_server_sent_events
from support.waiting import wait_until


def replay_payloads(api, url):
    *events, verdict = api.send_request(url).records
    assert verdict["verdict"] == "complete"
    return [event["payload"] for event in events]


def test_curl_appends_and_the_replay_equals_that_of_the_command_line(api, shared_cluster):
    url = make_story_url("http-curl", story=quote("größe 1+?%"))
    body = '{"kind": "probe",\n "payload": {"loss": 0.10}}'
    output = subprocess.check_output(["curl", "-sSf", "--noproxy", "*", "-d", body, api.url + url])

    event, verdict = api.send_request(url).records
    assert verdict["verdict"] == "complete"
    assert (event["timestamp"], event["payload"]) == (json.loads(output)["timestamp"], '{"loss": 0.10}')
    assert event == shared_cluster.run_client_command("replay", "http-curl/größe 1+?%").records[0]


def test_status_reflects_the_result_of_an_append(api):
    url = make_story_url("http-status")
    original = api.send_request(url, {"payload": "a", "operation_id": "id"}).record
    assert api.send_request(url, {"payload": "a", "operation_id": "id"}).record == original | {"duplicate": True}
    conflict = api.send_request(url, {"payload": "b", "operation_id": "id"}, 409).record
    assert (conflict["error"], conflict["timestamp"]) == ("OPERATION_ID_CONFLICT", original["timestamp"])
    assert api.send_request(url, {"payload": "c", "timestamp": 1}, 422).record["error"] == "OUTSIDE_ACCEPTANCE_WINDOW"
    assert "colour" in api.send_request(url, b'{\n"payload": 1,\n"colour": 2\n}', 400).record["message"]
    for body in (b"", {"payload": "x" * (2**20 + 1)}, {"payload": "x" * 2**23}):
        assert api.send_request(url, body, 400).record["error"] == "INVALID_ARGUMENT"
    assert replay_payloads(api, url) == ["a"]


def test_utf16_body_is_stored_as_utf8(api):
    url = make_story_url("http-utf16")
    api.send_request(url, '{"payload": "é"}\r\n{"payload": 2}'.encode("utf-16"))
    assert replay_payloads(api, url) == ["é", "2"]


def test_invalid_line_fails_alone(api):
    url = make_story_url("http-lines")
    results = api.send_request(url, b'\xef\xbb\xbf{"payload": 1}\r\n\r\n\xff\r\n{"payload": 2}', 207).records
    assert [result.get("line") for result in results] == [None, 3, None]
    assert replay_payloads(api, url) == ["1", "2"]


def test_client_may_send_a_large_body_before_it_reads(api):
    url = make_story_url("http-large")
    payloads = [f"{index:040}" for index in range(200_000)]
    response = api.send_request(url + "?timeout=2m", encode_lines({"payload": payload} for payload in payloads))
    assert response.headers["Transfer-Encoding"] == "chunked"
    assert [result["duplicate"] for result in response.records] == [False] * len(payloads)
    assert replay_payloads(api, url) == payloads


def test_unfinished_chunked_body_is_acknowledged(api):
    with api.open_socket() as connection, connection.makefile("rb") as stream:
        request_line = f"POST {make_story_url('http-chunked')} HTTP/1.1\r\n".encode()
        connection.sendall(request_line + b"Transfer-Encoding: chunked\r\nExpect: 100-continue\r\n\r\n")
        assert stream.readline() == b"HTTP/1.1 100 Continue\r\n"
        connection.sendall(b'5\r\n{"pay\r\n9\r\nload":1}\n\r\n')
        assert json.loads(next(line for line in stream if line.startswith(b"{")))["duplicate"] is False


def test_failure_after_a_streamed_success_fails_the_transfer(api):
    with api.open_socket() as connection, connection.makefile("rb") as stream:
        request_line = f"POST {make_story_url('http-late-failure')} HTTP/1.1\r\n".encode()
        connection.sendall(
            request_line + b'Transfer-Encoding: chunked\r\nConnection: close\r\n\r\ne\r\n{"payload":1}\n\r\n'
        )
        assert stream.readline() == b"HTTP/1.1 200 OK\r\n"
        connection.sendall(b"3\r\n{}\n\r\n0\r\n\r\n")
        remainder = stream.read()
    assert b'"line":2' in remainder
    assert not remainder.endswith(b"\r\n0\r\n\r\n")


def test_malformed_chunk_after_an_event_is_not_reported_as_a_refusal(api):
    with api.open_socket() as connection:
        request_line = f"POST {make_story_url('http-bad-chunk')} HTTP/1.1\r\n".encode()
        connection.sendall(request_line + b'Transfer-Encoding: chunked\r\n\r\ne\r\n{"payload":1}\n\r\n')
        wait_until(lambda: len(api.send_request(make_story_url("http-bad-chunk"), expected_status=None).records) == 2)
        connection.sendall(b"xyz\r\n")
        assert connection.recv(4096).startswith((b"HTTP/1.1 504", b"HTTP/1.1 200"))


def test_large_body_without_a_valid_event_is_refused_early(api):
    *errors, summary = api.send_request(make_story_url("http-invalid"), b"x\n" * 2_000_000, 400).records
    assert len(errors) < 500_000
    assert f"the first {len(errors)} events failed" in summary["message"]


def test_replay_filters_and_merges_stories(api):
    for story, kind, run_id in (("a", "probe", "1"), ("b", "crash", "1"), ("a", "launch", "2")):
        api.send_request(make_story_url("http-filter", story=story), {"payload": kind, "kind": kind, "run_id": run_id})
    url = "/v1/chronicles/http-filter/events"
    assert replay_payloads(api, url + "?start=2020-01-01T00:00:00+01:00") == ["probe", "crash", "launch"]
    assert replay_payloads(api, url + "?kind=launch&kind=crash") == ["crash", "launch"]
    assert replay_payloads(api, url + "?run_id=2") == ["launch"]
    assert api.send_request(url + "?end=now+1h&wait=0s").records[-1]["verdict"] == "incomplete"


def test_replay_that_fails_midway_has_no_verdict_and_no_last_chunk(start_cluster):
    cluster = start_cluster(mergers=0)
    api, url = HttpClient(cluster), make_story_url("cut")
    api.send_request(url + "?timeout=2m", encode_lines([{"payload": "x" * 2**19}] * 160))
    with api.open_response(url + "?timeout=3s") as response:
        assert response.status == 200
        for keeper in cluster.list_nodes("keeper"):
            cluster.kill_node(keeper["name"])
        with pytest.raises(http.client.IncompleteRead) as failure:
            response.read()
    *events, last_line = failure.value.partial.splitlines()
    assert len(events) < 160, "the server must not read ahead of a slow client"
    assert json.loads(last_line)["error"] == "UNAVAILABLE"


def test_follow_from_now_has_an_id_before_its_start_is_final(api, shared_cluster):
    shared_cluster.run_client_command("story", "create", "http-start-id/story", "--acceptance-window=1h")
    with api.open_response(make_story_url("http-start-id", "follow?start=now")) as stream:
        assert stream.readline() == b": start\n"
        start_id = stream.readline().decode().removeprefix("id: ").strip()
    api.send_request(make_story_url("http-start-id", story="fast"), {"payload": "missed"})
    url = make_story_url("http-start-id", "follow?start=now", "fast")
    with api.open_response(url, headers={"Last-Event-ID": start_id}) as stream:
        event = next(message for message in parse_server_sent_events(stream) if message["event"] == "message")
    assert event["data"]["payload"] == "missed"


def test_follow_resumes_after_the_last_event_id(api):
    url = make_story_url("http-follow")
    api.send_request(url, encode_lines({"payload": f"line\n{index}"} for index in range(3)))
    follow_url = make_story_url("http-follow", "follow?start=now-1h")
    with api.open_response(follow_url) as stream:
        assert stream.headers["Content-Type"] == "text/event-stream"
        first_event = next(message for message in parse_server_sent_events(stream) if message["event"] == "message")

    with api.open_response(follow_url, headers={"Last-Event-ID": first_event["id"]}) as stream:
        acknowledgement = api.send_request(url, {"payload": "live"}).record
        messages = parse_server_sent_events(stream)
        payloads = (message["data"]["payload"] for message in messages if message["event"] == "message")
        assert list(itertools.islice(payloads, 3)) == ["line\n1", "line\n2", "live"]
        mark = next(messages)
    assert mark["event"] == "progress"
    assert mark["data"]["complete_through"] > acknowledgement["timestamp"]


def test_one_concurrent_claim_wins(api):
    def send_claim(owner):
        return api.send_request(make_story_url("http-claim", "claims"), {"operation_id": "id", "owner": owner}, None)

    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        responses = list(executor.map(send_claim, "abcd"))
    assert (
        sorted((response.status, response.record["won"]) for response in responses)
        == [(200, True)] + [(409, False)] * 3
    )
    assert len({response.record["owner"] for response in responses}) == 1
    assert send_claim(7).status == 400


def test_large_listing_of_claims_is_streamed_with_its_verdict_last(api):
    url = make_story_url("http-claim-list", "claims")
    claims = [{"operation_id": f"trial-{index:03}", "owner": "a", "payload": f"{index:1000}"} for index in range(600)]
    with concurrent.futures.ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda claim: api.send_request(url, claim), claims))
    for query, expected_claims in [("", claims), ("?limit=300", claims[:300]), ("?state=finished", [])]:
        listing = api.send_request(url + query).record
        assert list(listing) == ["items", "complete", "complete_through"]
        assert [{name: item[name] for name in claims[0]} for item in listing["items"]] == expected_claims
        assert listing["complete"] == ("limit" not in query)


def test_lists_and_describes_stories(api):
    api.send_request(make_story_url("http-list"), {"payload": ""})
    assert {"chronicle": "http-list", "story_count": 1} in api.send_request("/v1/chronicles").record["items"]
    page = api.send_request("/v1/chronicles/http-list/stories").record
    assert ([story["story"] for story in page["items"]], page["next_page_token"]) == (["http-list/story"], None)
    assert api.send_request("/v1/chronicles/http-list/stories/story").record["shards"][0]["leader"].startswith("keeper")


def test_input_that_would_be_misread_is_refused(api):
    url = make_story_url("http-misread")
    api.send_request(url, {"payload": "a"})
    for response, expected_message in [
        (api.send_request(url + "?end=1799400000", expected_status=400), "Unix seconds"),
        (api.send_request(url, {"payload": "b", "timestamp": 1799400000000}, 400), "Unix milliseconds"),
        (api.send_request(url, {"run_id": "run-42"}, 400, method="GET"), "takes no body"),
        (api.send_request(url + "?run_ids=run-42", expected_status=400), "unknown parameter"),
        (api.send_request(url, {"payload": "b", "operationId": "b"}, 400), "unknown field"),
        (
            api.send_request(
                make_story_url("http-misread", "claims"), '{"operation_id": "a", "owner": "a", "owner": "b"}', 400
            ),
            "appears twice",
        ),
    ]:
        assert expected_message in response.record["message"]
    assert replay_payloads(api, url + "?start=0") == ["a"]
