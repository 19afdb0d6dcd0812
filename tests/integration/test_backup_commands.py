"""`storylog backup`, and `archive verify` with and without etcd."""

import concurrent.futures
import itertools
import os
import re
import shutil
import subprocess
import threading

import pytest

import storylog
from support.backups import BackupLocation, format_settings
from support.cli import STORYLOG_BINARY, run_storylog
from support.cluster import run_cluster
from support.recovery import (
    SETTINGS,
    append_events,
    kill_all_nodes,
    replay_events,
    restore_archive,
    wait_until_archived,
    wait_until_chronicle_archived,
)
from support.shell_machines import read_blocks
from support.waiting import wait_until

FAST_SETTINGS = SETTINGS | {"tiers.archive_grace": "1s"}


def start_with_location(start_cluster, tmp_path, settings=FAST_SETTINGS):
    cluster = start_cluster(settings=settings)
    return cluster, BackupLocation.in_directory(tmp_path / "backup", cluster.directory / "archive")


def archive_events(cluster, path, count=10):
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        events = append_events(client, path, count)
    wait_until_chronicle_archived(cluster, path.split("/")[0], events[-1][0] + 1)
    return events


def list_surviving_events(cluster, path):
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        result = client.story(path).replay(skip_lost=True, wait=60)
    return [(event.timestamp, event.operation_id) for event in result.events]


def get_etcd_settings(cluster):
    certificates = cluster.directory / "certificates"
    return {
        "etcd.endpoints": cluster.get_node("etcd-0")["address"],
        "etcd.tls.ca_file": certificates / "ca.crt",
        "etcd.tls.certificate_file": certificates / "node.crt",
        "etcd.tls.key_file": certificates / "node.key",
    }


def read_files(directory):
    return {path.relative_to(directory): path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def make_s3_settings(minio, section, buckets):
    for bucket in buckets:
        (minio.directory / "data" / bucket).mkdir(exist_ok=True)
    settings = minio.get_settings() | {"archive.s3.buckets": ",".join(buckets)}
    return {key.replace("archive.", f"{section}."): value for key, value in settings.items()}


@pytest.mark.parametrize(
    ("archive_kind", "backup_kind"),
    [("directory", "directory"), ("s3", "s3"), ("s3", "directory"), ("directory", "s3")],
)
def test_backups_of_a_cluster_that_writes_expires_deletes_and_rewrites_are_complete(
    start_cluster, tmp_path, request, archive_kind, backup_kind
):
    def make_settings(section, kind, bucket_count):
        if kind == "directory":
            return {f"{section}.directory": tmp_path / section}
        minio = request.getfixturevalue("minio")
        settings = make_s3_settings(minio, section, [f"{section}-{index}" for index in range(bucket_count)])
        minio.create_temporary_credentials()  # Waits for the server.
        return settings

    archive_settings = make_settings("archive", archive_kind, 2)
    location = BackupLocation(archive_settings | make_settings("backup", backup_kind, 3))
    cluster = start_cluster(settings=FAST_SETTINGS | archive_settings)
    acknowledged_events, is_stopped = [], threading.Event()

    def change_archive(client):
        client.admin().create_story("expiring/s", retention=1)
        for index in itertools.takewhile(lambda _: not is_stopped.is_set(), itertools.count()):
            for story_index in range(4):
                acknowledged_events.extend(append_events(client, f"kept/s{story_index}", 1))
                client.story(f"deleted/s{index}-{story_index}").append("x" * 1000, timeout=60)
            client.story("expiring/s").append(os.urandom(20_000), timeout=60)
            for story_index in range(4 if index >= 8 else 0):
                client.admin(timeout=60).delete_story(f"deleted/s{index - 8}-{story_index}")
            is_stopped.wait(0.1)

    backups = []
    with storylog.connect(cluster.endpoint, timeout=60) as client, concurrent.futures.ThreadPoolExecutor() as executor:
        for _ in range(2):
            acknowledged_events += append_events(client, "kept/s0", 1)
            wait_until_archived(client, "kept/s0", acknowledged_events)
        changes = executor.submit(change_archive, client)
        try:

            def has_enough_backups():
                backups.append(location.run_command("create").record)
                event_count = sum(
                    storylog.format_timestamp(time) < backups[-1]["verified_through"]
                    for time, _ in acknowledged_events[:]
                )
                return changes.done() or (len(backups) >= 4 and event_count >= 120)

            wait_until(has_enough_backups, timeout_seconds=240)
        finally:
            is_stopped.set()
        changes.result()
    assert backups[-1]["copied_object_count"] < backups[-1]["object_count"]
    assert location.list_names() == [backup["name"] for backup in backups]
    location.run_command("delete", "--keep-last=3")

    for backup in backups[-3:]:
        assert location.run_command("verify", backup["name"]).record["intact_object_count"] == backup["object_count"]
        end = backup["verified_through"]
        expected_events = [event for event in acknowledged_events if storylog.format_timestamp(event[0]) < end]
        replay = ["archive", "replay", "kept", f"--backup={backup['name']}", f"--end={end}", *location.options]
        assert [event["operation_id"] for event in run_storylog(*replay).records[:-1]] == [
            id for _, id in expected_events
        ]
    kill_all_nodes(cluster)
    assert "not empty" in location.run_command("restore", "latest", expected_status=2).record["message"]
    location.run_command("restore", "latest", "--replace")
    run_storylog("archive", "verify", *format_settings(archive_settings))
    restore_archive(cluster)
    events = cluster.replay_events("kept", f"--end={end}", "--wait=60s")
    assert [event["operation_id"] for event in events] == [operation_id for _, operation_id in expected_events]
    cluster.stop_nodes()


def test_backups_before_and_after_an_older_restore_share_a_location(start_cluster, tmp_path):
    cluster, location = start_with_location(start_cluster, tmp_path)
    shared_events = archive_events(cluster, "c/s")
    older_name = location.create_backup()
    kill_all_nodes(cluster)
    cluster.wipe_node("etcd-0")
    cluster.run_local_command("recover")
    cluster.start_nodes()
    abandoned_events = archive_events(cluster, "c/s")
    abandoned_name = location.create_backup()

    location.restore_cluster(cluster, older_name)
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        live_events = append_events(client, "c/s")
        wait_until_archived(client, "c/s", live_events)
    live_name = location.create_backup()
    location.run_command("delete", older_name)
    for name, events in ((abandoned_name, abandoned_events), (live_name, live_events)):
        location.run_command("verify", name)
        location.restore_cluster(cluster, name)
        assert list_surviving_events(cluster, "c/s") == shared_events + events


def test_backups_before_and_after_a_rollback_of_all_disks_share_a_location(start_cluster, tmp_path):
    cluster, location = start_with_location(start_cluster, tmp_path)
    shared_events = archive_events(cluster, "c/s") + archive_events(cluster, "c/deleted")
    cluster.stop_nodes()
    shutil.copytree(cluster.directory, tmp_path / "disks")
    cluster.start_nodes()
    cluster.run_client_command("story", "delete", "c/deleted")
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        abandoned_events = append_events(client, "c/s")
        wait_until_archived(client, "c/s", abandoned_events)
    abandoned_name = location.create_backup()

    cluster.stop_nodes()
    shutil.rmtree(cluster.directory)
    (tmp_path / "disks").rename(cluster.directory)
    cluster.start_nodes()
    live_events = archive_events(cluster, "c/s")
    live_name = location.create_backup()

    location.restore_cluster(cluster, live_name)
    assert list_surviving_events(cluster, "c/s") == shared_events[:10] + live_events
    assert list_surviving_events(cluster, "c/deleted") == shared_events[10:]
    location.restore_cluster(cluster, abandoned_name)
    assert list_surviving_events(cluster, "c/s") == shared_events[:10] + abandoned_events
    cluster.run_client_command("story", "describe", "c/deleted", expected_status=1)


def test_story_that_was_deleted_after_the_backup_returns_and_the_restore_names_it(start_cluster, tmp_path):
    cluster, location = start_with_location(start_cluster, tmp_path)
    events = archive_events(cluster, "c/s")
    name = location.create_backup()
    deletion_time = cluster.run_client_command("append", "other/s", "payload").record["timestamp"]
    cluster.run_client_command("story", "delete", "c/s")

    story, summary = location.restore_cluster(cluster, name)
    assert story == {"story": "c/s"}
    assert summary["metadata_time"] < deletion_time
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        assert replay_events(client, "c/s", end=events[-1][0] + 1) == events
    cluster.run_client_command("story", "delete", "c/s")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="journal/bugs/undecidable-storage-faults.md")
@pytest.mark.parametrize(("path", "error"), [("c/deleted", storylog.ExpiredError), ("c/newer", storylog.DataLossError)])
def test_replay_reports_a_deletion_or_creation_after_the_backup(start_cluster, tmp_path, path, error):
    cluster, location = start_with_location(start_cluster, tmp_path)
    archive_events(cluster, "c/deleted", 1)
    name = location.create_backup()
    cluster.run_client_command("story", "delete", "c/deleted")
    cluster.run_client_command("append", "c/newer", "lost")
    location.restore_cluster(cluster, name)
    cluster.run_client_command("story", "accept-loss", "*", "--timeout=60s")
    cluster.run_client_command("append", "c/newer", "restored")
    with storylog.connect(cluster.endpoint, timeout=60) as client, pytest.raises(error):
        client.story(path).replay(skip_lost=path == "c/deleted")


def test_loss_of_the_newest_object_with_its_summary_is_found_by_etcd_and_not_vouched_for_without(
    start_cluster, tmp_path
):
    cluster, location = start_with_location(start_cluster, tmp_path, SETTINGS)
    archive, copy = cluster.directory / "archive", tmp_path / "copy"
    first_events = archive_events(cluster, "c/s")
    location.run_command("restore", location.create_backup(), f"--set=archive.directory={copy}")
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        events = append_events(client, "c/s")
        wait_until_archived(client, "c/s", events)
    first_time, last_time = (storylog.format_timestamp(time) for time in (events[0][0], events[-1][0]))

    def verify_archive(directory, *options, expected_status=0):
        arguments = ["archive", "verify", f"--set=archive.directory={directory}", *options]
        return run_storylog(*arguments, expected_status=expected_status).records

    # Losing those objects and their summaries before any later write leaves exactly the objects of the copy.
    etcd_options = format_settings(get_etcd_settings(cluster))
    assert verify_archive(archive, *etcd_options)[0]["checked_etcd"]
    *losses, summary = verify_archive(copy, *etcd_options, expected_status=1)
    assert (summary["error"], summary["checked_etcd"]) == ("DATA_LOSS", True)
    ranges = [lost_range for loss in losses for lost_range in loss["ranges"] if lost_range["story"] == "c/s"]
    for time in (first_time, last_time):
        assert any(lost_range["start"] <= time < lost_range["end"] for lost_range in ranges)
    assert all(lost_range["start"] > storylog.format_timestamp(first_events[-1][0]) for lost_range in ranges)

    other_options = [[], [*etcd_options, "--set=etcd.key_prefix=/empty"], [*etcd_options, "--set=etcd.endpoints="]]
    for options in other_options:
        (summary,) = verify_archive(copy, *options)
        assert not summary["checked_etcd"]
        assert summary["verified_through"] <= first_time
    wait_until(lambda: verify_archive(archive)[0]["verified_through"] > last_time, timeout_seconds=120)
    cluster.stop_nodes()
    (summary,) = verify_archive(archive, *etcd_options)
    assert not summary["checked_etcd"]
    assert summary["etcd_error"]


@pytest.fixture(scope="module")
def stopped_archive(tmp_path_factory):
    """The archive of a stopped cluster, with enough objects for a command to be killed between two of them."""
    with run_cluster(tmp_path_factory.mktemp("cluster"), FAST_SETTINGS) as cluster:
        archive_events(cluster, "c/s")
    archive = cluster.directory / "archive"
    for path in archive.rglob("*.tmp"):
        path.unlink()
    shutil.rmtree(archive / "probes", ignore_errors=True)
    for index in range(1000):
        (archive / "markers" / f"{index:016x}").write_text("storylog archive\n")
    return archive


def kill_command(location, arguments, is_due):
    with subprocess.Popen([STORYLOG_BINARY, "backup", *arguments, *location.options]) as process:
        while process.poll() is None and not is_due():
            pass
        process.kill()


def test_killed_commands_are_repeated(stopped_archive, tmp_path):
    backup, restored = tmp_path / "backup", tmp_path / "restored"
    location = BackupLocation.in_directory(backup, stopped_archive)
    kill_command(location, ["create"], lambda: (backup / "objects/markers").exists())
    for name in location.list_names():
        location.run_command("verify", name)
    first = location.run_command("create").record
    assert first["copied_object_count"] < first["object_count"]
    assert location.run_command("create").record["copied_object_count"] == 0

    location = BackupLocation.in_directory(backup, restored)
    kill_command(location, ["restore", "latest"], lambda: (restored / "markers").exists())
    result = run_storylog("archive", "verify", f"--set=archive.directory={restored}", expected_status=None)
    assert "unfinished restore" in result.record.get("message", "") or read_files(restored) == read_files(
        stopped_archive
    )
    for _ in range(2):
        location.run_command("restore", "latest")
        assert read_files(restored) == read_files(stopped_archive)


def test_damaged_backup_fails_verification_and_restore_until_it_is_repaired(stopped_archive, tmp_path):
    backup, restored = tmp_path / "backup", tmp_path / "restored"
    location = BackupLocation.in_directory(backup, stopped_archive)
    name = location.create_backup()
    restore = ["restore", name, f"--set=archive.directory={restored}"]
    paths = sorted(backup.glob("objects/packs/*/*/*.pack*"))
    for path in paths:
        content = path.read_bytes()
        path.write_bytes(bytes([content[0] ^ 1]) + content[1:])
    for command in (["verify", name], restore):
        records = location.run_command(*command, expected_status=1).records
        assert [backup / record["stored_object"] for record in records if "stored_object" in record] == paths
        assert records[-1]["error"] == "DATA_LOSS"
    recover = ["recover", "--archive-only", "--set=etcd.endpoints=127.0.0.1:1", f"--set=archive.directory={restored}"]
    assert "unfinished restore" in run_storylog(*recover, expected_status=1).record["message"]

    location.run_command("create", "--full")
    location.run_command("verify", name)
    location.run_command(*restore)
    assert read_files(restored) == read_files(stopped_archive)


def test_backup_of_an_archive_that_has_lost_an_object_is_recorded_and_fails(stopped_archive, tmp_path):
    archive = shutil.copytree(stopped_archive, tmp_path / "archive")
    location = BackupLocation.in_directory(tmp_path / "backup", archive)
    for path in archive.glob("packs/*/*/*.pack"):
        os.truncate(path, 10)
    *losses, summary = location.run_command("create", expected_status=1).records
    assert "c/s" in {lost_range["story"] for loss in losses for lost_range in loss["ranges"]}
    assert (summary["error"], summary["lost_object_count"]) == ("DATA_LOSS", len(losses))
    assert location.run_command("list").record["lost_object_count"] == len(losses)
    location.run_command("verify", summary["name"], expected_status=1)


def test_wrong_locations_and_names_are_refused_and_change_nothing(stopped_archive, tmp_path):
    backup, empty, other = tmp_path / "backup", tmp_path / "empty", tmp_path / "other"
    empty.mkdir()
    (other / "storylog-archive").mkdir(parents=True)
    (other / "storylog-archive/v1-cluster-2-member-1-of-1").write_text("marker")
    shutil.copytree(stopped_archive / "packs", other / "packs")
    location = BackupLocation.in_directory(backup, stopped_archive)
    name = location.create_backup()
    expected_files = read_files(tmp_path), read_files(stopped_archive)
    for arguments, expected_status, expected_text in [
        (["create", f"--set=archive.directory={empty}"], 1, "holds no storylog archive"),
        (["create", f"--set=archive.directory={backup}"], 1, "holds no storylog archive"),
        (["create", f"--set=backup.directory={stopped_archive}"], 2, "it holds an archive"),
        (["create", f"--set=backup.directory={other}"], 2, "it holds an archive"),
        (["create", "--set=backup.directory="], 2, "set backup.directory or backup.s3.*"),
        (["create", "--set=backup.s3.buckets=bucket"], 2, "backup.directory and backup.s3.* are mutually exclusive"),
        (["list", f"--set=backup.directory={empty}"], 1, "it is not mounted"),
        (["delete", f"--set=backup.directory={empty}"], 1, "it is not mounted"),
        (["restore", "latest", "--replace", f"--set=backup.directory={empty}"], 1, "it is not mounted"),
        (["restore", name, "--replace", f"--set=archive.directory={other}"], 2, "another cluster"),
        (["restore", name, "--replace", f"--set=archive.directory={backup}"], 2, "holds backups"),
        (["restore", name, "--set=archive.directory="], 2, "set archive.directory"),
        (["restore", "../objects", "--replace"], 1, "has no backup"),
        (["verify", name[:-1]], 1, "has no backup"),
        (["delete", name, "absent"], 1, "has no backup"),
        (["delete", "--keep-last=0"], 2, "at least 1"),
    ]:
        assert expected_text in location.run_command(*arguments, expected_status=expected_status).record["message"]
    assert (read_files(tmp_path), read_files(stopped_archive)) == expected_files


def test_commands_of_the_runbook_back_up_and_restore(stopped_archive, tmp_path):
    archive = shutil.copytree(stopped_archive, tmp_path / "archive")
    shutil.copytree(stopped_archive, tmp_path / "old")
    (tmp_path / "merger.toml").write_text(f'archive.directory = "{archive}"')
    sections = read_blocks("docs/operator/runbook.md")

    def run_section(title):
        script = "".join(block for block in sections[title] if "storylog backup" in block)
        assert script
        script = re.sub("(?m)^sudo install .*", "", script).replace("sudo -u storylog storylog", str(STORYLOG_BINARY))
        script = re.sub("/mnt/backup|/etc/storylog", str(tmp_path), script)
        subprocess.run(["bash", "-euc", script], check=True, timeout=120)

    for title in ("Back up", "Restore a backup of an earlier release"):
        run_section(title)
        # Corruption changes neither the size nor the modification time.
        for path in archive.glob("packs/*/*/*.pack"):
            status = path.stat()
            path.write_bytes(bytes(status.st_size))
            os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
        (archive / "metadata/000000ff-0000000000000063-0000000000000000-0000000000000001").touch()  # Newer content.
        run_section("Restore")
        assert read_files(archive) == read_files(stopped_archive)


def test_changed_list_of_buckets_is_refused(stopped_archive, minio):
    def make_location(*buckets):
        return BackupLocation(make_s3_settings(minio, "backup", buckets) | {"archive.directory": stopped_archive})

    location, *other_locations = (
        make_location("first", "second"),
        make_location("second", "first"),
        make_location("first"),
    )
    minio.create_temporary_credentials()  # Waits for the server.
    name = location.create_backup()
    for other, verb in itertools.product(other_locations, ["create", "list", "delete"]):
        assert "list of buckets has changed" in other.run_command(verb, expected_status=None).record["message"]
    location.run_command("verify", name)


def test_backup_copies_a_pack_below_a_manifest_that_the_location_has_lost(start_cluster, tmp_path):
    settings = SETTINGS | {"tiers.archive_after": "100ms", "tiers.permanent_pack_bytes": "1"}
    cluster = start_cluster(settings=settings)
    location = BackupLocation.in_directory(tmp_path / "backups", cluster.directory / "archive")
    stored_packs = tmp_path / "backups/objects/packs"
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        while not (subtree_indexes := list(stored_packs.glob("*/*/*.index.*"))):
            wait_until_archived(client, "c/story", append_events(client, "c/story"))
            location.create_backup()
    oldest_pack = min(subtree_indexes[0].parents[1].glob("*/*-00ff-*.pack.*"))
    oldest_pack.unlink()

    location.create_backup()

    assert oldest_pack.exists()
