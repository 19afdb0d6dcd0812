import json
import os
import shutil
import signal
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support.cli import STORYLOG_BINARY
from support.cluster import LocalCluster, reserve_ports
from support.waiting import wait_until


@pytest.fixture
def unstarted_cluster(tmp_path):
    with reserve_ports() as base_port:
        cluster = LocalCluster(tmp_path / "with space", base_port)
        yield cluster
        cluster.stop_nodes()


def list_pids(cluster):
    return [node["pid"] for node in cluster.list_nodes()]


def replay_payloads(cluster, story):
    return [event["payload"] for event in cluster.replay_events(story)]


def test_start_ignores_the_variables_of_another_etcd(unstarted_cluster):
    unstarted_cluster.run_local_command("start", environment={"ETCD_NAME": "other"})
    assert all(list_pids(unstarted_cluster))


def test_start_replaces_a_node_that_an_interrupted_stop_has_signalled(unstarted_cluster, tmp_path):
    cluster = unstarted_cluster
    signal_marker = tmp_path / "signalled"
    wrapper = tmp_path / "bin/etcd"  # It closes its ports at SIGTERM, and takes 20 s to exit.
    wrapper.parent.mkdir()
    wrapper.write_text(f"""#!/bin/bash
        '{shutil.which("etcd")}' "$@" &
        trap 'kill -KILL $!; wait; touch "{signal_marker}"; exec sleep 20' TERM
        wait
    """)
    wrapper.chmod(0o755)
    cluster.run_local_command("start", environment={"PATH": f"{wrapper.parent}:{os.environ['PATH']}"})
    with subprocess.Popen([STORYLOG_BINARY, "local", "stop", "--directory", cluster.directory]) as stop:
        wait_until(lambda: signal_marker.exists() or stop.poll() is not None)
        stop.kill()

    cluster.start_nodes()
    cluster.run_client_command("append", "local/story", "stored")


def test_start_reuses_processes_ports_and_data(cluster):
    nodes = cluster.list_nodes()
    assert [node["role"] for node in nodes] == ["coordinator", *["keeper"] * 3, *["merger"] * 2, "etcd"]
    cluster.run_client_command("append", "local/story", "kept")
    cluster.start_nodes()
    assert cluster.list_nodes() == nodes

    cluster.signal_node("keeper-1", signal.SIGSTOP)
    cluster.stop_nodes()
    assert not any(list_pids(cluster))

    restarted_nodes = cluster.run_local_command("start").record["nodes"]
    assert [node["address"] for node in restarted_nodes] == [node["address"] for node in nodes]
    assert replay_payloads(cluster, "local/story") == ["kept"]


def test_start_adds_nodes_but_does_not_remove_them(cluster):
    cluster.start_nodes(keepers=4)
    assert cluster.get_node("keeper-3")["pid"]
    assert "from 4 to 3" in cluster.run_local_command("start", "--keepers=3", expected_status=2).record["message"]


def test_concurrent_restarts_inherit_the_environment(cluster):
    cluster.run_client_command("append", "local/story", "kept")
    cluster.kill_node("keeper-0")
    cluster.wipe_node("keeper-0")
    names = ["keeper-0", "coordinator-0", "etcd-0"]
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda name: cluster.restart_node(name, {"RESTART_MARKER": name}), names))
    for name in names:
        environment = Path(f"/proc/{cluster.get_node(name)['pid']}/environ").read_bytes().split(b"\0")
        markers = [variable for variable in environment if variable.startswith(b"RESTART_MARKER=")]
        assert markers == [f"RESTART_MARKER={name}".encode()]
    assert replay_payloads(cluster, "local/story") == ["kept"]


def test_concurrent_starts_choose_distinct_ports(tmp_path):
    clusters = [LocalCluster(tmp_path / str(index)) for index in range(3)]
    try:
        with ThreadPoolExecutor() as executor:
            list(executor.map(lambda cluster: cluster.start_nodes(mergers=0), clusters))
        assert len({cluster.endpoint for cluster in clusters}) == len(clusters)
    finally:
        for cluster in clusters:
            cluster.stop_nodes()


def test_stop_does_not_signal_a_reused_pid(cluster):
    cluster.kill_node("keeper-0")
    pid_path = cluster.directory / "run/keeper-0.pid"
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as unrelated_process:
        pid_path.write_text(f"{unrelated_process.pid} {pid_path.read_text().partition(' ')[2]}")
        cluster.stop_nodes()
    assert unrelated_process.returncode == 0


def test_sigterm_stops_a_server_gracefully(cluster):
    cluster.kill_node("keeper-0", signal.SIGTERM)
    assert cluster.read_log("keeper-0").endswith("stopped\n")
    cluster.run_client_command("append", "local/story", "accepted by the other keepers")


def test_failed_start_reports_the_cause_and_stops_its_nodes(unstarted_cluster):
    unstarted_cluster.directory.mkdir()
    (unstarted_cluster.directory / "keeper-1").touch()
    message = unstarted_cluster.run_local_command("start", "--mergers=0", expected_status=1).record["message"]
    assert "keeper-1 exited" in message
    assert "Not a directory" in message
    assert not any(list_pids(unstarted_cluster))


def test_stored_setting_of_another_version_is_refused_until_it_is_unset(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.start_nodes({"log.level": "warning"})
    cluster.append_events("c/s", [{"payload": "kept"}])
    definition_path = cluster.directory / "cluster.json"
    definition = json.loads(definition_path.read_text())
    definition["settings"]["node.core_count"] = "4"
    definition_path.write_text(json.dumps(definition))

    pids = list_pids(cluster)
    for command, exit_status in ((["restart", "keeper-0"], 1), (["start"], 2)):
        message = cluster.run_local_command(*command, expected_status=exit_status).record["message"]
        assert "cluster.json: unknown setting 'node.core_count'" in message
        assert "--unset" in message
    assert list_pids(cluster) == pids
    cluster.stop_nodes()

    message = cluster.run_local_command("start", "--unset=node.typo", expected_status=2).record["message"]
    assert "is not a stored setting" in message
    cluster.run_local_command("start", "--unset=node.core_count")
    assert json.loads(definition_path.read_text())["settings"] == {"log.level": "warning"}
    assert replay_payloads(cluster, "c/s") == ["kept"]


def test_start_names_an_occupied_port(unstarted_cluster):
    with socket.create_server(("127.0.0.1", unstarted_cluster.base_port)):
        message = unstarted_cluster.run_local_command("start", expected_status=1).record["message"]
    assert f"{unstarted_cluster.base_port}: Address already in use" in message


def test_start_reports_that_etcd_is_missing(unstarted_cluster, tmp_path):
    result = unstarted_cluster.run_local_command("start", expected_status=1, environment={"PATH": str(tmp_path)})
    assert "'etcd': it is not installed" in result.record["message"]


@pytest.mark.parametrize(
    ("argument", "expected_message"),
    [
        ("--keepers=0", "keeper count is 0"),
        ("--keepers=-1", "not a non-negative integer"),
        ("--keeprs=3", "unexpected argument '--keeprs'"),
        ("--set=no.such=1", "unknown setting 'no.such'"),
        ("--set=node.name=x", "chooses the setting node.name"),
    ],
)
def test_bad_arguments_create_no_cluster(unstarted_cluster, argument, expected_message):
    result = unstarted_cluster.run_local_command("start", argument, expected_status=2)
    assert expected_message in result.record["message"]
    assert unstarted_cluster.run_local_command("status", expected_status=1).record["error"] == "NOT_FOUND"
