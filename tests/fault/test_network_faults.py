import time

from fault.recorded_load import BUSIEST_STORY
from support.waiting import wait_until


def test_serves_while_leader_reaches_only_clients(network, run_under_load):
    with (
        run_under_load(network) as (cluster, load),
        network.keep_isolated(cluster.list_members(BUSIEST_STORY)[0]) as has_dropped_packets,
    ):
        wait_until(has_dropped_packets)
        time.sleep(3)
        load.wait_for_progress()


def test_old_leader_resumes_after_fence_requests_were_lost(network, run_under_load):
    with run_under_load(network) as (cluster, _):
        leader, first, second = cluster.list_members(BUSIEST_STORY)
        with network.keep_requests_dropped((first, leader), (second, leader), (first, second)) as has_dropped_packets:
            with cluster.keep_paused(leader):
                wait_until(has_dropped_packets)
                time.sleep(1.5)
            time.sleep(2)


def test_retries_after_lost_acknowledgements_add_nothing(network, run_under_load):
    with run_under_load(network) as (cluster, load):
        leader = cluster.list_members(BUSIEST_STORY)[0]
        with network.keep_replies_dropped(leader) as has_dropped_packets:
            wait_until(has_dropped_packets)
            time.sleep(2)
            cluster.kill_node(leader)
            load.wait_for_progress()
        cluster.restart_node(leader)


def test_membership_changes_during_kills_and_partitions(network, run_under_load):
    with run_under_load(network, keepers=5, settings={"balancer.replace_after": "2s"}) as (cluster, load):
        leader, first, second = cluster.list_members(BUSIEST_STORY)
        with network.keep_isolated(leader) as has_dropped_packets:
            wait_until(has_dropped_packets)
            cluster.start_change("node", "drain", first)
            with cluster.keep_killed(second):
                time.sleep(5)
        cluster.start_nodes(keepers=6)
        cluster.run_client_command("node", "drain", first, "--timeout=2m")
        with cluster.keep_killed(first):
            cluster.wipe_node(first)
            load.wait_for_progress()
        cluster.run_client_command("node", "drain", first, "--cancel")
