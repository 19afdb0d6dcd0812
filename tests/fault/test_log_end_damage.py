import json
import os
import signal
from pathlib import Path

import pytest

from fault.fault_cluster import run_fault_cluster
from fault.file_damage import LOG_END_DAMAGES, list_wal_files
from support.waiting import wait_until

STORY = "damage/end"
LAST_PAYLOAD = "the last acknowledged event"


def find_last_event(data_directory):
    """Returns the WAL file and the offset of the last event, if the keeper has it."""
    for path in list_wal_files(data_directory):
        if (offset := path.read_bytes().find(LAST_PAYLOAD.encode())) >= 0:
            return path, offset
    return None


@pytest.mark.parametrize("damage_log_end", LOG_END_DAMAGES)
def test_last_acknowledged_event_missing_from_every_log_is_data_loss(tmp_path, damage_log_end):
    lines = "".join(json.dumps({"payload": f"event {index}"}) + "\n" for index in range(1000))
    with run_fault_cluster(tmp_path, {"tiers.merge_after": "1h"}) as cluster:
        cluster.run_client_command("append", STORY, "--file=-", stdin=lines.encode())
        keepers = cluster.list_node_names("keeper")
        cluster.run_client_command("append", STORY, "--file=-", stdin=json.dumps({"payload": LAST_PAYLOAD}).encode())
        with cluster.keep_killed(*keepers):
            locations = [
                location for name in keepers if (location := find_last_event(cluster.get_data_directory(name)))
            ]
            assert len(locations) >= 2
            for path, offset in locations:
                damage_log_end(path, offset)
        *events, last = cluster.run_client_command("replay", STORY, expected_status=None).records
        assert last.get("error") == "DATA_LOSS", f"{last} after {len(events)} events"


def test_crash_loop_while_a_keeper_is_down_is_no_data_loss(start_cluster):
    cluster = start_cluster(settings={"tiers.merge_after": "1h"})
    cluster.append_events(STORY, [{"payload": LAST_PAYLOAD}])
    keepers = cluster.list_nodes("keeper")
    for keeper in keepers:
        os.kill(keeper["pid"], signal.SIGKILL)
    wait_until(lambda: not any(keeper["pid"] for keeper in cluster.list_nodes("keeper")))

    def start_keeper(keeper):
        progress_path = Path(keeper["data_directory"], "wal_progress")
        previous_progress = progress_path.read_bytes()
        cluster.restart_node(keeper["name"])
        wait_until(lambda: progress_path.read_bytes() != previous_progress)

    for keeper in keepers[1:] * 70:
        start_keeper(keeper)
        cluster.kill_node(keeper["name"])
    for keeper in keepers:
        start_keeper(keeper)

    assert [event["payload"] for event in cluster.replay_events(STORY, "--timeout=1m")] == [LAST_PAYLOAD]
