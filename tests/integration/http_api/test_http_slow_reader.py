import contextlib
import http.client
import json
import time

from support.http_client import HttpClient, encode_lines, make_story_url


def test_a_slow_reader_keeps_its_connection(start_cluster):
    event_count = 20_000
    api = HttpClient(start_cluster(mergers=0, settings={"http.idle_timeout": "5s"}))
    url = make_story_url("slow")
    for _ in range(event_count // 1000):
        api.send_request(url + "?timeout=2m", encode_lines([{"payload": "x" * 1000}] * 1000))

    line_count = 0
    with api.open_response(url) as response:
        assert response.status == 200
        with contextlib.suppress(ConnectionError, http.client.IncompleteRead):
            for line_count, _ in enumerate(response, 1):
                if line_count < 600:
                    time.sleep(0.03)  # About 200 KB per http.idle_timeout.

    assert line_count == event_count + 1


def test_reads_beyond_the_response_budget_wait_and_finish(start_cluster):
    api = HttpClient(start_cluster(mergers=0))
    url = make_story_url("fleet")
    api.send_request(url, {"payload": "x" * 300_000})
    # Each read reserves memory until its range has closed, and the chronicle's share suffices for 512.
    request = f"GET {url}?last=1&end=now%2B2s&wait=1m&timeout=1m HTTP/1.1\r\n\r\n".encode()
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(api.open_socket()) for _ in range(700)]
        for connection in connections:
            connection.sendall(request)
        for connection in connections:
            response = stack.enter_context(http.client.HTTPResponse(connection))
            response.begin()
            event, verdict = map(json.loads, response)
            assert (len(event["payload"]), verdict["verdict"]) == (300_000, "complete")
