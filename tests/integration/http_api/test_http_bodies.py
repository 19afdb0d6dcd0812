"""JSON arrays and gzip, as log shippers send them."""

import gzip
import json
import uuid

import pytest

from support.http_client import encode_lines, make_story_url

GZIP_HEADERS = {"Content-Encoding": "gzip", "Content-Type": "application/json"}


@pytest.fixture
def url():
    return make_story_url(uuid.uuid4())


def encode_array(events):
    return json.dumps(events, indent=1).encode()


@pytest.mark.parametrize("event_count", [1, 10000])
@pytest.mark.parametrize("encode_events", [encode_array, encode_lines])
@pytest.mark.parametrize("transfer", ["plain", "gzip", "chunked gzip members"])
def test_stores_every_event_in_order(api, url, event_count, encode_events, transfer):
    payloads = [f'{index}"],' + "x" * 1000 for index in range(event_count)]
    body = encode_events([{"payload": payload} for payload in payloads])
    if transfer == "gzip":
        body = gzip.compress(body)
    elif transfer != "plain":
        body = iter([gzip.compress(body[:500]), gzip.compress(body[500:])])

    assert len(api.send_request(url, body, headers={} if transfer == "plain" else GZIP_HEADERS).records) == event_count
    assert [event["payload"] for event in api.send_request(url).records[:-1]] == payloads


def test_damaged_gzip_body_stores_nothing(api, url):
    body = gzip.compress(encode_lines([{"payload": "a"}, {"payload": "b"}]))
    for damaged_body in (body[:-4], body[:-8] + bytes(8), b'{"payload": "a"}'):
        assert "gzip" in api.send_request(url, damaged_body, 400, headers=GZIP_HEADERS).record["message"]
    assert "use gzip" in api.send_request(url, body, 400, headers={"Content-Encoding": "br"}).record["message"]
    api.send_request(url, expected_status=404)


def test_invalid_element_fails_alone(api, url):
    results = api.send_request(url, b'[{"payload": "a"}, 7, {"payload": "b"}]', 207).records
    assert [result.get("line") for result in results] == [None, 2, None]
