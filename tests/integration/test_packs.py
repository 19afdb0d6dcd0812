"""Packs on real processes, in a directory and in MinIO. See docs/internals/packs.md."""

import glob
import itertools
import threading

import pytest

import storylog
from support.cli import run_storylog
from support.recovery import replay_events, wait_until_archived
from support.waiting import wait_until

SETTINGS = {
    "tiers.merge_after": "50ms",
    "tiers.archive_after": "100ms",
    "tiers.archive_grace": "100ms",
    "tiers.collect_interval": "200ms",
    "tiers.permanent_pack_bytes": "64KiB",
}


class Archive:
    def __init__(self, cluster, settings, directory):
        self.cluster = cluster
        self.options = [f"--set={key}={value}" for key, value in settings.items()]
        self.directory = directory

    def list_packs(self):
        """Returns (story, start, end, rank) of each pack. MinIO stores an object as a directory with its name."""
        paths = glob.glob(
            "packs/*/*/*.pack", root_dir=self.directory
        )  # Unlike Path.glob, it skips a removed directory.
        names = [(path.split("/")[1], *path.split("/")[3].split("-")[:3]) for path in paths]
        return sorted((story, start, end, rank) for story, end, start, rank in names)

    def has_overlapping_packs(self):
        segments = [pack for pack in self.list_packs() if pack[3].startswith("00")]
        return any(left[0] == right[0] and right[1] < left[2] for left, right in itertools.pairwise(segments))


@pytest.fixture(params=["directory", "s3"])
def archive(request, start_cluster):
    if request.param == "directory":
        cluster = start_cluster(mergers=3, settings=SETTINGS)
        return Archive(cluster, {"archive.directory": cluster.directory / "archive"}, cluster.directory / "archive")
    minio = request.getfixturevalue("minio")
    settings = minio.get_settings()
    cluster = start_cluster(mergers=3, settings=SETTINGS | settings)
    return Archive(cluster, settings, minio.directory / "data" / settings["archive.s3.buckets"])


def test_replays_of_a_busy_story_are_equal_while_its_packs_are_joined(archive):
    cluster = archive.cluster
    events = []
    is_stopped = threading.Event()
    with storylog.connect(cluster.endpoint, timeout=60) as client:

        def append_events():
            while not is_stopped.wait(0.02):
                ack = client.story("c/busy").append("payload", timeout=60)
                events.append((ack.timestamp, ack.operation_id))

        appender = threading.Thread(target=append_events)
        appender.start()
        try:
            wait_until(lambda: events)
            first_packs = set(wait_until(lambda: archive.list_packs()[1:] and archive.list_packs()))

            def is_replaced_pack_deleted():
                expected_events = list(events)
                assert replay_events(client, "c/busy", end=expected_events[-1][0] + 1) == expected_events
                return first_packs - set(archive.list_packs())

            wait_until(is_replaced_pack_deleted, timeout_seconds=180)
        finally:
            is_stopped.set()
            appender.join()
        wait_until_archived(client, "c/busy", events)
        wait_until(lambda: not archive.has_overlapping_packs(), timeout_seconds=120)
        assert replay_events(client, "c/busy", tier="archive", end=events[-1][0] + 1) == events
    run_storylog("archive", "verify", *archive.options)


def test_deleting_a_story_changes_no_pack_of_another(archive):
    cluster = archive.cluster
    for path in ("c/kept", "c/deleted"):
        [result] = cluster.append_events(path, [{"payload": path}])
        cluster.wait_for_watermark_above(path, "archived_through", result["timestamp"])
    packs = wait_until(lambda: len({pack[0] for pack in archive.list_packs()}) == 3 and set(archive.list_packs()))
    cluster.run_client_command("story", "delete", "c/deleted")

    deleted_packs = wait_until(lambda: packs - set(archive.list_packs()))
    assert len({pack[0] for pack in deleted_packs}) == 1
    assert [event["payload"] for event in cluster.replay_events("c/kept", "--tier=archive")] == ["c/kept"]
