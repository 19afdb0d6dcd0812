"""A retry gets its original timestamp after the event has left the keepers."""

import pytest

from support.waiting import wait_until

STORY = "ids/story"
FAST_TIERS = {
    "tiers.merge_after": "100ms",
    "tiers.archive_after": "200ms",
    "tiers.archive_grace": "300ms",
    "keeper.snapshot_interval": "100ms",
}


def publish_events(cluster, watermark):
    """Stores events with both kinds of id in several segments. Returns them with their ids, and their timestamps."""
    events, timestamps = [], []
    for batch_index in range(4):
        batch = [{"payload": f"{batch_index}/{index}"} for index in range(400)]
        for event in batch[::2]:
            event["operation_id"] = "chosen/" + event["payload"]
        for event, acknowledgement in zip(batch, cluster.append_events(STORY, batch), strict=True):
            events.append({**event, "operation_id": acknowledgement["operation_id"]})
            timestamps.append(acknowledgement["timestamp"])
        cluster.wait_for_watermark_above(STORY, watermark, timestamps[-1])
    last_event_on_keepers = ("replay", STORY, "--tier", "keeper", "--start", timestamps[-1])
    wait_until(lambda: cluster.run_client_command(*last_event_on_keepers, expected_status=None).exit_status == 1)
    return events, timestamps


def check_retries(cluster, events, timestamps):
    results = cluster.append_events(STORY, events)
    assert [result["timestamp"] for result in results] == timestamps
    assert all(result["duplicate"] for result in results)
    for event, timestamp in zip(events[:2], timestamps[:2], strict=True):
        arguments = ("append", STORY, "--operation-id", event["operation_id"], "other content")
        conflict = cluster.run_client_command(*arguments, expected_status=4).record
        assert (conflict["error"], conflict["timestamp"]) == ("OPERATION_ID_CONFLICT", timestamp)
    assert len(cluster.run_client_command("replay", STORY).records) == len(events) + 1


@pytest.mark.parametrize(
    ("settings", "watermark"),
    [
        pytest.param({}, "archived_through", id="filters_in_memory"),
        pytest.param({"keeper.memory_bytes": "128MiB"}, "archived_through", id="no_filters"),
        pytest.param({"archive.directory": ""}, "merged_through", id="no_archive"),
    ],
)
def test_retry_gets_original_timestamp_across_restart(start_cluster, settings, watermark):
    cluster = start_cluster(settings={**FAST_TIERS, **settings})
    events, timestamps = publish_events(cluster, watermark)
    check_retries(cluster, events, timestamps)
    cluster.stop_nodes()
    cluster.start_nodes()
    check_retries(cluster, events, timestamps)
    new_events = [{"payload": "new", "operation_id": f"new/{index}"} for index in range(100)]
    assert not any(result["duplicate"] for result in cluster.append_events(STORY, new_events))


@pytest.mark.parametrize("damage", ["zeroed", "deleted"])
def test_damaged_id_files_are_rebuilt(start_cluster, damage):
    cluster = start_cluster(settings=FAST_TIERS)
    events, timestamps = publish_events(cluster, "archived_through")
    cluster.stop_nodes()
    paths = list(cluster.directory.rglob("*.ids"))
    assert paths
    for path in paths:
        if damage == "deleted":
            path.unlink()
        else:
            path.write_bytes(bytes(path.stat().st_size))
    cluster.start_nodes()
    check_retries(cluster, events, timestamps)


def test_story_is_created_without_mergers_after_keeper_restarts(start_cluster):
    cluster = start_cluster(settings=FAST_TIERS)
    # The chronicle's registry is published and trimmed before these later events.
    publish_events(cluster, "archived_through")
    for keeper in cluster.list_nodes("keeper"):
        cluster.restart_node(keeper["name"])
        cluster.run_client_command("status", "--wait", "60s")
    for merger in cluster.list_nodes("merger"):
        cluster.kill_node(merger["name"])
    cluster.run_client_command("append", "other/story", "x", "--timeout", "60s")
    cluster.run_client_command("append", "ids/new", "x", "--timeout", "10s")
    cluster.run_client_command("story", "delete", "ids/new", "--timeout", "10s")
