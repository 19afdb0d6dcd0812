"""A degraded node still answers. bench/run_degraded_nodes.py measures what these faults cost."""

import os

import pytest

from fault.recorded_load import BUSIEST_STORY
from support.waiting import wait_until


def test_serves_without_keeper_whose_disk_is_full(run_under_load):
    with run_under_load() as (cluster, load):
        leader, follower, _ = cluster.list_members(BUSIEST_STORY)
        with cluster.keep_disk_full(leader):
            cluster.wait_for_problem(f"{leader} is excluded: the disk of {leader} is nearly full")
            load.wait_for_progress()
            with cluster.keep_disk_full(follower):
                command = ["append", "other/story", "payload", "--timeout=1s"]
                wait_until(lambda: "is nearly full" in str(cluster.run_client_command(*command, expected_status=None)))


def test_leader_with_slow_disk_gives_up_its_partition(run_under_load):
    with run_under_load() as (cluster, load):
        leader = cluster.list_members(BUSIEST_STORY)[0]
        with cluster.keep_disk_slow(leader):
            cluster.wait_for_problem(f"the disk of {leader} is slow")
            wait_until(lambda: cluster.wait_for_leader(BUSIEST_STORY) != leader)
            load.wait_for_progress()


def test_leader_with_slow_link_gives_up_its_partition(run_under_load, network):
    with run_under_load(network) as (cluster, load):
        leader = cluster.list_members(BUSIEST_STORY)[0]
        with network.keep_link_slow(leader):
            wait_until(lambda: cluster.wait_for_leader(BUSIEST_STORY) != leader)
            load.wait_for_progress()


@pytest.mark.parametrize(
    "fault", ["incoming_packets_lost", "new_connections_dropped", "large_packets_dropped", "jumbo_packets_dropped"]
)
def test_leader_that_is_hard_to_reach_gives_up_its_partition(run_under_load, network, fault):
    with run_under_load(network) as (cluster, load):
        leader = cluster.list_members(BUSIEST_STORY)[0]
        with getattr(network, f"keep_{fault}")(leader):
            wait_until(lambda: "this keeper gives up its leadership: new connections" in cluster.read_log(leader))
            wait_until(lambda: cluster.wait_for_leader(BUSIEST_STORY) != leader)
            cluster.wait_for_problem(leader)
            cluster.run_client_command("append", BUSIEST_STORY.replace("/", "-new/"), os.urandom(2000).hex())
            load.wait_for_progress()


def test_archives_while_fsync_hangs_on_one_of_two_mergers(run_under_load):
    with run_under_load(mergers=2) as (cluster, _), cluster.keep_fsync_stalled("merger-0"):
        cluster.wait_for_problem("merger-0 is excluded: a write to its disk")
        cluster.wait_for_watermark(BUSIEST_STORY, "archived_through")
