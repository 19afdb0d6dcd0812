"""Both holders of a merged file lose it, which exceeds the fault model."""

import re
import shutil

import pytest

from fault.fault_cluster import run_fault_cluster
from fault.file_damage import flip_bit
from support.waiting import wait_until

STORY = "lab/campaign"
MERGERS = ["merger-0", "merger-1"]


def flip_bits(data_directory):
    for path in data_directory.glob("segments/*.segments"):
        content = path.read_bytes()
        for offset in range(0, len(content) // 2, 64):
            flip_bit(path, offset / len(content))


@pytest.mark.parametrize("damage_directory", [shutil.rmtree, flip_bits])
def test_story_goes_on_once_the_loss_is_accepted(tmp_path, damage_directory):
    with run_fault_cluster(tmp_path, {"tiers.archive_after": "1h"}) as cluster:
        cluster.append_events(STORY, [{"payload": "lost", "operation_id": f"{index}-x"} for index in range(100)])
        cluster.wait_for_watermark(STORY, "merged_through")
        # After the trim, a restart makes the keepers forget the ids.
        wait_until(
            lambda: cluster.run_client_command("replay", STORY, "--tier=keeper", expected_status=None).exit_status
        )
        with cluster.keep_killed(*MERGERS, *cluster.list_node_names("keeper")):
            for name in MERGERS:
                damage_directory(cluster.get_data_directory(name))

        def get_replay_error():
            return cluster.run_client_command("replay", STORY, expected_status=None).records[-1].get("error")

        wait_until(lambda: get_replay_error() == "DATA_LOSS")
        # The registry's segment may precede the story's in the same file.
        loss_pattern = rf"lost: (lab/ \[[^)]*\), )?{STORY} \["
        cluster.wait_for_record(lambda status: re.search(loss_pattern, str(status["problems"])), "status")

        def accept_loss():
            cluster.run_client_command("story", "accept-loss", STORY, "--timeout=1m")
            return cluster.run_client_command("status", "--wait=3s", expected_status=None).exit_status == 0

        wait_until(accept_loss)

        stamp = cluster.run_client_command("append", STORY, "new", "--operation-id=new", "--timeout=1m").record
        assert cluster.run_client_command("claim", STORY, "launch", "--owner=a").record["won"]
        cluster.run_client_command("append", "lab/new", "new", "--timeout=1m")
        assert len(cluster.replay_events("lab", f"--start={stamp['timestamp']}")) == 3
        assert get_replay_error() == "DATA_LOSS"
