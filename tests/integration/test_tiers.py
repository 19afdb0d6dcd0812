"""The merged and archive tiers on a cluster of real processes."""

import signal
from pathlib import Path

from support.waiting import wait_until

STORY = "tiers/campaign"
FAST_TIERS = {"tiers.merge_after": "200ms", "tiers.archive_after": "300ms", "tiers.archive_grace": "300ms"}
MERGED_TIER_ONLY = {**FAST_TIERS, "tiers.archive_after": "1h", "node.disk_reserve_bytes": 0}


def append_events(cluster, event_count=500):
    """Returns the timestamp, operation id and payload of each event."""
    payloads = [f"step {index} " * 10 for index in range(event_count)]
    results = cluster.append_events(STORY, [{"payload": payload} for payload in payloads])
    return [(ack["timestamp"], ack["operation_id"], payload) for ack, payload in zip(results, payloads, strict=True)]


def replay_events(cluster, *arguments):
    events = cluster.replay_events(STORY, *arguments)
    return [(event["timestamp"], event["operation_id"], event["payload"]) for event in events]


def get_replay_error(cluster, *arguments):
    return cluster.run_client_command("replay", STORY, *arguments, expected_status=None).records[-1].get("error")


def wait_for_watermark(cluster, watermark, events):
    """Also waits until the keepers have trimmed the events."""
    last_timestamp = events[-1][0]
    cluster.wait_for_watermark_above(STORY, watermark, last_timestamp)
    wait_until(lambda: get_replay_error(cluster, "--tier=keeper", "--start", last_timestamp) == "NOT_FOUND")


def list_segment_files(directory):
    return list(Path(directory).glob("segments/**/*.segments"))


def list_merged_files(cluster):
    return [path for node in cluster.list_nodes("merger") for path in list_segment_files(node["data_directory"])]


def flip_bits(paths):
    for path in paths:
        content = bytearray(path.read_bytes())
        content[len(content) // 2] ^= 1
        path.write_bytes(content)


def test_archive_serves_the_events_after_a_restart_and_reports_damage(start_cluster):
    cluster = start_cluster(settings=FAST_TIERS | {"tiers.archive_grace": "1s"})
    events = append_events(cluster)
    wait_for_watermark(cluster, "archived_through", events)
    wait_until(lambda: not list_merged_files(cluster))
    cluster.stop_nodes()
    cluster.start_nodes()
    assert replay_events(cluster) == replay_events(cluster, "--tier=archive") == events
    assert get_replay_error(cluster, "--tier=merged") == "NOT_FOUND"

    cluster.stop_nodes()  # The mergers have cached the intact blocks.
    flip_bits(cluster.directory.glob("archive/packs/*/*/*.pack"))
    cluster.start_nodes()
    assert get_replay_error(cluster) == "DATA_LOSS"


def test_merged_tier_repairs_a_wiped_disk_and_then_survives_flipped_bits(start_cluster):
    cluster = start_cluster(settings=MERGED_TIER_ONLY)
    events = append_events(cluster)
    wait_for_watermark(cluster, "merged_through", events)
    assert replay_events(cluster, "--tier=merged") == events
    assert get_replay_error(cluster, "--tier=archive") == "NOT_FOUND"

    original_files = list_merged_files(cluster)
    cluster.kill_node("merger-0")
    cluster.wipe_node("merger-0")
    assert replay_events(cluster) == events
    cluster.restart_node("merger-0")
    wait_until(lambda: not any(path.exists() for path in original_files))
    flip_bits(list_segment_files(cluster.get_node("merger-1")["data_directory"]))
    assert replay_events(cluster) == events


def test_status_is_unhealthy_until_the_files_of_a_lost_merger_have_two_copies(start_cluster):
    cluster = start_cluster(settings=MERGED_TIER_ONLY | {"archive.directory": ""})
    events = append_events(cluster)
    wait_for_watermark(cluster, "merged_through", events)

    def get_status():
        return cluster.run_client_command("status").record

    cluster.kill_node("merger-0")
    cluster.wipe_node("merger-0")
    wait_until(lambda: any("needs two live mergers" in problem for problem in get_status()["problems"]))
    cluster.run_client_command("node", "remove", "merger-0", "--lost")
    wait_until(lambda: any("lack a second copy" in problem for problem in get_status()["problems"]))
    cluster.run_client_command("node", "readmit", "merger-0")
    cluster.restart_node("merger-0")
    wait_until(lambda: get_status()["healthy"])
    cluster.kill_node("merger-1")
    assert replay_events(cluster) == events


def test_replays_agree_while_mergers_are_killed_and_paused(start_cluster):
    cluster = start_cluster(mergers=3, settings=FAST_TIERS)
    events = []
    for index, signal_number in enumerate([signal.SIGKILL, signal.SIGSTOP, signal.SIGKILL]):
        name = f"merger-{index}"
        events += append_events(cluster)
        cluster.signal_node(name, signal_number)
        for _ in range(5):
            events += append_events(cluster)
            assert replay_events(cluster) == events
        wait_for_watermark(cluster, "archived_through", events)
        if signal_number == signal.SIGSTOP:
            cluster.signal_node(name, signal.SIGCONT)
        else:
            cluster.restart_node(name)
        assert replay_events(cluster, "--tier=archive") == events


def test_merger_refuses_a_directory_that_is_not_the_shared_archive(start_cluster):
    cluster = start_cluster(settings=FAST_TIERS)
    events = append_events(cluster)
    wait_for_watermark(cluster, "archived_through", events)
    cluster.stop_nodes()
    archive = cluster.directory / "archive"
    unmounted_archive = archive.rename(cluster.directory / "unmounted")
    archive.mkdir()
    cluster.start_nodes()
    wait_until(lambda: "not shared by all mergers" in cluster.read_log("merger-0"))
    assert get_replay_error(cluster) == "UNAVAILABLE"
    assert not list(archive.iterdir())

    unmounted_archive.rename(archive)
    assert replay_events(cluster) == events


def test_events_wait_in_the_merged_tier_during_an_s3_outage(minio, start_cluster):
    cluster = start_cluster(settings=FAST_TIERS | minio.get_settings())
    events = append_events(cluster)
    wait_for_watermark(cluster, "archived_through", events)

    minio.kill_process()
    later_events = append_events(cluster)
    wait_for_watermark(cluster, "merged_through", later_events)
    assert replay_events(cluster, "--tier=merged", "--start", later_events[0][0]) == later_events

    minio.start_process()
    wait_for_watermark(cluster, "archived_through", later_events)
    wait_until(lambda: not list_merged_files(cluster))
    assert replay_events(cluster, "--tier=archive") == events + later_events
