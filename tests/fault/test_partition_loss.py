"""Partitions and segments that lose more copies than the fault model allows."""

import re
import shlex

import pytest

from fault.fault_cluster import FAST_SETTINGS, RECOVERY_TIMEOUT_SECONDS, has_three_members, run_fault_cluster
from fault.file_damage import list_wal_files, truncate_file
from support.waiting import wait_until

STORIES = [f"lab/story-{index}" for index in range(6)]
CLAIM_STORY = STORIES[0]


def run_claim(cluster, operation_id, owner):
    return cluster.run_client_command(
        "claim", CLAIM_STORY, operation_id, "--owner", owner, "--timeout=1m", expected_status=None
    )


def store_events(cluster, prefix):
    for story in STORIES:
        cluster.append_events(story, [{"operation_id": f"{prefix}-{index}", "payload": prefix} for index in range(20)])
    assert run_claim(cluster, f"{prefix}-claim", "first").record["won"]


def read_complete_ranges(cluster):
    """Returns each story's events and the end of its complete range."""
    results = {story: cluster.run_client_command("replay", story).records for story in STORIES}
    return {story: (events, verdict["complete_through"]) for story, (*events, verdict) in results.items()}


def list_commands(cluster):
    """Returns the commands that the status asks an operator to run."""
    problems = cluster.run_client_command("status").record["problems"]
    return {command for problem in problems for command in re.findall(r"`storylog ([^`]*)`", problem)}


def reports_only_lost_merged_files(status):
    problems = status["problems"]
    return "both copies of merged file" in str(problems) and all("merged file" in problem for problem in problems)


def declare_lost_and_replace(cluster, names):
    for name in names:
        cluster.kill_node(name)
    commands = {f"node remove {name} --lost" for name in names}
    wait_until(lambda: list_commands(cluster) == commands)
    for command in commands:
        cluster.run_client_command(*shlex.split(command))
    for name in names:
        cluster.wipe_node(name)
        cluster.run_client_command("node", "readmit", name)
        cluster.restart_node(name)


def reopen_partitions(cluster):
    commands = {f"partition reopen {partition}" for partition in (1, 2, 3)}
    wait_until(lambda: list_commands(cluster) == commands)
    assert cluster.run_client_command("replay", CLAIM_STORY, expected_status=1).records[-1]["error"] == "DATA_LOSS"
    for command in commands:
        cluster.run_client_command(*shlex.split(command))
    assert "being restored" not in str(cluster.run_client_command("status", expected_status=None).records)


def wipe_and_reopen(cluster, names):
    with cluster.keep_killed(*names):
        for name in names:
            cluster.wipe_node(name)
    reopen_partitions(cluster)


def wipe_while_stopped_and_reopen(cluster, names):
    cluster.stop_nodes()
    for name in names:
        cluster.wipe_node(name)
    failure = cluster.run_local_command("start", expected_status=1).record
    assert failure["error"] == "DATA_LOSS", failure["message"]
    reopen_partitions(cluster)


def truncate_and_reopen(cluster, names):
    with cluster.keep_killed(*names):
        for name in names:
            for path in list_wal_files(cluster.get_data_directory(name)):
                truncate_file(path, 0.9)
    reopen_partitions(cluster)


def check_range(cluster, story, events, end):
    """The range must come back unchanged or as DATA_LOSS. Returns whether it is readable."""
    *records, last = cluster.run_client_command("replay", story, f"--end={end}", expected_status=None).records
    assert records == events[: len(records)]
    assert last.get("error") == "DATA_LOSS" or (last["verdict"] == "complete" and records == events)
    return "error" not in last


def check_stories_work(cluster, ranges):
    cluster.run_client_command("story", "create", "lab/new")
    for story, (_, end) in ranges.items():
        (acknowledgement,) = cluster.append_events(story, [{"operation_id": "after", "payload": "after"}])
        assert acknowledgement["timestamp"] > end
        cluster.run_client_command("story", "reshard", story, "--shards=3")
        events = cluster.replay_events(story, f"--start={acknowledgement['timestamp']}")
        assert [event["payload"] for event in events] == ["after"]
    start = acknowledgement["timestamp"]
    assert [event["story"] for event in cluster.replay_events("lab", f"--start={start}")] == [story]
    cluster.run_client_command("story", "delete", STORIES[-1])
    check_chronicle_works(cluster)


def check_chronicle_works(cluster):
    """Its registry has a lost range too."""
    paths = [STORIES[0], "lab/newer"]
    cluster.run_client_command("story", "delete", "lab/new")
    start, _ = (cluster.append_events(path, [{"payload": path}])[0]["timestamp"] for path in paths)
    assert [event["story"] for event in cluster.replay_events("lab", f"--start={start}")] == paths


@pytest.mark.parametrize(
    ("lose_logs", "keeper_count"),
    [
        (declare_lost_and_replace, 2),
        (declare_lost_and_replace, 3),
        (wipe_and_reopen, 3),
        (truncate_and_reopen, 3),
        (wipe_while_stopped_and_reopen, 3),
    ],
)
def test_partition_reopens_with_its_archived_events_and_claims(tmp_path, lose_logs, keeper_count):
    with run_fault_cluster(tmp_path, {"keeper.snapshot_interval": "1h"}) as cluster:
        store_events(cluster, "archived")
        cluster.run_client_command("story", "reshard", STORIES[1], "--shards=3")
        archived_events = {story: cluster.replay_events(story) for story in STORIES}
        for story in STORIES:
            cluster.wait_for_watermark(story, "archived_through")
        for story in STORIES:
            cluster.append_events(story, [{"payload": "recent"}])
        assert run_claim(cluster, "recent-claim", "first").record["won"]
        ranges = read_complete_ranges(cluster)
        lose_logs(cluster, cluster.list_node_names("keeper")[:keeper_count])
        cluster.wait_until_healthy()

        first_events = archived_events[STORIES[0]][:20]
        assert cluster.replay_events("lab", f"--end={first_events[-1]['timestamp']}") == first_events[:-1]
        for story, events in archived_events.items():
            assert cluster.replay_events(story, f"--end={events[-1]['timestamp']}") == events[:-1]
            check_range(cluster, story, *ranges[story])
            (retry,) = cluster.append_events(story, [{"operation_id": "archived-7", "payload": "archived"}])
            assert (retry["timestamp"], retry["duplicate"]) == (events[7]["timestamp"], True)
        assert run_claim(cluster, "archived-claim", "second").record["owner"] == "first"
        recent_claim = run_claim(cluster, "recent-claim", "second").record
        assert recent_claim.get("error") == "DATA_LOSS" or recent_claim["owner"] == "first"
        check_stories_work(cluster, ranges)
        for story in STORIES[:-1]:
            cluster.wait_for_watermark(story, "archived_through")
            check_range(cluster, story, *ranges[story])


@pytest.mark.parametrize("lost_count", [2, 3])
def test_other_keepers_take_over_from_members_that_are_declared_lost(tmp_path, lost_count):
    with run_fault_cluster(tmp_path, keepers=6) as cluster:
        store_events(cluster, "archived")
        ranges = read_complete_ranges(cluster)
        for story in STORIES:
            cluster.wait_for_watermark(story, "archived_through")
        names = cluster.list_members(CLAIM_STORY)[:lost_count]
        with cluster.keep_fsync_stalled(*names):  # No failover fits between the kills.
            for name in names:
                cluster.kill_node(name)
        for name in names:
            cluster.wait_for_record(bool, "node", "remove", name, "--lost")
        cluster.wait_until_healthy()
        for story, (events, end) in ranges.items():
            assert cluster.replay_events(story, f"--end={events[-1]['timestamp']}") == events[:-1]
            check_range(cluster, story, events, end)
        check_stories_work(cluster, ranges)


def test_one_surviving_log_keeps_its_events_and_new_claims_need_acceptance(tmp_path):
    with run_fault_cluster(tmp_path, {"tiers.merge_after": "1h"}) as cluster:
        store_events(cluster, "unpublished")
        ranges = read_complete_ranges(cluster)
        # Every keeper has synced the entries that closed those ranges once it has caught up with a later epoch.
        cluster.restart_node("keeper-0")
        cluster.wait_until_healthy()
        # keeper-2 is killed first. Otherwise a failover could make it one of two members, and nothing would be lost.
        with cluster.keep_killed("keeper-2", "keeper-1", "keeper-0"):
            for name in ("keeper-0", "keeper-1"):
                cluster.wipe_node(name)
        reopen_partitions(cluster)
        cluster.wait_until_healthy()

        assert all(check_range(cluster, story, *ranges[story]) for story in STORIES)
        error = cluster.run_client_command("replay", CLAIM_STORY, "--wait=1m", expected_status=1).records[-1]
        lost_start, lost_end = re.search(r"\[(\S+), (\S+)\)", error["message"]).groups()
        assert error["error"] == "DATA_LOSS"
        assert cluster.replay_events(CLAIM_STORY, f"--end={lost_start}") == ranges[CLAIM_STORY][0]
        assert run_claim(cluster, "unpublished-claim", "second").record["owner"] == "first"

        refusal = run_claim(cluster, "new-claim", "second").record
        assert refusal["error"] == "DATA_LOSS"
        cluster.run_client_command(*shlex.split(re.search(r"`storylog ([^`]*)`", refusal["message"])[1]))
        assert run_claim(cluster, "new-claim", "second").record["won"]
        assert [event["kind"] for event in cluster.replay_events(CLAIM_STORY, f"--start={lost_end}")] == ["claim"]
        assert cluster.run_client_command("partition", "reopen", 1, expected_status=1).record["error"] == (
            "INVALID_ARGUMENT"
        )


def test_story_accepts_chosen_ids_again_after_its_lost_segments_are_given_up(tmp_path):
    settings = {"tiers.archive_after": "1h"}
    with run_fault_cluster(tmp_path, settings) as cluster:
        store_events(cluster, "merged")
        ranges = read_complete_ranges(cluster)
        for story in STORIES:
            cluster.wait_for_watermark(story, "merged_through")
        wait_until(
            lambda: cluster.run_client_command("replay", CLAIM_STORY, "--tier=keeper", expected_status=None).exit_status
        )
        mergers = cluster.list_node_names("merger")
        with cluster.keep_killed(*mergers):
            for name in mergers:
                cluster.wipe_node(name)
        with cluster.keep_killed(*cluster.list_node_names("keeper")):
            pass  # The leader would remember the claim.
        cluster.wait_for_record(reports_only_lost_merged_files, "status")
        refusal = cluster.run_client_command(
            "claim", CLAIM_STORY, "merged-claim", "--owner=second", "--timeout=3s", expected_status=1
        ).record
        assert "storylog story accept-loss" in refusal["message"]

        cluster.run_client_command("story", "accept-loss", CLAIM_STORY)
        assert not check_range(cluster, CLAIM_STORY, *ranges[CLAIM_STORY])
        (retry,) = cluster.append_events(CLAIM_STORY, [{"operation_id": "merged-7", "payload": "merged"}])
        assert not retry["duplicate"]
        assert len(cluster.replay_events(CLAIM_STORY, f"--start={retry['timestamp']}")) == 1
        assert run_claim(cluster, "new-claim", "second").record["won"]

        for story in STORIES[1:]:
            cluster.run_client_command("story", "accept-loss", story, "--timeout=1m")
        cluster.wait_until_healthy()


def test_acceptance_does_not_apply_to_a_later_loss_of_earlier_claims(tmp_path):
    # Once a story has merged events, accept-loss needs a merger.
    with run_fault_cluster(tmp_path, {"tiers.merge_after": "1h"}, keepers=7) as cluster:

        def reshard_story(shard_count):
            cluster.run_client_command("story", "reshard", CLAIM_STORY, f"--shards={shard_count}", "--timeout=1m")
            return cluster.wait_for_record(has_three_members, "story", "describe", CLAIM_STORY)["shards"]

        def reopen_advised_partitions():
            for command in list_commands(cluster):
                if command.startswith("partition reopen"):
                    cluster.run_client_command(*shlex.split(command), expected_status=None)
            return cluster.run_client_command("status").record["healthy"]

        cluster.append_events(CLAIM_STORY, [{"payload": "first"}])
        sources = reshard_story(2)
        cluster.wait_until_healthy()
        claim_ids = [f"run-{index}" for index in range(12)]
        # Without mergers, the claims stay in the logs of the ended shards.
        assert run_claim(cluster, "loads-the-id-filter", "first").record["won"]
        with cluster.keep_killed(*cluster.list_node_names("merger")):
            assert all(run_claim(cluster, claim_id, "first").record["won"] for claim_id in claim_ids)
            (successor,) = reshard_story(1)
            cluster.wait_for_record(bool, "story", "accept-loss", CLAIM_STORY)
            names = max(sources, key=lambda shard: shard["partition"] != successor["partition"])["members"]
            with cluster.keep_killed(*cluster.list_node_names("keeper")):
                for name in names:
                    cluster.wipe_node(name)
        wait_until(reopen_advised_partitions, RECOVERY_TIMEOUT_SECONDS)
        for name in cluster.list_node_names("merger"):
            cluster.kill_node(name)
        cluster.start_nodes(FAST_SETTINGS)
        cluster.wait_for_watermark(CLAIM_STORY, "archived_through")

        assert not any(run_claim(cluster, claim_id, "second").record.get("won") for claim_id in claim_ids)
        cluster.run_client_command("story", "accept-loss", CLAIM_STORY, "--timeout=1m")
        assert run_claim(cluster, "new", "second").record["won"]
