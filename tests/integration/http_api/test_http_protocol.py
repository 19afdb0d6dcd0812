import contextlib

import pytest
import yaml

from support.cli import REPOSITORY_ROOT
from support.http_client import HttpClient, encode_lines, make_story_url
from support.waiting import wait_until

MISSING_STORY_URL = make_story_url("http-missing")


def test_openapi_file_lists_exactly_the_routes(api):
    document = yaml.safe_load((REPOSITORY_ROOT / "docs/user/openapi.yaml").read_text())

    def list_query_parameters(operation):
        keys = [reference["$ref"].split("/")[-1] for reference in operation.get("parameters", [])]
        parameters = [document["components"]["parameters"][key] for key in keys]
        return [parameter["name"] for parameter in parameters if parameter["in"] == "query"]

    documented_routes = {
        (method.upper(), path): list_query_parameters(operation)
        for path, operations in document["paths"].items()
        for method, operation in operations.items()
        if method != "parameters"
    }
    routes = api.send_request("/v1").record["routes"]
    assert documented_routes == {(route["method"], route["path"]): route["parameters"] for route in routes}


@pytest.mark.parametrize(
    ("path", "expected_status", "expected_text"),
    [
        (MISSING_STORY_URL, 404, "http-missing/story"),
        (make_story_url("http-missing", "follow"), 404, "http-missing/story"),
        (make_story_url("http-missing", "follow?cursor=x"), 400, "cursor"),
        (make_story_url("http-missing", "claims/renew"), 405, "takes POST"),
        (MISSING_STORY_URL + "?kinds=a", 400, 'unknown parameter "kinds"'),
        (MISSING_STORY_URL + "?wait=5", 400, "parameter wait"),
        (MISSING_STORY_URL + "?tier=disk", 400, "parameter tier"),
        (MISSING_STORY_URL + "?end=now&end=now", 400, "more than once"),
        (make_story_url("a%2Fb"), 400, "chronicle"),
        (make_story_url("%ff"), 400, "chronicle"),
        (make_story_url("100%"), 400, "percent-encoding"),
        ("/%ff", 404, "no route"),
    ],
)
def test_error_names_its_cause(api, path, expected_status, expected_text):
    assert expected_text in api.send_request(path, expected_status=expected_status).record["message"]


@pytest.mark.parametrize(
    "header",
    [
        b"no colon\r\n",
        b"Content-Length: -1\r\n",
        b"Content-Length: 1\r\nContent-Length: 2\r\n",
        b"Content-Length: 1\r\nTransfer-Encoding: chunked\r\n",
        b"Transfer-Encoding: gzip\r\n",
        pytest.param(b"Name: value\r\n" * 10_000, id="many-fields"),
        pytest.param(b"Name: " + b"x" * 1_000_000 + b"\r\n", id="long-field"),
    ],
)
def test_malformed_header_is_refused(api, header):
    with api.open_socket() as connection:
        connection.sendall(b"GET /healthz HTTP/1.1\r\n" + header + b"\r\n")
        assert connection.recv(4096).startswith(b"HTTP/1.1 400")


def test_pipelined_requests_are_answered_in_order(api):
    url = make_story_url("http-pipeline")
    append = f'POST {url} HTTP/1.1\r\nContent-Length: 13\r\n\r\n{{"payload":1}}'
    with api.open_socket() as connection, connection.makefile("rb") as stream:
        connection.sendall((append * 3 + "GET /healthz HTTP/1.1\r\n\r\n" + f"GET {url} HTTP/1.0\r\n\r\n").encode())
        responses = stream.read().split(b"HTTP/1.1 200 OK")[1:]
    assert [response.count(b'"operation_id"') for response in responses] == [1, 1, 1, 0, 3]
    assert responses[-1].splitlines()[-1].startswith(b'{"verdict":"complete"')


def test_new_connection_replaces_the_oldest_idle_one(start_cluster):
    api = HttpClient(start_cluster(mergers=0, settings={"http.max_connections": 10}))
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(api.open_socket()) for _ in range(200)]
        for path in ("/healthz", "/metrics", "/v1"):
            assert api.send_request(path).status == 200
        assert connections[0].recv(1) == b""


def test_idle_and_stalled_clients_lose_their_connection(start_cluster):
    api = HttpClient(start_cluster(mergers=0, settings={"http.max_connections": 1, "http.idle_timeout": "5s"}))
    url = make_story_url("stalled")
    api.send_request(url + "?timeout=2m", encode_lines([{"payload": "x" * 2**19}] * 60))

    def get_route_list_status():
        return api.send_request("/v1", expected_status=None).status

    with api.open_socket() as connection:
        connection.sendall(b"GET /healthz HTTP/1.1\r\n")
        assert get_route_list_status() == 429
        assert api.send_request("/healthz").status == api.send_request("/metrics").status == 200
        assert connection.recv(1) == b""
    with api.open_response(url) as unread_response:
        assert unread_response.status == 200
        wait_until(lambda: get_route_list_status() == 200)
