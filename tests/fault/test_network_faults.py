import time

from fault.fault_cluster import run_fault_cluster
from fault.network import FIRST_GROUP_ID, get_port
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


def test_merging_continues_while_a_coordinator_can_call_no_merger_and_no_peer(network, tmp_path):
    stories = [f"project/story-{index}" for index in range(12)]
    with run_fault_cluster(tmp_path, coordinators=2) as cluster:
        coordinators = cluster.list_node_names("coordinator")
        peers = coordinators + cluster.list_node_names("merger")
        for group_id, name in enumerate(coordinators, FIRST_GROUP_ID):
            cluster.group_ids[name] = group_id
            cluster.restart_node(name)
        for group_id in cluster.group_ids.values():
            cluster.wait_until_healthy()
            matches = [f"meta skgid {group_id} tcp dport {get_port(cluster, peer)}" for peer in peers]
            with network.keep_packets_dropped(matches) as has_dropped_packets:
                wait_until(has_dropped_packets)
                time.sleep(4)  # Until the coordinator's polls have timed out.
                for story in stories:
                    cluster.run_client_command("append", story, "payload")
                for story in stories:
                    cluster.wait_for_watermark(story, "merged_through")
