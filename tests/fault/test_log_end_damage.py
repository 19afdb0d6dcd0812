import json
import os
import shutil
import signal
import subprocess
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


def list_keeper_directories(cluster):
    return [Path(keeper["data_directory"]) for keeper in cluster.list_nodes("keeper")]


def replace_with_copy(directory):
    original = directory.rename(directory.with_suffix(".original"))
    shutil.copytree(original, directory)
    shutil.rmtree(original)


def test_directories_of_stopped_keepers_can_be_moved(start_cluster):
    cluster = start_cluster(settings={"tiers.merge_after": "1h"})
    cluster.append_events(STORY, [{"payload": LAST_PAYLOAD}])
    cluster.stop_nodes()
    for directory in list_keeper_directories(cluster):
        replace_with_copy(directory)
    cluster.start_nodes()
    for keeper in cluster.list_nodes("keeper"):  # The copies are now the originals.
        cluster.kill_node(keeper["name"])
    cluster.start_nodes()
    assert [event["payload"] for event in cluster.replay_events(STORY, "--timeout=1m")] == [LAST_PAYLOAD]


def test_rollback_of_all_keepers_to_copies_of_their_running_directories_is_data_loss(tmp_path):
    if subprocess.check_output(["stat", "--format=%W", tmp_path]).strip() in (b"0", b"?"):
        pytest.skip("the file system has no birth times")
    with run_fault_cluster(tmp_path, {"tiers.merge_after": "1h"}) as cluster:
        cluster.run_client_command("append", STORY, "first")
        directories = list_keeper_directories(cluster)
        progress = {path: (path / "wal_progress").read_bytes() for path in directories}
        cluster.run_client_command("append", STORY, LAST_PAYLOAD)
        with cluster.keep_killed(*cluster.list_node_names("keeper")):
            for directory in directories:
                replace_with_copy(directory)
                (directory / "wal_progress").write_bytes(progress[directory])
                if location := find_last_event(directory):
                    os.truncate(*location)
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
