import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from fault.recorded_load import BUSIEST_STORY, TYPES_WITH_LONG_TIMEOUT


def reshard_story(cluster, story, shard_count):
    cluster.run_client_command("story", "reshard", story, f"--shards={shard_count}", "--timeout=2m")
    cluster.wait_for_record(lambda record: len(record["shards"]) == shard_count, "story", "describe", story)


@pytest.mark.parametrize("target", ["leader", "coordinator"])
def test_reshards_back_and_forth_while_node_is_killed(run_under_load, target):
    with run_under_load(keepers=4) as (cluster, load), ThreadPoolExecutor() as executor:
        for shard_count, delay_seconds in [(4, 0), (1, 0.005), (7, 0.01), (2, 0.02), (5, 0.04), (1, 0.015)]:
            name = cluster.list_members(BUSIEST_STORY)[0] if target == "leader" else "coordinator-0"
            resharding = executor.submit(reshard_story, cluster, BUSIEST_STORY, shard_count)
            time.sleep(delay_seconds)
            with cluster.keep_killed(name):
                time.sleep(0.5)
            resharding.result()
            load.wait_for_progress()
            cluster.wait_until_healthy()


def test_shards_without_events_do_not_delay_verdict(run_under_load):
    with run_under_load() as (cluster, _):
        cluster.run_client_command("story", "create", "fault/empty")
        reshard_story(cluster, "fault/empty", 8)
        with cluster.keep_killed(cluster.list_members("fault/empty")[0]):
            cluster.wait_for_record(lambda record: record["verdict"] == "complete", "replay", "fault/empty")


def test_rolling_restart_of_every_node_fails_no_append(run_under_load):
    with run_under_load(coordinators=2, etcd_members=3) as (cluster, load):
        reshard_story(cluster, BUSIEST_STORY, 3)
        for name in cluster.list_node_names():
            cluster.restart_node(name)
            cluster.wait_until_healthy()
            load.wait_for_progress()
    outcomes = {outcome for outcome in load.outcome_counts if outcome.startswith(TYPES_WITH_LONG_TIMEOUT)}
    assert outcomes == {f"{prefix}OK" for prefix in TYPES_WITH_LONG_TIMEOUT}
