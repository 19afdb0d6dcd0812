"""Each command runs in a mount namespace whose resolv.conf names a mock server in the test's network namespace."""

import contextlib
import http.server
import socket
import socketserver
import ssl
import struct
import subprocess
import threading

import pytest

from fault.network import get_port
from support.cli import STORYLOG_BINARY, run_storylog
from support.cluster import run_cluster
from support.waiting import wait_until

HOST = "service.test"
SILENT_ADDRESS, WORKING_ADDRESS = "127.0.1.2", "127.0.1.3"
# A lookup that the server does not answer takes 150 s, so a command that waits for it exceeds COMMAND_TIMEOUT_SECONDS.
RESOLVER_CONFIGURATION = "nameserver 127.0.0.53\noptions timeout:30 attempts:5\n"
COMMAND_TIMEOUT_SECONDS = 60
RESOLUTION_ERROR = f"cannot resolve host '{HOST}'"


class NameQueryHandler(socketserver.BaseRequestHandler):
    def handle(self):
        query, server_socket = self.request
        if self.server.addresses is None:
            return
        question = query[12 : query.index(0, 12) + 5]
        addresses = self.server.addresses if question.endswith(b"\0\1\0\1") else []  # Type A, class IN.
        records = [struct.pack("!HHHIH", 0xC00C, 1, 1, 0, 4) + socket.inet_aton(address) for address in addresses]
        header = query[:2] + struct.pack("!5H", 0x8180, 1, len(records), 0, 0)
        server_socket.sendto(header + question + b"".join(records), self.client_address)


class AccessDeniedHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_error(403)

    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        body = b'{"code": 7, "message": "access denied"}'
        self.send_response(403)
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)


class ServiceUnavailableHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"  # The connection stays open for the next attempt.

    def do_GET(self):
        body = f"<Error><Code>{self.server.error_code}</Code></Error>".encode()
        self.server.request_count += 1
        self.send_response(503)
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)


class TlsHandshakeHandler(socketserver.BaseRequestHandler):
    def handle(self):
        with contextlib.suppress(OSError):
            self.server.tls_context.wrap_socket(self.request, server_side=True).close()


@contextlib.contextmanager
def serve_in_thread(server):
    with server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield server
        finally:
            server.shutdown()


@pytest.fixture
def name_server(network):
    """Its `addresses` are the answer for every name. With None it is silent."""
    with serve_in_thread(socketserver.UDPServer(("127.0.0.53", 53), NameQueryHandler)) as server:
        server.addresses = [SILENT_ADDRESS, WORKING_ADDRESS]
        yield server


def make_command(directory, *arguments):
    (directory / "resolv.conf").write_text(RESOLVER_CONFIGURATION)
    script = 'mount --bind "$0" /etc/resolv.conf && exec "$@"'
    return ["unshare", "--mount", "sh", "-c", script, directory / "resolv.conf", STORYLOG_BINARY, *arguments]


def run_command(directory, *arguments):
    options = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "timeout": COMMAND_TIMEOUT_SECONDS}
    return subprocess.run(make_command(directory, *arguments), text=True, **options)


def replay_archive(directory):
    (directory / "secret").write_text("secret")
    settings = {"endpoints": f"http://{HOST}:9000", "buckets": "archive", "timeout": "500ms"}
    settings |= {"access_key_id": "key", "secret_access_key_file": directory / "secret"}
    return run_command(
        directory, "archive", "replay", "lab", *(f"--set=archive.s3.{key}={value}" for key, value in settings.items())
    )


def test_client_uses_second_address_when_first_drops_packets(network, name_server, tmp_path):
    name_server.addresses = ["127.0.0.2", "127.0.0.1"]
    # getaddrinfo prefers an address that equals its source address, which would otherwise hold only for the second.
    subprocess.run(["ip", "address", "add", "127.0.0.2/32", "dev", "lo"], check=True)
    with run_cluster(tmp_path) as cluster, network.keep_packets_dropped(["ip daddr 127.0.0.2"]) as has_dropped_packet:
        result = run_command(
            tmp_path, "append", "lab/story", "payload", f"--endpoint={HOST}:{get_port(cluster, 'coordinator-0')}"
        )
        assert result.returncode == 0, result.stdout
        assert has_dropped_packet()


def test_client_uses_second_address_when_first_accepts_connections_without_replying(name_server, tmp_path):
    name_server.addresses = ["127.0.0.2", "127.0.0.1"]
    # As above, this keeps getaddrinfo from reordering the addresses.
    subprocess.run(["ip", "address", "replace", "127.0.0.2/32", "dev", "lo"], check=True)
    with run_cluster(tmp_path) as cluster:
        port = int(get_port(cluster, "coordinator-0"))
        # The kernel completes the handshake for this socket, as it does for a paused process.
        with socket.create_server(("127.0.0.2", port)):
            arguments = ["append", "lab/story", "payload", f"--endpoint={HOST}:{port}"]
            result = run_command(tmp_path, *arguments, "--timeout=45s")
            assert result.returncode == 0, result.stdout
            # A client closes a silent connection only after 2 s, so this needs a second connection.
            result = run_command(tmp_path, *arguments, "--timeout=1500ms")
            assert result.returncode == 0, result.stdout


def test_client_uses_second_address_when_first_has_a_bad_certificate(name_server, tmp_path):
    name_server.addresses = ["127.0.0.2", "127.0.0.1"]
    # As above, this keeps getaddrinfo from reordering the addresses.
    subprocess.run(["ip", "address", "replace", "127.0.0.2/32", "dev", "lo"], check=True)
    files = run_storylog("certificates", "create", "--directory", tmp_path / "other-ca", "--node", "localhost").record
    tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls_context.load_cert_chain(files["certificate_file"], files["key_file"])
    with run_cluster(tmp_path / "cluster", is_secure=True) as cluster:
        port = int(get_port(cluster, "coordinator-0"))
        status = cluster.run_local_command("status").record
        options = [f"--ca-file={status['ca_file']}", f"--token-file={status['token_file']}", "--timeout=45s"]

        def append_event(endpoint):
            # The cluster's certificate names localhost. Without /etc/hosts, name_server resolves that name.
            command = ["unshare", "--mount", "sh", "-c", 'mount --bind /dev/null /etc/hosts && exec "$@"', "sh"]
            command += make_command(tmp_path, "append", "lab/story", "payload", f"--endpoint={endpoint}", *options)
            return subprocess.run(command, stdout=subprocess.PIPE, text=True, timeout=COMMAND_TIMEOUT_SECONDS)

        with serve_in_thread(socketserver.ThreadingTCPServer(("127.0.0.2", port), TlsHandshakeHandler)) as server:
            server.tls_context = tls_context
            result = append_event(f"localhost:{port}")
            assert result.returncode == 0, result.stdout
            append_event(f"127.0.0.2:{port},127.0.0.1:{port}").check_returncode()
        append_event(f"localhost:{port}").check_returncode()
        options[0] = f"--ca-file={files['ca_file']}"
        assert "UNAUTHENTICATED" in append_event(f"localhost:{port}").stdout


@pytest.mark.parametrize("is_server_silent", [False, True])
def test_node_reaches_second_address_of_etcd_or_names_failed_resolution(
    network, name_server, tmp_path, is_server_silent
):
    name_server.addresses = None if is_server_silent else name_server.addresses
    arguments = ["server", "--role=merger", "--set=node.name=merger", f"--set=node.data_directory={tmp_path / 'data'}"]
    arguments += ["--set=node.listen_address=127.0.0.1:7000", f"--set=etcd.endpoints={HOST}:2379"]
    log_path = tmp_path / "merger.log"
    with (
        serve_in_thread(socketserver.ThreadingTCPServer((WORKING_ADDRESS, 2379), AccessDeniedHandler)),
        network.keep_packets_dropped([f"ip daddr {SILENT_ADDRESS}"]) as has_dropped_packet,
        log_path.open("w") as log,
        subprocess.Popen(make_command(tmp_path, *arguments), stderr=log) as node,
    ):
        try:
            wait_until(lambda: (RESOLUTION_ERROR if is_server_silent else "access denied") in log_path.read_text())
            assert has_dropped_packet() != is_server_silent
        finally:
            node.kill()


@pytest.mark.parametrize("timeout", ["200ms", "1500ms"])
@pytest.mark.parametrize("addresses", [None, []], ids=["silent_server", "unknown_name"])
def test_client_error_names_failed_resolution(name_server, tmp_path, addresses, timeout):
    name_server.addresses = addresses
    assert RESOLUTION_ERROR in run_command(tmp_path, "status", f"--endpoint={HOST}:7400", f"--timeout={timeout}").stdout


@pytest.mark.usefixtures("name_server")
def test_client_error_lists_addresses(tmp_path):
    output = run_command(tmp_path, "status", f"--endpoint={HOST}:7400", "--timeout=500ms").stdout
    assert SILENT_ADDRESS in output
    assert WORKING_ADDRESS in output


def test_s3_request_does_not_wait_for_silent_name_server(name_server, tmp_path):
    name_server.addresses = None
    assert RESOLUTION_ERROR in replay_archive(tmp_path).stdout


@pytest.mark.usefixtures("name_server")
@pytest.mark.parametrize("match", ["", "tcp flags psh"], ids=["connection", "request"])
def test_s3_request_uses_second_address_when_first_drops_packets(network, tmp_path, match):
    with (
        serve_in_thread(socketserver.ThreadingTCPServer((SILENT_ADDRESS, 9000), AccessDeniedHandler)),
        serve_in_thread(socketserver.ThreadingTCPServer((WORKING_ADDRESS, 9000), AccessDeniedHandler)),
        network.keep_packets_dropped([f"ip daddr {SILENT_ADDRESS} {match}"]) as has_dropped_packet,
    ):
        assert "status=403" in replay_archive(tmp_path).stdout
        assert has_dropped_packet()


@pytest.mark.usefixtures("name_server")
@pytest.mark.parametrize("error_code", ["ServiceUnavailable", "SlowDown"])
def test_s3_request_uses_second_address_when_first_answers_503(tmp_path, error_code):
    failing_server = socketserver.ThreadingTCPServer((SILENT_ADDRESS, 9000), ServiceUnavailableHandler)
    failing_server.error_code, failing_server.request_count = error_code, 0
    with (
        serve_in_thread(failing_server),
        serve_in_thread(socketserver.ThreadingTCPServer((WORKING_ADDRESS, 9000), AccessDeniedHandler)),
    ):
        assert "status=403" in replay_archive(tmp_path).stdout
        assert failing_server.request_count > 0
