import contextlib
import subprocess

from fault.fault_cluster import RECOVERY_TIMEOUT_SECONDS
from fault.recorded_load import BUSIEST_STORY
from support.cluster import reserve_ports
from support.waiting import wait_until

ADDED_KEEPER = "keeper-added"


@contextlib.contextmanager
def run_added_keeper(cluster):
    with reserve_ports() as port:
        command = cluster.get_command_line("keeper-0")
        command += ["--set", f"node.name={ADDED_KEEPER}", "--set", f"node.listen_address=127.0.0.1:{port}"]
        command += ["--set", f"node.data_directory={cluster.directory}/keeper-3"]
        # Linux divides CPU time among sessions, and each of the other nodes has its own.
        with subprocess.Popen(command, start_new_session=True) as process:
            try:
                yield
            finally:
                process.kill()


def is_added_keeper_leading(cluster):
    nodes = cluster.run_client_command("node", "list").records
    return any(node["name"] == ADDED_KEEPER and node["led_partition_count"] for node in nodes)


def is_added_keeper_least_busy(cluster):
    nodes = cluster.run_client_command("node", "list").records
    utilizations = {node["name"]: node["utilization_percent"] for node in nodes if node["role"] == "keeper"}
    return utilizations[ADDED_KEEPER] == min(utilizations.values())


def test_added_keeper_leads_a_partition_and_takes_shards(run_under_load):
    with contextlib.ExitStack() as stack, run_under_load() as (cluster, load):
        stack.enter_context(run_added_keeper(cluster))
        wait_until(lambda: is_added_keeper_leading(cluster), RECOVERY_TIMEOUT_SECONDS)
        cluster.wait_until_healthy()
        wait_until(lambda: is_added_keeper_least_busy(cluster))  # Placement avoids it while it catches up.

        stories = [f"growth/story-{index}" for index in range(40)]
        for story in stories:
            cluster.run_client_command("append", story, "payload")
        assert ADDED_KEEPER in {cluster.list_members(story)[0] for story in stories}

        cluster.run_client_command("story", "reshard", BUSIEST_STORY, "--shards=4", "--timeout=2m")
        cluster.wait_for_record(
            lambda record: ADDED_KEEPER in {shard["leader"] for shard in record["shards"]},
            *("story", "describe", BUSIEST_STORY),
        )
        load.wait_for_progress()
