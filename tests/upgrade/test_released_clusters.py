"""Opens the cluster directories that released versions wrote."""

import shutil
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest

from support.backups import BackupLocation
from support.cli import run_storylog
from support.recovery import kill_all_nodes
from support.streaming import read_record, stream_command
from support.waiting import wait_until
from upgrade.released_cluster import (
    ARCHIVE_DIRECTORY,
    BUSY_STORY,
    SPOOLED_STORY,
    WINDOW_STORY,
    list_claims,
    make_event,
    unpack_cluster,
)

# Releases before 0.3.0 had neither leases nor spools.
RECENT_ARCHIVE_NAMES = ["0.3.0-killed.tar.xz", "0.4.0-killed.tar.xz"]
FAST_TIERS = {
    "tiers.merge_after": "100ms",
    "tiers.archive_after": "100ms",
    "tiers.archive_grace": "300ms",
    "tiers.collect_interval": "1s",
}


@pytest.fixture(params=sorted(path.name for path in ARCHIVE_DIRECTORY.iterdir()))
def released(request, tmp_path):
    with unpack_cluster(ARCHIVE_DIRECTORY / request.param, tmp_path) as cluster_and_record:
        yield cluster_and_record


def check_events(cluster, record):
    for story, (*expected_events, verdict) in record["replays"].items():
        assert cluster.replay_events(story, f"--end={verdict['end']}") == expected_events
        stored_events = cluster.replay_events(story)
        events_by_id = {event["operation_id"]: event for event in stored_events}
        assert len(events_by_id) == len(stored_events)
        acknowledgements = record["acknowledgements"][story]
        events = [make_event(story, index) for index in range(len(acknowledgements))]
        for event, acknowledgement in zip(events, acknowledgements, strict=True):
            assert events_by_id[event["operation_id"]] == {
                **event,
                "story": story,
                "timestamp": acknowledgement["timestamp"],
            }
        # In a story that 0.1.0 or 0.2.0 split, most of these ordered retries take a round trip each.
        retries = cluster.append_events(story, events, "--timeout=60s")
        assert retries == [{**item, "duplicate": True} for item in acknowledgements]


def check_selections(cluster, record):
    for story, (*events, verdict) in record["replays"].items():
        latest_indexes = {(event["run_id"], event["kind"]): index for index, event in enumerate(events)}.values()
        for arguments, expected_events in [
            (["--last=7"], events[-7:]),
            (["--latest"], [events[index] for index in sorted(latest_indexes)]),
            (
                ["--operation-id=absent", *(f"--operation-id={event['operation_id']}" for event in events[::9])],
                events[::9],
            ),
        ]:
            assert cluster.replay_events(story, f"--end={verdict['end']}", *arguments) == expected_events


def check_statuses(cluster, expected_statuses, *claim_ids, held_lease=timedelta(days=3650), **options):
    """The upgrade starts every lease again, because no owner could renew it while the cluster was stopped."""

    def list_settled_claims():
        statuses = list_claims(cluster, *claim_ids, **options)
        expired_ids = [claim_id for claim_id, status in expected_statuses.items() if status["state"] == "expired"]
        return all(statuses[claim_id]["state"] != "held" for claim_id in expired_ids) and statuses

    statuses = wait_until(list_settled_claims)
    for claim_id, expected in expected_statuses.items():
        status = statuses[claim_id]
        assert status | {"expires_at": expected["expires_at"]} == expected
        assert status["expires_at"] >= expected["expires_at"] if expected["expires_at"] else not status["expires_at"]
        if status["expires_at"]:
            lease = timedelta(seconds=1) if status["state"] == "expired" else held_lease
            assert datetime.fromisoformat(status["expires_at"]) <= datetime.now(UTC) + lease


def check_claims(cluster, record):
    for claim in record["claims"]:
        arguments = ("claim", claim["story"], claim["operation_id"], "--owner=late")
        result = cluster.run_client_command(*arguments, expected_status=None).record
        assert (result["won"], result["owner"], result["timestamp"]) == (False, claim["owner"], claim["timestamp"])
        assert (result["state"], result["generation"], result["expires_at"]) == ("held", 1, None)
    if expected_statuses := record.get("long_claims"):
        check_statuses(cluster, expected_statuses, *expected_statuses)
        check_statuses(cluster, expected_statuses)
    for story, expected_statuses in record.get("conditional_claims", {}).items():
        check_statuses(cluster, expected_statuses, *expected_statuses, held_lease=timedelta(days=365), story=story)
    for claim_id, expected in record.get("pending_claims", {}).items():
        status = list_claims(cluster, claim_id, story=WINDOW_STORY)[claim_id]
        assert [status["state"], status["owner"], status["generation"]] == expected
        assert status["complete"]


def check_retentions(cluster, record):
    for story, expected_events in record.get("retained_events", {}).items():
        assert cluster.replay_events(story) == expected_events
        assert b"EXPIRED" in cluster.run_client_command("replay", story, "--start=0", expected_status=1).stdout
    if change := record.get("pending_retention"):
        assert cluster.run_client_command("story", "describe", change["story"]).record.items() >= change.items()


def check_metadata(cluster, record):
    for summary, expected in zip(cluster.run_client_command("story", "list").records, record["summaries"], strict=True):
        assert summary.items() >= expected.items()
    assert b"EXPIRED" in cluster.run_client_command("replay", "lab/deleted", expected_status=1).stdout
    assert b"EXPIRED" in cluster.run_client_command("replay", "lab/expired", "--start=0", expected_status=1).stdout
    assert cluster.replay_events("lab/expired") == []
    if tokens := record.get("tokens"):
        cluster.run_client_command("story", "list", token=tokens["valid"])
        refusal = cluster.run_client_command("story", "list", token=tokens["revoked"], expected_status=1)
        assert b"UNAUTHENTICATED" in refusal.stdout
    if mark := record.get("cursor"):
        with stream_command(cluster, "follow", "lab/split", f"--cursor={mark['cursor']}") as follower:
            expected_event = cluster.replay_events("lab/split", f"--start={mark['complete_through']}")[0]
            assert read_record(follower, "operation_id") == expected_event


def check_cluster(cluster, record):
    check_events(cluster, record)
    check_selections(cluster, record)
    check_claims(cluster, record)
    check_retentions(cluster, record)
    check_metadata(cluster, record)


def test_released_cluster_opens_whole_and_moves_to_the_archive(released):
    cluster, record = released
    cluster.start_nodes()
    check_cluster(cluster, record)

    cluster.stop_nodes()
    cluster.start_nodes(FAST_TIERS)
    for story in record["replays"]:
        verdict = cluster.run_client_command("replay", story, "--last=1").records[-1]
        acknowledgement = cluster.run_client_command("append", story, "--operation-id=after-upgrade", "new").record
        # `duplicate` may be true after a lost attempt of the same call, so the timestamp shows that the event is new.
        assert acknowledgement["timestamp"] >= verdict["end"]
        cluster.wait_for_watermark_above(story, "archived_through", acknowledgement["timestamp"])
    check_cluster(cluster, record)


def test_released_archive_becomes_packs_although_the_migration_is_interrupted(released):
    cluster, record = released

    def list_old_objects():
        patterns = ["archive/segments/*/*.segments", "archive/rewritten/*/*/*.segments", "merger-*/uploads/*"]
        return {path for pattern in patterns for path in cluster.directory.glob(pattern)}

    old_objects = list_old_objects()
    assert old_objects
    cluster.start_nodes(FAST_TIERS)
    wait_until(lambda: list(cluster.directory.glob("archive/packs/*/*/*.pack")))
    kill_all_nodes(cluster)
    cluster.start_nodes()
    check_events(cluster, record)
    wait_until(lambda: not old_objects & list_old_objects(), timeout_seconds=180)
    kill_all_nodes(cluster)
    run_storylog("archive", "verify", f"--set=archive.directory={cluster.directory / 'archive'}")
    for directory in cluster.directory.glob("merger-*/ids-v2"):
        shutil.rmtree(directory)
    cluster.start_nodes()
    check_cluster(cluster, record)


@pytest.mark.parametrize("archive_name", sorted(path.name for path in ARCHIVE_DIRECTORY.glob("*-killed.*")))
def test_archive_and_its_backups_are_readable_in_an_interrupted_migration(tmp_path, archive_name):
    with unpack_cluster(ARCHIVE_DIRECTORY / archive_name, tmp_path / "cluster") as (cluster, record):
        archive = cluster.directory / "archive"
        location = BackupLocation.in_directory(tmp_path / "backups", archive)
        old_objects = list(archive.glob("segments/*/*.segments"))
        cluster.start_nodes(FAST_TIERS)
        for story, (*_, verdict) in record["replays"].items():
            appended = cluster.run_client_command("append", story, "new").record
            assert appended["timestamp"] >= verdict["end"]
            cluster.wait_for_watermark_above(story, "archived_through", appended["timestamp"])

        def check_archive_and_backup():
            run_storylog("archive", "verify", *location.options)
            name = location.create_backup()
            location.run_command("verify", name)
            for story, (*events, verdict) in record["replays"].items():
                for source in ([], [f"--backup={name}"]):
                    replay = run_storylog(
                        "archive", "replay", story, f"--end={verdict['end']}", *source, *location.options
                    )
                    assert replay.records[:-1] == events

        wait_until(lambda: not all(path.exists() for path in old_objects), timeout_seconds=180)
        kill_all_nodes(cluster)
        check_archive_and_backup()
        cluster.start_nodes()
        check_archive_and_backup()


def test_released_shards_keep_their_ids_when_a_join_and_a_split_change_the_routing(released):
    cluster, record = released
    cluster.start_nodes()
    for shard_count in (5, 1, 3):
        for story in record["replays"]:
            cluster.run_client_command("story", "reshard", story, f"--shards={shard_count}")
        check_events(cluster, record)
        check_claims(cluster, record)


def test_released_cluster_survives_the_loss_of_etcd_after_its_first_start(released):
    cluster, record = released
    cluster.start_nodes()
    cluster.stop_nodes()
    for member in cluster.list_nodes("etcd"):
        cluster.wipe_node(member["name"])
    cluster.run_local_command("recover")
    cluster.start_nodes()
    check_cluster(cluster, record)


@pytest.mark.parametrize("archive_name", RECENT_ARCHIVE_NAMES)
def test_recovery_of_a_released_cluster_needs_consent_to_its_archive(tmp_path, archive_name):
    with unpack_cluster(ARCHIVE_DIRECTORY / archive_name, tmp_path) as (cluster, record):
        for member in cluster.list_nodes("etcd"):
            cluster.wipe_node(member["name"])
        assert "--unverified-history" in cluster.run_local_command("recover", expected_status=1).record["message"]
        cluster.run_local_command("recover", "--unverified-history")
        cluster.start_nodes()
        check_events(cluster, record)


@pytest.mark.parametrize("archive_name", RECENT_ARCHIVE_NAMES)
def test_long_claims_of_a_release_continue(tmp_path, archive_name):
    with unpack_cluster(ARCHIVE_DIRECTORY / archive_name, tmp_path) as (cluster, record):
        cluster.start_nodes()
        check_statuses(cluster, record["long_claims"])
        for claim_id, status in record["long_claims"].items():
            is_winnable = status["state"] in ("free", "expired")
            claim = cluster.run_client_command(
                "claim", BUSY_STORY, claim_id, "--owner=new", expected_status=None
            ).record
            assert (claim["won"], claim["generation"]) == (is_winnable, status["generation"] + is_winnable)
            holder = (f"--owner={claim['owner']}", f"--generation={claim['generation']}")
            cluster.run_client_command("claims", "finish", BUSY_STORY, claim_id, *holder, "--result=done")
        assert {status["state"] for status in list_claims(cluster, *record["long_claims"]).values()} == {"finished"}


@pytest.mark.parametrize("archive_name", RECENT_ARCHIVE_NAMES)
def test_spool_of_a_release_is_sent_once_and_in_order(tmp_path, archive_name):
    with unpack_cluster(ARCHIVE_DIRECTORY / archive_name, tmp_path) as (cluster, record):
        cluster.start_nodes()
        cluster.run_client_command("spool", "flush", f"--directory={tmp_path / 'spool'}", "--timeout=60s")
        events = cluster.replay_events(SPOOLED_STORY)
        for event in events:
            del event["story"], event["timestamp"]
        expected_events = [make_event(SPOOLED_STORY, index) for index in range(record["spooled_count"])]
        assert sorted(events, key=lambda event: str(event["run_id"])) == sorted(
            expected_events, key=lambda event: str(event["run_id"])
        )


def test_first_start_raises_the_version_that_the_release_requires_of_each_data_directory(released):
    cluster, _ = released
    nodes = [node for node in cluster.list_nodes() if node["role"] != "etcd"]

    def read_versions():
        return [Path(node["data_directory"], "identity").read_bytes()[8] for node in nodes]

    released_versions = read_versions()
    cluster.start_nodes()

    assert {node["role"] for node in nodes} == {"coordinator", "keeper", "merger"}
    assert min(read_versions()) > max(released_versions)
