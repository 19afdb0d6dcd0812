"""Reads of stories that a restore has lost, or that are created after it, and follows that span it."""

import json
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import storylog
from support.etcd import EtcdOperator
from support.recovery import (
    SETTINGS,
    append_events,
    copy_objects,
    replay_archive,
    restore_archive,
    wait_until_archived,
    wait_until_chronicle_archived,
)
from support.waiting import wait_until


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(settings=SETTINGS | {"tiers.archive_grace": "2s"})


@pytest.fixture
def client(cluster):
    with storylog.connect(cluster.endpoint, timeout=120) as connected_client:
        yield connected_client


def create_backup(cluster, client, directory):
    wait_until_chronicle_archived(cluster, "c", append_events(client, "c/old", 1)[0][0] + 1)
    for prefix in ("metadata", "empty-tails", "summaries", "", "rewritten"):
        copy_objects(cluster.directory / "archive" / prefix, directory / prefix)
    return directory


def append_history(cluster, path):
    """Appends more than a follow buffers, and waits until it is archived."""
    for _ in range(8):
        cluster.append_events(path, [{"payload": os.urandom(1000).hex()} for _ in range(2000)])
    wait_until_chronicle_archived(cluster, "c", time.time_ns())


def wait_until_mirror_covers(cluster, client, timestamp):
    """Waits until a restore's unknown range, which starts 3 s before the saved time, would start after `timestamp`."""
    etcd = EtcdOperator(cluster)

    def get_save_count():
        return json.loads(etcd.run_etcdctl("get", "/storylog/clock", "--write-out=json"))["kvs"][0]["version"]

    assert client.story("c/old").replay(timestamp, timestamp + 4_000_000_000, wait=120).complete
    save_count = get_save_count()
    wait_until(lambda: get_save_count() >= save_count + 2)  # The first save may have been in flight.
    client.admin().create_story("c/marker")
    wait_until(
        lambda: "verdict" in replay_archive(cluster.directory / "archive", "c/marker", "--skip-lost").records[-1]
    )


def read_through_payload(stream, payload):
    assert any(event.payload == payload for event in stream)


def test_story_with_a_long_window_works_after_the_loss_is_accepted(cluster, client, tmp_path):
    restore_archive(cluster, create_backup(cluster, client, tmp_path / "backup"))
    client.admin().accept_story_loss("*")
    start = client.story("c/old").append("restored").timestamp
    with client.chronicle("c").follow(start) as stream:
        client.admin().create_story("c/new", acceptance_window="20s")
        end = client.story("c/new").append("new").timestamp + 1
        client.admin().create_story("other/new", acceptance_window="1h")
        assert not client.story("other/new").replay(wait=0).lost_ranges
        assert client.chronicle("c").replay(start, end, wait=120).complete
        assert client.story("c/new").replay(end=end, wait=120).complete
        read_through_payload(stream, b"new")
    assert client.story("c/new").claim("launch", "owner", unchanged_since=end, timeout=120).won


def test_chronicle_reports_the_unknown_range_of_a_story_before_its_creation(cluster, client, tmp_path):
    restore_archive(cluster, create_backup(cluster, client, tmp_path / "backup"))
    timestamp = client.story("c/old").append("restored").timestamp
    assert client.chronicle("c").replay(timestamp, timestamp + 1, wait=120).complete
    client.admin().create_story("c/new", acceptance_window="1h")
    for source in (client.story("c/new"), client.chronicle("c")):
        with pytest.raises(storylog.DataLossError):
            source.replay(timestamp, timestamp + 1)
    assert client.story("c/old").replay(timestamp, timestamp + 1).complete
    arguments = [cluster.directory / "archive", "c", f"--start={timestamp}", f"--end={timestamp + 1}"]
    wait_until(lambda: replay_archive(*arguments).records[-1].get("error") == "DATA_LOSS")


def test_slow_coordinator_hides_no_unknown_range_of_a_new_story(cluster, client, tmp_path):
    restore_archive(cluster, create_backup(cluster, client, tmp_path / "backup"))
    timestamp = client.story("c/old").append("restored").timestamp
    assert client.chronicle("c").replay(timestamp, timestamp + 1, wait=120).complete
    client.admin().create_story("c/new", acceptance_window="1h")
    cluster.signal_node("coordinator-0", signal.SIGSTOP)
    resume_timer = threading.Timer(6, cluster.signal_node, ["coordinator-0", signal.SIGCONT])
    resume_timer.start()
    try:
        with pytest.raises(storylog.DataLossError):
            client.chronicle("c").replay(timestamp, timestamp + 1)
    finally:
        resume_timer.join()


def test_stopped_coordinator_hides_no_unknown_range_of_a_new_story(cluster, client, tmp_path):
    restore_archive(cluster, create_backup(cluster, client, tmp_path / "backup"))
    timestamp = client.story("c/old").append("restored").timestamp
    assert client.chronicle("c").replay(timestamp, timestamp + 1, wait=120).complete
    assert client.story("c/old").replay(timestamp, timestamp + 1).complete  # Caches the layout.
    client.admin().create_story("c/new", acceptance_window="1h")
    cluster.signal_node("coordinator-0", signal.SIGSTOP)
    try:
        with pytest.raises(storylog.UnavailableError):
            client.chronicle("c").replay(timestamp, timestamp + 1, timeout=3)
        assert client.story("c/old").replay(timestamp, timestamp + 1).complete
    finally:
        cluster.signal_node("coordinator-0", signal.SIGCONT)


@pytest.mark.parametrize("accepted_path", ["*", "c", "other"])
def test_story_after_a_second_restore_extends_only_unaccepted_ranges(cluster, client, tmp_path, accepted_path):
    restore_archive(cluster, create_backup(cluster, client, tmp_path / "first"))
    client.admin().accept_story_loss(accepted_path)
    timestamp = client.story("c/old").append("intact").timestamp
    wait_until_mirror_covers(cluster, client, timestamp)
    wait_until_archived(client, "c/old", append_events(client, "c/old", 1))
    restore_archive(cluster)
    assert client.chronicle("c").replay(timestamp, timestamp + 1, wait=120).complete
    client.admin().create_story("c/new", acceptance_window="1h")
    result = client.chronicle("c").replay(timestamp, timestamp + 1, wait=120, skip_lost=True)
    assert [event.payload for event in result.events] == [b"intact"]
    assert result.complete == (accepted_path != "other")
    assert client.story("c/new").replay(wait=0, skip_lost=True).lost_ranges


def test_follow_distinguishes_a_lost_story_from_its_deleted_predecessor(cluster, client, tmp_path):
    admin = client.admin()
    for path in ("c/old", "c/new", "c/deleted"):
        client.story(path).append(path)
    options = {"skip_lost": True, "skip_expired": True, "timeout": 120}
    deleted_stream = client.stories(["c/old", "c/deleted"]).follow(**options)
    read_through_payload(deleted_stream, b"c/deleted")
    for path in ("c/new", "c/deleted"):
        admin.delete_story(path)
    backup = create_backup(cluster, client, tmp_path / "backup")
    admin.create_story("c/new")
    start = client.story("c/new").append("lost").timestamp
    failing_stream = client.story("c/new").follow(start, timeout=120)
    skipping_streams = [client.stories(paths).follow(start, **options) for paths in (["c/new"], ["c/old", "c/new"])]
    for stream in [failing_stream, *skipping_streams]:
        read_through_payload(stream, b"lost")
    restore_archive(cluster, backup)

    with pytest.raises(storylog.DataLossError):
        next(failing_stream)
    admin.create_story("c/new")
    client.story("c/new").append("restored")
    for stream in skipping_streams:
        read_through_payload(stream, b"restored")
        assert "c/new" in {lost_range.story for lost_range in stream.lost_ranges}
    client.story("c/old").append("last")
    read_through_payload(deleted_stream, b"last")
    assert "c/deleted" not in {lost_range.story for lost_range in deleted_stream.lost_ranges}


@pytest.mark.parametrize("has_earlier_tombstone", [True, False])
def test_follow_continues_after_a_restore_loses_a_skipped_story(cluster, client, tmp_path, has_earlier_tombstone):
    admin = client.admin()
    if has_earlier_tombstone:
        client.story("c/scratch").append("first")
        admin.delete_story("c/scratch")
    backup = create_backup(cluster, client, tmp_path / "backup")
    admin.create_story("c/scratch")
    start = client.story("c/scratch").append("second").timestamp
    options = {"skip_lost": True, "skip_expired": True, "timeout": 120}
    with (
        ThreadPoolExecutor() as executor,
        client.stories(["c/old", "c/scratch"]).follow(start, **options) as stream,
        client.stories(["c/old"]).follow(start, **options) as control_stream,
    ):
        read_through_payload(stream, b"second")
        pending_read = executor.submit(read_through_payload, stream, b"last")
        admin.delete_story("c/scratch")
        wait_until(lambda: stream.skipped_stories)
        restore_archive(cluster, backup)
        client.story("c/old").append("last")
        read_through_payload(control_stream, b"last")
        wait_until(pending_read.done, timeout_seconds=10)
        pending_read.result()


def test_follow_continues_after_a_restore_loses_the_chronicle_of_a_skipped_story(cluster, client, tmp_path):
    backup = create_backup(cluster, client, tmp_path / "backup")
    start = client.story("new/scratch").append("first").timestamp
    options = {"skip_lost": True, "skip_expired": True, "timeout": 120}
    with (
        ThreadPoolExecutor() as executor,
        client.stories(["c/old", "new/scratch"]).follow(start, **options) as stream,
        client.stories(["c/old"]).follow(start, **options) as control_stream,
    ):
        read_through_payload(stream, b"first")
        pending_read = executor.submit(read_through_payload, stream, b"last")
        client.admin().delete_story("new/scratch")
        wait_until(lambda: stream.skipped_stories)
        restore_archive(cluster, backup)
        client.story("c/old").append("last")
        read_through_payload(control_stream, b"last")

        wait_until(pending_read.done, timeout_seconds=10)
        assert pending_read.exception() is None

        client.story("new/scratch").append("recreated")
        client.story("c/old").append("after")
        assert [next(stream).payload for _ in range(2)] == [b"recreated", b"after"]


def test_connected_client_does_not_find_a_lost_story(cluster, client, tmp_path):
    backup = create_backup(cluster, client, tmp_path / "backup")
    timestamp = client.story("c/new").append("lost").timestamp
    client.story("new/story").append("lost")
    reads = [
        lambda source: source.replay(timeout=60),
        lambda source: source.replay(timestamp, timestamp + 1, timeout=60),
        lambda source: source.replay(timestamp - 60 * 10**9, timestamp - 59 * 10**9, timeout=60),  # Needs no keeper.
    ]
    cases = [(storylog.connect(cluster.endpoint).stories([path]), read) for path in ("c/new", "new") for read in reads]
    for source, read in cases:
        read(source)
    restore_archive(cluster, backup)
    for source, read in cases:
        with pytest.raises(storylog.NotFoundError):
            read(source)


@pytest.mark.parametrize("has_earlier_tombstone", [True, False])
def test_lagging_follow_reports_a_lost_story_whose_path_is_unused(cluster, client, tmp_path, has_earlier_tombstone):
    if has_earlier_tombstone:
        client.story("c/new").append("deleted")
        client.admin().delete_story("c/new")
    backup = create_backup(cluster, client, tmp_path / "backup")
    client.admin().create_story("c/new")
    append_history(cluster, "c/new")
    with storylog.connect(cluster.endpoint).story("c/new").follow(timeout=120) as stream:
        next(stream)
        restore_archive(cluster, backup)
        with pytest.raises(storylog.DataLossError):
            read_through_payload(stream, b"missing")


def test_follow_reports_a_lost_story_as_data_loss(cluster, client, tmp_path):
    backup = create_backup(cluster, client, tmp_path / "backup")
    for path in ("c/new", "c/missing"):
        client.story(path).append("lost")
    failing_streams = [client.story(path).follow(timeout=120) for path in ("c/missing", "c/new")]
    skipping_streams = [
        client.story("c/new").follow(skip_lost=True, timeout=120),
        client.stories(["c/old", "c/new"]).follow(skip_lost=True, skip_expired=True, timeout=120),
    ]
    for stream in failing_streams + skipping_streams:
        read_through_payload(stream, b"lost")
    restore_archive(cluster, backup)

    for stream, path in zip(failing_streams, ("c/missing", "c/new"), strict=True):
        with pytest.raises(storylog.DataLossError) as raised:
            next(stream)
        assert [lost_range.story for lost_range in raised.value.lost_ranges] == [path]
    client.story("c/new").append("restored")
    for stream in skipping_streams:
        read_through_payload(stream, b"restored")
        assert "c/new" in {lost_range.story for lost_range in stream.lost_ranges}


def test_lagging_follow_reports_a_lost_story_whose_path_is_in_use_again(cluster, client, tmp_path):
    backup = create_backup(cluster, client, tmp_path / "backup")
    append_history(cluster, "c/new")
    with client.story("c/new").follow(timeout=120) as stream:
        next(stream)
        restore_archive(cluster, backup)
        with storylog.connect(cluster.endpoint, timeout=120) as other_client:
            other_client.story("c/new").append("restored")
        with pytest.raises(storylog.DataLossError):
            read_through_payload(stream, b"restored")


def test_lagging_follow_keeps_its_default_start(cluster, client, tmp_path):
    client.story("c/deleted").append("deleted")
    append_history(cluster, "c/old")
    client.admin().delete_story("c/deleted")
    backup = create_backup(cluster, client, tmp_path / "backup")
    with client.chronicle("c").follow(skip_lost=True, timeout=120) as stream:
        next(stream)
        restore_archive(cluster, backup)
        client.story("c/old").append("restored")
        read_through_payload(stream, b"restored")


def test_lost_story_with_the_path_of_a_deleted_one_is_neither_expired_nor_awaited(cluster, client, tmp_path):
    admin, story = client.admin(), client.story("c/new")
    deleted_time = story.append("deleted").timestamp
    admin.delete_story("c/new")
    backup = create_backup(cluster, client, tmp_path / "backup")
    admin.create_story("c/new")
    start = story.append("lost").timestamp
    restore_archive(cluster, backup)

    with pytest.raises(storylog.NotFoundError):
        story.append("refused", timeout=60)
    with storylog.connect(cluster.endpoint, timeout=60) as new_client:
        story = new_client.story("c/new")
        with pytest.raises(storylog.DataLossError):
            story.replay(start)
        with pytest.raises(storylog.DataLossError):
            next(story.follow(start))
        with pytest.raises(storylog.ExpiredError):
            story.replay(deleted_time, deleted_time + 1)
