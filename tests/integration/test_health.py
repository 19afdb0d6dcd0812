"""A healthy status means that any one disk can be lost at once."""

import itertools
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from support.cli import STORYLOG_BINARY
from support.etcd import EtcdOperator
from support.waiting import wait_until

MERGED_TIER_SETTINGS = {"tiers.merge_after": "200ms", "archive.directory": ""}
event_numbers = itertools.count()


def get_status(cluster):
    return cluster.run_client_command("status").record


def wait_for_health(cluster):
    assert cluster.run_client_command("status", "--wait", "60s").record["healthy"]


def poll_until_healthy(cluster):
    wait_until(lambda: get_status(cluster)["healthy"])


def append_to_stories(cluster, is_merged):
    """Adds events to nine stories, and returns all events of their chronicle."""
    last_timestamps = {}
    for story in (f"lab/story-{index}" for index in range(9)):
        events = [{"payload": f"event {next(event_numbers)}"} for _ in range(5)]
        last_timestamps[story] = cluster.append_events(story, events)[-1]["timestamp"]
    if is_merged:
        for story, timestamp in last_timestamps.items():
            cluster.wait_for_watermark_above(story, "merged_through", timestamp)
    return cluster.replay_events("lab")


def get_data_directory(cluster, name):
    return Path(cluster.get_node(name)["data_directory"])


def replace_disk(cluster, name, old_copy=None):
    cluster.kill_node(name)
    cluster.wipe_node(name)
    if old_copy:
        shutil.copytree(old_copy, get_data_directory(cluster, name))
    cluster.restart_node(name)


def copy_disk(cluster, name, copy):
    cluster.kill_node(name)
    shutil.copytree(get_data_directory(cluster, name), copy)
    cluster.restart_node(name)
    return copy


@pytest.mark.parametrize("wait", [wait_for_health, poll_until_healthy])
@pytest.mark.parametrize("disk", ["empty", "old"])
@pytest.mark.parametrize(("role", "merger_count"), [("merger", 2), ("keeper", 0)])
def test_replacing_every_disk_in_turn_loses_nothing(start_cluster, tmp_path, role, merger_count, disk, wait):
    cluster = start_cluster(mergers=merger_count, settings=MERGED_TIER_SETTINGS)
    names = [node["name"] for node in cluster.list_nodes(role)]
    old_copies = {name: copy_disk(cluster, name, tmp_path / name) for name in names if disk == "old"}
    events = append_to_stories(cluster, is_merged=merger_count > 0)
    for name in names * 2:
        wait(cluster)
        replace_disk(cluster, name, old_copies.get(name))
    assert cluster.replay_events("lab", *(["--tier", "merged"] if merger_count else [])) == events


def test_merger_that_restarts_with_damaged_files_is_repaired_before_it_is_healthy(start_cluster):
    cluster = start_cluster(settings=MERGED_TIER_SETTINGS)
    events = append_to_stories(cluster, is_merged=True)
    cluster.kill_node("merger-0")
    for path in (get_data_directory(cluster, "merger-0") / "segments").iterdir():
        content = path.read_bytes()
        path.write_bytes(bytes(byte ^ 0xFF for byte in content[:64]) + content[64:])
    cluster.restart_node("merger-0")
    poll_until_healthy(cluster)
    replace_disk(cluster, "merger-1")
    assert cluster.replay_events("lab", "--tier", "merged") == events


def test_files_deleted_under_a_running_merger_are_restored_before_it_is_healthy(start_cluster):
    cluster = start_cluster(settings=MERGED_TIER_SETTINGS)
    events = append_to_stories(cluster, is_merged=True)
    for path in (get_data_directory(cluster, "merger-0") / "segments").iterdir():
        path.unlink()
    poll_until_healthy(cluster)
    replace_disk(cluster, "merger-1")
    assert cluster.replay_events("lab", "--tier", "merged") == events


@pytest.mark.parametrize("is_copied_back", [False, True])
def test_data_directory_removed_under_a_running_keeper_is_a_problem(cluster, tmp_path, is_copied_back):
    poll_until_healthy(cluster)
    directory = get_data_directory(cluster, "keeper-0")
    directory.rename(tmp_path / "moved")
    if is_copied_back:
        directory.mkdir()
        for name in ("lock", "identity"):
            shutil.copy(tmp_path / "moved" / name, directory)
    assert any("keeper-0" in problem for problem in get_status(cluster)["problems"])


@pytest.mark.parametrize("is_deleted", [False, True])
def test_wal_file_lost_under_a_running_keeper_is_a_problem_until_it_restarts(start_cluster, is_deleted):
    cluster = start_cluster(mergers=0)
    events = append_to_stories(cluster, is_merged=False)
    poll_until_healthy(cluster)
    cluster.kill_node("keeper-0")
    cluster.restart_node("keeper-0")  # It writes to a new file from now on.
    poll_until_healthy(cluster)
    path = min((get_data_directory(cluster, "keeper-0") / "wal").iterdir())
    path.unlink() if is_deleted else path.write_bytes(b"")
    assert any(path.name in problem for problem in get_status(cluster)["problems"])

    cluster.restart_node("keeper-0")
    for name in ("keeper-1", "keeper-2"):
        wait_for_health(cluster)
        replace_disk(cluster, name)
    assert cluster.replay_events("lab") == events


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
@pytest.mark.parametrize("name", ["keeper-1", "merger-1", "etcd-0"])
def test_first_status_after_a_failure_is_not_healthy(cluster, name, signal_number):
    poll_until_healthy(cluster)
    cluster.signal_node(name, signal_number)
    try:
        assert not get_status(cluster)["healthy"]
    finally:
        if signal_number == signal.SIGSTOP:
            cluster.signal_node(name, signal.SIGCONT)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_failure_of_any_etcd_member_is_a_problem(start_cluster, signal_number):
    cluster = start_cluster(etcd_members=3)
    for name in ("etcd-0", "etcd-1", "etcd-2"):
        wait_for_health(cluster)
        cluster.signal_node(name, signal_number)
        try:
            assert not get_status(cluster)["healthy"]
            # The other members do not answer either until they have a leader.
            wait_until(lambda name=name: f"etcd member {name} " in str(get_status(cluster)["problems"]))
        finally:
            if signal_number == signal.SIGSTOP:
                cluster.kill_node(name)
        assert f"{cluster.get_node(name)['address']} fails its health check" in cluster.read_log("coordinator-0")
        cluster.restart_node(name)
    wait_for_health(cluster)


@pytest.mark.usefixtures("each_etcd_version")
def test_status_is_not_healthy_until_a_removed_etcd_member_is_replaced(start_cluster):
    cluster = start_cluster(etcd_members=3)
    etcd = EtcdOperator(cluster)
    etcd.destroy_member("etcd-2")
    etcd.remove_member("etcd-2")
    wait_until(lambda: "2 voting members" in str(get_status(cluster)["problems"]))
    etcd.add_member("etcd-2")
    wait_for_health(cluster)


def test_wait_exits_with_1_and_the_problems_or_with_0_after_the_repair(cluster):
    cluster.kill_node("keeper-1")
    for wait in ("0s", "300ms"):
        status = cluster.run_client_command("status", "--wait", wait, expected_status=1).record
        assert any("keeper-1" in problem for problem in status["problems"])

    cluster.kill_node("coordinator-0")
    command = [STORYLOG_BINARY, "status", "--wait=60s", "--endpoint", cluster.endpoint]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as waiting:
        cluster.restart_node("coordinator-0")
        assert waiting.poll() is None
        cluster.restart_node("keeper-1")
    assert waiting.returncode == 0
