"""Nodes refuse an etcd that lacks their writes, and continue on one that has them."""

import shutil
import signal
from pathlib import Path

import pytest

import storylog
from support.cli import run_storylog
from support.etcd import EtcdOperator
from support.waiting import wait_until

SETTINGS = {
    "tiers.merge_after": "100ms",
    "tiers.archive_after": "500ms",
    "tiers.archive_grace": "300ms",
    "tiers.collect_interval": "200ms",
}
REFUSAL = "refusing etcd"


class History:
    """Appends events with known ids, and checks that the cluster still has exactly those."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.events = {}

    def append_events(self, path, wait_for_archive=True):
        events = self.events.setdefault(path, [])
        with storylog.connect(self.cluster.endpoint, timeout=60) as client:
            for _ in range(20):
                operation_id = f"event-{len(events)}"
                ack = client.story(path).append(operation_id, operation_id=operation_id, timeout=60)
                events.append((ack.timestamp, operation_id))
            if wait_for_archive:
                admin = client.admin(timeout=60)
                wait_until(lambda: (admin.describe_story(path).archived_through or 0) > ack.timestamp)

    def check_events(self):
        with storylog.connect(self.cluster.endpoint, timeout=60) as client:
            for path, events in self.events.items():
                timestamp, operation_id = events[0]
                retry = client.story(path).append(operation_id, operation_id=operation_id, timeout=60)
                assert (retry.duplicate, retry.timestamp) == (True, timestamp)
                result = client.story(path).replay(wait=60, timeout=60)
                assert result.complete
                assert [(event.timestamp, event.payload.decode()) for event in result.events] == events

    def check_recovery(self):
        """A failover, the creation of a story and archiving all need etcd."""
        self.check_events()
        self.cluster.kill_node("keeper-0")
        self.append_events("c/old")
        self.append_events("c/after-recovery")
        self.check_events()


@pytest.fixture
def start_with_history(start_cluster):
    def start(etcd_members=1):
        cluster = start_cluster(settings=SETTINGS, etcd_members=etcd_members)
        history = History(cluster)
        history.append_events("c/old")
        return cluster, EtcdOperator(cluster), history

    return start


def list_servers(cluster):
    return [node for node in cluster.list_nodes() if node["role"] != "etcd"]


def stop_servers(cluster, signal_number=signal.SIGTERM):
    for node in list_servers(cluster):
        cluster.signal_node(node["name"], signal_number)
    wait_until(lambda: not any(node["pid"] for node in list_servers(cluster)))


def read_revisions(cluster, field):
    """Returns each server's "observed" or "written" revision."""
    index = {"observed": 1, "written": 2}[field]
    paths = [Path(node["data_directory"], "etcd_revision") for node in list_servers(cluster)]
    return [int(path.read_text().split()[index]) if path.exists() else 0 for path in paths]


def wait_for_refusals(cluster):
    wait_until(lambda: all(REFUSAL in cluster.read_log(node["name"]) for node in list_servers(cluster)))


def list_archive_files(cluster):
    return {path for path in (cluster.directory / "archive").rglob("*") if path.is_file()}


def save_outdated_snapshot(cluster, etcd, history, path):
    """The snapshot lacks an epoch, a story, shards and segments that the keepers have trimmed."""
    etcd.run_etcdctl("snapshot", "save", path)
    revision = etcd.get_revision()
    cluster.restart_node("keeper-1")
    cluster.run_client_command("story", "reshard", "c/old", "--shards=2", "--timeout=60s")
    history.append_events("c/old")
    history.append_events("c/new")
    wait_until(lambda: min(read_revisions(cluster, "written")) > revision)


@pytest.mark.parametrize("replacement", ["empty", "rolled_back", "foreign"])
def test_running_nodes_refuse_replaced_etcd_and_resume_on_the_original(
    start_with_history, start_cluster, tmp_path, replacement
):
    cluster, etcd, history = start_with_history()
    snapshot = tmp_path / "snapshot.db"
    save_outdated_snapshot(cluster, etcd, history, snapshot)
    if replacement == "foreign":
        EtcdOperator(start_cluster()).run_etcdctl("snapshot", "save", snapshot)
    data_directory = etcd.members["etcd-0"]["data_directory"]
    cluster.kill_node("etcd-0")
    shutil.copytree(data_directory, tmp_path / "original")
    if replacement == "empty":
        etcd.destroy_member("etcd-0")
    else:
        etcd.restore_snapshot(snapshot)

    cluster.restart_node("etcd-0")
    initial_revision = etcd.get_revision()
    wait_for_refusals(cluster)
    archive_files = list_archive_files(cluster)
    # An absent key must not become NOT_FOUND, or the reason to create a story.
    for command in (["replay", "c/unknown"], ["story", "create", "c/unknown"]):
        assert cluster.run_client_command(*command, "--timeout=1s", expected_status=1).record["error"] == "UNAVAILABLE"
    is_marked = "/storylog/rolled_back" in etcd.list_keys()
    assert is_marked == (replacement == "rolled_back")
    assert etcd.get_revision() <= initial_revision + is_marked
    assert list_archive_files(cluster) >= archive_files

    etcd.destroy_member("etcd-0")
    shutil.move(tmp_path / "original", data_directory)
    cluster.restart_node("etcd-0")
    history.check_recovery()


def test_starting_nodes_refuse_an_old_snapshot_whose_revision_has_overtaken_theirs(start_with_history, tmp_path):
    cluster, etcd, history = start_with_history()
    save_outdated_snapshot(cluster, etcd, history, tmp_path / "old.db")
    stop_servers(cluster, signal.SIGKILL)
    etcd.run_etcdctl("snapshot", "save", tmp_path / "current.db")
    etcd.restore_snapshot(tmp_path / "old.db")
    cluster.restart_node("etcd-0")
    for _ in range(max(read_revisions(cluster, "observed")) + 1 - etcd.get_revision()):
        etcd.run_etcdctl("put", "/unrelated", "value")

    for node in list_servers(cluster):
        etcd.run_etcdctl("del", "/storylog/rolled_back")  # Each node must detect the rollback by itself.
        cluster.run_local_command("restart", node["name"], expected_status=1)
        assert REFUSAL in cluster.read_log(node["name"])
    new_node_settings = [
        "node.name=new",
        "node.listen_address=127.0.0.1:0",
        f"node.data_directory={tmp_path / 'new'}",
        f"etcd.endpoints={etcd.members['etcd-0']['address']}",
        f"etcd.tls.ca_file={etcd.get_option('etcd-0', '--trusted-ca-file')}",
        f"etcd.tls.certificate_file={etcd.get_option('etcd-0', '--cert-file')}",
        f"etcd.tls.key_file={etcd.get_option('etcd-0', '--key-file')}",
    ]
    result = run_storylog(
        "server", "--role=merger", *(f"--set={item}" for item in new_node_settings), expected_status=1
    )
    assert REFUSAL in result.stderr.decode()

    etcd.restore_snapshot(tmp_path / "current.db")
    cluster.start_nodes()
    history.check_recovery()


def test_coordinator_refuses_a_snapshot_that_lacks_the_last_second_before_a_crash(start_with_history, tmp_path):
    cluster, etcd, history = start_with_history()
    paths = [Path(node["data_directory"], "etcd_revision") for node in list_servers(cluster)]
    wait_until(lambda: all(path.exists() for path in paths))
    contents = [path.read_bytes() for path in paths]
    etcd.run_etcdctl("snapshot", "save", tmp_path / "old.db")
    history.append_events("c/new", wait_for_archive=False)
    stop_servers(cluster, signal.SIGKILL)
    for path, content in zip(paths, contents, strict=True):
        path.write_bytes(content)  # As if the crash had preceded the next save.
    etcd.restore_snapshot(tmp_path / "old.db")
    cluster.restart_node("etcd-0")

    cluster.run_local_command("restart", "coordinator-0", expected_status=1)
    assert REFUSAL in cluster.read_log("coordinator-0")
    assert "/storylog/rolled_back" in etcd.list_keys()


def test_restores_a_snapshot_of_the_stopped_cluster(start_with_history, tmp_path):
    cluster, etcd, history = start_with_history(etcd_members=3)
    history.append_events("c/old", wait_for_archive=False)
    stop_servers(cluster)
    assert etcd.get_revision() >= max(read_revisions(cluster, "observed"))
    etcd.run_etcdctl("snapshot", "save", tmp_path / "snapshot.db")
    etcd.restore_snapshot(tmp_path / "snapshot.db")
    cluster.start_nodes()
    history.check_recovery()


def test_replaces_a_wiped_member_while_running(start_with_history):
    cluster, etcd, history = start_with_history(etcd_members=3)
    etcd.destroy_member("etcd-2")
    history.append_events("c/new")
    etcd.remove_member("etcd-2")
    etcd.add_member("etcd-2")
    cluster.kill_node("etcd-0")  # The quorum now needs the new member.
    history.check_recovery()


def test_rebuilds_etcd_from_a_current_survivor(start_with_history, tmp_path):
    cluster, etcd, history = start_with_history(etcd_members=3)
    etcd.destroy_member("etcd-2")
    history.append_events("c/new")  # Every commit now needs etcd-0, so it is current.
    history.append_events("c/old", wait_for_archive=False)
    etcd.destroy_member("etcd-1")
    stop_servers(cluster)
    cluster.kill_node("etcd-0")
    shutil.copy(Path(etcd.members["etcd-0"]["data_directory"], "member/snap/db"), tmp_path / "survivor.db")
    etcd.restore_snapshot(tmp_path / "survivor.db", "--skip-hash-check")
    for name in etcd.members:
        cluster.restart_node(name)
    (revision,) = {etcd.get_revision(name) for name in etcd.members}  # The members must agree.
    assert revision >= max(read_revisions(cluster, "observed"))
    cluster.start_nodes()
    history.check_recovery()


def test_damaged_revision_file_is_no_evidence_of_a_rollback(start_with_history):
    cluster, _, history = start_with_history()
    cluster.kill_node("merger-0")
    path = Path(cluster.get_node("merger-0")["data_directory"], "etcd_revision")
    path.write_text("v1 999999999 999999999 0123456789abcdef\n")
    cluster.restart_node("merger-0")
    assert "fails its checksum" in cluster.read_log("merger-0")
    history.check_recovery()
