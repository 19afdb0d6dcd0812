"""The archive on an S3 service with temporary credentials, and on a file system that caches failed lookups."""

import contextlib
import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from support.minio import BUCKET
from support.waiting import wait_until

STORY = "lab/story"
FAST_TIERS = {"tiers.merge_after": "200ms", "tiers.archive_after": "300ms", "tiers.archive_grace": "300ms"}


def append_and_wait(cluster, payload, watermark):
    timestamp = cluster.run_client_command("append", STORY, payload).record["timestamp"]
    cluster.wait_for_watermark_above(STORY, watermark, timestamp)
    return timestamp


def list_archived_payloads(cluster):
    return [event["payload"] for event in cluster.replay_events(STORY, "--tier=archive", "--timeout=60s")]


def write_credentials(path, credentials):
    path.write_text("[default]\n" + "".join(f"{name} = {value}\n" for name, value in credentials.items()))


def test_temporary_credentials_are_read_again_with_virtual_hosted_addressing(minio, start_cluster, tmp_path):
    credentials_file = tmp_path / "credentials"
    first_credentials = minio.create_temporary_credentials()
    write_credentials(credentials_file, first_credentials)
    settings = {
        "archive.s3.endpoints": f"http://{minio.address.replace('127.0.0.1', 'localhost')}",
        "archive.s3.buckets": BUCKET,
        "archive.s3.credentials_file": credentials_file,
        "archive.s3.virtual_hosted": "true",
    }
    cluster = start_cluster(settings=FAST_TIERS | settings)
    append_and_wait(cluster, "first", "archived_through")

    def read_merger_logs():
        return cluster.read_log("merger-0") + cluster.read_log("merger-1")

    write_credentials(credentials_file, first_credentials | {"aws_session_token": "expired"})
    timestamp = append_and_wait(cluster, "second", "merged_through")
    wait_until(lambda: "InvalidTokenId" in read_merger_logs())

    write_credentials(credentials_file, minio.create_temporary_credentials())
    cluster.wait_for_watermark_above(STORY, "archived_through", timestamp)
    assert list_archived_payloads(cluster) == ["first", "second"]
    assert not any(value in read_merger_logs() for value in first_credentials.values())


@contextlib.contextmanager
def mount_caching_view(source, view):
    """Shows `source` at `view`, where the kernel remembers a failed lookup for 5 s."""
    view.mkdir()
    options = "negative_timeout=5,entry_timeout=0,attr_timeout=0"
    with subprocess.Popen(["bindfs", "-f", "--no-allow-other", "-o", options, source, view]) as process:
        try:
            wait_until(view.is_mount)
            yield view
        finally:
            process.terminate()


@pytest.mark.skipif(not shutil.which("bindfs") or not os.access("/dev/fuse", os.W_OK), reason="needs bindfs and FUSE")
def test_cached_absence_of_a_directory_is_not_data_loss(start_cluster, tmp_path):
    cluster = start_cluster(settings=FAST_TIERS)
    append_and_wait(cluster, "first", "archived_through")
    packs = cluster.directory / "archive/packs"
    with contextlib.ExitStack() as stack:
        views = {}
        for name in ("merger-0", "merger-1"):
            views[name] = stack.enter_context(mount_caching_view(packs.parent, tmp_path / name))
            cluster.start_nodes({"archive.directory": views[name]})
            cluster.restart_node(name)
        stack.callback(cluster.stop_nodes)

        # The state of a merger that looked for the directory just before the other created it.
        with contextlib.ExitStack() as pause:
            for name in views:
                cluster.signal_node(name, signal.SIGSTOP)
                pause.callback(cluster.signal_node, name, signal.SIGCONT)
            pause.callback(Path.rename, packs.rename(packs.with_name("hidden")), packs)
            assert not any((view / "packs").exists() for view in views.values())

        assert list_archived_payloads(cluster) == ["first"]
