"""Appends whose body or response is streamed, and the memory that they hold."""

import concurrent.futures
import contextlib
import gzip
import json
import os
import re
import socket
import time
import uuid
from pathlib import Path

import pytest

from support.http_client import HttpClient, encode_lines, make_story_url
from support.waiting import wait_until

EVENT_LINE = b'{"payload":"score=1000"}\n'


@pytest.fixture
def url():
    return make_story_url(uuid.uuid4())


class ChunkedUpload:
    def __init__(self, connection, url, headers):
        self.connection = connection
        self.response = connection.makefile("rb")
        connection.sendall(f"POST {url} HTTP/1.1\r\nTransfer-Encoding: chunked\r\n{headers}\r\n".encode())

    def send_chunk(self, chunk):
        self.connection.sendall(b"%x\r\n%b\r\n" % (len(chunk), chunk))

    def read_status(self):
        return int(self.response.readline().split()[1])

    def read_result(self):
        return json.loads(next(line for line in self.response if line.startswith(b"{")))


@contextlib.contextmanager
def open_upload(api, url, headers=""):
    with api.open_socket() as connection:
        upload = ChunkedUpload(connection, url, headers)
        with upload.response:
            yield upload


def replay_payloads(api, url):
    return [event["payload"] for event in api.send_request(url).records[:-1]]


def make_corrupt_gzip_member(line_count):
    return gzip.compress(EVENT_LINE * line_count, compresslevel=0).replace(b"score=1000", b"score=9000", 1)


def test_corrupt_chunked_gzip_body_stores_nothing(api, url):
    body = iter([make_corrupt_gzip_member(20_000)])
    assert "corrupt" in api.send_request(url, body, 400, headers={"Content-Encoding": "gzip"}).record["message"]
    api.send_request(url, expected_status=404)


@pytest.mark.parametrize("damage", ["corrupt", "truncated"])
def test_long_gzip_member_stores_nothing_before_its_checksum(api, url, damage):
    line_count = 8 * 2**20 // len(EVENT_LINE)
    member = make_corrupt_gzip_member(line_count)
    body = gzip.compress(EVENT_LINE) + (member if damage == "corrupt" else member[:-8])
    *_, error = api.send_request(url, body, 207, headers={"Content-Encoding": "gzip"}).records
    assert damage in error["message"]
    assert replay_payloads(api, url) == ["score=1000"]


def test_long_gzip_members_are_stored_whole(api, url):
    payloads = [os.urandom(100_000).hex() for _ in range(100)]
    members = [encode_lines({"payload": payload} for payload in part) for part in (payloads[:50], payloads[50:])]
    body = b"".join(gzip.compress(member, 1) for member in members) + gzip.compress(EVENT_LINE)
    api.send_request(url + "?timeout=2m", body, headers={"Content-Encoding": "gzip"})
    assert replay_payloads(api, url) == [*payloads, "score=1000"]


def test_gzip_stream_stores_only_members_with_a_correct_checksum(api, url):
    with open_upload(api, url, "Content-Encoding: gzip\r\n") as upload:
        upload.send_chunk(gzip.compress(EVENT_LINE))
        assert upload.read_status() == 200
        assert "timestamp" in upload.read_result()
        upload.send_chunk(make_corrupt_gzip_member(20_000))
        assert "corrupt" in upload.read_result().get("message", "")
    assert replay_payloads(api, url) == ["score=1000"]


def test_stream_without_a_stored_event_has_no_success_status(api, url):
    with open_upload(api, url + "?timeout=1s") as upload:
        upload.send_chunk(b"invalid\n")
        assert upload.read_status() == 504
        assert upload.read_result()["line"] == 1


@pytest.mark.parametrize(
    ("body", "expected_status"),
    [
        (EVENT_LINE, 200),
        (b"[" + EVENT_LINE + b",", 200),
        (b"invalid\n" + EVENT_LINE, 207),
        (b'{"payload":\n' + EVENT_LINE * 2, 207),
    ],
)
def test_stream_of_type_json_is_answered_before_its_end(api, url, body, expected_status):
    with open_upload(api, url, "Content-Type: application/json\r\n") as upload:
        upload.connection.settimeout(30)
        upload.send_chunk(body)
        assert upload.read_status() == expected_status


def test_slow_single_event_may_span_lines(api, url):
    with (
        open_upload(api, url, "Content-Type: application/json\r\n") as upload,
        open_upload(api, make_story_url(uuid.uuid4())) as later_upload,
    ):
        upload.send_chunk(b'{"payload": [\n{"a": NaN},\n{"b": 1}\n')
        later_upload.send_chunk(EVENT_LINE)
        assert later_upload.read_status() == 200  # So the streaming delay has passed.
        upload.send_chunk(b"]}\n")
        upload.send_chunk(b"")
        assert upload.read_status() == 200
    assert [json.loads(payload) for payload in replay_payloads(api, url)] == [[{"a": "NaN"}, {"b": 1}]]


@pytest.mark.parametrize("has_failure", [False, True])
def test_failure_after_status_200_resets_an_http_1_0_connection(api, url, has_failure):
    body = b'{"payload":1}\n' * 200_000 + (b"invalid\n" if has_failure else b"")
    response = bytearray()
    with api.open_socket() as connection:
        connection.sendall(f"POST {url}?timeout=2m HTTP/1.0\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body)
        with pytest.raises(ConnectionResetError) if has_failure else contextlib.nullcontext():
            while chunk := connection.recv(2**20):
                response += chunk
    assert response.startswith(b"HTTP/1.1 200")
    assert response.count(b'"duplicate"') == 200_000
    assert (b'"line":200001' in response) == has_failure


def test_reset_of_an_http_1_0_connection_waits_for_a_reader_that_pauses(api, url):
    event_count = 200_000
    body = b'{"payload":1}\n' * event_count + b"invalid\n"
    result_count = 0
    with api.open_socket() as connection:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2**16)
        connection.sendall(f"POST {url}?timeout=2m HTTP/1.0\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body)
        with connection.makefile("rb") as response, pytest.raises(ConnectionResetError):
            for line in response:
                result_count += line.startswith(b"{")
                if result_count == event_count - 5000:
                    time.sleep(6)  # Longer than the delay of the reset, while the server's socket holds the rest.
    assert result_count == event_count + 1


def read_peak_resident_mebibytes(cluster):
    status = Path(f"/proc/{cluster.get_node('coordinator-0')['pid']}/status").read_text()
    return int(re.search(r"VmHWM:\s+(\d+)", status)[1]) // 1024


def test_unfinished_uploads_share_a_memory_budget(cluster, url):
    api = HttpClient(cluster)
    body = gzip.compress(b"x" * 6_000_000)[:-8]  # Without the checksum, all of the text is held.
    header = f"POST {url}?timeout=2s HTTP/1.1\r\nContent-Encoding: gzip\r\nContent-Length: 1000000\r\n\r\n".encode()

    def read_status_line(connection):
        with contextlib.suppress(BlockingIOError):
            return connection.recv(12, socket.MSG_PEEK)

    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(api.open_socket()) for _ in range(400)]
        for connection in connections:
            connection.sendall(header + body)
            connection.setblocking(False)
        wait_until(lambda: b"HTTP/1.1 429" in map(read_status_line, connections))
        api.send_request(url, {"payload": "small"})
    assert "STORYLOG_TEST_BUILD" in os.environ or read_peak_resident_mebibytes(cluster) < 1200  # Sanitizers add memory.


def test_uploads_that_exceed_the_memory_budget_take_turns(cluster, url):
    api = HttpClient(cluster)
    body = gzip.compress(encode_lines([{"payload": "a"}]) + b" " * 6_000_000)

    def send_upload(_):
        api.send_request(url + "?timeout=2m", body, headers={"Content-Encoding": "gzip"})

    with concurrent.futures.ThreadPoolExecutor(200) as executor:
        list(executor.map(send_upload, range(200)))
    assert replay_payloads(api, url) == ["a"] * 200


def test_upload_waits_beyond_its_timeout_while_a_long_gzip_member_arrives(cluster, url):
    api = HttpClient(cluster)
    timeout_seconds = 10
    member = memoryview(gzip.compress((b" " * 99_999 + b"\n") * 1500 + EVENT_LINE, compresslevel=0))
    with contextlib.ExitStack() as stack:
        *waiting_uploads, slow_upload = uploads = [
            stack.enter_context(open_upload(api, f"{url}?timeout={timeout_seconds}s", "Content-Encoding: gzip\r\n"))
            for _ in range(4)
        ]
        for upload in waiting_uploads:
            upload.send_chunk(member[:-8])
        slow_offsets = range(len(member) - 10_000_000, len(member), 100_000)
        slow_upload.send_chunk(member[: slow_offsets.start])  # It exhausts the budget, and so gets the turn.
        for upload in waiting_uploads:
            upload.send_chunk(member[-8:])
            upload.send_chunk(b"")
        for offset in slow_offsets:
            time.sleep(1.2 * timeout_seconds / len(slow_offsets))
            slow_upload.send_chunk(member[offset : offset + slow_offsets.step])
        slow_upload.send_chunk(b"")
        assert [upload.read_status() for upload in uploads] == [200] * 4
    assert replay_payloads(api, url) == ["score=1000"] * 4


def test_idle_streams_do_not_hold_the_memory_budget(api, url):
    line = b'{"payload":"a"' + b" " * 4_000_000 + b"}\n"
    with contextlib.ExitStack() as stack:
        uploads = [stack.enter_context(open_upload(api, url + "?timeout=20s")) for _ in range(60)]
        for upload in uploads:
            upload.send_chunk(line)
        for upload in uploads:
            assert upload.read_status() == 200
            assert "timestamp" in upload.read_result()
