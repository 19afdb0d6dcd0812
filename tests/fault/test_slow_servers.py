"""A transfer from or between servers that makes progress is not silent."""

import random
from concurrent.futures import ThreadPoolExecutor

import storylog
from fault.fault_cluster import run_fault_cluster


def append_payloads(cluster, story, payloads):
    with storylog.connect(cluster.endpoint) as client, client.story(story).writer(timeout=100) as writer:
        for payload in payloads:
            writer.append(payload)


def count_replayed_events(cluster, story):
    *events, verdict = cluster.run_client_command("replay", story, "--timeout=3s").records
    assert verdict["verdict"] == "complete"
    return len(events)


def test_large_events_are_replicated_at_20_megabits(network, run_under_load):
    payloads = [random.randbytes(1_000_000) for _ in range(5)]
    with run_under_load(network) as (cluster, load), network.keep_servers_slow(20):
        append_payloads(cluster, "large/story", payloads)
        load.wait_for_progress()


def test_readers_share_the_mergers_slow_links(network, tmp_path):
    with run_fault_cluster(tmp_path, {"tiers.archive_after": "1h"}) as cluster:
        network.attach_cluster(cluster, ["merger"])
        append_payloads(cluster, "lab/run", [random.randbytes(100_000) for _ in range(40)])
        cluster.wait_for_watermark("lab/run", "merged_through")
        with network.keep_servers_slow(20), ThreadPoolExecutor(12) as pool:
            assert list(pool.map(lambda _: count_replayed_events(cluster, "lab/run"), range(12))) == [40] * 12
