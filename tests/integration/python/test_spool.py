"""Writers with a spool, and `storylog spool flush`. A port that does not listen stands for a stopped cluster."""

import asyncio
import contextlib
import fcntl
import functools
import json
import logging
import os
import re
import shutil
import signal
import stat
import struct
import subprocess
import sys
import textwrap
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import storylog
from support.cli import run_storylog
from support.cluster import run_cluster
from support.retention import drop_operation_ids
from support.waiting import wait_until

FRAME_MAGIC = b"\xf5SEV"
ARCHIVE_SETTINGS = {
    "tiers.merge_after": "100ms",
    "tiers.archive_after": "500ms",
    "tiers.archive_grace": "300ms",
    "tiers.collect_interval": "200ms",
}


@pytest.fixture
def client(spool_endpoint):
    with storylog.connect(spool_endpoint) as client:
        yield client


@pytest.fixture
def spool(tmp_path):
    return tmp_path / "spool"


@pytest.fixture
def start_job(spool, story):
    """A function that starts a program in which `writer` has the spool from the environment."""
    processes = []

    def start_program(endpoint, body):
        program = f"import os, sys, storylog\nwriter = storylog.connect().story({story.path!r}).writer()\n"
        environment = os.environ | {
            "STORYLOG_ENDPOINT": endpoint,
            "STORYLOG_SPOOL_DIRECTORY": str(spool),
            "PYTHONPATH": str(Path(storylog.__file__).parents[1]),
        }
        pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
        command = [sys.executable, "-c", program + textwrap.dedent(body)]
        processes.append(subprocess.Popen(command, env=environment, text=True, **pipes))
        return processes[-1]

    yield start_program
    for process in processes:
        with process:
            process.kill()


@pytest.fixture
def leave_events(unreachable_endpoint, spool):
    """A function that leaves events, given as the arguments of `append`, in the spool of an ended writer."""

    def append_events(events_by_story):
        client = storylog.connect(unreachable_endpoint)
        for path, events in events_by_story.items():
            for event in events:
                client.story(path).writer(spool_directory=spool).append(**event)
        client.close(timeout=0)

    return append_events


@pytest.fixture
def flush_spool(spool_endpoint, spool):
    return lambda *arguments, **options: run_storylog(
        "spool", "flush", "--endpoint", spool_endpoint, "--directory", spool, *arguments, **options
    )


def list_remaining_files(spool):
    return [path for path in spool.iterdir() if path.suffix != ".done"]


def make_events(*bounds):
    return [{"payload": index} for index in range(*bounds)]


def read_values(story):
    return [event.json() for event in story.replay(wait=60, timeout=60).events]


def test_a_job_that_starts_and_ends_during_an_outage_names_its_spool(
    start_job, unreachable_endpoint, spool, story, flush_spool
):
    job = start_job(unreachable_endpoint, "for index in range(1000): writer.append(index)")
    assert f"storylog spool flush --directory {spool}" in job.communicate(timeout=60)[1]
    assert job.returncode == 0
    assert {stat.S_IMODE(path.stat().st_mode) & 0o077 for path in [spool, *spool.iterdir()]} == {0}
    arguments = ("spool", "flush", "--directory", spool, "--endpoint", unreachable_endpoint, "--timeout", "200ms")
    assert run_storylog(*arguments, expected_status=1).records[0]["error"] == "UNAVAILABLE"
    assert flush_spool().record["stored_count"] == 1000
    assert read_values(story) == list(range(1000))
    assert not list_remaining_files(spool)


def test_a_job_without_an_outage_leaves_no_file(start_job, shared_cluster, spool, story):
    assert start_job(shared_cluster.endpoint, "for index in range(100_000): writer.append(index)").wait() == 0
    assert read_values(story) == list(range(100_000))
    assert not list(spool.iterdir())


def test_each_restart_after_sigkill_continues_in_order(
    start_job, spool_endpoint, unreachable_endpoint, story, flush_spool
):
    endpoints = [unreachable_endpoint] + [spool_endpoint] * 4
    for job_index, endpoint in enumerate(endpoints):
        body = f"for index in range(30_000): writer.append({job_index * 30_000} + index)\nos.kill(os.getpid(), 9)"
        assert start_job(endpoint, body).wait() == -signal.SIGKILL
    flush_spool()
    assert read_values(story) == list(range(150_000))


def test_a_writer_does_not_overtake_events_that_others_are_sending(leave_events, flush_spool, story, spool):
    leave_events({story.path: make_events(100_000)})
    with ThreadPoolExecutor() as pool:
        flushes = [pool.submit(flush_spool) for _ in range(2)]
        first_segment = min(spool.glob("*.events"))
        wait_until(lambda: not first_segment.exists())
        story.writer(spool_directory=spool).append(100_000).result()
    assert sum(flush.result().record["stored_count"] for flush in flushes) == 100_000
    assert read_values(story) == list(range(100_001))


def test_a_forked_child_does_not_keep_the_spool_of_its_killed_parent(
    start_job, unreachable_endpoint, story, flush_spool
):
    body = f"""
        writer.append(0)
        if os.fork() == 0:
            child_writer = storylog.connect().story({story.path!r}).writer()
            child_writer.append(1)
            print(flush=True)
        sys.stdin.read()
        os._exit(0)
    """
    job = start_job(unreachable_endpoint, body)
    job.stdout.readline()
    assert flush_spool().record["running_writer_count"] == 2
    job.kill()
    job.wait()
    assert flush_spool().record["running_writer_count"] == 1
    assert read_values(story) == [0]
    job.stdin.close()
    wait_until(lambda: flush_spool().record["running_writer_count"] == 0)
    assert read_values(story) == [0, 1]


def test_events_that_have_reached_the_archive_are_not_stored_again(
    start_cluster, leave_events, spool, unreachable_endpoint
):
    cluster = start_cluster(settings=ARCHIVE_SETTINGS)
    leave_events({"lab/first": make_events(100), "lab/second": make_events(50)})
    files = {path: path.read_bytes() for path in spool.iterdir()}
    with storylog.connect(f"{cluster.endpoint},{unreachable_endpoint}") as client:
        assert client.flush_spool(spool).stored_count == 150
        end = storylog.format_timestamp(client.story("lab/first").replay().complete_through)
    cluster.wait_for_watermark_above("lab/first", "archived_through", end)
    cluster.stop_nodes()
    cluster.run_local_command("start")
    for path, content in files.items():
        path.write_bytes(content)
    with storylog.connect(f"{cluster.endpoint},{unreachable_endpoint}") as client:
        assert client.flush_spool(spool, timeout=60).duplicate_count == 150
        assert read_values(client.story("lab/first")) == list(range(100))


def test_a_writer_outlasts_its_timeout_and_its_buffer(cluster, spool):
    with storylog.connect(cluster.endpoint) as client:
        story = client.story("lab/run")
        writer = story.writer(spool_directory=spool, timeout=0.2, max_buffered_bytes=1000)
        writer.append(0).result()
        cluster.stop_nodes()
        future = writer.append(1)
        for index in range(2, 5000):
            writer.append(index)
        writer.flush()
        assert not future.done()
        cluster.run_local_command("start")
        assert future.result().timestamp < writer.append(5000).result().timestamp
        assert read_values(story) == list(range(5001))
    assert not list(spool.iterdir())


def test_a_torn_last_record_is_ignored(leave_events, story, spool, flush_spool):
    leave_events({story.path: make_events(10)})
    (segment,) = spool.glob("*.events")
    content = segment.read_bytes()
    segment.write_bytes(content + content[content.rindex(FRAME_MAGIC) : -3])  # An append that never returned.
    flush_spool()
    assert read_values(story) == list(range(10))
    assert not list_remaining_files(spool)


def flip_bit(path, index, mask=1):
    content = bytearray(path.read_bytes())
    content[index] ^= mask
    path.write_bytes(content)


def enlarge_last_length(segment):
    content = segment.read_bytes()
    flip_bit(segment, content.index((1000).to_bytes(3, "little"), content.rindex(FRAME_MAGIC) + 8) + 1, 4)


@pytest.mark.parametrize("event_count", [10, 3000], ids=["one_segment", "two_segments"])
@pytest.mark.parametrize(
    "damage_segment",
    [
        lambda segment: os.truncate(segment, segment.stat().st_size - 3),
        lambda segment: os.truncate(segment, segment.read_bytes().rindex(FRAME_MAGIC)),
        lambda segment: os.truncate(segment, 0),
        os.unlink,
        enlarge_last_length,
    ],
    ids=["inside_frame", "between_frames", "emptied", "removed", "length"],
)
def test_damage_to_the_synced_end_is_reported(leave_events, story, spool, flush_spool, damage_segment, event_count):
    payloads = [b"%01000d" % index for index in range(event_count)]
    leave_events({story.path: [{"payload": payload} for payload in payloads]})
    damage_segment(max(spool.glob("*.events")))
    content = b"".join(segment.read_bytes() for segment in spool.glob("*.events"))
    intact_count = min(len(re.findall(rb"\d{1000}", content)), event_count - 1)
    error, report = flush_spool(expected_status=1).records
    assert (error["error"], report["stored_count"]) == ("DATA_LOSS", intact_count)
    if intact_count:
        assert [event.payload for event in story.replay().events] == payloads[:intact_count]
    assert {path.suffix for path in list_remaining_files(spool)} == {".damaged"}
    flush_spool()


@pytest.mark.parametrize(
    "damage_header",
    [
        *(functools.partial(flip_bit, index=index) for index in (0, 7, 8, 16, 24, 32, -1)),
        lambda header: header.write_bytes(b"x" * header.stat().st_size),
        lambda header: os.truncate(header, 20),
        lambda header: os.truncate(header, 0),
        lambda header: header.write_bytes(bytes(header.stat().st_size)),
        os.unlink,
    ],
    ids=[
        "magic",
        "version",
        "checksum",
        "id",
        "sent",
        "synced",
        "path",
        "overwritten",
        "truncated",
        "emptied",
        "zeroed",
        "removed",
    ],
)
def test_a_damaged_header_is_reported_and_blocks_no_event(leave_events, story, spool, flush_spool, damage_header):
    leave_events({story.path: make_events(100)})
    damage_header(*spool.glob("*.spool"))
    assert flush_spool(expected_status=1).records[0]["error"] == "DATA_LOSS"
    assert read_values(story) == list(range(100))
    assert [path.suffixes for path in spool.iterdir()] == [[".spool", ".damaged"]]
    flush_spool()


@pytest.mark.parametrize("intact_count", [0, 9])
def test_an_emptied_header_does_not_hide_a_truncated_segment(leave_events, story, spool, flush_spool, intact_count):
    leave_events({story.path: make_events(10)})
    os.truncate(*spool.glob("*.spool"), 0)
    (segment,) = spool.glob("*.events")
    os.truncate(segment, segment.read_bytes().rindex(FRAME_MAGIC) if intact_count else 0)
    error, report = flush_spool(expected_status=1).records
    assert (error["error"], report["stored_count"]) == ("DATA_LOSS", intact_count)


def test_the_next_writer_sends_the_events_of_a_damaged_header_first(leave_events, story, spool):
    leave_events({story.path: make_events(100)})
    os.truncate(*spool.glob("*.spool"), 20)
    story.writer(spool_directory=spool).append(100).result()
    assert read_values(story) == list(range(101))


def undo_first_sync(spool):
    """A slow cluster makes a writer sync its events. A power loss before that leaves no marker."""
    for marker in spool.glob("*.synced"):
        marker.unlink()


def test_the_empty_files_of_a_power_loss_are_not_damage(start_job, shared_cluster, spool, flush_spool):
    assert start_job(shared_cluster.endpoint, "writer.append(0).result(); os._exit(0)").wait() == 0
    undo_first_sync(spool)
    for path in spool.iterdir():
        os.truncate(path, 0)
    flush_spool()
    assert not list_remaining_files(spool)


@pytest.mark.parametrize("keeps_size", [False, True])
def test_a_power_loss_that_keeps_only_the_segment_is_not_damage(
    start_job, shared_cluster, story, spool, flush_spool, keeps_size
):
    assert start_job(shared_cluster.endpoint, "writer.append(0).result(); writer.append(1); os._exit(0)").wait() == 0
    undo_first_sync(spool)
    (header,) = spool.glob("*.spool")
    header.write_bytes(bytes(header.stat().st_size * keeps_size))
    flush_spool()
    assert read_values(story) == [0, 1]
    assert not list_remaining_files(spool)


@pytest.mark.parametrize("has_noticed_outage", [False, True])
def test_a_spool_does_not_store_an_expired_event_again(
    cluster, signal_keepers, start_job, story, spool, has_noticed_outage
):
    body = f"""
        import pathlib
        writer.append("opens the connection").result()
        input("connected\\n")
        (header_path,) = pathlib.Path(os.environ["STORYLOG_SPOOL_DIRECTORY"]).glob("*.spool")
        header = header_path.read_bytes()
        writer.append(0, kind="step", operation_id="step-0")
        while header_path.read_bytes() == header:  # Until it records the attempt.
            os.sched_yield()
        if {has_noticed_outage}:
            writer.flush()
            writer.append(1, kind="step")
        os._exit(0)
    """
    job = start_job(cluster.endpoint, body)
    assert job.stdout.readline() == "connected\n"
    signal_keepers(signal.SIGSTOP)
    job.communicate("\n")
    signal_keepers(signal.SIGCONT)
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        # The direct append leaves the story as if the unanswered attempt had stored the event.
        client.story(story.path).append(0, kind="step", operation_id="step-0", timeout=60)
        drop_operation_ids(client, story.path)
        *errors, report = cluster.run_client_command("spool", "flush", "--directory", spool, expected_status=1).records
        assert [error["error"] for error in errors] == ["EXPIRED"]
        assert (report["stored_count"], report["refused_count"]) == (has_noticed_outage, 1)
        (refusal_path,) = list_remaining_files(spool)
        assert json.loads(refusal_path.read_text())["event"]["operation_id"] == "step-0"
        steps = client.story(story.path).replay(kinds="step", wait=60, timeout=60).events
        assert [event.json() for event in steps] == [1] * has_noticed_outage


# It passes if another write of the header precedes that of the attempt.
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="journal/bugs/killed-writer-counts-all-as-sent.md")
def test_a_spool_stores_an_event_that_was_sent_into_an_outage(cluster, signal_keepers, start_job, story, spool):
    body = """
        import pathlib
        writer.append("opens the connection").result()
        input("connected\\n")
        (header_path,) = pathlib.Path(os.environ["STORYLOG_SPOOL_DIRECTORY"]).glob("*.spool")
        header = header_path.read_bytes()
        writer.append(0, operation_id="step-0")
        while header_path.read_bytes() == header:  # Until it records the attempt.
            os.sched_yield()
        os._exit(0)
    """
    job = start_job(cluster.endpoint, body)
    assert job.stdout.readline() == "connected\n"
    signal_keepers(signal.SIGSTOP)
    job.communicate("\n")
    signal_keepers(signal.SIGKILL)  # No keeper has read the request.
    cluster.stop_nodes()
    cluster.run_local_command("start")
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        drop_operation_ids(client, story.path)
    arguments = ["spool", "flush", "--directory", spool, "--timeout=1m"]
    assert cluster.run_client_command(*arguments, expected_status=None).records[-1]["refused_count"] == 0


def test_the_events_of_a_job_that_is_killed_early_in_an_outage_outlast_the_retention(cluster, start_job, story, spool):
    body = """
        import time
        writer.append("opens the connection").result()
        input("connected\\n")
        for index in range(100):
            writer.append(index, kind="step")
            time.sleep(0.005)
        os._exit(0)
    """
    job = start_job(cluster.endpoint, body)
    assert job.stdout.readline() == "connected\n"
    cluster.stop_nodes()
    job.communicate("\n")
    cluster.run_local_command("start")
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        drop_operation_ids(client, story.path)
        assert client.flush_spool(spool, timeout=60).stored_count == 100


# Without a listing, it passes only if the job lives long enough to notice the outage.
CACHED_LIMIT_XFAIL = pytest.mark.xfail(
    strict=False, raises=AssertionError, reason="journal/bugs/outdated-spool-header.md"
)


@pytest.mark.parametrize("is_listed", [True, pytest.param(False, marks=CACHED_LIMIT_XFAIL)])
def test_a_copy_of_a_killed_jobs_spool_waits_for_force_after_the_retention(
    cluster, start_job, story, spool, tmp_path, is_listed
):
    body = """
        writer.append("opens the connection").result()
        input("connected\\n")
        for index in range(100):
            writer.append(index, kind="step")
        os._exit(0)
    """
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        client.story(story.path).append("creates the story", timeout=60)
        client.admin().set_retention(story.path, 3600)
    job = start_job(cluster.endpoint, body)
    assert job.stdout.readline() == "connected\n"
    cluster.stop_nodes()
    job.communicate("\n")
    if is_listed:  # The failed flush converts the cached attempt limit, which is invalid in a copy.
        cluster.run_client_command("spool", "flush", "--directory", spool, "--timeout=1s", expected_status=None)
    copy = shutil.copytree(spool, tmp_path / "copy")
    cluster.run_local_command("start")
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        drop_operation_ids(client, story.path)
    arguments = ["spool", "flush", "--directory", copy, "--timeout=1m"]
    *errors, report = cluster.run_client_command(*arguments, expected_status=1).records
    assert (report["stored_count"], report["refused_count"]) == (0, 0)
    assert "is a copy" in errors[0]["message"]
    assert cluster.run_client_command(*arguments, "--force").record["stored_count"] == 100


def test_flush_raises_for_a_timestamp_that_an_outage_has_delayed(cluster, story, spool):
    with storylog.connect(cluster.endpoint) as client:
        writer = client.story(story.path).writer(spool_directory=spool)
        timestamp = writer.append(0).result().timestamp
        cluster.stop_nodes()
        future = writer.append(1, timestamp=timestamp)
        writer.flush()
        cluster.run_local_command("start")
        with pytest.raises(storylog.OutsideAcceptanceWindowError):
            future.result()
        with pytest.raises(storylog.OutsideAcceptanceWindowError):
            writer.flush()


@pytest.mark.parametrize("owner_change", ["mode", "user", "directory"])
def test_a_file_of_refused_events_that_is_not_private_gets_no_payload(story, spool, owner_change):
    if owner_change == "user" and os.geteuid() != 0:
        pytest.skip("only root can give a file to another user")

    def refuse_event(payload):
        writer = story.writer(spool_directory=spool)
        writer.append(payload, timestamp=1)
        writer.append("valid").result()  # A flush alone would give up on a slow cluster after 3 s.
        with pytest.raises(storylog.OutsideAcceptanceWindowError):
            writer.flush()

    refuse_event("first")
    (foreign_path,) = spool.glob("*.refused.jsonl")
    if owner_change == "directory":
        foreign_path.unlink()
        foreign_path.mkdir()
    else:
        os.chown(foreign_path, 61001, 61001) if owner_change == "user" else foreign_path.chmod(0o666)
    refuse_event("private")
    (own_path,) = set(spool.glob("*.refused.jsonl")) - {foreign_path}
    assert json.loads(own_path.read_text())["event"]["payload"] == "private"
    assert stat.S_IMODE(own_path.stat().st_mode) == 0o600


def test_locked_logs_of_many_stories_do_not_keep_another_from_being_sent(leave_events, client, chronicle_name, spool):
    leave_events({f"{chronicle_name}/locked-{index}": make_events(1) for index in range(20)})
    with contextlib.ExitStack() as stack:
        for header_path in spool.glob("*.spool"):
            sender_lock = struct.pack("hhqqq", fcntl.F_WRLCK, os.SEEK_SET, 1, 1, 0)
            fcntl.fcntl(stack.enter_context(header_path.open("r+b")), fcntl.F_OFD_SETLK, sender_lock)
        leave_events({f"{chronicle_name}/unlocked": make_events(1)})

        def is_sent():
            with pytest.raises(storylog.UnavailableError) as caught:
                client.flush_spool(spool, timeout=1)
            return len(list(spool.glob("*.spool"))) == 20 and "unlocked" not in str(caught.value)

        wait_until(is_sent)


def test_events_that_were_never_sent_outlast_the_retention(client, leave_events, story, flush_spool):
    leave_events({story.path: make_events(3)})
    drop_operation_ids(client, story.path)
    assert flush_spool().record["stored_count"] == 3


def test_an_outdated_header_does_not_make_sent_segments_missing(start_job, cluster, spool, story):
    cluster.stop_nodes()
    body = """
        for index in range(3000):
            writer.append(bytes(1000))
        writer.flush()
        print(flush=True)
        writer.append(0).result()
        os._exit(0)
    """
    job = start_job(cluster.endpoint, body)
    job.stdout.readline()
    (header,) = spool.glob("*.spool")
    synced_content = header.read_bytes()
    cluster.run_local_command("start")
    assert job.wait() == 0
    header.write_bytes(synced_content)  # A power loss can undo the later writes, and keep the removal of a segment.
    assert cluster.run_client_command("spool", "flush", "--directory", spool).record["stored_count"] == 0
    assert not list_remaining_files(spool)


def test_damage_is_reported_and_spares_the_other_events(leave_events, story, spool, flush_spool):
    leave_events({story.path: [{"payload": [name]} for name in ("first", "second", "third")]})
    (segment,) = spool.glob("*.events")
    content = segment.read_bytes().replace(b"second", b"SECOND")
    segment.write_bytes(content)
    assert flush_spool(expected_status=1).records[0]["error"] == "DATA_LOSS"
    assert read_values(story) == [["first"], ["third"]]
    assert [path.read_bytes() for path in list_remaining_files(spool)] == [content]


def test_refused_events_are_kept_and_do_not_block_the_others(leave_events, story, spool, flush_spool, shared_cluster):
    story.append(0, operation_id="taken")
    refused_events = [{"payload": b"\xff", "operation_id": "taken"}, {"payload": 2, "timestamp": 1}]
    leave_events({story.path: [*refused_events, {"payload": 1}]})
    assert flush_spool(expected_status=4).records[-1]["refused_count"] == 2
    (path,) = list_remaining_files(spool)
    conflict, late = map(json.loads, path.read_text().splitlines())
    assert (conflict["error"], conflict["event"]["payload_base64"]) == ("OPERATION_ID_CONFLICT", "/w==")
    shared_cluster.append_events(story.path, [late["event"] | {"timestamp": None}])
    assert read_values(story) == [0, 1, 2]


def test_flush_fails_while_events_that_another_sender_has_refused_remain(leave_events, story, spool, flush_spool):
    leave_events({story.path: [{"payload": 0, "timestamp": 1}]})
    story.writer(spool_directory=spool).append(1).result()
    (refusal_path,) = spool.glob("*.refused.jsonl")
    assert str(refusal_path) in flush_spool(expected_status=1).records[0]["message"]
    refusal_path.unlink()
    flush_spool()


def test_only_flush_raises_for_a_refused_event(story, spool):
    story.append(0, operation_id="taken")
    writer = story.writer(spool_directory=spool)
    with pytest.raises(storylog.OperationIdConflictError):
        writer.append(9, operation_id="taken").result()
    writer.append(1).result()
    with pytest.raises(storylog.OperationIdConflictError) as caught:
        writer.flush()
    assert [event.payload for event in caught.value.failed_events] == [b"9"]


def test_each_writer_of_a_shared_spool_gets_its_own_failures(shared_cluster, story, spool):
    story.append(0, operation_id="taken")
    client = storylog.connect(shared_cluster.endpoint)
    flushed_writer, unflushed_writer, other_writer = (
        client.story(story.path).writer(spool_directory=spool) for _ in range(3)
    )
    flushed_writer.append(1, operation_id="taken")
    unflushed_writer.append(2, operation_id="taken")
    other_writer.append(3).result()
    other_writer.flush()
    for report_failures, expected_payload in [(flushed_writer.flush, b"1"), (client.close, b"2")]:
        with pytest.raises(storylog.OperationIdConflictError) as caught:
            report_failures()
        assert [event.payload for event in caught.value.failed_events] == [expected_payload]


def test_a_flush_without_a_free_descriptor_reports_no_loss(start_job, unreachable_endpoint):
    body = """
        import resource
        limits = resource.getrlimit(resource.RLIMIT_NOFILE)
        error_code = None
        while not error_code:  # A background sync can precede the lower limit.
            for _ in range(5):
                writer.append(bytes(500_000))
            resource.setrlimit(resource.RLIMIT_NOFILE, (3, limits[1]))
            try:
                writer.flush()
            except storylog.StorylogError as error:
                error_code = error.code
            resource.setrlimit(resource.RLIMIT_NOFILE, limits)
        assert error_code == "UNAVAILABLE", error_code
        writer.flush()
    """
    job = start_job(unreachable_endpoint, body)
    error_output = job.communicate()[1]
    assert job.returncode == 0, error_output


@pytest.mark.parametrize("is_running", [False, True])
def test_the_events_of_a_writer_that_never_reached_its_cluster_go_to_no_other(
    start_job, cluster, story, spool, flush_spool, is_running
):
    cluster.stop_nodes()
    start_job(cluster.endpoint, "writer.append(0)\nos._exit(0)").wait()
    if is_running:
        cluster.run_local_command("start")
    error, report = flush_spool("--timeout=1m", expected_status=1).records
    assert (error["error"], report["stored_count"]) == ("NOT_FOUND", 0) and cluster.endpoint in error["message"]
    story.writer(spool_directory=spool).append(1).result()
    assert read_values(story) == [1]
    flush_spool("--force")
    assert read_values(story) == [1, 0]


@pytest.mark.parametrize("is_sender_aliased", [False, True])
def test_the_events_of_a_writer_that_never_reached_its_cluster_go_to_its_other_address(
    start_job, cluster, story, spool, is_sender_aliased
):
    endpoints = [cluster.endpoint, cluster.endpoint.replace("127.0.0.1", "localhost")]
    cluster.stop_nodes()
    start_job(endpoints[not is_sender_aliased], "writer.append(0)\nos._exit(0)").wait()
    cluster.run_local_command("start")
    arguments = ["spool", "flush", "--endpoint", endpoints[is_sender_aliased], "--directory", spool, "--timeout=1m"]
    # The writer's addresses have 2 s to answer.
    wait_until(lambda: run_storylog(*arguments, expected_status=None).exit_status == 0)
    assert len(cluster.replay_events(story.path, "--wait=1m")) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A coordinator names only the nodes that answer it")
def test_the_events_of_a_writer_whose_only_coordinator_is_down_go_to_another(start_job, story, spool, tmp_path):
    with run_cluster(tmp_path / "cluster", coordinators=2) as cluster:
        stopped, running = cluster.list_nodes("coordinator")
        cluster.kill_node(stopped["name"])
        start_job(stopped["address"], "writer.append(0)\nos._exit(0)").wait()
        # After its restart, the other coordinator has never had an answer from the stopped one.
        cluster.kill_node(running["name"])
        cluster.restart_node(running["name"])
        arguments = ["spool", "flush", "--endpoint", running["address"], "--directory", spool, "--timeout=1m"]
        assert run_storylog(*arguments).record["stored_count"] == 1


def test_the_events_of_a_deleted_story_need_force(start_job, cluster, story, spool, flush_spool):
    body = "writer.append(0).result(); print(flush=True); input(); writer.append(1); os._exit(0)"
    job = start_job(cluster.endpoint, body)
    job.stdout.readline()
    cluster.stop_nodes()
    job.communicate("\n")
    assert "another cluster" in flush_spool(expected_status=1).records[0]["message"]
    story.writer(spool_directory=spool).append(2).result()
    assert read_values(story) == [2]
    flush_spool("--force")
    assert read_values(story) == [2, 1]


def test_the_events_of_a_recreated_story_need_force_without_an_acknowledgement(
    start_job, shared_cluster, client, chronicle_name, story, flush_spool
):
    story.append(bytes(100_000))
    client.admin().set_quota(chronicle_name, stored_bytes=1)

    def is_refused():
        try:
            story.append(0)
        except storylog.QuotaExceededError:
            return True

    wait_until(is_refused)
    body = """
        while True:
            writer.append(1)
            try:
                writer.flush()
            except storylog.QuotaExceededError:
                os._exit(0)
    """
    assert start_job(shared_cluster.endpoint, body).wait() == 0
    shared_cluster.run_client_command("story", "delete", story.path)
    shared_cluster.run_client_command("story", "create", story.path)
    assert "was deleted" in flush_spool(expected_status=1).records[0]["message"]


def test_idle_writers_do_not_exhaust_the_descriptors(start_job, shared_cluster, story, spool):
    body = f"""
        import resource
        resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64))
        story = storylog.connect().story({story.path!r})
        idle_writers = []
        for index in range(100):
            with story.writer(spool_directory=f"{spool}/{{index}}") as idle_writer:
                idle_writer.append(index)
            idle_writers.append(idle_writer)
    """
    job = start_job(shared_cluster.endpoint, body)
    assert job.wait() == 0, job.stderr.read()


@pytest.mark.xfail(reason="each spool with unsent events holds two descriptors", raises=AssertionError)
def test_finished_writers_do_not_exhaust_the_descriptors_during_an_outage(start_job, unreachable_endpoint):
    body = """
        import resource
        resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64))
        client = storylog.connect()
        for index in range(100):
            client.story(f"lab/{index}").writer().append(index)
    """
    job = start_job(unreachable_endpoint, body)
    error_output = job.communicate()[1]
    assert job.returncode == 0, error_output


def test_an_outage_with_many_stories_can_exceed_the_soft_descriptor_limit(start_job, unreachable_endpoint, flush_spool):
    body = """
        import resource, select
        os.dup2(os.open(os.devnull, os.O_WRONLY), 2)  # The notices of the outage would fill the pipe.
        resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 4096))
        client = storylog.connect()
        for index in range(1000):
            client.story(f"lab/{index}").writer().append(index)
        select.select([open(os.devnull) for _ in range(400)], [], [], 0)  # Needs descriptors below 1,024.
        input("appended\\n")
    """
    job = start_job(unreachable_endpoint, body)
    assert job.stdout.readline() == "appended\n"
    assert flush_spool().record["running_writer_count"] == 1000


def test_a_sent_spool_is_closed_with_its_last_writer(story, spool):
    story.writer(spool_directory=spool).append(0).result()
    wait_until(lambda: not list(spool.iterdir()), timeout_seconds=9)  # With a writer, it stays open for 10 s.


def test_a_full_spool_refuses_events_after_the_timeout(unreachable_endpoint, story, spool, flush_spool):
    client = storylog.connect(unreachable_endpoint)
    writer = client.story(story.path).writer(spool_directory=spool, max_spool_bytes=2500, timeout=0.2)
    for _ in range(3):
        future = writer.append(bytes(1000))
    with pytest.raises(storylog.OverloadedError, match="max_spool_bytes=2500") as caught:
        writer.append("refused")
    assert not caught.value.failed_events  # A handler resends those, and then repeats the append.
    client.close(timeout=0)
    with pytest.raises(storylog.OutcomeUnknownError, match="spool"):
        future.result()
    assert flush_spool().record["stored_count"] == 3


def test_a_failed_disk_write_refuses_only_its_event(start_job, shared_cluster, story):
    body = """
        import resource
        resource.setrlimit(resource.RLIMIT_FSIZE, (1000, 1000))
        for index in range(100):
            try:
                writer.append(index)
            except storylog.StorylogError as error:
                assert "cannot write to the spool" in str(error)
                assert not error.failed_events
                print(index)
    """
    job = start_job(shared_cluster.endpoint, body)
    refused_values = set(map(int, job.communicate()[0].split()))
    assert refused_values and job.returncode == 0
    assert read_values(story) == [index for index in range(100) if index not in refused_values]


def test_a_writer_outlasts_the_removal_of_its_directory(story, spool):
    with story.writer(spool_directory=spool) as writer:
        writer.append(0)
        shutil.rmtree(spool)
        writer.append(1)
    assert read_values(story) == [0, 1]


def test_events_that_exceed_a_quota_are_sent_once_it_is_raised(client, chronicle_name, story, spool):
    client.admin().set_quota(chronicle_name, story_count=1)
    client.story(f"{chronicle_name}/other").append(0)
    writer = story.writer(spool_directory=spool)
    future = writer.append(0)
    with pytest.raises(storylog.QuotaExceededError, match="stay in the spool"):
        writer.flush()
    client.admin().set_quota(chronicle_name, story_count=2)
    future.result()
    writer.flush()
    assert read_values(story) == [0]


def test_an_unusable_directory_is_an_error(story, spool):
    spool.write_text("a file")
    with pytest.raises(storylog.InvalidArgumentError, match="spool_directory"):
        story.writer(spool_directory=spool)


def test_asyncio_and_the_logging_handler_use_the_spool(unreachable_endpoint, spool_endpoint, story, spool):
    async def run_clients():
        client = await storylog.aio.connect(unreachable_endpoint)
        await client.story(story.path).writer(spool_directory=spool).append({"message": "first"})
        handler = storylog.LoggingHandler(client.story(story.path), spool_directory=spool)
        handler.handle(logging.makeLogRecord({"msg": "second"}))
        await client.close(timeout=0)
        async with storylog.aio.connect(spool_endpoint) as client:
            assert (await client.flush_spool(spool)).stored_count == 2

    asyncio.run(run_clients())
    assert [value["message"] for value in read_values(story)] == ["first", "second"]


def test_the_append_command_spools_and_then_sends_the_backlog(unreachable_endpoint, spool_endpoint, story, spool):
    lines = "".join(json.dumps(event) + "\n" for event in make_events(70_000)).encode()
    arguments = ("append", story.path, "--spool-directory", spool)
    records = run_storylog(*arguments, "--file", "-", "--endpoint", unreachable_endpoint, stdin=lines).records
    assert all(record["spooled"] for record in records)
    records.append(run_storylog(*arguments, "70000", "--endpoint", spool_endpoint).record)
    assert "timestamp" in records[-1]
    assert [event.operation_id for event in story.replay().events] == [record["operation_id"] for record in records]
    assert not list_remaining_files(spool)


def test_flush_removes_only_the_unrenamed_headers_of_ended_writers(spool, flush_spool):
    spool.mkdir()
    abandoned_path, locked_path = (spool / f"{1:016x}-{sequence:016x}-{3:08x}.new" for sequence in (1, 2))
    foreign_path = spool / f"{'x' * 42}.new"
    abandoned_path.touch()
    foreign_path.touch()
    with locked_path.open("w") as locked_file:
        fcntl.lockf(locked_file, fcntl.LOCK_EX)
        flush_spool()
    assert set(spool.iterdir()) == {locked_path, foreign_path}


def test_flush_of_a_missing_directory_fails(spool, flush_spool):
    assert str(spool) in flush_spool(expected_status=1).record["message"]


def test_events_stay_in_the_spool_until_their_partition_is_reopened(start_cluster, spool):
    cluster = start_cluster()
    with storylog.connect(cluster.endpoint) as client:
        writer = client.story("lab/job").writer(spool_directory=spool)
        writer.append("before").result(60)
        keepers = [node["name"] for node in cluster.list_nodes("keeper")]
        # A failover between two kills could make the keeper that is not wiped one of two members, and nothing is lost.
        for name in reversed(keepers):
            cluster.kill_node(name)
        writer.append("spooled", kind="outage")
    for name in keepers[:2]:
        cluster.wipe_node(name)
    cluster.run_local_command("start", expected_status=None)
    run_command = functools.partial(cluster.run_client_command, expected_status=None)
    wait_until(lambda: run_command("append", "lab/job", "direct").records[-1].get("error") == "DATA_LOSS")

    assert run_command("spool", "flush", "--directory", spool, "--timeout=5s").exit_status != 0
    assert list(spool.glob("*.refused*")) == []
    for partition in (1, 2, 3):
        wait_until(lambda partition=partition: run_command("partition", "reopen", partition).exit_status == 0)
    cluster.run_client_command("spool", "flush", "--directory", spool, "--timeout=2m")
    with storylog.connect(cluster.endpoint) as client:
        events = client.story("lab/job").replay(kinds="outage", skip_lost=True, wait=60).events
    assert [event.payload for event in events] == [b"spooled"]


def test_a_second_writer_of_a_client_sends_the_events_of_ended_writers_first(leave_events, story, spool):
    with story.writer(spool_directory=spool) as first_writer:  # The variable retains the buffer, as an outage does.
        first_writer.append(0).result()
    leave_events({story.path: make_events(1, 2)})
    story.writer(spool_directory=spool).append(2).result()
    assert read_values(story) == [0, 1, 2]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/backlog-stalls-connected-writer.md")
def test_a_paused_sender_of_leftovers_does_not_stall_an_earlier_writer(leave_events, story, spool):
    first_writer = story.writer(spool_directory=spool)
    leave_events({story.path: make_events(1)})
    (header_path,) = spool.glob("*.spool")
    with header_path.open("r+b") as header:
        sender_lock = struct.pack("hhqqq", fcntl.F_WRLCK, os.SEEK_SET, 1, 1, 0)
        fcntl.fcntl(header, fcntl.F_OFD_SETLK, sender_lock)
        story.writer(spool_directory=spool)
        future = first_writer.append(1)
        first_writer.flush()
        is_stored = future.done()
    future.result()
    assert is_stored


def test_a_writer_without_unsent_events_reports_removed_leftovers(leave_events, spool_endpoint, story, spool):
    leave_events({story.path: make_events(1)})
    (header_path,) = spool.glob("*.spool")
    client = storylog.connect(spool_endpoint)
    with header_path.open("r+b") as header:
        sender_lock = struct.pack("hhqqq", fcntl.F_WRLCK, os.SEEK_SET, 1, 1, 0)
        fcntl.fcntl(header, fcntl.F_OFD_SETLK, sender_lock)
        writer = client.story(story.path).writer(spool_directory=spool)
        shutil.rmtree(spool)
    error_codes = []
    for call in (writer.flush, client.close):
        try:
            call()
        except storylog.StorylogError as error:
            error_codes.append(error.code)
    assert error_codes == ["OUTCOME_UNKNOWN", "OUTCOME_UNKNOWN"]


@pytest.mark.parametrize("outlasts_outage", [True, False])
def test_writers_of_a_client_and_ended_writers_alternate_in_order(
    cluster, leave_events, unreachable_endpoint, spool, outlasts_outage
):
    with storylog.connect(f"{cluster.endpoint},{unreachable_endpoint}") as client:
        story = client.story("lab/run")
        first_writer = story.writer(spool_directory=spool)
        first_writer.append(0).result()
        cluster.stop_nodes()
        futures = [first_writer.append(1)]
        leave_events({story.path: make_events(2, 3)})
        futures += [story.writer(spool_directory=spool).append(3), first_writer.append(4)]
        leave_events({story.path: make_events(5, 6)})
        story.writer(spool_directory=spool)
        leave_events({story.path: make_events(6, 7)})
        futures.append(story.writer(spool_directory=spool).append(7))
        if not outlasts_outage:
            client.close(timeout=0)
        cluster.run_local_command("start")
        if outlasts_outage:
            timestamps = [future.result().timestamp for future in futures]
            assert timestamps == sorted(timestamps)
    with storylog.connect(f"{cluster.endpoint},{unreachable_endpoint}") as client:
        assert client.flush_spool(spool, timeout=60).stored_count == (0 if outlasts_outage else 7)
        assert read_values(client.story("lab/run")) == list(range(8))
    assert not list_remaining_files(spool)


@pytest.mark.parametrize("writer_count", [10, 80])
def test_alternating_writers_of_a_killed_job_lose_no_event_at_a_low_descriptor_limit(
    start_job, unreachable_endpoint, story, spool, flush_spool, writer_count
):
    # Connecting during an outage takes 1 s, so the other writers' clients connect concurrently.
    with ThreadPoolExecutor(writer_count) as pool:
        clients = list(pool.map(storylog.connect, [unreachable_endpoint] * writer_count))
    body = f"""
        import resource
        resource.setrlimit(resource.RLIMIT_NOFILE, (128, 128))
        story = storylog.connect().story({story.path!r})
        for line in sys.stdin:
            story.writer().append(int(line))
            print(flush=True)
    """
    job = start_job(unreachable_endpoint, body)
    for index, client in enumerate(clients):
        print(2 * index, file=job.stdin, flush=True)
        assert job.stdout.readline(), job.stderr.read()
        client.story(story.path).writer(spool_directory=spool).append(2 * index + 1)
        client.close(timeout=0)
    job.kill()
    job.wait()
    flush_spool("--timeout=2m")
    values = read_values(story)
    assert sorted(values) == list(range(2 * writer_count))
    assert values == sorted(values)
