"""Restores copies of the archives that released versions wrote, by the runbook's procedure for old backups."""

import json
import shutil
import tarfile

import pytest

from support.backups import BackupLocation
from support.cli import run_storylog
from support.machine_cluster import run_machine_cluster
from support.recovery import SETTINGS, replay_archive
from support.waiting import wait_until
from upgrade.released_cluster import ARCHIVE_DIRECTORY, RECORD_FILE_NAME

# A backup of 0.1.0 is a copy of the whole stopped cluster, which test_released_clusters.py opens.
NAMES = sorted(path.name for path in ARCHIVE_DIRECTORY.iterdir() if not path.name.startswith("0.1.0"))
LABELS = {f"{role}-{index}": f"machine-{index}" for role in ("keeper", "merger") for index in range(3)}


@pytest.mark.parametrize("name", NAMES)
def test_copy_of_a_released_archive_is_restored_only_as_an_unverified_history(name, tmp_path):
    released, archive = tmp_path / "released", tmp_path / "archive"
    with tarfile.open(ARCHIVE_DIRECTORY / name) as files:
        files.extractall(released)
    released_replays = json.loads((released / RECORD_FILE_NAME).read_text())["replays"]
    archived_replays = {
        story: replay_archive(released / "archive", story, "--unverified-history", expected_status=0).records
        for story in released_replays
    }
    assert any(len(records) > 1 for records in archived_replays.values())
    location = BackupLocation.in_directory(tmp_path / "backup", archive)
    assert location.run_command("create", f"--set=archive.directory={released / 'archive'}").record[
        "unverified_history"
    ]
    shutil.rmtree(released)
    location.run_command("verify", "latest")
    location.run_command("restore", "latest")
    story = next(iter(released_replays))
    for command in (["replay", story], ["replay", story, "--backup=latest"], ["verify"]):
        arguments = ["archive", *command, *location.options]
        assert "--unverified-history" in run_storylog(*arguments, expected_status=1).record["message"]
        run_storylog(*arguments, "--unverified-history")

    (tmp_path / "cluster").mkdir()
    with run_machine_cluster(
        tmp_path / "cluster", LABELS, SETTINGS | {"archive.directory": archive}, ["etcd"]
    ) as cluster:
        etcd_option = f"--set=etcd.endpoints=127.0.0.1:{cluster.ports['etcd']}"
        recover = ["recover", "--archive-only", etcd_option, *location.options]
        assert "--unverified-history" in run_storylog(*recover, expected_status=1).record["message"]
        assert run_storylog(*recover, "--unverified-history").record["finished"]
        cluster.start_processes(["coordinator", *LABELS])
        cluster.wait_until_healthy()

        for story, (*events, verdict) in archived_replays.items():
            assert cluster.replay_events(story, f"--end={verdict['end']}", "--wait=60s") == events
            *released_events, released_verdict = released_replays[story]
            end = min(verdict["end"], released_verdict["end"])
            assert [event for event in events if event["timestamp"] < end] == [
                event for event in released_events if event["timestamp"] < end
            ]
        wait_until(lambda: not location.run_command("create").record["unverified_history"])
        location.run_command("verify", "latest")
