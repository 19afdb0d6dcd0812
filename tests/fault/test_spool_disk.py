"""Faults of the disk that holds a writer's spool."""

import json
import os
import subprocess
import sys
import textwrap
from pathlib import Path

import pytest

import storylog
from fault.fault_cluster import TEST_BINARY_DIRECTORY
from fault.test_failed_fsync import mount_file_system
from support.waiting import wait_until

STORY = "lab/run"


def start_job(endpoint, spool, body, **environment):
    program = f"import itertools, time, storylog\nwriter = storylog.connect().story({STORY!r}).writer()\n"
    environment |= {
        "STORYLOG_ENDPOINT": endpoint,
        "STORYLOG_SPOOL_DIRECTORY": str(spool),
        "PYTHONPATH": str(Path(storylog.__file__).parents[1]),
    }
    command = [sys.executable, "-c", program + textwrap.dedent(body)]
    return subprocess.Popen(command, env=os.environ | environment, stdout=subprocess.PIPE, text=True)


def make_stall_environment(control_directory):
    return {
        "LD_PRELOAD": "libfsync_stall.so",
        "LD_LIBRARY_PATH": str(TEST_BINARY_DIRECTORY),
        "STORYLOG_FSYNC_STALL_DIRECTORY": str(control_directory),
    }


def test_a_backlog_is_synced_while_acknowledgements_arrive(cluster, tmp_path):
    cluster.append_events(STORY, [{"payload": 0}])
    cluster.run_client_command("chronicle", "set-quota", "lab", "--events-per-second", "50")
    body = """
        writer.append(0).result()
        print(flush=True)
        while True:
            writer.append(0)
            time.sleep(0.005)
    """
    with start_job(cluster.endpoint, tmp_path / "spool", body, **make_stall_environment(tmp_path)) as job:
        try:
            job.stdout.readline()
            control_file = tmp_path / str(job.pid)
            for _ in range(3):
                control_file.write_bytes(b"")
                wait_until(lambda: control_file.stat().st_size == 1, timeout_seconds=30)
                control_file.unlink()
        finally:
            job.kill()


def test_the_first_request_waits_for_the_sync_of_the_header(cluster, tmp_path):
    cluster.append_events(STORY, [{"payload": 0}])
    body = f"""
        import os
        control_path = "{tmp_path}/%d" % os.getpid()
        open(control_path, "w").close()
        future = writer.append(1)
        while os.path.getsize(control_path) == 0:
            assert not future.done()
            time.sleep(0.01)
        story = storylog.connect().story({STORY!r})
        story.append(2)
        os.unlink(control_path)
        future.result()
    """
    with start_job(cluster.endpoint, tmp_path / "spool", body, **make_stall_environment(tmp_path)) as job:
        assert job.wait() == 0
    assert [event["payload"] for event in cluster.replay_events(STORY)] == ["0", "2", "1"]


def test_a_stalled_spool_does_not_stop_the_other_calls_of_its_client(cluster, tmp_path):
    body = f"""
        import os, threading
        story = storylog.connect().story({STORY!r})
        writer = story.writer()
        writer.append(0).result()
        control_path = "{tmp_path}/%d" % os.getpid()
        open(control_path, "w").close()
        writer.append("is refused, which syncs a file", timestamp=1)
        while os.path.getsize(control_path) == 0:
            time.sleep(0.01)
        started = threading.Event()
        thread = threading.Thread(target=lambda: [started.set(), writer.append(2).result()])
        thread.start()
        started.wait()
        story.append(1, timeout=60)
        os.unlink(control_path)
        thread.join()
    """
    with start_job(cluster.endpoint, tmp_path / "spool", body, **make_stall_environment(tmp_path)) as job:
        try:
            assert job.wait(120) == 0
        finally:
            job.kill()
    assert [event["payload"] for event in cluster.replay_events(STORY)] == ["0", "1", "2"]


@pytest.mark.parametrize("refusal_interval", [100_000, 1000, 2], ids=["first", "some", "half"])
def test_a_spool_on_a_full_disk_drains_past_refused_events(cluster, tmp_path, refusal_interval):
    spool = tmp_path / "spool"
    body = f"""
        for index in itertools.count():
            try:
                writer.append(b"%01000d" % index, timestamp=None if index % {refusal_interval} else 1)
            except storylog.OverloadedError:
                break
        print(index)
    """
    with mount_file_system(spool, "-ttmpfs", "-osize=5m", "tmpfs"):
        cluster.stop_nodes()
        with start_job(cluster.endpoint, spool, body) as job:
            indexes = range(int(job.communicate()[0]))
        cluster.run_local_command("start")
        with storylog.connect(cluster.endpoint) as client:
            with pytest.raises(storylog.OutsideAcceptanceWindowError):
                client.flush_spool(spool, timeout=60)
            events = client.story(STORY).replay(wait=60, timeout=60).events
            assert [int(event.payload) for event in events] == [index for index in indexes if index % refusal_interval]
            subprocess.run(["mount", "-oremount,size=16m", spool], check=True)
            result = cluster.run_client_command("spool", "flush", "--directory", spool, expected_status=None)
            *errors, report = result.records
            assert result.exit_status == len(errors) <= 1
            assert all("has events that the cluster refused earlier" in error["message"] for error in errors)
            assert report["stored_count"] == 0
        (path,) = (path for path in spool.iterdir() if path.suffix != ".done")
        refused_indexes = [int(json.loads(line)["event"]["payload"]) for line in path.read_text().splitlines()]
        assert sorted(refused_indexes) == list(indexes[::refusal_interval])
