"""Clones and other processes that the cluster must refuse, and their exit statuses."""

import contextlib
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from support.cluster import reserve_ports
from support.waiting import wait_until

PERMANENT_FAILURE_STATUS = 2


def get_command_line(cluster, name):
    return Path(f"/proc/{cluster.get_node(name)['pid']}/cmdline").read_text().split("\0")[:-1]


@contextlib.contextmanager
def run_process(command):
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def expect_exit(process, message, expected_status=PERMANENT_FAILURE_STATUS):
    assert process.wait(timeout=60) == expected_status
    assert message in process.stderr.read()


def wait_until_serving(process):
    assert any("serves address" in line for line in process.stderr)


@contextlib.contextmanager
def prepare_clone(cluster, name, has_own_address):
    """Copies the running node's data directory, and yields the command that starts a node on the copy."""
    node = cluster.get_node(name)
    cluster.signal_node(name, signal.SIGSTOP)
    wait_until(
        lambda: all("State:\tT" in path.read_text() for path in Path(f"/proc/{node['pid']}").glob("task/*/status"))
    )
    directory = shutil.copytree(node["data_directory"], cluster.directory / "clone-0")
    cluster.signal_node(name, signal.SIGCONT)
    with reserve_ports() as port:
        address = f"127.0.0.1:{port}"
        yield [
            *get_command_line(cluster, name),
            f"--set=node.data_directory={directory}",
            f"--set=node.listen_address={address}",
            f"--set=node.advertise_address={address if has_own_address else node['address']}",
        ]


@pytest.mark.parametrize("has_own_address", [False, True])
def test_clone_of_running_keeper_is_refused(start_cluster, has_own_address):
    cluster = start_cluster()
    with prepare_clone(cluster, "keeper-0", has_own_address) as command, run_process(command) as clone:
        expect_exit(clone, "is in use by the keeper")
    cluster.run_client_command("status", "--wait=60s")
    assert cluster.read_log("keeper-0").count("serves address") == 1


def test_paused_keeper_regains_its_address_from_a_clone(start_cluster):
    cluster = start_cluster()
    cluster.append_events("lab/story", [{"payload": "before"}])
    with prepare_clone(cluster, "keeper-0", has_own_address=False) as command:
        cluster.signal_node("keeper-0", signal.SIGSTOP)
        with run_process(command) as clone:
            wait_until_serving(clone)
            cluster.signal_node("keeper-0", signal.SIGCONT)
            expect_exit(clone, "is in use by the keeper")
    cluster.run_client_command("status", "--wait=60s")
    cluster.append_events("lab/story", [{"payload": "after"}])
    assert len(cluster.replay_events("lab/story")) == 2


def test_paused_keeper_exits_after_its_replacement_at_another_address(start_cluster):
    cluster = start_cluster()
    with prepare_clone(cluster, "keeper-0", has_own_address=True) as command:
        cluster.append_events("lab/story", [{"payload": "not on the clone's disk"}])
        cluster.signal_node("keeper-0", signal.SIGSTOP)
        with run_process(command) as clone:
            wait_until_serving(clone)
            cluster.signal_node("keeper-0", signal.SIGCONT)
            wait_until(lambda: cluster.get_node("keeper-0")["pid"] is None)
            assert "was taken over" in cluster.read_log("keeper-0")
            cluster.run_client_command("status", "--wait=60s")
            assert len(cluster.replay_events("lab/story")) == 1


def test_only_permanent_refusals_prevent_a_restart_by_systemd(start_cluster):
    cluster = start_cluster(keepers=4)
    command = get_command_line(cluster, "keeper-3")

    def expect_refusal(message, *arguments, expected_status=PERMANENT_FAILURE_STATUS):
        with run_process([*command, *arguments]) as process:
            expect_exit(process, message, expected_status)

    expect_refusal("is locked by another process", expected_status=1)
    cluster.run_client_command("node", "remove", "keeper-3")
    cluster.kill_node("keeper-3")
    expect_refusal("was removed")
    expect_refusal("belongs to keeper", "--set=node.name=other")
    expect_refusal("etcd holds no cluster", "--set=etcd.key_prefix=/empty", expected_status=1)
    Path(cluster.get_node("keeper-3")["data_directory"], "identity").write_text("damaged")
    expect_refusal("fails its checksum")
