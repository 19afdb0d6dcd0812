"""Restores copies of the archives that released versions wrote, by the runbook's procedure for old backups."""

import shutil

import pytest

from support.backups import BackupLocation
from support.cli import run_storylog
from support.waiting import wait_until
from upgrade.released_cluster import ARCHIVE_DIRECTORY, unpack_cluster

# A backup of 0.1.0 is a copy of the whole stopped cluster, which test_released_clusters.py opens.
NAMES = sorted(path.name for path in ARCHIVE_DIRECTORY.iterdir() if not path.name.startswith("0.1.0"))


@pytest.mark.parametrize("name", NAMES)
def test_copy_of_a_released_archive_is_restored_only_as_an_unverified_history(name, tmp_path):
    (tmp_path / "cluster").mkdir()
    with unpack_cluster(ARCHIVE_DIRECTORY / name, tmp_path / "cluster") as (cluster, record):
        archive = cluster.directory / "archive"
        old_backup = archive.rename(tmp_path / "old-backup")
        for node in cluster.list_nodes():
            cluster.wipe_node(node["name"])
        location = BackupLocation.in_directory(tmp_path / "backup", archive)
        assert location.run_command("create", f"--set=archive.directory={old_backup}").record["unverified_history"]
        expected_replays = {
            story: run_storylog("archive", "replay", story, f"--set=archive.directory={old_backup}").records
            for story in record["replays"]
        }
        shutil.rmtree(old_backup)
        location.run_command("verify", "latest")
        location.run_command("restore", "latest")

        cluster.restart_node("etcd-0")
        recover = ["recover", "--archive-only", *location.options]
        recover.append(f"--set=etcd.endpoints={cluster.get_node('etcd-0')['address']}")
        if (cluster.directory / "certificates").exists():
            for setting, file_name in (
                ("ca", "ca.crt"),
                ("certificate", "node-127.0.0.1.crt"),
                ("key", "node-127.0.0.1.key"),
            ):
                recover.append(f"--set=tls.{setting}_file={cluster.directory / 'certificates' / file_name}")
        assert "--unverified-history" in run_storylog(*recover, expected_status=1).record["message"]
        assert run_storylog(*recover, "--unverified-history", "--keep-tokens").record["finished"]
        cluster.stop_nodes()
        cluster.start_nodes()

        assert any(len(records) > 1 for records in expected_replays.values())
        for story, (*events, verdict) in expected_replays.items():
            assert cluster.replay_events(story, f"--end={verdict['end']}", "--wait=60s") == events
            *released_events, released_verdict = record["replays"][story]
            end = min(verdict["end"], released_verdict["end"])
            assert [event for event in events if event["timestamp"] < end] == [
                event for event in released_events if event["timestamp"] < end
            ]
        wait_until(
            lambda: location.run_command("create", expected_status=None).records[-1].get("unverified_history") is False
        )
        location.run_command("verify", "latest")
