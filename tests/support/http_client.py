"""A client for a node's HTTP port."""

import contextlib
import http.client
import json
import socket
import ssl
from dataclasses import dataclass


@dataclass
class Response:
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    @property
    def records(self):
        return [json.loads(line) for line in self.body.splitlines()]

    @property
    def record(self):
        return json.loads(self.body)


class HttpClient:
    def __init__(self, cluster, node_name="coordinator-0", ca_file=None, token=None):
        self.host, port = cluster.get_node(node_name)["address"].split(":")
        self.port = int(port) + 1
        self.url = f"{'https' if ca_file else 'http'}://{self.host}:{self.port}"
        self.tls_context = ssl.create_default_context(cafile=ca_file) if ca_file else None
        self.headers = {"Authorization": f"Bearer {token}"} if token else {}

    def open_socket(self):
        return socket.create_connection((self.host, self.port), timeout=60)

    @contextlib.contextmanager
    def open_response(self, path, body=None, headers=None, method=None):
        """Yields the unread response. The method is POST if there is a body; a dict is sent as JSON."""
        if self.tls_context:
            connection = http.client.HTTPSConnection(self.host, self.port, timeout=120, context=self.tls_context)
        else:
            connection = http.client.HTTPConnection(self.host, self.port, timeout=120)
        with contextlib.closing(connection):
            content = json.dumps(body) if isinstance(body, dict) else body
            method = method or ("GET" if body is None else "POST")
            connection.request(method, path, content, self.headers | (headers or {}))
            yield connection.getresponse()

    def send_request(self, path, body=None, expected_status=200, **options):
        with self.open_response(path, body, **options) as stream:
            response = Response(stream.status, stream.headers, stream.read())
        assert expected_status in (None, response.status), f"{path}: {response.status} {response.body[:1000]}"
        return response


def make_story_url(chronicle, resource="events", story="story"):
    return f"/v1/chronicles/{chronicle}/stories/{story}/{resource}"


def encode_lines(events):
    return "".join(json.dumps(event) + "\n" for event in events).encode()


def parse_server_sent_events(stream):
    """Yields each message as a dict of its fields, with the data decoded."""
    message = {}
    for line in stream:
        if line == b"\n":
            if "data" in message:
                yield {"event": "message"} | message | {"data": json.loads(message["data"])}
            message = {}
        else:
            name, value = line.decode().removesuffix("\n").split(": ", 1)
            message[name] = value
