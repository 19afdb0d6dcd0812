import time
from datetime import datetime

import pytest

from fault.recorded_load import BUSIEST_STORY
from support.waiting import wait_until

STEP_SECONDS = 8 * 3600
TOLERANCE_SECONDS = 600


def measure_offset_seconds(timestamp_text):
    return datetime.fromisoformat(timestamp_text).timestamp() - time.time()


def count_led_partitions(cluster):
    nodes = cluster.run_client_command("node", "list", "--timeout=1m").records
    return [node["led_partition_count"] for node in nodes if node["role"] == "keeper"]


def test_fails_over_between_clocks_10_ms_apart(run_under_load):
    with run_under_load() as (cluster, load):
        keepers = cluster.list_node_names("keeper")
        for keeper, offset_seconds in zip(keepers, [0.01, 0, -0.01], strict=True):
            cluster.set_clock_offset(keeper, offset_seconds)
        for keeper in keepers:
            cluster.wait_until_healthy()
            with cluster.keep_paused(keeper):
                load.wait_for_progress()
            load.wait_for_progress()


@pytest.mark.parametrize("offset_seconds", [STEP_SECONDS, -STEP_SECONDS], ids=["forward", "backward"])
@pytest.mark.parametrize("role", ["keeper", "coordinator"])
def test_ignores_8_hour_clock_step_while_running_and_across_restart(run_under_load, role, offset_seconds):
    with run_under_load() as (cluster, load):

        def check_stamps():
            time.sleep(2)  # libfaketime caches the offset.
            load.wait_for_progress()
            stamp = cluster.run_client_command("append", "clock/probe", "x", "--timeout=1m").record["timestamp"]
            assert measure_offset_seconds(stamp) == pytest.approx(0, abs=TOLERANCE_SECONDS)

        # The first offset restarts a node, which moves leaders, so the leader is chosen after all restarts.
        for name in cluster.list_node_names(role):
            cluster.set_clock_offset(name, 0)
            cluster.wait_until_healthy()
        if role == "keeper":
            wait_until(lambda: count_led_partitions(cluster) == [1, 1, 1])
            name = cluster.list_members(BUSIEST_STORY)[0]
        cluster.set_clock_offset(name, offset_seconds)
        check_stamps()

        cluster.kill_node(name)
        cluster.restart_node(name)
        log_time = cluster.read_log(name).splitlines()[-1].split()[0]
        assert measure_offset_seconds(log_time) == pytest.approx(offset_seconds, abs=TOLERANCE_SECONDS)
        check_stamps()

        cluster.set_clock_offset(name, 0)
        check_stamps()
