import signal

import pytest

import storylog
from support.waiting import wait_until


def append_events(cluster, story, event_count=50):
    events = [{"operation_id": f"id-{index}", "payload": "x"} for index in range(event_count)]
    return cluster.append_events(story, events)


def get_error(cluster, *arguments):
    result = cluster.run_client_command(*arguments, expected_status=None)
    assert result.exit_status != 0
    return result.records[-1]["error"]


def test_create_describe_and_list(shared_cluster):
    run = shared_cluster.run_client_command
    arguments = ("story", "create", "created/b", "--acceptance-window", "40ms", "--retention", "2d")
    created = run(*arguments, "--expected-rate", 200_000).record
    assert run(*arguments).record == created
    assert get_error(shared_cluster, "story", "create", "created/b", "--acceptance-window", "1s") == "INVALID_ARGUMENT"
    run("append", "created/a é", "payload")

    description = run("story", "describe", "created/b").record
    assert (description["acceptance_window"], description["retention"]) == ("40ms", "2d")
    assert description["complete_through"] >= description["created_at"]
    assert len({shard["partition"] for shard in description["shards"]}) == 3
    assert all(shard["leader"] in shard["members"] for shard in description["shards"])
    assert [story["story"] for story in run("story", "list", "created").records] == ["created/a é", "created/b"]
    assert {"chronicle": "created", "story_count": 2} in run("chronicle", "list").records


def test_resharding_keeps_events_and_operation_ids(shared_cluster):
    run = shared_cluster.run_client_command
    timestamps = [result["timestamp"] for result in append_events(shared_cluster, "resharded/story")]
    for shard_count in (8, 3, 1):
        run("story", "reshard", "resharded/story", "--shards", shard_count)
        assert len(run("story", "describe", "resharded/story").record["shards"]) == shard_count
        assert [result["timestamp"] for result in append_events(shared_cluster, "resharded/story")] == timestamps
        assert [event["timestamp"] for event in run("replay", "resharded/story").records[:-1]] == timestamps
    assert run("story", "reshard", "resharded/story", "--shards", "auto").record["sharding"] == "auto"


def test_deleted_story_stays_expired_after_its_name_is_reused(shared_cluster):
    run = shared_cluster.run_client_command
    timestamp = run("append", "reused/story", "old").record["timestamp"]
    run("story", "delete", "reused/story")
    assert run("story", "list", "reused").records == []
    assert get_error(shared_cluster, "append", "reused/story", "late") == "NOT_FOUND"
    assert get_error(shared_cluster, "replay", "reused/story") == "EXPIRED"

    run("story", "create", "reused/story")
    run("append", "reused/story", "new")
    assert [event["payload"] for event in run("replay", "reused/story").records[:-1]] == ["new"]
    assert get_error(shared_cluster, "replay", "reused/story", "--start", timestamp) == "EXPIRED"


def test_chronicle_delete_leaves_other_chronicles(shared_cluster):
    run = shared_cluster.run_client_command
    for story in ("dropped/a", "dropped/b", "dropped-not/a"):
        run("append", story, "payload")
    assert run("chronicle", "delete", "dropped").record["deleted_story_count"] == 2
    chronicles = {chronicle["chronicle"] for chronicle in run("chronicle", "list").records}
    assert chronicles & {"dropped", "dropped-not"} == {"dropped-not"}


@pytest.mark.parametrize(
    ("arguments", "expected_error"),
    [
        (["story", "describe", "missing/story"], "NOT_FOUND"),
        (["story", "delete", "missing/story"], "NOT_FOUND"),
        (["story", "reshard", "missing/story", "--shards", "2"], "NOT_FOUND"),
        (["story", "set-retention", "missing/story", "1h"], "NOT_FOUND"),
        (["chronicle", "delete", "missing"], "NOT_FOUND"),
        (["chronicle", "delete", ""], "INVALID_ARGUMENT"),
        (["story", "delete", "registry/"], "INVALID_ARGUMENT"),
        (["story", "create", "no-slash"], "INVALID_ARGUMENT"),
        (["story", "create", "missing/story", "--acceptance-window", "0s"], "INVALID_ARGUMENT"),
        (["story", "create", "missing/story", "--retention", "1ms"], "INVALID_ARGUMENT"),
        (["story", "reshard", "missing/story", "--shards", "0"], "INVALID_ARGUMENT"),
    ],
)
def test_reports_invalid_request(shared_cluster, arguments, expected_error):
    assert get_error(shared_cluster, *arguments) == expected_error


def test_busy_story_is_split_and_merged_again(start_cluster):
    cluster = start_cluster(keepers=5, settings={"balancer.max_utilization": 0.2, "balancer.merge_after": "3s"})

    def load_story():
        arguments = ["--saturate", "--shape", "bulk", "--stories", 1, "--readers", 1, "--payload-bytes", 200]
        result = cluster.run_client_command("bench", *arguments, "--ids", "mixed", "--warmup", "0s", "--duration", "2s")
        assert result.record["violation_count"] == 0
        return f"{result.record['chronicle']}/story-0"

    def count_shards(story):
        return cluster.run_client_command("story", "describe", story).record["shard_count"]

    split_story = wait_until(lambda: count_shards(story := load_story()) > 1 and story)
    wait_until(lambda: count_shards(split_story) == 1)


def test_chronicle_deletion_continues_after_its_timeout(start_cluster):
    cluster = start_cluster()
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        # The command deletes 32 stories at a time.
        for index in range(40):
            client.admin(timeout=60).create_story(f"c/s{index}")
    keepers = [node["name"] for node in cluster.list_nodes("keeper")]
    for name in keepers:
        cluster.signal_node(name, signal.SIGSTOP)
    try:
        assert get_error(cluster, "chronicle", "delete", "c", "--timeout=5s") == "UNAVAILABLE"
    finally:
        for name in keepers:
            cluster.signal_node(name, signal.SIGCONT)
    wait_until(lambda: cluster.run_client_command("story", "list", "c").records == [])
