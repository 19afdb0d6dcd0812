"""A keeper runs on ext4 over a thinly provisioned device, whose pool is exhausted for a moment."""

import contextlib
import os
import re
import secrets
import shutil
import subprocess

import pytest

from support.waiting import wait_until

BLOCK_BYTES = 4096
POOL_BYTES = 64 << 20


def run_command(*command):
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout


def create_sparse_image(path):
    """Only file data needs further space in the pool, so the journal never fails."""
    run_command("mkfs.ext4", f"-b{BLOCK_BYTES}", "-N1000", "-Jsize=8", path, "4G")
    used_start = 0
    for first, last in re.findall(r"^  Free blocks: (\d+)-(\d+)$", run_command("dumpe2fs", path), re.MULTILINE):
        if int(first) > used_start:
            with path.open("r+b") as image:
                os.posix_fallocate(image.fileno(), used_start * BLOCK_BYTES, (int(first) - used_start) * BLOCK_BYTES)
        used_start = int(last) + 1


@contextlib.contextmanager
def mount_file_system(directory, *arguments):
    directory.mkdir()
    if subprocess.run(["mount", *arguments, directory]).returncode != 0:
        pytest.skip("needs root and a loop device")
    try:
        yield
    finally:
        run_command("umount", "--lazy", directory)


def test_keeper_restarts_after_a_failed_fsync_without_a_remount(start_cluster, tmp_path):
    cluster = start_cluster(mergers=0)
    cluster.kill_node("keeper-0")
    directory, pool = cluster.directory / "keeper-0", tmp_path / "pool"
    saved_directory = directory.rename(tmp_path / "saved")
    payloads = []

    def append_event(size_bytes):
        payloads.append(secrets.token_urlsafe(size_bytes))
        cluster.append_events("lab/story", [{"payload": payloads[-1]}])

    with contextlib.ExitStack() as stack:
        stack.enter_context(mount_file_system(pool, "-ttmpfs", f"-osize={POOL_BYTES}", "tmpfs"))
        create_sparse_image(pool / "image")
        stack.enter_context(mount_file_system(directory, "-oloop", pool / "image"))
        stack.callback(cluster.stop_nodes)
        shutil.copytree(saved_directory, directory, dirs_exist_ok=True)
        cluster.start_nodes(mergers=0)

        for size_bytes in (100, 40_000, 700_000):
            append_event(size_bytes)
            # A directory's block needs space in the pool at its first write, whose failure would abort the journal.
            # The status is ignored, because syncfs also reports the previous iteration's failed writes.
            subprocess.run(["sync", "--file-system", directory], check=False, capture_output=True)
            with contextlib.suppress(OSError):
                (pool / "filler").write_bytes(bytes(POOL_BYTES))
            append_event(size_bytes)
            wait_until(lambda: cluster.get_node("keeper-0")["pid"] is None)
            assert "cannot sync" in cluster.read_log("keeper-0").rpartition("terminating")[2]
            (pool / "filler").unlink()
            cluster.start_nodes(mergers=0)

        cluster.kill_node("keeper-1")  # Every commit now needs keeper-0.
        append_event(100)
        events = cluster.replay_events("lab/story")
        assert [event["payload"] for event in events] == payloads

        # keeper-0 starts again with the files of all three failures, and then has the only copy.
        cluster.kill_node("keeper-0")
        cluster.start_nodes(mergers=0)
        for name in ("keeper-1", "keeper-2"):
            cluster.kill_node(name)
        events = cluster.replay_events("lab/story", f"--end={events[-1]['timestamp']}")
        assert [event["payload"] for event in events] == payloads[:-1]
        assert "cannot recover" not in cluster.read_log("keeper-0")
