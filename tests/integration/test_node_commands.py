from support.waiting import wait_until


def get_status(cluster):
    return cluster.run_client_command("status").record


def list_nodes(cluster):
    return {node["name"]: node for node in cluster.run_client_command("node", "list").records}


def store_events(cluster):
    """Stores events in every partition, and returns them."""
    cluster.run_client_command("story", "create", "lab/story", "--expected-rate", 1_000_000)
    for index in range(30):
        cluster.run_client_command("append", "lab/story", "--operation-id", index, "payload")
    return cluster.replay_events("lab/story")


def test_status_and_node_list_report_a_dead_keeper(cluster):
    wait_until(lambda: get_status(cluster)["healthy"])
    assert list_nodes(cluster)["keeper-1"]["partition_count"] == 3
    cluster.kill_node("keeper-1")
    wait_until(lambda: not list_nodes(cluster)["keeper-1"]["live"])
    status = get_status(cluster)
    assert not status["healthy"]
    assert status["keepers"] == {"live": 2, "registered": 3}
    assert any("keeper-1" in problem for problem in status["problems"])


def test_events_survive_removal_loss_and_replacement_of_keepers(start_cluster):
    cluster = start_cluster(keepers=6, mergers=0, settings={"balancer.replace_after": "3s"})
    events = store_events(cluster)

    cluster.run_client_command("node", "drain", "keeper-0")
    assert list_nodes(cluster)["keeper-0"]["partition_count"] == 0
    cluster.kill_node("keeper-0")
    cluster.run_client_command("node", "remove", "keeper-0")

    cluster.kill_node("keeper-1")
    wait_until(lambda: list_nodes(cluster)["keeper-1"]["partition_count"] == 0 and get_status(cluster)["ready"])
    cluster.run_client_command("node", "remove", "keeper-1", "--lost")
    wait_until(lambda: get_status(cluster)["healthy"])

    cluster.kill_node("keeper-2")
    assert cluster.replay_events("lab/story") == events
    assert get_status(cluster)["keepers"]["registered"] == 4


def test_merged_events_survive_removal_of_mergers(start_cluster):
    cluster = start_cluster(mergers=4, settings={"tiers.merge_after": "200ms", "tiers.archive_after": "1h"})
    events = store_events(cluster)
    cluster.wait_for_watermark_above("lab/story", "merged_through", events[-1]["timestamp"])
    for name in ("merger-0", "merger-1"):
        cluster.run_client_command("node", "remove", name)
        cluster.kill_node(name)
    assert (
        cluster.run_client_command("node", "drain", "merger-2", expected_status=1).record["error"] == "INVALID_ARGUMENT"
    )
    cluster.kill_node("merger-2")
    assert cluster.replay_events("lab/story", "--tier", "merged") == events


def test_drained_coordinator_is_not_removed_once_it_is_the_last_one(start_cluster):
    cluster = start_cluster(coordinators=2)
    cluster.run_client_command("node", "drain", "coordinator-0", "--timeout=60s")
    cluster.kill_node("coordinator-1")
    arguments = ["node", "remove", "coordinator-1", "--lost"]
    wait_until(lambda: cluster.run_client_command(*arguments, expected_status=None).exit_status == 0)
    refusal = cluster.run_client_command("node", "remove", "coordinator-0", "--timeout=60s", expected_status=None)
    assert "would leave 0 live and active coordinators" in refusal.record.get("message", "")
    assert "coordinator-0" in list_nodes(cluster)
