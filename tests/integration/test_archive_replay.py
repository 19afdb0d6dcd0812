"""Reads the archives of stopped clusters."""

import base64
import os
import shutil
from dataclasses import dataclass
from datetime import datetime

import pytest

import storylog
from fault.fault_cluster import FAKETIME_LIBRARY
from support.cli import STORYLOG_BINARY, run_storylog
from support.cluster import run_cluster
from support.waiting import wait_until

FAST_TIERS = {"tiers.merge_after": "100ms", "tiers.archive_after": "100ms", "tiers.archive_grace": "300ms"}


def replay_archive(settings, *arguments, expected_status=None):
    assignments = [f"--set={key}={value}" for key, value in settings.items()]
    return run_storylog("archive", "replay", *assignments, *arguments, expected_status=expected_status)


def wait_until_archived(cluster, settings, chronicle):
    """Returns the events of `chronicle`, and a time after them through which the archive is complete."""
    *events, verdict = cluster.run_client_command("replay", chronicle, "--skip-expired").records
    arguments = [chronicle, "--skip-expired", "--kind=absent", f"--end={verdict['end']}"]
    wait_until(lambda: replay_archive(settings, *arguments).exit_status == 0)
    return events, verdict["end"]


@dataclass
class Archive:
    settings: dict
    events: list  # Of the chronicle "lab".
    end: str


@pytest.fixture(scope="module")
def archive(tmp_path_factory):
    directory = tmp_path_factory.mktemp("archived_cluster")
    settings = {"archive.directory": directory / "archive"}
    with run_cluster(directory, FAST_TIERS) as cluster:
        cluster.run_client_command("story", "create", "lab/empty")
        cluster.append_events("lab/idle", [{"payload": "größe\0\n"}, {"payload_base64": "/wA="}, {"payload": ""}])
        for name in ("kept", "deleted", "recreated", "expired"):
            cluster.append_events(f"removals/{name}", [{"payload": f"first of {name}"}])
        for index in range(20):
            for name in "ab":
                events = [{"payload": f"{name} {index}", "kind": kind, "run_id": name} for kind in ("probe", "crash")]
                timestamp = cluster.append_events(f"lab/{name}", events)[-1]["timestamp"]
            cluster.wait_for_watermark_above("lab/b", "archived_through", timestamp)
        wait_until_archived(cluster, settings, "lab")
        large_payloads = [base64.b64encode(os.urandom(1 << 19)).decode() for _ in range(50)]
        cluster.append_events("lab/a", [{"payload": payload, "kind": "large"} for payload in large_payloads])

        wait_until_archived(cluster, settings, "removals")
        for name in ("deleted", "recreated"):
            cluster.run_client_command("story", "delete", f"removals/{name}")
        cluster.run_client_command("story", "create", "removals/recreated")
        cluster.append_events("removals/recreated", [{"payload": "second of recreated"}])
        cluster.run_client_command("story", "set-retention", "removals/expired", "1s")
        wait_until_archived(cluster, settings, "removals")
        wait_until(lambda: len(replay_archive(settings, "removals/expired").records) == 1)
        events, end = wait_until_archived(cluster, settings, "lab")
    yield Archive(settings, events, end)
    shutil.rmtree(directory / "archive")


def test_equals_the_replay_of_the_cluster(archive):
    *events, verdict = replay_archive(archive.settings, "lab", f"--end={archive.end}", expected_status=0).records
    assert len(events) == 133
    assert events == archive.events
    assert (verdict["verdict"], verdict["complete_through"]) == ("complete", archive.end)


def test_selects_stories_kinds_runs_and_times(archive):
    start, end = archive.events[10]["timestamp"], archive.events[70]["timestamp"]
    arguments = ["lab/b", "lab/a", "lab/b", "--kind=crash", "--run-id=b", f"--start={start}", f"--end={end}"]
    *events, _ = replay_archive(archive.settings, *arguments, expected_status=0).records
    assert events == [event for event in archive.events[10:70] if (event["kind"], event["run_id"]) == ("crash", "b")]


@pytest.mark.parametrize("sources", [["lab"], ["lab/a", "lab/b", "lab/empty", "lab/idle"]])
def test_default_range_is_complete_as_far_as_it_is_archived(archive, sources):
    *events, verdict = replay_archive(archive.settings, *sources, expected_status=0).records
    assert events == archive.events
    beyond = replay_archive(archive.settings, *sources, "--end=now", "--kind=absent", expected_status=3).record
    assert verdict["end"] == verdict["complete_through"] == beyond["complete_through"]


def test_start_beyond_the_archive_is_incomplete(archive):
    start = replay_archive(archive.settings, "lab/empty", "--end=now", expected_status=3).record["end"]
    verdict = replay_archive(archive.settings, "lab", f"--start={start}", expected_status=3).record
    assert verdict["complete_through"] <= start


@pytest.mark.parametrize("source", ["lab", "lab/a"])
def test_empty_range_is_complete_only_within_the_archive(archive, source):
    replay_archive(archive.settings, source, f"--start={archive.end}", f"--end={archive.end}", expected_status=0)
    beyond = replay_archive(archive.settings, source, "--end=now", "--kind=absent", expected_status=3).record
    bounds = [f"--{name}={beyond['end']}" for name in ("start", "end")]
    verdict = replay_archive(archive.settings, source, *bounds, expected_status=3).record
    assert verdict["complete_through"] == beyond["complete_through"]


def test_story_that_was_created_after_the_range_does_not_expire_it(archive):
    first_event = replay_archive(archive.settings, "removals/kept", expected_status=0).records[0]
    whole_seconds, fraction = first_event["timestamp"].removesuffix("Z").split(".")
    end = int(datetime.fromisoformat(f"{whole_seconds}+00:00").timestamp()) * 10**9 + int(fraction) + 1
    event, verdict = replay_archive(archive.settings, "removals", f"--end={end}", expected_status=0).records
    assert event == first_event
    assert not verdict.get("skipped_stories")


def test_range_beyond_the_archive_is_incomplete(archive):
    *events, verdict = replay_archive(archive.settings, "lab", "--end=now", expected_status=3).records
    assert events == archive.events
    assert verdict["verdict"] == "incomplete"
    assert archive.end <= verdict["complete_through"] < verdict["end"]


def test_never_shows_deleted_or_expired_events(archive):
    for arguments in (["removals", "--start=0"], ["removals/deleted"], ["removals/expired", "--start=0"]):
        assert replay_archive(archive.settings, *arguments, expected_status=1).record["error"] == "EXPIRED"
    *events, verdict = replay_archive(archive.settings, "removals", "--skip-expired", expected_status=0).records
    assert [event["payload"] for event in events] == ["first of kept", "second of recreated"]
    assert verdict["skipped_stories"] == ["removals/deleted", "removals/expired", "removals/recreated"]
    assert replay_archive(archive.settings, "removals", expected_status=0).records == [*events, verdict]
    arguments = ["removals/kept", "removals/deleted", "--skip-expired"]
    event, verdict = replay_archive(archive.settings, *arguments, expected_status=0).records
    assert (event["payload"], verdict["skipped_stories"]) == ("first of kept", ["removals/deleted"])


@pytest.mark.parametrize(
    ("arguments", "expected_status", "expected_message"),
    [
        (["lab/absent"], 1, "no story"),
        (["absent"], 1, "no chronicle"),
        (["lab", "--end=1799400000"], 1, "Unix seconds"),
        (["lab", "--set=archive.directory="], 2, "set archive.directory"),
        (["lab", "--set=archive.directry=a"], 2, "archive.directry"),
    ],
)
def test_bad_arguments_name_the_cause(archive, arguments, expected_status, expected_message):
    error = replay_archive(archive.settings, *arguments, expected_status=expected_status).record
    assert expected_message in error["message"]


def flip_first_bytes(path):
    with path.open("r+b") as file:
        content = file.read(4096)
        file.seek(0)
        file.write(bytes(byte ^ 1 for byte in content))


@pytest.mark.parametrize("damage_file", [os.unlink, flip_first_bytes, lambda path: os.truncate(path, 100)])
def test_damaged_object_is_data_loss_only_for_its_range(archive, tmp_path, damage_file):
    settings = {"archive.directory": shutil.copytree(archive.settings["archive.directory"], tmp_path / "archive")}
    damage_file(max(tmp_path.glob("archive/packs/*/*/*.pack"), key=lambda path: path.stat().st_size))

    *events, error = replay_archive(settings, "lab", f"--end={archive.end}", expected_status=1).records
    assert error["error"] == "DATA_LOSS" and "lab/a" in error["message"]
    # The lost range starts after the last small event of lab/a, which precedes two of lab/b.
    assert len(events) >= 81 and events == archive.events[: len(events)]
    assert len(replay_archive(settings, "lab/b", f"--end={archive.end}", expected_status=0).records) == 41
    shutil.rmtree(tmp_path / "archive")


@pytest.mark.parametrize("has_end", [True, False])
def test_without_empty_tails_an_idle_story_bounds_the_complete_range(archive, tmp_path, has_end):
    source = archive.settings["archive.directory"]
    shutil.copytree(source, tmp_path / "archive", ignore=shutil.ignore_patterns("empty-tails"), copy_function=os.link)
    arguments = ["lab/idle", "lab/b", *([f"--end={archive.end}"] if has_end else [])]
    *events, verdict = replay_archive(
        {"archive.directory": tmp_path / "archive"}, *arguments, expected_status=3
    ).records
    assert len(events) == 43 and events[-1]["provisional"]
    assert all(("provisional" in event) == (event["timestamp"] >= verdict["complete_through"]) for event in events)


def test_events_that_were_not_archived_are_never_inside_the_complete_range(start_cluster):
    cluster = start_cluster(settings=FAST_TIERS)
    settings = {"archive.directory": cluster.directory / "archive"}
    cluster.append_events("lab/story", [{"payload": "archived"}])
    wait_until_archived(cluster, settings, "lab")
    for merger in cluster.list_nodes("merger"):
        cluster.kill_node(merger["name"])
    timestamps = [cluster.append_events(f"lab/{name}", [{"payload": ""}])[0]["timestamp"] for name in ("new", "story")]
    event, verdict = replay_archive(settings, "lab", expected_status=0).records
    assert event["payload"] == "archived"
    assert event["timestamp"] < verdict["complete_through"] <= timestamps[0]


def test_reads_s3_with_a_configuration_file(minio, tmp_path):
    with run_cluster(tmp_path / "cluster", FAST_TIERS | minio.get_settings()) as cluster:
        cluster.append_events("lab/story", [{"payload": index} for index in range(500)])
        events, end = wait_until_archived(cluster, minio.get_settings(), "lab")
    path = tmp_path / "node.toml"
    path.write_text("".join(f'{key} = "{value}"\n' for key, value in minio.get_settings().items()))
    assert replay_archive({}, "lab", f"--config={path}", f"--end={end}", expected_status=0).records[:-1] == events


def test_exports_to_parquet(archive, tmp_path):
    pyarrow = pytest.importorskip("pyarrow", reason="`make test-extras` provides pyarrow")
    export = pytest.importorskip("storylog.export")
    source = export.ArchiveSource("lab", settings=archive.settings, program=STORYLOG_BINARY)

    assert export.write_parquet(source, tmp_path / "lab.parquet").complete
    assert not export.write_parquet(source, tmp_path / "now.parquet", end="now", kinds="absent").complete

    table = pyarrow.parquet.read_table(tmp_path / "lab.parquet")
    assert table.schema == export.SCHEMA
    assert table["timestamp"].cast(pyarrow.int64()) == table["timestamp_ns"]
    table = table.drop_columns("occurred_at").append_column("occurred_at", table["occurred_at"].cast("int64"))
    for row, event in zip(table.drop_columns("timestamp").to_pylist(), archive.events, strict=True):
        binary = None if "payload" in event else base64.b64decode(event["payload_base64"])
        assert storylog.format_timestamp(row.pop("timestamp_ns")) == event["timestamp"]
        assert storylog.format_timestamp(row.pop("occurred_at")) == event["occurred_at"]
        expected_row = {name: event[name] for name in ("story", "operation_id", "kind", "run_id")}
        assert row == expected_row | {"payload": event.get("payload"), "payload_binary": binary, "provisional": False}
    assert export.read_table(source, kinds="absent").num_rows == 0
    removals = export.ArchiveSource("removals", settings=archive.settings, program=STORYLOG_BINARY)
    with pytest.raises(storylog.ExpiredError):
        export.read_table(removals, start=0)
    verdict = export.write_parquet(removals, tmp_path / "removals.parquet")
    assert list(verdict.skipped_stories) == ["removals/deleted", "removals/expired", "removals/recreated"]
    payloads = pyarrow.parquet.read_table(tmp_path / "removals.parquet")["payload"].to_pylist()
    assert payloads == ["first of kept", "second of recreated"]


@pytest.mark.parametrize("retention", ["7d", "59s"])
def test_downtime_expires_nothing(start_cluster, retention):
    cluster = start_cluster(settings=FAST_TIERS)
    settings = {"archive.directory": cluster.directory / "archive"}
    cluster.run_client_command("story", "create", "lab/story", f"--retention={retention}")
    cluster.append_events("lab/story", [{"payload": "retained"}])
    events, _ = wait_until_archived(cluster, settings, "lab")
    cluster.stop_nodes()
    environment = {"LD_PRELOAD": str(FAKETIME_LIBRARY), "FAKETIME": "+30d", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    arguments = ["archive", "replay", "lab", f"--set=archive.directory={settings['archive.directory']}"]
    assert run_storylog(*arguments, expected_status=0, environment=environment).records[:-1] == events
