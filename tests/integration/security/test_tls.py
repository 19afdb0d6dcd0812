import http.client
import socket
import ssl
import stat
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import storylog
from support.cli import run_storylog


def create_certificate(directory):
    """Returns the paths of a new CA and certificate by option name."""
    return run_storylog("certificates", "create", "--directory", directory, "--node=127.0.0.1").record


def get_connection_error(endpoint, *options):
    error = run_storylog("status", "--endpoint", endpoint, *options, expected_status=1).record
    assert error["error"] == "UNAUTHENTICATED"
    return error["message"]


def create_expired_certificate(files):
    """Returns the path of a copy of the certificate that has just expired."""
    ca_file = Path(files["ca_file"])
    path = ca_file.with_name("expired.crt")
    signer = ["-CA", ca_file, "-CAkey", ca_file.with_suffix(".key"), "-copy_extensions=copy"]
    subject = ["-subj", "/CN=expired", "-addext", "subjectAltName=IP:127.0.0.1"]
    request = subprocess.check_output(["openssl", "req", "-new", "-key", files["key_file"], *subject])
    subprocess.run(["openssl", "x509", "-req", *signer, "-days=0", "-out", path], input=request, check=True)
    return path


def make_server_arguments(cluster, tls_files):
    """The data directory is unusable, so the node exits after the security checks, before it listens."""
    options = [f"--set=tls.{name}={path}" for name, path in tls_files.items()]
    options += ["--set=node.name=extra", "--set=node.data_directory=/dev/null/data"]
    return ["server", "--role=keeper", f"--set=etcd.endpoints={cluster.addresses['etcd-0']}", *options]


def test_certificates_share_one_ca_and_are_never_overwritten(tmp_path):
    command = ["certificates", "create", "--directory", tmp_path]
    records = run_storylog(*command, "--node=a.example,127.0.0.1", "--etcd=::1").records
    contents = {path: path.read_bytes() for path in tmp_path.iterdir()}
    for option, expected_message in [("--node=a.example", "exists"), ("--node=../a", "neither a DNS name")]:
        assert expected_message in run_storylog(*command, "--etcd=b", option, expected_status=2).record["message"]
    assert {path: path.read_bytes() for path in tmp_path.iterdir()} == contents

    records += run_storylog(*command, "--node=b.example").records
    certificates = [record["certificate_file"] for record in records]
    subprocess.run(["openssl", "verify", "-x509_strict", "-CAfile", tmp_path / "ca.crt", *certificates], check=True)
    assert [stat.S_IMODE(path.stat().st_mode) for path in tmp_path.glob("*.key")] == [0o600] * 4


def test_client_refuses_a_server_of_another_ca(secure_cluster, tmp_path):
    message = get_connection_error(secure_cluster.local.endpoint, "--ca-file", create_certificate(tmp_path)["ca_file"])
    assert "cannot verify the peer's certificate" in message


def test_client_skips_a_listed_endpoint_with_a_bad_certificate(secure_cluster):
    address = secure_cluster.local.endpoint.split(",")[0]
    endpoint = f"{address.replace('127.0.0.1', '127.1')},{address}"  # The certificate lacks the first name.
    for _ in range(20):  # Each client starts at a random endpoint.
        options = {"ca_file": secure_cluster.ca_file, "timeout": 60}
        storylog.connect(endpoint, token=secure_cluster.admin_token, **options).close()
        with pytest.raises(storylog.UnauthenticatedError, match="no token with id"):
            storylog.connect(endpoint, token="slt_" + "0" * 64, **options)


def test_client_reports_a_bad_certificate_although_another_endpoint_is_down(secure_cluster, tmp_path):
    with socket.socket() as closed_socket:
        closed_socket.bind(("127.0.0.1", 0))
        endpoint = f"{secure_cluster.local.endpoint},127.0.0.1:{closed_socket.getsockname()[1]}"
        assert "cannot verify" in get_connection_error(endpoint, "--ca-file", create_certificate(tmp_path)["ca_file"])


def test_client_refuses_a_certificate_for_another_host(secure_cluster):
    endpoint = secure_cluster.local.endpoint.replace("127.0.0.1", "127.1")  # The same address under another name.
    assert "mismatch" in get_connection_error(endpoint, "--ca-file", secure_cluster.ca_file)


def test_client_refuses_an_expired_certificate(tmp_path):
    files = create_certificate(tmp_path)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(create_expired_certificate(files), files["key_file"])
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor() as executor:
        listener.settimeout(60)
        endpoint = f"127.0.0.1:{listener.getsockname()[1]}"
        message = executor.submit(get_connection_error, endpoint, "--ca-file", files["ca_file"])
        with pytest.raises(ssl.SSLError):
            context.wrap_socket(listener.accept()[0], server_side=True)
    assert "certificate has expired" in message.result()


def test_plaintext_client_learns_that_the_server_requires_tls(secure_cluster):
    assert "requires TLS" in get_connection_error(secure_cluster.local.endpoint)


def test_tls_client_learns_that_the_server_uses_plaintext(shared_cluster, tmp_path):
    ca_file = create_certificate(tmp_path)["ca_file"]
    assert "does not use TLS" in get_connection_error(shared_cluster.endpoint, "--ca-file", ca_file)


def test_token_is_not_sent_in_plaintext(shared_cluster):
    environment = {"STORYLOG_ENDPOINT": shared_cluster.endpoint, "STORYLOG_TOKEN": "slt_" + "0" * 64}
    assert "only over TLS" in run_storylog("status", environment=environment, expected_status=1).record["message"]


def test_node_refuses_to_start_with_an_unusable_certificate(secure_cluster, tmp_path):
    files = create_certificate(tmp_path)
    for replacement, expected_message in [
        ({"certificate_file": create_expired_certificate(files)}, "certificate has expired"),
        ({"ca_file": secure_cluster.ca_file}, "is not valid for the CA"),
        ({"key_file": secure_cluster.key_file}, "key values mismatch"),
        ({"key_file": tmp_path / "missing"}, "No such file"),
    ]:
        arguments = make_server_arguments(secure_cluster, files | replacement)
        assert expected_message in run_storylog(*arguments, expected_status=2).record["message"]


@pytest.mark.parametrize("address", ["0.0.0.0:0", "[::]:0"])
def test_listening_beyond_loopback_needs_tls_or_insecure(secure_cluster, address):
    arguments = [*make_server_arguments(secure_cluster, {}), f"--set=node.listen_address={address}"]
    assert "--insecure" in run_storylog(*arguments, expected_status=2).record["message"]
    assert b"/dev/null/data" in run_storylog(*arguments, "--insecure", expected_status=1).stderr


def get_http_status(connection):
    try:
        connection.request("GET", "/version")
        return connection.getresponse().status
    finally:
        connection.close()


def test_node_refuses_a_peer_certificate_of_another_ca(secure_cluster, tmp_path):
    files = create_certificate(tmp_path)
    readiness_call = (None, "keeper-0", 19)
    own_certificate = (secure_cluster.certificate_file, secure_cluster.key_file)
    assert secure_cluster.call_method(*readiness_call, certificate=own_certificate)[0] is None
    with pytest.raises((ssl.SSLError, ConnectionError)):
        secure_cluster.call_method(*readiness_call, certificate=(files["certificate_file"], files["key_file"]))


@pytest.mark.parametrize("port_offset", [0, 1], ids=["client_port", "peer_port"])
def test_local_etcd_serves_no_request_that_a_browser_can_send(shared_cluster, port_offset):
    host, client_port = shared_cluster.get_node("etcd-0")["address"].split(":")
    port = int(client_port) + port_offset
    certificates = shared_cluster.directory / "certificates"
    context = ssl.create_default_context(cafile=certificates / "ca.crt")
    with pytest.raises((http.client.HTTPException, ConnectionError)):
        get_http_status(http.client.HTTPConnection(host, port, timeout=60))
    with pytest.raises((ssl.SSLError, ConnectionError)):
        get_http_status(http.client.HTTPSConnection(host, port, timeout=60, context=context))
    context.load_cert_chain(certificates / "node.crt", certificates / "node.key")
    assert get_http_status(http.client.HTTPSConnection(host, port, timeout=60, context=context)) == 200


FORKING_PROGRAM = """
import os, signal, threading, storylog

def connect_repeatedly():
    while True:
        storylog.connect(timeout=60).close()

for _ in range(4):
    threading.Thread(target=connect_repeatedly, daemon=True).start()
for _ in range(300):
    if (process_id := os.fork()) == 0:
        signal.alarm(90)
        storylog.connect(timeout=60).close()
        os._exit(0)
    if status := os.waitpid(process_id, 0)[1]:
        print(status, flush=True)
        break
os._exit(0)
"""


def test_child_that_is_forked_during_handshakes_can_connect(secure_cluster):
    environment = {
        "STORYLOG_ENDPOINT": secure_cluster.local.endpoint,
        "STORYLOG_CA_FILE": str(secure_cluster.ca_file),
        "STORYLOG_TOKEN": secure_cluster.admin_token,
        "PYTHONPATH": str(Path(storylog.__file__).parents[1]),
    }
    assert subprocess.check_output([sys.executable, "-c", FORKING_PROGRAM], env=environment) == b""
