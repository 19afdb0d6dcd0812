"""Every promise holds through the loss of one of three zones, with its disks and etcd's leader."""

import pytest

from fault.recorded_load import BUSIEST_STORY
from support.cli import run_storylog
from support.waiting import wait_until

ZONED_CLUSTER = {"zones": 3, "keepers": 6, "mergers": 4}


def wait_for_zone_tolerance(cluster):
    cluster.wait_for_record(lambda status: status["tolerated_failure"] == "zone", "status")


def list_etcd_leaders_zone(cluster):
    wait_for_zone_tolerance(cluster)
    return cluster.list_zone_nodes(cluster.get_node(wait_until(cluster.find_etcd_leader))["zone"])


def test_zone_loses_its_disks(run_under_load):
    with run_under_load(**ZONED_CLUSTER) as (cluster, load):
        cluster.wait_for_watermark(BUSIEST_STORY, "merged_through")
        names = list_etcd_leaders_zone(cluster)
        with cluster.keep_killed(*names):
            # An etcd member with an empty disk would have to be removed and added again.
            for name in set(names) - set(cluster.list_node_names("etcd")):
                cluster.wipe_node(name)
            load.wait_for_progress()
            cluster.run_client_command("append", "new/story", "payload", "--timeout=60s")
            cluster.wait_for_record(lambda status: status["tolerated_failure"] == "none", "status")
        wait_for_zone_tolerance(cluster)


def test_zone_that_only_clients_reach(run_under_load, network):
    with run_under_load(**ZONED_CLUSTER) as (cluster, load):
        network.attach_cluster(cluster, roles=None)
        with network.keep_cut_off(list_etcd_leaders_zone(cluster)) as has_dropped_packet:
            wait_until(has_dropped_packet)
            for _ in range(3):
                load.wait_for_progress()
            cluster.run_client_command("append", "new/story", "payload", "--timeout=60s")


@pytest.mark.parametrize(
    ("options", "problem"),
    [
        ({"settings": {"node.zone": "rack-1"}}, "the keepers need 3 zones, and have 1"),
        ({"zones": 2}, "the keepers need 3 zones, and have 2"),
        ({"zones": 3, "settings": {"etcd.zones": "a,a,b"}}, 'etcd loses its quorum with zone "a"'),
    ],
)
def test_status_reports_labels_that_promise_too_much(start_cluster, options, problem):
    cluster = start_cluster(**options)

    def get_status_with_one_problem():
        status = cluster.run_client_command("status").record
        return len(status["problems"]) == 1 and problem in status["problems"][0] and status

    assert wait_until(get_status_with_one_problem)["tolerated_failure"] == "process"


def test_local_cluster_keeps_its_zones(start_cluster):
    cluster = start_cluster(zones=3)
    cluster.stop_nodes()
    cluster.start_nodes(keepers=4)
    assert [node["zone"] for node in cluster.list_nodes("keeper")] == ["zone-0", "zone-1", "zone-2", "zone-0"]
    assert cluster.run_client_command("status", "--wait=60s").record["tolerated_failure"] == "zone"
    run_storylog("local", "start", "--directory", cluster.directory, "--zones=4", expected_status=2)
