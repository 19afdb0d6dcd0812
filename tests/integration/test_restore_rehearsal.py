"""A cluster that is restored from a copy of the archive runs beside its original."""

import storylog
from support.cli import run_storylog
from support.machine_cluster import run_machine_cluster
from support.recovery import SETTINGS, append_events, copy_objects, replay_events, wait_until_archived

LABELS = {f"{role}-{index}": f"machine-{index}" for role in ("keeper", "merger") for index in range(3)}


def test_restored_cluster_and_its_original_keep_their_own_events(tmp_path):
    archive, backup = tmp_path / "archive", tmp_path / "backup"
    for name in ("archive", "original", "rehearsal"):
        (tmp_path / name).mkdir()
    with (
        run_machine_cluster(tmp_path / "original", LABELS, SETTINGS | {"archive.directory": archive}) as original,
        run_machine_cluster(tmp_path / "rehearsal", LABELS, SETTINGS | {"archive.directory": backup}, ["etcd"]) as copy,
        storylog.connect(original.endpoint, timeout=60) as client,
    ):
        original.wait_until_healthy()
        events = append_events(client, "c/s")
        wait_until_archived(client, "c/s", events)
        for name in ("metadata", "empty-tails", "."):
            copy_objects(archive / name, backup / name)
        etcd_setting = f"--set=etcd.endpoints=127.0.0.1:{copy.ports['etcd']}"
        run_storylog("recover", "--archive-only", etcd_setting, f"--set=archive.directory={backup}")

        # Until its own keepers start, the restored cluster has only the addresses of the original's keepers.
        copy.start_processes(["coordinator", "merger-0", "merger-1", "merger-2"])
        copy.wait_for_status(lambda status: True)
        refusal = copy.run_client_command("append", "c/s", "rehearsal", "--timeout=2s", expected_status=1)
        assert refusal.record["error"] == "UNAVAILABLE"
        events += append_events(client, "c/s")
        copy.start_processes(["keeper-0", "keeper-1", "keeper-2"])
        copy.wait_until_healthy()
        with storylog.connect(copy.endpoint, timeout=60) as copy_client:
            copy_events = append_events(copy_client, "c/s")
            wait_until_archived(copy_client, "c/s", copy_events)
            assert replay_events(copy_client, "c/s", start=copy_events[0][0]) == copy_events
        wait_until_archived(client, "c/s", events)
        assert replay_events(client, "c/s") == events
