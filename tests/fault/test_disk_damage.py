import json
import random
import time
from pathlib import Path

import pytest

from fault.fault_cluster import run_fault_cluster
from fault.file_damage import flip_bit, list_data_files, truncate_file
from fault.recorded_load import BUSIEST_STORY

for_each_damage = pytest.mark.parametrize("damage_file", [flip_bit, truncate_file, Path.unlink])


def damage_node(cluster, name, damage_file):
    paths = list_data_files(cluster.get_data_directory(name))
    assert paths
    for path in paths:
        damage_file(path)


@for_each_damage
@pytest.mark.parametrize("role", ["keeper", "merger"])
def test_other_copy_answers_when_every_data_file_of_node_is_damaged(run_under_load, role, damage_file):
    with run_under_load(settings={"tiers.merge_after": "2s", "tiers.archive_after": "4s"}) as (cluster, _):
        cluster.wait_for_watermark(BUSIEST_STORY, "merged_through")
        name = cluster.list_members(BUSIEST_STORY)[0] if role == "keeper" else "merger-0"
        with cluster.keep_killed(name):
            damage_node(cluster, name, damage_file)


@pytest.mark.parametrize("damage_file", [flip_bit, truncate_file])
def test_node_with_damaged_identity_deletes_nothing_and_rejoins_once_wiped(run_under_load, damage_file):
    with run_under_load() as (cluster, load), cluster.keep_killed("keeper-0"):
        contents = {path: path.read_bytes() for path in list_data_files(cluster.get_data_directory("keeper-0"))}
        damage_file(cluster.get_data_directory("keeper-0") / "identity")
        assert "DATA_LOSS" in cluster.run_local_command("restart", "keeper-0", expected_status=1).record["message"]
        assert all(path.read_bytes() == content for path, content in contents.items())
        load.wait_for_progress()
        cluster.wipe_node("keeper-0")


def test_other_copy_answers_when_merger_loses_its_disk(run_under_load):
    with run_under_load(settings={"tiers.archive_after": "5s"}) as (cluster, _):
        cluster.wait_for_watermark(BUSIEST_STORY, "merged_through")
        with cluster.keep_killed("merger-0"):
            cluster.wipe_node("merger-0")


@for_each_damage
def test_damaged_archive_is_data_loss_until_it_is_restored(run_under_load, damage_file):
    with run_under_load(checker_options=["--allow-data-loss"]) as (cluster, _):
        cluster.wait_for_watermark(BUSIEST_STORY, "archived_through")
        with cluster.keep_killed(*cluster.list_node_names("merger")):  # Empties their caches.
            originals = {path: path.read_bytes() for path in cluster.directory.glob("archive/packs/*/*/*.pack")}
            for path in originals:
                damage_file(path)
        time.sleep(3)
        result = cluster.run_client_command("replay", "fault", "--timeout=1m", expected_status=1)
        assert result.records[-1]["error"] == "DATA_LOSS"
        for path, content in originals.items():
            path.write_bytes(content)


@for_each_damage
@pytest.mark.parametrize("role", ["keeper", "merger"])
def test_damage_to_every_copy_is_data_loss(tmp_path, role, damage_file):
    """The events cannot be restored for the checker's final read, so this test compares one replay itself."""
    settings = {"tiers.merge_after" if role == "keeper" else "tiers.archive_after": "1h"}
    generator = random.Random(1)
    payloads = [generator.randbytes(500).hex() for _ in range(12_000)]
    lines = "".join(json.dumps({"payload": payload}) + "\n" for payload in payloads)
    with run_fault_cluster(tmp_path, settings) as cluster:
        cluster.run_client_command("append", "damage/all", "--file=-", stdin=lines.encode())
        if role == "merger":
            cluster.wait_for_watermark("damage/all", "merged_through")
        names = cluster.list_node_names(role)
        with cluster.keep_killed(*names):
            for name in names:
                damage_node(cluster, name, damage_file)
        tier = "keeper" if role == "keeper" else "merged"
        *events, last = cluster.run_client_command(
            "replay", "damage/all", f"--tier={tier}", expected_status=None
        ).records
        assert last.get("error") == "DATA_LOSS", f"{last} after {len(events)} of {len(payloads)} events"
        assert [event["payload"] for event in events] == payloads[: len(events)]
