import fcntl
import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

import storylog
from support.waiting import wait_until

pyarrow = pytest.importorskip("pyarrow", reason="`make test-extras` provides pyarrow")
export = pytest.importorskip("storylog.export")


def export_table(source, path, **options):
    table = export.read_table(source, **options)
    return table, table.schema.metadata


def export_parquet(source, path, **options):
    export.write_parquet(source, path, **options)
    table = pyarrow.parquet.read_table(path)
    return table, table.schema.metadata


def export_arrow(source, path, **options):
    export.write_arrow(source, path, **options)
    reader = pyarrow.ipc.open_file(path)
    return reader.read_all(), reader.get_batch_with_custom_metadata(reader.num_record_batches - 1).custom_metadata


def make_event(payload, payload_binary, **fields):
    assert (payload is None) != (payload_binary is None)
    return storylog.Event(payload=payload_binary or payload.encode(), **fields)


@pytest.fixture(params=[export_table, export_parquet, export_arrow])
def export_events(request, tmp_path):
    """A function that exports a source and reads the events and the verdict back."""

    def export_events(source, **options):
        table, metadata = request.param(source, tmp_path / "events", **options)
        assert table.schema == export.SCHEMA
        table.validate(full=True)
        assert table["timestamp_ns"] == table["timestamp"].cast(pyarrow.int64())
        table = table.set_column(0, "timestamp", table["timestamp_ns"]).drop_columns("timestamp_ns")
        table = table.drop_columns("occurred_at").append_column("occurred_at", table["occurred_at"].cast("int64"))
        return [make_event(**row) for row in table.to_pylist()], json.loads(metadata[export.VERDICT_KEY])

    return export_events


def append_mebibytes(story, count):
    with story.writer() as writer:
        for _ in range(count):
            writer.append(os.urandom(1 << 20))


def test_exports_the_events_and_verdict_of_a_replay(shared_cluster, story, export_events):
    for index, payload in enumerate([b"", b"\xff\x00", "größe"] * 7):
        story.append(payload, kind="prüfung" if index % 2 else None, run_id=f"run-{index}" if index % 5 else None)
    append_mebibytes(story, 20)

    events, verdict = export_events(story, wait=60)

    assert len(events) == 41
    assert events == story.replay(end=verdict["end"]).events
    arguments = [story.path, f"--end={verdict['end']}", "--kind=absent"]
    assert verdict == shared_cluster.run_client_command("replay", *arguments).record
    assert export_events(story, end=verdict["end"], kinds="absent") == ([], verdict)


def test_exports_all_retained_events_of_several_stories(client, chronicle_name, story, export_events):
    story.append("retained")
    scratch = client.story(f"{chronicle_name}/scratch")
    client.admin().create_story(scratch.path, retention=1)
    timestamp = scratch.append("expired").timestamp
    wait_until(lambda: client.admin().describe_story(scratch.path).retained_from > timestamp)

    events, verdict = export_events(client.stories([story.path, scratch.path]), wait=60)

    assert [event.payload for event in events] == [b"retained"]
    assert (verdict["verdict"], verdict["skipped_stories"]) == ("complete", [scratch.path])


def test_marks_an_open_range_as_incomplete(client, story, export_events):
    client.admin().create_story(story.path, acceptance_window="1h")
    story.append("recent")
    events, verdict = export_events(story, include_provisional=True)
    assert [event.provisional for event in events] == [True]
    assert verdict["verdict"] == "incomplete"


def test_omits_the_events_that_the_next_export_returns(client, story, export_events):
    client.admin().create_story(story.path, acceptance_window="1h")
    story.append("recent")
    events, verdict = export_events(story)
    assert (events, verdict["verdict"]) == ([], "incomplete")


def test_backup_has_each_event_once_and_outlasts_a_deletion(client, chronicle_name, tmp_path):
    kept, deleted = (client.story(f"{chronicle_name}/{name}") for name in ("kept", "deleted"))
    client.admin().create_story(kept.path, acceptance_window="6s")
    deleted.append("deleted")
    expected_timestamps = []
    for index in range(4):
        if index == 2:
            client.admin().delete_story(deleted.path)
        expected_timestamps.append(kept.append(index).timestamp)
        export.write_backup(client, chronicle_name, tmp_path)
    assert kept.replay(wait=60).complete
    wait_until(lambda: export.write_backup(client, chronicle_name, tmp_path).complete_through > expected_timestamps[-1])

    table = pyarrow.parquet.read_table(tmp_path, filters=[("story", "=", kept.path)])
    assert table["timestamp_ns"].to_pylist() == expected_timestamps
    with pytest.raises(storylog.InvalidArgumentError, match="not a backup of"):
        export.write_backup(client, kept.path, tmp_path)


def test_duckdb_queries_json_payloads(story, tmp_path):
    duckdb = pytest.importorskip("duckdb")
    for payload in ({"score": 0.5}, {"score": float("inf")}, b"\xff"):
        story.append(payload)
    export.write_parquet(story, tmp_path / "events.parquet")
    scores = duckdb.sql(f"SELECT (payload->>'score')::DOUBLE FROM '{tmp_path}/events.parquet'").fetchall()
    assert scores == [(0.5,), (float("inf"),), (None,)]


def test_backup_releases_a_lock_whose_descriptor_was_inherited(client, story, tmp_path, monkeypatch):
    lock_file = fcntl.flock
    inherited_descriptors = []

    def lock_and_duplicate(file, operation):
        lock_file(file, operation)
        inherited_descriptors.append(os.dup(file.fileno()))  # Shares the open file description, as fork does.

    story.append(0)
    monkeypatch.setattr(fcntl, "flock", lock_and_duplicate)
    export.write_backup(client, story.path, tmp_path)
    assert inherited_descriptors
    with (tmp_path / ".lock").open() as file:
        lock_file(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    for descriptor in inherited_descriptors:
        os.close(descriptor)


def test_a_forked_child_does_not_keep_the_lock_of_a_killed_backup(shared_cluster, story, tmp_path):
    program = """
import fcntl, os, signal, sys, storylog.export
lock_file = fcntl.flock
def lock_and_fork(file, operation):
    lock_file(file, operation)
    if os.fork() != 0:
        os.kill(os.getpid(), signal.SIGKILL)
    print("forked", flush=True)
    sys.stdin.read()
    os._exit(0)
fcntl.flock = lock_and_fork
storylog.export.write_backup(storylog.connect(sys.argv[1]), sys.argv[2], sys.argv[3])
"""
    command = [sys.executable, "-c", program, shared_cluster.endpoint, story.path, tmp_path]
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    with subprocess.Popen(command, env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as job:
        assert job.stdout.readline() == b"forked\n"
        job.wait()
        with (tmp_path / ".lock").open() as file:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)


@pytest.mark.parametrize("version", ["0.2", "0.4"])
def test_backup_converts_the_files_of_earlier_versions(client, story, tmp_path, version):
    payloads = [b"text", b"\xff"]
    for payload in payloads:
        story.append(payload)
    export.write_backup(client, story.path, tmp_path)
    (path,) = tmp_path.glob("*.parquet")
    old_table = pyarrow.parquet.read_table(path).drop_columns("occurred_at")
    occurred_at_field = export.SCHEMA.field("occurred_at")
    table = old_table.append_column(occurred_at_field, pyarrow.nulls(2, occurred_at_field.type))
    if version == "0.2":
        old_field = pyarrow.field("payload", pyarrow.binary(), nullable=False)
        old_table = old_table.drop_columns("payload_binary").set_column(5, old_field, [payloads])
    pyarrow.parquet.write_table(old_table, path)

    story.append("new")
    export.write_backup(client, story.path, tmp_path)

    assert pyarrow.parquet.read_table(path).equals(table, check_metadata=True)
    assert pyarrow.parquet.read_table(tmp_path)["payload"].to_pylist() == ["text", None, "new"]


@pytest.mark.parametrize("function_name", ["write_parquet", "write_arrow"])
def test_failed_export_keeps_the_previous_file(client, story, tmp_path, monkeypatch, function_name):
    append_mebibytes(story, 40)
    path = tmp_path / "events"
    path.write_text("previous")
    # The first progress report follows the first batch.
    monkeypatch.setattr(export.tqdm, "set_postfix_str", lambda *_: client.close())

    with pytest.raises(storylog.UnavailableError):
        getattr(export, function_name)(story, path)

    assert list(tmp_path.iterdir()) == [path]
    assert path.read_text() == "previous"


def test_replaced_file_keeps_its_permissions(story, tmp_path):
    story.append("private")
    path = tmp_path / "events"
    path.touch(0o600)
    export.write_parquet(story, path)
    assert path.stat().st_mode & 0o777 == 0o600


def test_shows_progress_only_on_a_terminal_or_on_request(story, capsys):
    story.append("event")
    export.read_table(story)
    assert capsys.readouterr().err == ""
    export.read_table(story, progress=True)
    assert "100%" in capsys.readouterr().err


def test_memory_does_not_grow_with_the_range(shared_cluster, story, tmp_path):
    program = """
import sys, storylog, storylog.export
storylog.export.write_parquet(storylog.connect(sys.argv[1]).story(sys.argv[2]), sys.argv[3], timeout=60)
print(open("/proc/self/status").read().split("VmHWM:")[1].split()[0])
"""
    path = tmp_path / "events"
    command = [sys.executable, "-c", program, shared_cluster.endpoint, story.path, path]
    peaks_mib = []
    for added_mib in [100, 400]:
        append_mebibytes(story, added_mib)
        peaks_mib.append(int(subprocess.check_output(command, cwd=Path(storylog.__file__).parents[1])) / 1024)
    assert pyarrow.parquet.read_metadata(path).num_rows == 500
    path.unlink()
    assert peaks_mib[1] - peaks_mib[0] < 200
