from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

from fault.fault_cluster import run_fault_cluster
from support.waiting import wait_until


def test_cluster_follows_a_wall_clock_jump_only_after_it_is_accepted(tmp_path):
    with run_fault_cluster(tmp_path) as cluster:
        assert cluster.run_client_command("clock", "accept-jump").record == {"offset": "0s"}
        cluster.set_clock_offset("coordinator-0", 8 * 3600)
        wait_until(lambda: "clock accept-jump" in cluster.read_log("coordinator-0"))
        cluster.run_client_command("append", "c/s", "before", "--timeout=60s")

        assert cluster.run_client_command("clock", "accept-jump").record != {"offset": "0s"}

        keepers = [keeper["name"] for keeper in cluster.list_nodes("keeper")]
        wait_until(lambda: all("stepping the cluster clock" in cluster.read_log(name) for name in keepers))
        cluster.run_client_command("append", "c/s", "after", "--timeout=60s")
        *events, _ = cluster.run_client_command("replay", "c/s", "--wait=60s").records
        offsets = [datetime.fromisoformat(event["timestamp"]) - datetime.now(UTC) for event in events]
        assert [round(offset / timedelta(hours=1)) for offset in offsets] == [0, 8]


def test_coordinator_starts_far_ahead_without_most_keepers_only_after_the_jump_is_accepted(tmp_path):
    names = ["coordinator-0", "keeper-0", "keeper-1", "keeper-2", "merger-0", "merger-1"]
    with run_fault_cluster(tmp_path, machines={name: name for name in names}) as cluster:
        cluster.run_client_command("append", "c/s", "before", "--timeout=60s")
        for name in names:
            cluster.kill_node(name)
            cluster.write_clock_offset(name, 8 * 3600)
        with ThreadPoolExecutor(2) as executor:
            restarts = executor.map(cluster.restart_node, ["coordinator-0", "keeper-0"])
            wait_until(lambda: "clock accept-jump" in cluster.read_log("coordinator-0"))
            assert cluster.run_client_command("clock", "accept-jump").record != {"offset": "0s"}
            list(restarts)

        cluster.restart_node("keeper-1")
        cluster.restart_node("keeper-2")
        stamp = cluster.run_client_command("append", "c/s", "after", "--timeout=60s").record["timestamp"]
        assert round((datetime.fromisoformat(stamp) - datetime.now(UTC)) / timedelta(hours=1)) == 8
