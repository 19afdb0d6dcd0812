import socket
import socketserver
import threading

import pytest

from support.cli import run_storylog
from support.frames import ERROR, HEADER_SIZE_BYTES, decode_message, encode_frame


class ReleasedServerHandler(socketserver.BaseRequestHandler):
    """Answers as a node of protocol version 1 answers a frame of any other version."""

    def handle(self):
        self.request.recv(4096)
        self.request.sendall(encode_frame(call_id=0, version=1, frame_type=ERROR, method=0))
        self.request.recv(4096)


def test_client_refuses_a_server_of_another_version_and_names_both():
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), ReleasedServerHandler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            endpoint = f"--endpoint=127.0.0.1:{server.server_address[1]}"
            result = run_storylog("append", "a/b", "payload", endpoint, "--timeout=5m", expected_status=1)
        finally:
            server.shutdown()
    assert b"protocol_version=1, expected 5" in result.stdout


@pytest.mark.parametrize("version", [1, 2, 3, 4, 6])
def test_server_refuses_another_version_in_a_frame_that_the_client_can_decode(shared_cluster, version):
    with socket.create_connection(shared_cluster.get_node("keeper-0")["address"].split(":"), timeout=60) as connection:
        connection.sendall(encode_frame(version=version))
        reply = connection.makefile("rb").read()
    body = reply[HEADER_SIZE_BYTES:]
    assert reply == encode_frame(body, call_id=0, version=version, frame_type=ERROR, method=0)
    assert f"protocol_version={version}, expected 5".encode() in decode_message(body)[2]
