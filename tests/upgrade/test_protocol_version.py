import socketserver
import threading

from support.cli import run_storylog
from support.frames import ERROR, encode_frame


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
    assert b"protocol_version=1, expected 3" in result.stdout
