"""A restored archive reports as lost what it cannot vouch for, and nothing else."""

import glob
import json
import shutil
import time
from pathlib import Path

import pytest

import storylog
from support.cli import run_storylog
from support.etcd import EtcdOperator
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

FIRST_DIRECTORIES = ["metadata", "empty-tails"]


def list_remaining_entries(archive):
    """Returns the top-level names that follow FIRST_DIRECTORIES, in the order of earlier releases' runbooks."""
    return [*sorted({path.name for path in archive.iterdir()} - {*FIRST_DIRECTORIES, "rewritten"}), "rewritten"]


def copy_archive_entries(archive, backup, names):
    backup.mkdir(parents=True, exist_ok=True)
    for name in names:
        if (archive / name).is_file():
            shutil.copy(archive / name, backup)
        else:
            while copy_objects(archive / name, backup / name) and name in [*FIRST_DIRECTORIES, "rewritten"]:
                pass


def list_packs(archive):
    return set(map(Path, glob.glob("packs/*/*/*.pack", root_dir=archive)))


def parse_pack_rank(path):
    return int(path.name.split("-")[2], 16)


def start_backup(cluster, backup):
    copy_archive_entries(cluster.directory / "archive", backup, FIRST_DIRECTORIES)


def finish_backup(cluster, backup):
    archive = cluster.directory / "archive"
    copy_archive_entries(archive, backup, list_remaining_entries(archive))


def replay_chronicle(client, chronicle, **options):
    result = client.stories([chronicle]).replay(wait=60, timeout=60, **options)
    assert result.complete
    return [(event.timestamp, event.operation_id) for event in result.events]


def test_story_that_is_newer_than_the_backup_has_an_unknown_past(start_cluster, tmp_path):
    cluster = start_cluster(settings=SETTINGS)
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        wait_until_chronicle_archived(cluster, "c", append_events(client, "c/old")[-1][0] + 1)
        start_backup(cluster, tmp_path / "backup")
        finish_backup(cluster, tmp_path / "backup")
        lost_events = {path: append_events(client, path) for path in ("c/new", "other/new")}
        for path in lost_events:
            assert client.story(path).claim("launch", "first").won
    restore_archive(cluster, tmp_path / "backup")

    with storylog.connect(cluster.endpoint, timeout=60) as client:
        for path, events in lost_events.items():
            new_events = append_events(client, path)
            for source in (path, path.split("/")[0]):
                with pytest.raises(storylog.DataLossError):
                    replay_chronicle(client, source, start=events[0][0], end=events[-1][0] + 1)
            with pytest.raises(storylog.DataLossError):
                replay_events(client, path, end=events[-1][0] + 1)
            with pytest.raises(storylog.DataLossError, match="accept-loss"):
                client.story(path).claim("launch", "second", timeout=60)
            with pytest.raises(storylog.DataLossError):
                replay_events(client, path)
            assert replay_events(client, path, start=new_events[0][0]) == new_events
            assert len(client.story(path).replay(skip_lost=True, wait=60).events) == len(new_events)
            assert replay_events(client, path, start=0, end=events[0][0] - 3600 * 10**9) == []
        with pytest.raises(storylog.DataLossError):
            replay_chronicle(client, "other")
        assert replay_chronicle(client, "other", start=new_events[0][0]) == new_events
        wait_until_chronicle_archived(cluster, "other", new_events[-1][0] + 1, f"--start={new_events[0][0]}")
        for bounds in ([], ["--start=0"], [f"--end={events[-1][0] + 1}"]):
            refusal = replay_archive(cluster.directory / "archive", "other/new", *bounds, expected_status=1)
            assert refusal.record["error"] == "DATA_LOSS"

        cluster.run_client_command("story", "accept-loss", "c/new")
        assert client.story("c/new").claim("launch", "second", timeout=60).won
        cluster.run_client_command("story", "accept-loss", "*")
        for path in ("c/old", "other/new", "c/later"):
            assert client.story(path).claim("launch", "second", timeout=60).won
        assert replay_events(client, "c/later", end=new_events[-1][0]) == []
        assert len(replay_events(client, "c/later")) == 1


def test_idle_time_that_the_backup_proves_is_not_lost(start_cluster):
    cluster = start_cluster(settings=SETTINGS)
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        cluster.run_client_command("story", "create", "c/empty")
        events = append_events(client, "c/idle")
    end = events[-1][0] + 10**9
    wait_until_chronicle_archived(cluster, "c", end)
    run_storylog("archive", "verify", f"--set=archive.directory={cluster.directory / 'archive'}")
    for _ in range(2):
        restore_archive(cluster)
        with storylog.connect(cluster.endpoint, timeout=60) as client:
            assert replay_events(client, "c/idle", end=end) == events
            assert replay_chronicle(client, "c", end=end) == events
            wait_until_archived(client, "c/idle", append_events(client, "c/idle"))
            with pytest.raises(storylog.DataLossError):
                replay_events(client, "c/idle", start=end)


def test_story_that_was_created_during_the_copy_is_lost_only_from_its_creation(start_cluster, tmp_path):
    cluster = start_cluster(settings=SETTINGS)
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        events = append_events(client, "c/old")
        wait_until_chronicle_archived(cluster, "c", events[-1][0] + 1)
        start_backup(cluster, tmp_path / "backup")
        end = client.admin().create_story("c/new").created_at + 1
        wait_until_archived(client, "c/old", append_events(client, "c/old"))
    wait_until_chronicle_archived(cluster, "c", end)
    finish_backup(cluster, tmp_path / "backup")
    restore_archive(cluster, tmp_path / "backup")

    with storylog.connect(cluster.endpoint, timeout=60) as client:
        assert replay_chronicle(client, "c", end=events[-1][0] + 1) == events
        with pytest.raises(storylog.DataLossError, match="c/new"):
            replay_chronicle(client, "c", end=end)
        new_events = append_events(client, "c/old") + append_events(client, "c/new")
        assert replay_chronicle(client, "c", start=new_events[0][0]) == new_events


def test_deletion_during_the_copy_stays_in_effect_and_spares_the_other_stories(start_cluster, tmp_path):
    cluster = start_cluster(settings=SETTINGS | {"tiers.archive_grace": "1s"})
    archive = cluster.directory / "archive"
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        append_events(client, "deleted/s", 1)
        events = append_events(client, "kept/s")
    for chronicle in ("deleted", "kept"):
        wait_until_chronicle_archived(cluster, chronicle, events[-1][0] + 1)
    start_backup(cluster, tmp_path / "backup")
    packs = list_packs(archive)
    cluster.run_client_command("story", "delete", "deleted/s")
    wait_until_chronicle_archived(cluster, "deleted", time.time_ns() + 10**9)
    wait_until(lambda: packs - list_packs(archive))
    finish_backup(cluster, tmp_path / "backup")
    run_storylog("archive", "verify", f"--set=archive.directory={tmp_path / 'backup'}")
    restore_archive(cluster, tmp_path / "backup")

    with storylog.connect(cluster.endpoint, timeout=60) as client:
        assert replay_chronicle(client, "kept", end=events[-1][0] + 1) == events
        with pytest.raises(storylog.NotFoundError):
            client.story("deleted/s").append("payload", timeout=60)


def test_copy_that_starts_with_the_metadata_tolerates_a_replaced_pack_between_any_two_steps(start_cluster, tmp_path):
    cluster = start_cluster(settings=SETTINGS | {"tiers.archive_after": "100ms", "tiers.archive_grace": "100ms"})
    archive = cluster.directory / "archive"
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        appended_events = append_events(client, "c/s")
        end = appended_events[-1][0] + 1
        wait_until_archived(client, "c/s", appended_events)
        wait_until_chronicle_archived(cluster, "c", end)
        # A mirror from before the pack's publication would make the control incomplete instead of DATA_LOSS.
        published_before = cluster.run_client_command("replay", "c/s").records[-1]["end"]
        command = ["archive", "verify", f"--set=archive.directory={archive}"]
        wait_until(lambda: (run_storylog(*command).record["verified_through"] or "") > published_before)
        expected_events = cluster.replay_events("c", f"--end={end}", "--wait=60s")
        packs = list_packs(archive)
        order = FIRST_DIRECTORIES + list_remaining_entries(archive)
        backups = [tmp_path / f"before-{name}" for name in order]
        for step_count, backup in enumerate(backups):
            copy_archive_entries(archive, backup, order[:step_count])
        while not packs - list_packs(archive):
            wait_until_archived(client, "c/s", append_events(client, "c/s", 1))
    cluster.stop_nodes()
    for step_count, backup in enumerate(backups):
        copy_archive_entries(archive, backup, order[step_count:])

    for backup in backups:
        *events, verdict = replay_archive(backup, "c", f"--end={end}", expected_status=0).records
        assert (events, verdict["verdict"]) == (expected_events, "complete"), backup.name

    # The control has neither the replaced packs nor the replacing ones.
    control = shutil.copytree(tmp_path / "before-packs", tmp_path / "control")
    replaced_pack = min(packs - list_packs(control))
    for path in list_packs(control):
        if path.parts[1] == replaced_pack.parts[1] and parse_pack_rank(path) > parse_pack_rank(replaced_pack):
            (control / path).unlink()
    refusal = replay_archive(control, "c", f"--end={end}", expected_status=1)
    assert refusal.records[-1]["error"] == "DATA_LOSS"

    for backup in (backups[0], tmp_path / "before-packs", backups[-1]):
        restore_archive(cluster, backup)
        assert cluster.replay_events("c", f"--end={end}", "--wait=60s") == expected_events, backup.name


def list_mirror_objects(directory):
    """Returns the base revision and the revision of each object, by its path. The base of a snapshot is 0."""
    paths = directory.glob("-".join(["?" * 8, *3 * ["?" * 16]]))
    return {path: (int(path.name.split("-")[2], 16), int(path.name.split("-")[1], 16)) for path in paths}


@pytest.mark.parametrize("is_running", [True, False], ids=["running", "stopped"])
def test_lost_metadata_object_restores_no_revoked_token(start_cluster, is_running):
    cluster = start_cluster(settings=SETTINGS, is_secure=True)
    secure = SecureCluster(cluster)
    metadata = cluster.directory / "archive" / "metadata"
    token = secure.create_token("--read=c")
    with secure.connect_client(secure.admin_token) as client:
        end = append_events(client, "c/s")[-1][0] + 1
        wait_until_chronicle_archived(cluster, "c", end)
    etcd = EtcdOperator(cluster)
    secure.run_admin_command("token", "revoke", token["id"])
    listing = json.loads(etcd.run_etcdctl("get", "--prefix", "/storylog/tokens/", "--write-out=json"))
    revocation_revision = max(entry["mod_revision"] for entry in listing["kvs"])
    # Only a later change reveals the gap, and nothing waits for the archive's mirror.
    wait_until(lambda: any(base >= revocation_revision for base, _ in list_mirror_objects(metadata).values()))
    if not is_running:
        kill_all_nodes(cluster)
    objects = list_mirror_objects(metadata)
    for path, (base, revision) in objects.items():
        if base < revocation_revision <= revision:  # That includes each later snapshot.
            path.unlink()
    if is_running:
        wait_until(
            lambda: any(base == 0 and path not in objects for path, (base, _) in list_mirror_objects(metadata).items())
        )
    restore_archive(cluster, options=["--keep-tokens"])

    refusal = secure.run_command(token["token"], "replay", "c/s", f"--end={end}", expected_status=1)
    assert refusal.record["error"] == "UNAUTHENTICATED"
    secure.run_command(secure.admin_token, "replay", "c/s", f"--end={end}", expected_status=0 if is_running else 1)


def test_gap_in_the_archive_is_a_loss_only_if_it_was_once_archived(start_cluster, tmp_path):
    cluster = start_cluster(settings=SETTINGS)
    archive, backup = cluster.directory / "archive", tmp_path / "backup"
    events, objects = [], []
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        for index in range(3):
            events += append_events(client, "c/s", 1)
            wait_until_chronicle_archived(cluster, "c", events[-1][0] + 10**9)
            objects.append(list_packs(archive))
            if index == 0:
                start_backup(cluster, backup)
    # This is what a reader sees that lists the second object's directory before its upload.
    finish_backup(cluster, backup)
    for path in objects[1] - objects[0]:
        (backup / path).unlink()
        (backup / path).with_suffix(".summary").unlink()

    event, verdict = replay_archive(backup, "c/s", expected_status=3).records
    assert event["operation_id"] == events[0][1]
    assert verdict["complete_through"] <= storylog.format_timestamp(events[1][0])
    event, _ = replay_archive(backup, "c/s", f"--start={events[2][0]}", expected_status=0).records
    assert event["operation_id"] == events[2][1]
    run_storylog("archive", "verify", f"--set=archive.directory={backup}")
    start_backup(cluster, backup)
    run_storylog("archive", "verify", f"--set=archive.directory={backup}", expected_status=1)
    assert replay_archive(backup, "c/s", expected_status=1).records[-1]["error"] == "DATA_LOSS"


def test_accepting_a_chronicles_loss_covers_its_old_and_future_stories_only(start_cluster):
    cluster = start_cluster(settings=SETTINGS)
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        for chronicle in ("c", "c2"):
            wait_until_chronicle_archived(cluster, chronicle, append_events(client, f"{chronicle}/old")[-1][0] + 1)
        assert wait_until(lambda: client.admin().describe_story("c/old").lost_ranges == [])
        with pytest.raises(storylog.NotFoundError):
            client.admin().accept_story_loss("absent")
    restore_archive(cluster)

    with storylog.connect(cluster.endpoint, timeout=60) as client:
        client.admin(timeout=60).accept_story_loss("c")
        for name in ("old", "new"):
            assert client.story(f"c/{name}").claim("launch", "agent", timeout=60).won
            with pytest.raises(storylog.DataLossError, match="accept-loss"):
                client.story(f"c2/{name}").claim("launch", "agent", timeout=60)
        with pytest.raises(storylog.DataLossError) as refusal:
            replay_events(client, "c/old")
        assert wait_until(lambda: client.admin().describe_story("c/old").lost_ranges) == list(refusal.value.lost_ranges)
        assert wait_until(lambda: client.admin().describe_story("c/new").lost_ranges == [])


def test_parquet_backup_continues_after_a_restore(start_cluster, tmp_path):
    export = pytest.importorskip("storylog.export", reason="`make test-extras` provides pyarrow")
    cluster = start_cluster(settings=SETTINGS)
    sources = {"c": tmp_path / "chronicle", "c/s": tmp_path / "story"}

    def write_backups(client, last_timestamp):
        verdicts = [export.write_backup(client, source, directory) for source, directory in sources.items()]
        return all(verdict.complete_through > last_timestamp for verdict in verdicts)

    with storylog.connect(cluster.endpoint, timeout=60) as client:
        events = append_events(client, "c/s")
        wait_until_chronicle_archived(cluster, "c", events[-1][0] + 1)
        start_backup(cluster, tmp_path / "backup")
        finish_backup(cluster, tmp_path / "backup")
        events += append_events(client, "c/s")
        wait_until(lambda: write_backups(client, events[-1][0]))
    restore_archive(cluster, tmp_path / "backup")

    with storylog.connect(cluster.endpoint, timeout=60) as client:
        events += append_events(client, "c/s")
        wait_until(lambda: write_backups(client, events[-1][0]))
    for directory in sources.values():
        saved_ids = export.pyarrow.parquet.read_table(directory)["operation_id"].to_pylist()
        assert saved_ids == [operation_id for _, operation_id in events]
