import contextlib
import os
import shutil
import signal

import pytest

from support.cluster import reserve_ports, run_cluster
from support.etcd import ETCD_DIRECTORIES
from support.minio import MinioServer

pytest_plugins = ["support.longest_first"]


def pytest_configure(config):
    # A shell's background job ignores SIGINT, and the programs that tests interrupt would inherit that.
    # An xdist worker inherits the default from the controller, and may run this hook outside its main thread.
    if not hasattr(config, "workerinput"):
        signal.signal(signal.SIGINT, signal.default_int_handler)


@pytest.fixture(scope="session", autouse=True)
def check_sanitizer_reports(tmp_path_factory):
    """Fails the session if any instrumented process, even a detached server, wrote a report."""
    directory = tmp_path_factory.mktemp("sanitizer_reports")
    for name in ("ASAN_OPTIONS", "UBSAN_OPTIONS", "TSAN_OPTIONS"):
        os.environ[name] = f"{os.environ.get(name, '')} log_path={directory}/report"
    yield
    reports = [path.read_text() for path in directory.iterdir()]
    assert not reports, "\n".join(reports)


@pytest.fixture(scope="session")
def shared_cluster(tmp_path_factory):
    """One default cluster for the tests that inject no faults. Each test must use its own chronicle."""
    with run_cluster(tmp_path_factory.mktemp("shared_cluster")) as cluster:
        yield cluster


@pytest.fixture
def start_cluster(tmp_path_factory):
    """A function that starts a cluster for this test alone; it takes the arguments of LocalCluster.start_nodes."""
    with contextlib.ExitStack() as stack:
        yield lambda **options: stack.enter_context(run_cluster(tmp_path_factory.mktemp("cluster"), **options))


@pytest.fixture
def cluster(start_cluster):
    """A default cluster for this test alone."""
    return start_cluster()


@pytest.fixture(params=ETCD_DIRECTORIES)
def each_etcd_version(request, monkeypatch):
    """Runs the test once with each version of etcd first on the PATH."""
    monkeypatch.setenv("PATH", str(ETCD_DIRECTORIES[request.param]), prepend=os.pathsep)


@pytest.fixture
def minio(tmp_path):
    if not shutil.which("minio"):
        pytest.skip("minio is not installed; run `make tools`")
    with reserve_ports() as port:
        server = MinioServer(tmp_path, port)
        server.start_process()
        yield server
        server.kill_process()
