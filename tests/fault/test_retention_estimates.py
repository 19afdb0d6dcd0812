"""Expiries and id horizons that are estimated, because no record has their exact value."""

import contextlib
import os
import signal
import subprocess
import sys

import pytest

import storylog
from fault.fault_cluster import FAKETIME_LIBRARY
from support.backups import BackupLocation
from support.cli import run_storylog
from support.recovery import (
    SETTINGS,
    append_events,
    kill_all_nodes,
    replay_archive,
    wait_until_archived,
    wait_until_chronicle_archived,
)
from support.retention import drop_operation_ids
from support.waiting import wait_until

STORY = "lab/run"
FAST_SETTINGS = SETTINGS | {"tiers.archive_grace": "1s"}

KILLED_WRITER = """
import os, signal, sys, storylog
writer = storylog.connect(sys.argv[1]).story("lab/run").writer(spool_directory=sys.argv[2])
writer.append("last", kind="step")
os.kill(os.getpid(), signal.SIGKILL)
"""


def make_clock_environment(offset_seconds):
    return {
        "LD_PRELOAD": str(FAKETIME_LIBRARY),
        "FAKETIME": f"{offset_seconds:+}",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }


@contextlib.contextmanager
def keep_role_paused(cluster, role):
    names = [node["name"] for node in cluster.list_nodes(role)]
    for name in names:
        cluster.signal_node(name, signal.SIGSTOP)
    try:
        yield
    finally:
        for name in names:
            cluster.signal_node(name, signal.SIGCONT)


def spool_event_during_outage(cluster, spool_directory, extra_environment):
    """Runs a writer that is killed after one append, and that no node answers."""
    command = [sys.executable, "-c", KILLED_WRITER, cluster.endpoint, spool_directory]
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)} | extra_environment
    with keep_role_paused(cluster, "coordinator"):
        exit_status = subprocess.run(command, env=environment, timeout=60, check=False).returncode
    if exit_status != -signal.SIGKILL:
        pytest.fail(f"the writer ended with exit_status={exit_status}, expected SIGKILL")


def flush_spool(cluster, spool_directory, timeout="60s"):
    arguments = ["spool", "flush", f"--directory={spool_directory}", f"--timeout={timeout}"]
    return cluster.run_client_command(*arguments, expected_status=None)


def replay_steps(story):
    return story.replay(kinds="step", wait=60, timeout=60).events


@pytest.mark.parametrize("elapsed_seconds", [-3600, 120])
def test_lost_object_of_a_stopped_cluster_does_not_count_as_expired(
    start_cluster, tmp_path, monkeypatch, elapsed_seconds
):
    cluster = start_cluster(settings=FAST_SETTINGS)
    archive_directory = cluster.directory / "archive"
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        client.admin().create_story(STORY, retention=55)
        created_at = client.admin().describe_story(STORY).summary.created_at
        wait_until_chronicle_archived(cluster, "lab", created_at + 1)
        registry_files = set(archive_directory.rglob("*.pack"))
        wait_until_archived(client, STORY, append_events(client, STORY, 1))
        lost_files = set(archive_directory.rglob("*.pack")) - registry_files
        end = append_events(client, STORY, 1)[0][0] + 1
    wait_until_chronicle_archived(cluster, "lab", end)
    kill_all_nodes(cluster)
    for lost_file in lost_files:
        for path in list(archive_directory.rglob(f"{lost_file.stem}.*")):
            path.unlink()

    location = BackupLocation.in_directory(tmp_path / "backup", archive_directory)
    with monkeypatch.context() as patch:
        for name, value in make_clock_environment(elapsed_seconds).items():
            patch.setenv(name, value)
        results = [
            run_storylog("archive", "verify", f"--set=archive.directory={archive_directory}", expected_status=None),
            location.run_command("create", expected_status=None),
            replay_archive(archive_directory, STORY, f"--end={end}"),
        ]
    assert [result.records[-1].get("error") for result in results] == ["DATA_LOSS"] * 3


def test_object_that_was_collected_just_before_a_stop_is_no_loss(start_cluster, tmp_path):
    cluster = start_cluster(settings=SETTINGS)
    archive_directory = cluster.directory / "archive"
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        client.admin().create_story(STORY, retention=12)
        created_at = client.admin().describe_story(STORY).summary.created_at
        wait_until_chronicle_archived(cluster, "lab", created_at + 1)
        registry_files = set(archive_directory.rglob("*.pack"))
        append_events(client, STORY, 1)
    wait_until(lambda: set(archive_directory.rglob("*.pack")) - registry_files)
    story_files = set(archive_directory.rglob("*.pack")) - registry_files
    wait_until(lambda: not any(path.exists() for path in story_files), timeout_seconds=180)
    kill_all_nodes(cluster)
    run_storylog("archive", "verify", f"--set=archive.directory={archive_directory}")
    BackupLocation.in_directory(tmp_path / "backup", archive_directory).run_command("create")


@pytest.mark.parametrize("clock_offset_seconds", [0, 60])
def test_retry_of_a_dropped_generated_id_is_expired(start_cluster, tmp_path, clock_offset_seconds):
    cluster = start_cluster(settings=FAST_SETTINGS)
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        client.admin().create_story(STORY)
        story = client.story(STORY)
        spool_event_during_outage(cluster, tmp_path / "spool", make_clock_environment(clock_offset_seconds))
        flush_spool(cluster, tmp_path / "spool")
        (original,) = replay_steps(story)
        wait_until_archived(client, STORY, [(original.timestamp, original.operation_id)])
        client.admin().set_retention(STORY, 1)

        def retry_append():
            try:
                acknowledgement = story.append("last", kind="step", operation_id=original.operation_id, timeout=60)
            except storylog.ExpiredError:
                return "expired"
            return None if acknowledgement.timestamp == original.timestamp else "stored again"

        outcome = wait_until(retry_append)
    assert outcome == "expired"


@pytest.mark.parametrize("has_dropped_ids", [False, True])
def test_spool_stores_an_event_that_is_newer_than_all_dropped_ids(cluster, tmp_path, has_dropped_ids):
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        client.admin().create_story(STORY, retention=3600)
        if has_dropped_ids:
            drop_operation_ids(client, STORY)
        spool_event_during_outage(cluster, tmp_path / "spool", {})
        result = flush_spool(cluster, tmp_path / "spool")
        assert [event.payload for event in replay_steps(client.story(STORY))] == [b"last"], result.records


@pytest.mark.parametrize("has_failed_flush", [False, True])
def test_spool_stores_a_backlog_that_no_sender_has_attempted(cluster, tmp_path, has_failed_flush):
    event_count = 1000
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        client.admin().create_story(STORY, retention=3600)
        with keep_role_paused(cluster, "coordinator"), storylog.connect(cluster.endpoint) as job_client:
            writer = job_client.story(STORY).writer(spool_directory=tmp_path / "spool")
            for _ in range(event_count):
                writer.append(b"x" * 1000, kind="step")
        client.story(STORY).append("waits for the coordinators", timeout=60)
        if has_failed_flush:
            with keep_role_paused(cluster, "keeper"):
                flush_spool(cluster, tmp_path / "spool", timeout="3s")
        drop_operation_ids(client, STORY)
        report = flush_spool(cluster, tmp_path / "spool").records[-1]
    # An unanswered sender attempts only the first 64 KiB.
    assert report["refused_count"] < event_count / 2


def test_spool_without_a_header_stores_no_event_again_if_its_clock_is_ahead(cluster, tmp_path):
    spool_directory = tmp_path / "spool"
    program = """
import os, sys, storylog
writer = storylog.connect(sys.argv[1]).story("lab/run").writer(spool_directory=sys.argv[2])
writer.append("first", kind="step", operation_id="step-0").result()
os._exit(0)
"""
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)} | make_clock_environment(3600)
    subprocess.run([sys.executable, "-c", program, cluster.endpoint, spool_directory], env=environment, check=True)
    (header,) = spool_directory.glob("*.spool")
    header.write_bytes(b"")
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        drop_operation_ids(client, STORY)
        assert flush_spool(cluster, spool_directory).records[-1]["stored_count"] == 0
        assert not replay_steps(client.story(STORY))
