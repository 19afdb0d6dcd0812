"""Another cluster listens on addresses that this cluster's metadata still holds."""

import json

from support.cluster import LocalCluster, reserve_ports, run_cluster

STORIES = [f"lab/story-{index}" for index in range(6)]
FAST_TIERS = {"tiers.merge_after": "100ms", "tiers.archive_after": "100ms", "tiers.archive_grace": "300ms"}


def make_event(story, operation_id):
    return {"operation_id": operation_id, "payload": story}


def shift_ports(cluster, base_port):
    path = cluster.directory / "cluster.json"
    definition = json.loads(path.read_text())
    for node in definition["nodes"]:
        node["port"] += base_port - cluster.base_port
    path.write_text(json.dumps(definition))
    cluster.base_port = base_port


def test_cluster_ignores_another_cluster_at_its_former_addresses(tmp_path):
    with reserve_ports() as new_base_port, run_cluster(tmp_path / "moved", FAST_TIERS) as cluster:
        for story in STORIES:
            cluster.append_events(story, [make_event(story, "first")])
        events = {story: cluster.replay_events(story) for story in STORIES}
        cluster.stop_nodes()
        other_cluster = LocalCluster(tmp_path / "other", cluster.base_port)
        shift_ports(cluster, new_base_port)
        try:
            other_cluster.start_nodes()
            cluster.start_nodes()
            for story in STORIES:
                assert cluster.replay_events(story) == events[story]
                retry, new = cluster.append_events(story, [make_event(story, "first"), make_event(story, "second")])
                assert (retry["duplicate"], new["duplicate"]) == (True, False)
                cluster.wait_for_watermark_above(story, "archived_through", new["timestamp"])
                assert cluster.replay_events(story, f"--end={new['timestamp']}") == events[story]
            assert other_cluster.run_client_command("story", "list").records == []
        finally:
            other_cluster.stop_nodes()
