"""`archive verify` passes the copies that restore whole, and a restore does not rely on outdated metadata."""

import os
import shutil
import time
from pathlib import Path

import pytest

import storylog
from support.cli import run_storylog
from support.recovery import (
    SETTINGS,
    append_events,
    copy_objects,
    kill_all_nodes,
    replay_archive,
    replay_events,
    restore_archive,
    wait_until_archived,
    wait_until_chronicle_archived,
)
from support.secure_cluster import SecureCluster
from support.waiting import wait_until

# The grace period also shortens the delay of the archive's catalog.
FAST_SETTINGS = SETTINGS | {"tiers.archive_grace": "2s"}


def verify_archive(directory, expected_status):
    return run_storylog("archive", "verify", f"--set=archive.directory={directory}", expected_status=expected_status)


def copy_archive(cluster, backup):
    for name in ("metadata", "empty-tails", "."):
        while copy_objects(cluster.directory / "archive" / name, backup / name) and name != ".":
            pass
    return backup


def archive_new_story(cluster, client, chronicle):
    """Returns once the archive has every earlier change of the metadata."""
    archive = cluster.directory / "archive"
    client.admin().create_story(f"{chronicle}/s", retention=1)
    # Only the metadata has the retention, whereas segments name the story too.
    wait_until(lambda: replay_archive(archive, f"{chronicle}/s", "--start=0").record.get("error") == "EXPIRED")


def list_metadata_objects(archive):
    return sorted(path for path in (archive / "metadata").iterdir() if path.suffix != ".tmp")


def test_damaged_metadata_fails_verification_and_revives_no_retention(start_cluster, tmp_path):
    cluster = start_cluster(settings=FAST_SETTINGS)
    archive = cluster.directory / "archive"
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        client.admin().create_story("c/s", retention=3600)
        events = append_events(client, "c/s")
        wait_until_archived(client, "c/s", events)
        archive_new_story(cluster, client, "first")
        earlier_objects = set(list_metadata_objects(archive))
        cluster.run_client_command("story", "set-retention", "c/s", "0s")
        archive_new_story(cluster, client, "second")
        lost_objects = set(list_metadata_objects(archive)) - earlier_objects
        archive_new_story(cluster, client, "third")
    kill_all_nodes(cluster)
    verify_archive(archive, 0)

    for index, name in enumerate(["metadata", "empty-tails"]):
        backup = shutil.copytree(archive, tmp_path / f"backup-{index}")
        last_revision = list_metadata_objects(backup)[-1].name.split("-")[1]
        paths = list((backup / name).glob(f"*-{last_revision}-*-*" if name == "metadata" else "?" * 16))
        for path in paths:
            os.truncate(path, path.stat().st_size - 1)
        assert backup / verify_archive(backup, 1).records[0]["object"] in paths

    for path in lost_objects:
        path.unlink()
    assert "is missing" in verify_archive(archive, 1).records[0]["cause"]
    restore_archive(cluster)
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        assert cluster.run_client_command("story", "describe", "c/s").record["retention"] is None
        assert replay_events(client, "c/s", end=events[-1][0] + 1) == events


def test_range_that_a_restore_has_lost_is_no_lost_object(start_cluster, tmp_path):
    cluster = start_cluster(settings=FAST_SETTINGS)
    archive = cluster.directory / "archive"
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        wait_until_archived(client, "c/s", append_events(client, "c/s"))
    cluster.stop_nodes()
    cluster.start_nodes(FAST_SETTINGS | {"tiers.archive_after": "1h"})
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        timestamp = append_events(client, "c/s")[-1][0]
        wait_until(lambda: (client.admin().describe_story("c/s").merged_through or 0) > timestamp)
        archive_new_story(cluster, client, "later")
    restore_archive(cluster, settings=FAST_SETTINGS)

    with storylog.connect(cluster.endpoint, timeout=60) as client:
        # The later rounds move the lost extent into a manifest.
        for round_count in (1, 40):
            for _ in range(round_count):
                wait_until_archived(client, "c/s", append_events(client, "c/s", 1))
            verify_archive(archive, 0)


def test_backup_that_a_rehearsal_has_written_to_is_refused(start_cluster, tmp_path):
    cluster = start_cluster(settings=FAST_SETTINGS)
    rehearsal = start_cluster(settings=FAST_SETTINGS)
    backup = rehearsal.directory / "archive"
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        wait_until_chronicle_archived(cluster, "c", append_events(client, "c/s")[-1][0] + 1)
        restore_archive(rehearsal, copy_archive(cluster, tmp_path / "backup"))
        with storylog.connect(rehearsal.endpoint, timeout=60) as rehearsal_client:
            archive_new_story(rehearsal, rehearsal_client, "rehearsed")
        kill_all_nodes(rehearsal)

    def back_up_and_verify():
        return verify_archive(copy_archive(cluster, backup), None).record

    wait_until(lambda: "mixes two clusters" in back_up_and_verify().get("message", ""))
    assert replay_archive(backup, "c/s", expected_status=1).record["error"] == "DATA_LOSS"
    settings = [f"--set=archive.directory={backup}", f"--set=etcd.endpoints={rehearsal.get_node('etcd-0')['address']}"]
    assert "mixes two" in run_storylog("recover", "--archive-only", *settings, expected_status=1).record["message"]


def test_token_that_was_revoked_after_the_backup_stays_refused(start_cluster, tmp_path):
    cluster = start_cluster(settings=FAST_SETTINGS, is_secure=True)
    secure = SecureCluster(cluster)
    token = secure.create_token("--read=c")
    with secure.connect_client(secure.admin_token) as client:
        end = append_events(client, "c/s")[-1][0] + 1
        wait_until_chronicle_archived(cluster, "c", end)
        archive_new_story(cluster, client, "later")
    backup = copy_archive(cluster, tmp_path / "backup")
    secure.run_admin_command("token", "revoke", token["id"])
    restore_archive(cluster, backup)

    refusal = secure.run_command(token["token"], "replay", "c/s", f"--end={end}", expected_status=1)
    assert refusal.record["error"] == "UNAUTHENTICATED"
    SecureCluster(cluster).run_admin_command("replay", "c/s", f"--end={end}")


def test_connected_client_continues_after_a_restore_that_repeats_epochs(start_cluster, tmp_path):
    cluster = start_cluster(settings=FAST_SETTINGS)
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        events = append_events(client, "c/s")
        wait_until_chronicle_archived(cluster, "c", events[-1][0] + 1)
        backup = copy_archive(cluster, tmp_path / "backup")
        for _ in range(2):
            kill_all_nodes(cluster)
            cluster.wipe_node("etcd-0")
            cluster.run_local_command("recover")
            cluster.start_nodes()
        append_events(client, "c/s")
        restore_archive(cluster, backup)
        new_events = append_events(client, "c/s")
        assert replay_events(client, "c/s", end=events[-1][0] + 1) == events
        assert replay_events(client, "c/s", start=new_events[0][0]) == new_events


def test_restore_expires_nothing_until_the_loss_is_accepted(start_cluster):
    cluster = start_cluster(settings=FAST_SETTINGS)
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        for path in ("c/accepted", "c/changed"):
            client.admin().create_story(path, retention=1)
        archive_new_story(cluster, client, "later")
    restore_archive(cluster)

    with storylog.connect(cluster.endpoint, timeout=60) as client:
        events = {path: append_events(client, path) for path in ("c/accepted", "c/changed")}
        client.admin().create_story("new/s", retention=3)
        append_events(client, "new/s")
        wait_until(lambda: not client.story("new/s").replay(skip_lost=True, wait=60).events)
        for path, expected_events in events.items():
            assert replay_events(client, path, start=expected_events[0][0]) == expected_events
        assert len(client.chronicle("c").replay(skip_expired=True, skip_lost=True, wait=60).events) == 20
        cluster.run_client_command("story", "accept-loss", "c/accepted")
        cluster.run_client_command("story", "set-retention", "c/changed", "1s")
        wait_until(lambda: not client.chronicle("c").replay(skip_expired=True, skip_lost=True, wait=60).events)


def test_recovery_without_the_merged_files_refuses_a_lost_claim(start_cluster):
    cluster = start_cluster(settings=FAST_SETTINGS | {"tiers.archive_after": "1h"})
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        assert client.story("c/s").claim("launch", "first").won
    timestamp = cluster.run_client_command("append", "c/s", "payload").record["timestamp"]
    cluster.wait_for_watermark_above("c/s", "merged_through", timestamp)
    wait_until(lambda: cluster.run_client_command("replay", "c/s", "--tier=keeper", expected_status=None).exit_status)
    kill_all_nodes(cluster)
    for node in cluster.list_nodes("merger") + cluster.list_nodes("etcd"):
        cluster.wipe_node(node["name"])
    cluster.run_local_command("recover")
    cluster.start_nodes()

    def is_claim_refused():
        with pytest.raises(storylog.StorylogError) as refusal:
            client.story("c/s").claim("launch", "second", timeout=5)
        return "accept-loss" in str(refusal.value)

    with storylog.connect(cluster.endpoint, timeout=60) as client:
        wait_until(is_claim_refused)


def write_marker(directory: Path, cluster_id: int = 1) -> None:
    (directory / "storylog-archive").mkdir(parents=True, exist_ok=True)
    (directory / f"storylog-archive/v1-cluster-{cluster_id}-member-1-of-1").write_text("marker")


def test_backup_with_the_markers_of_two_clusters_is_refused(tmp_path):
    for cluster_id in (1, 2):
        write_marker(tmp_path, cluster_id)
    recover_command = ["recover", "--archive-only", "--set=etcd.endpoints=127.0.0.1:1"]
    for command in (["archive", "verify"], ["archive", "replay", "c/s"], recover_command):
        refusal = run_storylog(*command, f"--set=archive.directory={tmp_path}", expected_status=1)
        assert "mixes two clusters" in refusal.records[-1]["message"]


def test_verification_names_a_truncated_rewritten_object(start_cluster, tmp_path):
    # A single merger writes shared objects, as earlier releases did, and only its collector would pack them.
    cluster = start_cluster(mergers=1, settings=FAST_SETTINGS | {"tiers.collect_interval": "1h"})
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        wait_until_chronicle_archived(cluster, "c", append_events(client, "c/s")[-1][0] + 1)
    kill_all_nodes(cluster)
    backup = copy_archive(cluster, tmp_path / "backup")
    # A successor that keeps all entries equals its original.
    for original in list(backup.glob("segments/*/*.segments")):
        directory = backup / "rewritten" / original.parent.name / original.stem
        directory.mkdir(parents=True)
        original.rename(directory / f"{1:016x}-{original.name}")
    verify_archive(backup, 0)
    successors = set(backup.glob("rewritten/*/*/*.segments"))
    for path in successors:
        os.truncate(path, path.stat().st_size // 2)
    named_paths = {backup / record["object"] for record in verify_archive(backup, 1).records if "object" in record}
    assert named_paths
    assert named_paths <= successors


@pytest.mark.parametrize(("new_window", "is_loss_accepted"), [("1h", False), (None, False), ("1h", True)])
def test_future_event_of_a_story_that_is_newer_than_the_backup_is_lost(
    start_cluster, tmp_path, new_window, is_loss_accepted
):
    cluster = start_cluster(settings=FAST_SETTINGS)
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        wait_until_chronicle_archived(cluster, "c", append_events(client, "c/old")[-1][0] + 1)
        backup = copy_archive(cluster, tmp_path / "backup")
        client.admin().create_story("c/new", acceptance_window="1h")
        with pytest.raises(storylog.OutsideAcceptanceWindowError):
            client.story("c/new").append("payload", timestamp=time.time_ns() + 1800 * 10**9)
        timestamp = client.story("c/new").append("payload", timestamp=time.time_ns() + 9_900 * 10**6).timestamp
    restore_archive(cluster, backup)

    with storylog.connect(cluster.endpoint, timeout=60) as client:
        if is_loss_accepted:
            client.admin().accept_story_loss("*")
        client.admin().create_story("c/new", acceptance_window=new_window)
        for source in ("c/new", "c"):
            bounds = [f"--start={timestamp}", f"--end={timestamp + 1}"]
            answer = cluster.run_client_command("replay", source, *bounds, expected_status=None)
            assert answer.records[-1].get("error") == "DATA_LOSS"
        later_start = timestamp + (3700 if new_window else 60) * 10**9
        assert client.story("c/new").replay(start=later_start, end=later_start + 1, wait=0).events == []
    archive = cluster.directory / "archive"
    for source in ("c/new", "c"):
        wait_until(lambda name=source: replay_archive(archive, name, *bounds).records[-1].get("error") == "DATA_LOSS")


def test_archive_replay_of_a_chronicle_is_complete_after_a_restore(start_cluster):
    cluster = start_cluster(settings=FAST_SETTINGS)
    archive = cluster.directory / "archive"
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        wait_until_chronicle_archived(cluster, "c", append_events(client, "c/old")[-1][0] + 1)
    restore_archive(cluster)

    with storylog.connect(cluster.endpoint, timeout=60) as client:
        timestamp = append_events(client, "c/new")[-1][0]
    bounds = [f"--start={timestamp}", f"--end={timestamp + 1}"]
    wait_until(lambda: replay_archive(archive, "c/old", "c/new", *bounds).exit_status == 0)
    wait_until(lambda: replay_archive(archive, "c", *bounds).exit_status == 0)
    assert replay_archive(archive, "c", bounds[1]).record["error"] == "DATA_LOSS"
