import json
import random
import ssl
import time
import urllib.request

import pytest

from support.waiting import wait_until


def find_etcd_leader(cluster):
    certificates = cluster.directory / "certificates"
    context = ssl.create_default_context(cafile=certificates / "ca.crt")
    context.load_cert_chain(certificates / "node.crt", certificates / "node.key")
    for node in cluster.list_nodes("etcd"):
        url = f"https://{node['address']}/v3/maintenance/status"
        with urllib.request.urlopen(url, data=b"{}", context=context) as response:
            status = json.load(response)
        if status.get("leader") == status["header"]["member_id"]:
            return node["name"]
    return None


def test_survives_kill_of_every_process(run_under_load):
    with run_under_load() as (cluster, load):
        for _ in range(2):
            with cluster.keep_killed(*cluster.list_node_names()):
                time.sleep(1)
            load.wait_for_progress()


def test_survives_power_loss_on_every_node(run_under_load):
    with run_under_load() as (cluster, load):
        servers = [name for name in cluster.list_node_names() if name != "etcd-0"]
        for _ in range(2):
            with cluster.keep_powered_off(*servers), cluster.keep_killed("etcd-0"):
                time.sleep(1)
            load.wait_for_progress()


def test_survives_destruction_of_all_of_etcd(run_under_load):
    with run_under_load(etcd_members=3, coordinators=2) as (cluster, load):
        for shard_count, should_kill_servers in [(4, False), (1, True)]:
            cluster.start_change("story", "reshard", "fault/shared-0", f"--shards={shard_count}")
            time.sleep(random.random() ** 3)
            cluster.destroy_and_recover_etcd(should_kill_servers)
            load.wait_for_progress()


def test_fails_over_while_etcd_leader_is_paused(run_under_load):
    with run_under_load(etcd_members=3) as (cluster, load):
        etcd_leader = wait_until(lambda: find_etcd_leader(cluster))
        with cluster.keep_paused(etcd_leader):
            load.wait_for_progress()
            problem = f"node coordinator-0 gets no answer from etcd member {etcd_leader} at any of its etcd.endpoints"
            cluster.wait_for_record(lambda status: status["problems"] == [problem], "status")
            with cluster.keep_killed("keeper-0"):
                load.wait_for_progress()
        cluster.wait_until_healthy()


@pytest.mark.parametrize("role", ["coordinator", "etcd"])
def test_connected_clients_continue_while_every_node_of_role_is_down(run_under_load, role):
    with run_under_load(coordinators=2) as (cluster, load), cluster.keep_killed(*cluster.list_node_names(role)):
        time.sleep(5)
        load.wait_for_progress()
