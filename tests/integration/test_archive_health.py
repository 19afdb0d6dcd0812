"""The status and the logs of a cluster whose S3 archive refuses some requests, or does not answer them."""

import contextlib
import http.client
import http.server
import re
import signal
import threading
import time

import pytest

from support.waiting import wait_until

# Patterns of an HTTP request line.
REQUEST_KINDS = {"get": r"GET [^?]* ", "list": r"GET .*list-type", "put": "PUT ", "delete": "DELETE "}


class ProxyHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def forward_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if (pattern := self.server.failing_pattern) and re.match(pattern, self.requestline):
            if not self.server.should_hang:
                return self.send_error(403)
            self.server.repaired.wait()
        time.sleep(self.server.latency_seconds)
        with contextlib.closing(http.client.HTTPConnection(self.server.target_address)) as connection:
            connection.request(self.command, self.path, body, dict(self.headers))
            response = connection.getresponse()
            content = response.read()
        self.send_response_only(response.status)
        for name, value in response.getheaders():
            if name.lower() not in ("content-length", "transfer-encoding"):
                self.send_header(name, value)
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_PUT = do_DELETE = forward_request


class S3Proxy(http.server.ThreadingHTTPServer):
    request_queue_size = 128

    def __init__(self, target_address):
        super().__init__(("127.0.0.1", 0), ProxyHandler)
        self.target_address = target_address
        self.failing_pattern = None
        self.should_hang = False
        self.latency_seconds = 0
        self.repaired = threading.Event()

    @contextlib.contextmanager
    def fail_requests(self, pattern, should_hang=False):
        self.should_hang, self.failing_pattern = should_hang, pattern
        try:
            yield
        finally:
            self.failing_pattern = None
            self.repaired.set()


@pytest.fixture
def proxy(minio):
    with S3Proxy(minio.address) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


@pytest.fixture
def proxy_settings(minio, proxy):
    return minio.get_settings() | {"archive.s3.endpoints": f"http://127.0.0.1:{proxy.server_port}"}


def wait_for_health(cluster):
    assert cluster.run_client_command("status", "--wait=60s").record["healthy"]


def get_problems(cluster):
    return "\n".join(cluster.run_client_command("status").record["problems"])


@pytest.mark.parametrize("should_hang", [False, True])
@pytest.mark.parametrize("kind", REQUEST_KINDS)
def test_first_status_reports_a_kind_of_request_that_fails(proxy, proxy_settings, start_cluster, kind, should_hang):
    cluster = start_cluster(settings=proxy_settings)
    wait_for_health(cluster)
    with proxy.fail_requests(REQUEST_KINDS[kind], should_hang):
        problems = get_problems(cluster)
        for name in ("merger-0", "merger-1"):
            assert f"node {name} " in problems
            cause = "no reply" if should_hang else "status=403"
            wait_until(lambda name=name, cause=cause: re.search(f"archive fails .*{cause}", cluster.read_log(name)))
        wait_until(lambda: "cannot use the archive" in get_problems(cluster))
    wait_for_health(cluster)


@pytest.mark.parametrize("latency_seconds", [0.33, 1.2])
def test_slow_archive_is_healthy(proxy, proxy_settings, start_cluster, latency_seconds):
    cluster = start_cluster(settings=proxy_settings)
    wait_for_health(cluster)
    proxy.latency_seconds = latency_seconds
    wait_for_health(cluster)


def test_merger_stops_without_waiting_for_a_request_that_hangs(proxy, proxy_settings, start_cluster):
    cluster = start_cluster(settings=proxy_settings | {"archive.s3.timeout": "10m"})
    wait_for_health(cluster)
    with proxy.fail_requests(REQUEST_KINDS["put"], should_hang=True):
        wait_until(
            lambda: get_problems(cluster) and re.search("archive fails .*no reply", cluster.read_log("merger-0"))
        )
        cluster.kill_node("merger-0", signal.SIGTERM)
        assert "shutdown took over" in cluster.read_log("merger-0")


def test_scrubber_reports_objects_that_it_cannot_read(proxy, proxy_settings, start_cluster):
    tier_settings = {
        "tiers.merge_after": "200ms",
        "tiers.archive_after": "300ms",
        "tiers.archive_grace": "300ms",
        "tiers.scrub_interval": "1s",
    }
    cluster = start_cluster(settings=proxy_settings | tier_settings)
    [result] = cluster.append_events("lab/story", [{"payload": "first"}])
    cluster.wait_for_watermark_above("lab/story", "archived_through", result["timestamp"])
    with proxy.fail_requests(r"GET /\w+/packs/"):
        wait_until(lambda: re.search("cannot verify .* packs/.*status=403", get_problems(cluster)))
        assert "lost" not in get_problems(cluster)
        assert "cannot verify archive object packs/" in cluster.read_log("merger-0") + cluster.read_log("merger-1")
    wait_for_health(cluster)


def test_status_recovers_after_a_power_loss_has_torn_a_probe(start_cluster, minio):
    cluster = start_cluster(settings=minio.get_settings())
    wait_for_health(cluster)
    with minio.keep_killed():
        metadata_paths = list(minio.directory.glob("data/*/probes/*/xl.meta"))
        assert metadata_paths
        for path in metadata_paths:
            path.write_bytes(path.read_bytes()[:76])
    wait_for_health(cluster)
