import socket
import socketserver
import threading

import pytest

from support.cli import run_storylog
from support.frames import ERROR, HEADER_SIZE_BYTES, REPLY, VERSION, decode_message, encode_frame, encode_message
from support.releases import NEXT_VERSION

UNAUTHENTICATED, INCOMPATIBLE_VERSION = 10, 14
RELEASED_REFUSALS = {
    "0.1.0": encode_frame(call_id=0, version=1, frame_type=ERROR, method=0),
    "0.4.0": encode_frame(
        encode_message(UNAUTHENTICATED, b"received protocol_version=6, expected 5"),
        call_id=0,
        frame_type=ERROR,
        method=0,
    ),
}


@pytest.mark.parametrize("release", RELEASED_REFUSALS)
def test_client_says_that_a_released_server_is_too_old(release):
    class ReleasedServerHandler(socketserver.BaseRequestHandler):
        def handle(self):
            self.request.recv(4096)
            self.request.sendall(RELEASED_REFUSALS[release])
            self.request.recv(4096)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), ReleasedServerHandler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            endpoint = f"--endpoint=127.0.0.1:{server.server_address[1]}"
            result = run_storylog("append", "a/b", "payload", endpoint, "--timeout=5m", expected_status=1)
        finally:
            server.shutdown()
    assert b"INCOMPATIBLE_VERSION" in result.stdout
    assert b"the server is too old" in result.stdout
    expected_versions = {
        "0.1.0": b"it has protocol_version=1, expected at least 6",
        "0.4.0": b"received protocol_version=6, expected 5",
    }
    assert expected_versions[release] in result.stdout


def connect_to_keeper(cluster):
    return socket.create_connection(cluster.get_node("keeper-0")["address"].split(":"), timeout=60)


@pytest.mark.parametrize("version", range(1, VERSION))
def test_server_refuses_an_old_version_in_a_frame_that_the_client_can_decode(shared_cluster, version):
    with connect_to_keeper(shared_cluster) as connection:
        connection.sendall(encode_frame(version=version))
        reply = connection.makefile("rb").read()
    body = reply[HEADER_SIZE_BYTES:]
    assert reply == encode_frame(body, call_id=0, version=version, frame_type=ERROR, method=0)
    assert decode_message(body)[1] == INCOMPATIBLE_VERSION
    assert f"too old: it has protocol_version={version}, expected at least 6".encode() in decode_message(body)[2]


def test_server_refuses_a_new_version_for_that_call_alone(shared_cluster):
    with connect_to_keeper(shared_cluster) as connection, connection.makefile("rb") as stream:
        connection.sendall(encode_frame(version=NEXT_VERSION) + encode_frame(call_id=2))
        header = stream.read(HEADER_SIZE_BYTES)
        body = stream.read(int.from_bytes(header[16:20], "little"))
        assert header + body == encode_frame(body, version=NEXT_VERSION, frame_type=ERROR, method=0)
        assert decode_message(body)[1] == INCOMPATIBLE_VERSION
        assert f"too new: its request has protocol_version={NEXT_VERSION}".encode() in decode_message(body)[2]
        assert tuple(stream.read(HEADER_SIZE_BYTES)[4:6]) == (VERSION, REPLY)
