"""etcd before 3.4.42, 3.5.28 and 3.6.9 can answer a read-only request from an old state after a member's pause."""

import contextlib
import functools
import subprocess
from pathlib import Path

import pytest

from support.etcd import EtcdOperator
from support.etcd_proxy import EtcdProxy, is_read_only
from support.secure_cluster import SecureCluster

pytestmark = pytest.mark.usefixtures("each_etcd_version")


@contextlib.contextmanager
def run_behind_proxy(cluster, name, proxy):
    command = Path(f"/proc/{cluster.get_node(name)['pid']}/cmdline").read_text().split("\0")[:-1]
    cluster.kill_node(name)
    with subprocess.Popen([*command, "--set", f"etcd.endpoints={proxy.address}"]) as process:
        try:
            yield
        finally:
            process.kill()


def answer_from_revision(revision, target, request, forward_request):
    """Also refuses the node's writes, whose replies would show it a newer revision."""
    operations = request.get("success", [{"request_range": request}])
    if not all("request_range" in operation for operation in operations):
        return 503, {"code": 14, "message": "etcdserver: request timed out"}
    if not is_read_only(target, request):
        return forward_request(request)
    for operation in operations:
        operation["request_range"]["revision"] = operation["request_range"].get("revision") or revision
    status, reply = forward_request(request)
    if status == 200:
        reply["header"]["revision"] = str(revision)
    return status, reply


def test_node_that_has_heard_of_no_change_reads_the_current_state(start_cluster):
    cluster = start_cluster(is_secure=True, keepers=3)
    secure = SecureCluster(cluster)
    with EtcdProxy(cluster) as proxy, contextlib.ExitStack() as keepers:
        for keeper in cluster.list_nodes("keeper"):
            keepers.enter_context(run_behind_proxy(cluster, keeper["name"], proxy))
        secure.run_admin_command("status", "--wait=60s")
        secure.run_admin_command("append", "lab/story", "first")
        proxy.watches_enabled.clear()
        stale_revision = EtcdOperator(cluster).get_revision()
        proxy.filter_request = functools.partial(answer_from_revision, stale_revision)

        token = secure.create_token("--write=lab")["token"]
        secure.run_command(token, "append", "lab/story", "second")
