import contextlib
import http.client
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
