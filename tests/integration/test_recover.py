"""`storylog recover` rebuilds an etcd whose every member was destroyed."""

import contextlib
import shutil
import subprocess
from pathlib import Path

import pytest

import storylog
from support.cli import STORYLOG_BINARY, run_storylog
from support.etcd import EtcdOperator
from support.recovery import (
    SETTINGS,
    append_events,
    copy_objects,
    kill_all_nodes,
    replay_events,
    restore_archive,
    wait_until_archived,
    wait_until_chronicle_archived,
)
from support.secure_cluster import SecureCluster
from support.waiting import wait_until


def list_server_names(cluster):
    return [node["name"] for node in cluster.list_nodes() if node["role"] != "etcd"]


def write_config(cluster, path):
    """Writes the settings of merger-0, which must be running, as a TOML file."""
    arguments = Path(f"/proc/{cluster.get_node('merger-0')['pid']}/cmdline").read_text().split("\0")
    settings = [argument.partition("=") for argument in arguments if "=" in argument]
    path.write_text("".join(f'{key} = "{value}"\n' for key, _, value in settings))
    return path


def replace_etcd(cluster):
    cluster.kill_node("etcd-0")
    cluster.wipe_node("etcd-0")
    cluster.restart_node("etcd-0")


@pytest.mark.parametrize("archive_setting", [{}, {"archive.directory": ""}], ids=["archive", "no_archive"])
def test_local_recover_keeps_every_confirmed_change(start_cluster, archive_setting):
    cluster = start_cluster(settings=SETTINGS | archive_setting, is_secure=True, keepers=4)
    secure = SecureCluster(cluster)
    kept_token, revoked_token = secure.create_token("--read=c"), secure.create_token("--read=c")
    with secure.connect_client(secure.admin_token) as client:
        append_events(client, "c/kept")
        assert client.story("c/kept").claim("launch", "first").won
        events = replay_events(client, "c/kept")
        append_events(client, "c/deleted")
        secure.run_admin_command("story", "create", "c/short", "--retention=1s")
        expired_timestamp = append_events(client, "c/short")[0][0]
        wait_until(lambda: (client.admin().describe_story("c/kept").merged_through or 0) > events[-1][0])
        cluster.restart_node("keeper-0")
        secure.run_admin_command("story", "reshard", "c/kept", "--shards=3", "--timeout=60s")
        events += append_events(client, "c/kept")
        wait_until(lambda: client.admin().describe_story("c/short").retained_from > expired_timestamp)
        secure.run_admin_command("story", "set-retention", "c/short", "1h")
        secure.run_admin_command("node", "remove", "keeper-3", "--timeout=60s")
        new_events = append_events(client, "c/new")
        secure.run_admin_command("story", "delete", "c/deleted")
        secure.run_admin_command("chronicle", "set-quota", "c", "--story-count=77")
        secure.run_admin_command("token", "revoke", revoked_token["id"])
        kill_all_nodes(cluster)
    cluster.wipe_node("etcd-0")
    assert b"recover" in cluster.run_local_command("start", expected_status=1).stdout

    assert cluster.run_local_command("recover").record["finished"]
    assert not any(node["pid"] for node in cluster.list_nodes())
    cluster.run_local_command("recover")
    cluster.start_nodes()
    with secure.connect_client(secure.admin_token) as client:
        assert replay_events(client, "c/kept") == events
        assert replay_events(client, "c/new") == new_events
        assert client.admin().describe_chronicle("c").quota.story_count == 77
        wait_until(lambda: client.admin().describe_story("c/kept").event_count == len(events))
        claim = client.story("c/kept").claim("launch", "second", timeout=60)
        assert (claim.won, claim.owner) == (False, "first")
        with pytest.raises(storylog.ExpiredError):
            client.story("c/short").replay(start=expired_timestamp)
        with pytest.raises(storylog.NotFoundError):
            client.story("c/deleted").append("payload")
        events += append_events(client, "c/kept")
        assert replay_events(client, "c/kept") == events
    assert "keeper-3" not in [node["name"] for node in secure.run_admin_command("node", "list").records]
    secure.run_command(kept_token["token"], "replay", "c/kept")
    refusal = secure.run_command(revoked_token["token"], "replay", "c/kept", expected_status=1)
    assert refusal.record["error"] == "UNAUTHENTICATED"


@pytest.mark.parametrize("is_rolled_back", [False, True], ids=["lost", "rolled_back"])
def test_keeps_the_newest_stories_without_etcd_and_the_only_coordinators_disk(start_cluster, tmp_path, is_rolled_back):
    cluster = start_cluster(settings=SETTINGS, coordinators=1)
    coordinator_directory = cluster.get_node("coordinator-0")["data_directory"]
    archived_metadata = cluster.directory / "archive" / "metadata"
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        events = {"c/old": append_events(client, "c/old")}
        wait_until_archived(client, "c/old", events["c/old"])
        cluster.kill_node("coordinator-0")
        shutil.copytree(coordinator_directory, tmp_path / "coordinator")
        copy_objects(archived_metadata, tmp_path / "metadata")
        cluster.restart_node("coordinator-0")
        events |= {f"c/new-{index}": append_events(client, f"c/new-{index}") for index in range(3)}
        for merger in cluster.list_nodes("merger"):
            cluster.kill_node(merger["name"])
        events["c/unmerged"] = append_events(client, "c/unmerged")
    kill_all_nodes(cluster)
    cluster.wipe_node("etcd-0")
    cluster.wipe_node("coordinator-0")
    if is_rolled_back:
        shutil.move(tmp_path / "coordinator", coordinator_directory)
    shutil.rmtree(archived_metadata)
    shutil.move(tmp_path / "metadata", archived_metadata)

    cluster.run_local_command("recover")
    cluster.start_nodes()
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        assert {path: replay_events(client, path) for path in events} == events
        assert len(client.stories(["c"]).replay(wait=60).events) == 50
        assert client.story("c/later").claim("launch", "first").won


def test_running_nodes_join_by_themselves_and_then_refuse_the_old_etcd(start_cluster, tmp_path):
    cluster = start_cluster(settings=SETTINGS)
    etcd, config = EtcdOperator(cluster), write_config(cluster, tmp_path / "merger.toml")
    assert "not empty" in run_storylog("recover", "--config", config, expected_status=1).record["message"]
    pids = [cluster.get_node(name)["pid"] for name in list_server_names(cluster)]
    etcd_directory = cluster.directory / "etcd-0"
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        events = append_events(client, "c/s")
        cluster.kill_node("etcd-0")
        shutil.move(etcd_directory, tmp_path / "old")
        cluster.restart_node("etcd-0")
        events += append_events(client, "c/s")
        with subprocess.Popen([STORYLOG_BINARY, "recover", "--config", config]) as interrupted:
            wait_until(etcd.list_keys)
            interrupted.kill()
        wait_until(lambda: run_storylog("recover", "--config", config).record["finished"])
        events += append_events(client, "c/s")
        assert replay_events(client, "c/s") == events
        assert [cluster.get_node(name)["pid"] for name in list_server_names(cluster)] == pids

        cluster.kill_node("etcd-0")
        shutil.move(etcd_directory, tmp_path / "recovered")
        shutil.move(tmp_path / "old", etcd_directory)
        cluster.restart_node("etcd-0")
        creation = cluster.run_client_command("story", "create", "c/other", "--timeout=1s", expected_status=1)
        assert creation.record["error"] == "UNAVAILABLE"
        cluster.kill_node("merger-1")
        cluster.run_local_command("restart", "merger-1", expected_status=1)
        assert "it predates the last `storylog recover`" in cluster.read_log("merger-1")
        assert "/storylog/rolled_back" in etcd.list_keys()

        cluster.kill_node("etcd-0")
        cluster.wipe_node("etcd-0")
        shutil.move(tmp_path / "recovered", etcd_directory)
        cluster.start_nodes()
        events += append_events(client, "c/s")
        wait_until_archived(client, "c/s", events)
        assert replay_events(client, "c/s") == events


def test_waits_for_a_missing_node_and_refuses_its_disk_once_it_is_declared_lost(start_cluster, tmp_path):
    cluster = start_cluster(settings=SETTINGS, keepers=4)
    config = write_config(cluster, tmp_path / "merger.toml")
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        events = append_events(client, "c/s")
        cluster.kill_node("keeper-0")
        replace_etcd(cluster)
        expected_outcome = {"finished": False, "missing_nodes": ["keeper-0"]}
        wait_until(lambda: run_storylog("recover", "--config", config).record == expected_outcome)
        wait_until(lambda: run_storylog("recover", "--config", config, "--lost=keeper-0").record["finished"])
        events += append_events(client, "c/s")
        assert replay_events(client, "c/s") == events
    cluster.run_local_command("restart", "keeper-0", expected_status=1)
    assert "etcd was recovered without data directory" in cluster.read_log("keeper-0")


def test_later_recovery_does_not_admit_a_directory_that_missed_an_earlier_one(start_cluster, tmp_path):
    cluster = start_cluster(settings=SETTINGS, keepers=4)
    config = write_config(cluster, tmp_path / "merger.toml")
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        events = append_events(client, "c/s")
        command = Path(f"/proc/{cluster.get_node('keeper-0')['pid']}/cmdline").read_text().split("\0")[:-1]
        cluster.kill_node("keeper-0")
        replace_etcd(cluster)
        wait_until(lambda: run_storylog("recover", "--config", config, "--lost=keeper-0").record["finished"])
        cluster.run_client_command("node", "readmit", "keeper-0", "--timeout=1m")
        events += append_events(client, "c/s")

        cluster.kill_node("keeper-1")  # The recovery waits for it, so keeper-0 has time to join.
        replace_etcd(cluster)
        assert not run_storylog("recover", "--config", config).record["finished"]
        log_path = tmp_path / "outdated.log"
        with log_path.open("w") as log, subprocess.Popen(command, stdout=log, stderr=log) as process:
            try:
                wait_until(lambda: "etcd is being recovered" in log_path.read_text())
                cluster.run_local_command("restart", "keeper-1", expected_status=None)
                wait_until(lambda: run_storylog("recover", "--config", config).record["finished"])
                wait_until(lambda: "recovered without data directory" in log_path.read_text())
            finally:
                process.kill()
        events += append_events(client, "c/s")
        assert replay_events(client, "c/s") == events


def test_recovery_ignores_the_mirror_of_a_directory_that_missed_a_restore(start_cluster, tmp_path):
    cluster = start_cluster(settings=SETTINGS, coordinators=2)
    coordinator_directory = cluster.get_node("coordinator-0")["data_directory"]
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        wait_until_chronicle_archived(cluster, "c", append_events(client, "c/s")[-1][0] + 1)
    kill_all_nodes(cluster)
    copy_objects(cluster.directory / "archive", tmp_path / "backup")
    for _ in range(2):  # The mirror gets generation 2, and the restore generation 1.
        cluster.wipe_node("etcd-0")
        cluster.run_local_command("recover")
        cluster.start_nodes()
        kill_all_nodes(cluster)
    shutil.copytree(coordinator_directory, tmp_path / "outdated")

    restore_archive(cluster, tmp_path / "backup")
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        events = append_events(client, "c/restored")
    wait_until(lambda: any(not path.suffix for path in cluster.directory.glob("archive/metadata/00000001-*")))
    kill_all_nodes(cluster)
    for name in ("etcd-0", "coordinator-0"):
        cluster.wipe_node(name)
    shutil.move(tmp_path / "outdated", coordinator_directory)
    cluster.run_local_command("recover", expected_status=None)
    cluster.run_local_command("start", expected_status=1)
    assert "recovered without data directory" in cluster.read_log("coordinator-0")

    kill_all_nodes(cluster)
    cluster.wipe_node("coordinator-0")
    cluster.start_nodes()
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        assert replay_since_creation(client, "c/restored") == events


def test_mergers_stop_once_another_etcd_has_taken_over_their_archive(start_cluster, tmp_path):
    cluster = start_cluster(settings=SETTINGS)
    config = write_config(cluster, tmp_path / "merger.toml")
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        wait_until_archived(client, "c/s", append_events(client, "c/s"))
    assert run_storylog("recover", "--config", config, "--set=etcd.key_prefix=/other", "--archive-only").record[
        "finished"
    ]
    wait_until(lambda: not any(node["pid"] for node in cluster.list_nodes("merger")))
    assert "has given it to another etcd" in cluster.read_log("merger-0")


def replay_since_creation(client, path):
    return replay_events(client, path, start=client.admin(timeout=60).describe_story(path).retained_from)


def test_archive_alone_restores_the_archived_events_and_reports_the_rest_as_lost(start_cluster):
    cluster = start_cluster(settings=SETTINGS)
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        append_events(client, "c/deleted")
        cluster.run_client_command("story", "delete", "c/deleted")
        append_events(client, "c/s")
        assert client.story("c/s").claim("archived", "first").won
        events = replay_events(client, "c/s")
        wait_until_archived(client, "c/s", events)
        wait_until_chronicle_archived(cluster, "c", events[-1][0] + 1)
        for name in ("merger-0", "merger-1"):
            cluster.kill_node(name)
        assert client.story("c/s").claim("lost", "first").won
        lost_timestamp = append_events(client, "c/s")[-1][0]
    kill_all_nodes(cluster)
    for node in cluster.list_nodes():
        cluster.wipe_node(node["name"])

    cluster.run_local_command("recover")
    cluster.start_nodes()
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        new_events = append_events(client, "c/s")
        assert replay_events(client, "c/s", end=events[-1][0] + 1) == events
        assert replay_events(client, "c/s", start=new_events[0][0]) == new_events
        for start in (events[0][0], lost_timestamp):
            with pytest.raises(storylog.DataLossError):
                replay_events(client, "c/s", start=start, end=lost_timestamp + 1)
        assert client.story("c/s").claim("archived", "second", timeout=60).owner == "first"
        with pytest.raises(storylog.DataLossError):
            client.story("c/s").claim("lost", "second", timeout=60)
        with pytest.raises(storylog.NotFoundError):
            client.story("c/deleted").append("payload")
        assert append_events(client, "c/new") == replay_since_creation(client, "c/new")
        wait_until_archived(client, "c/s", new_events)

        # The chronicle's registry has a lost range too.
        def replay_chronicle(**options):
            return [event.timestamp for event in client.stories(["c"]).replay(**options).events]

        assert replay_chronicle(start=events[0][0], end=events[-1][0] + 1) == [event[0] for event in events]
        cluster.run_client_command("story", "delete", "c/new")
        newest_events = append_events(client, "c/s") + append_events(client, "c/newer")
        assert replay_chronicle(start=newest_events[0][0]) == [event[0] for event in newest_events]


def test_archive_only_moves_an_s3_archive_to_nodes_with_other_names(start_cluster, minio, tmp_path):
    cluster = start_cluster(settings=SETTINGS | minio.get_settings())
    config = write_config(cluster, tmp_path / "merger.toml")
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        events = append_events(client, "c/s")
        wait_until_archived(client, "c/s", events)
    servers = [node for node in cluster.list_nodes() if node["role"] != "etcd"]
    kill_all_nodes(cluster)
    cluster.wipe_node("etcd-0")
    cluster.restart_node("etcd-0")
    assert run_storylog("recover", "--config", config, "--archive-only").record["finished"]

    with contextlib.ExitStack() as stack:
        for node in servers:
            name = f"new-{node['name']}"
            settings = {"name": name, "data_directory": tmp_path / name, "listen_address": node["address"]}
            command = [STORYLOG_BINARY, "server", "--role", node["role"], "--config", config]
            process = subprocess.Popen([*command, *(f"--set=node.{key}={value}" for key, value in settings.items())])
            stack.enter_context(process)
            stack.callback(process.kill)
        cluster.run_client_command("status", "--wait=2m")
        with storylog.connect(cluster.endpoint, timeout=60) as client:
            assert replay_events(client, "c/s", end=events[-1][0] + 1) == events
            new_events = append_events(client, "c/s")
            assert replay_events(client, "c/s", start=new_events[0][0]) == new_events
            with pytest.raises(storylog.DataLossError):
                replay_events(client, "c/s")


def test_connected_client_reads_a_chronicle_after_a_restore_has_lost_one_of_its_stories(start_cluster):
    cluster = start_cluster(settings=SETTINGS)
    with storylog.connect(cluster.endpoint) as client:
        wait_until_chronicle_archived(cluster, "lab", append_events(client, "lab/old")[-1][0] + 1)
        client.chronicle("lab").replay(wait=60)
        for node in cluster.list_nodes("merger"):
            cluster.kill_node(node["name"])
        [(timestamp, _)] = append_events(client, "lab/young", 1)
        assert client.chronicle("lab").replay(timestamp, wait=60).complete  # Caches the story's registry entry.
        kill_all_nodes(cluster)
        for node in cluster.list_nodes():
            cluster.wipe_node(node["name"])
        cluster.run_local_command("recover")
        cluster.start_nodes()
        cluster.run_client_command("story", "accept-loss", "*", "--timeout=1m")
        with storylog.connect(cluster.endpoint) as new_client:

            def is_new_event_readable():
                [(start, _)] = append_events(new_client, "lab/old", 1)
                with contextlib.suppress(storylog.DataLossError):
                    return client.chronicle("lab").replay(start, wait=60, timeout=60).complete

            wait_until(is_new_event_readable)
        with pytest.raises(storylog.DataLossError):
            client.chronicle("lab").replay(timestamp, wait=60, timeout=60)
