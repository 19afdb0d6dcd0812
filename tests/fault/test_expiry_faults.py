"""An expiry may be late, but is never early, undone or missed by a client that reaches a coordinator."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import storylog
from fault.fault_cluster import run_fault_cluster
from support.waiting import wait_until

STORY = "lab/story"


def get_cutoff(client):
    return client.admin().describe_story(STORY).retained_from


def test_cut_between_keepers_expires_nothing(network, tmp_path):
    retention_seconds = 20
    with run_fault_cluster(tmp_path) as cluster:
        network.attach_cluster(cluster)
        cluster.wait_until_healthy()
        with storylog.connect(cluster.endpoint) as client:
            client.admin().create_story(STORY, retention=retention_seconds)
            timestamp = client.story(STORY).append("event", timeout=60).timestamp
            with network.keep_requests_dropped(*itertools.permutations(cluster.list_node_names("keeper"), 2)):
                time.sleep(retention_seconds + 5)
                assert get_cutoff(client) <= timestamp
            wait_until(lambda: get_cutoff(client) > timestamp)


def test_expiry_continues_and_holds_while_coordinators_and_etcd_fail(tmp_path):
    with run_fault_cluster(tmp_path, coordinators=2) as cluster, storylog.connect(cluster.endpoint) as client:
        client.admin().create_story(STORY, retention=1)
        cutoffs = [get_cutoff(client)]

        def has_advanced_beyond(cutoff):
            cutoffs.append(get_cutoff(client))
            return cutoffs[-1] > cutoff

        def wait_for_progress():
            current_time = client.story(STORY).append("event", timeout=60).timestamp
            wait_until(lambda: has_advanced_beyond(current_time))

        wait_for_progress()
        for coordinator in cluster.list_node_names("coordinator"):
            with cluster.keep_killed(coordinator):
                wait_for_progress()
        with cluster.keep_paused("etcd-0"):
            time.sleep(3)
        wait_for_progress()
        cluster.destroy_and_recover_etcd(should_kill_servers=True)
        wait_for_progress()
        assert cutoffs == sorted(cutoffs)


def test_slow_lookup_returns_no_expired_event(tmp_path):
    with run_fault_cluster(tmp_path) as cluster, storylog.connect(cluster.endpoint) as reader:
        story = reader.story(STORY)
        timestamp = story.append("event", timeout=60).timestamp
        assert len(story.replay(start=timestamp, wait=60).events) == 1
        with storylog.connect(cluster.endpoint) as client:
            client.admin().set_retention(STORY, 1)
            wait_until(lambda: get_cutoff(client) > timestamp)
        with ThreadPoolExecutor(1) as executor:
            with cluster.keep_paused(*cluster.list_node_names("coordinator")):
                replay = executor.submit(story.replay, start=timestamp, wait=60)
                time.sleep(0.6)
            with pytest.raises(storylog.ExpiredError):
                replay.result()
