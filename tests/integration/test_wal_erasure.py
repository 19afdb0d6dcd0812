import contextlib
import secrets

from support.waiting import wait_until


def list_keepers_with(cluster, payload):
    names = set()
    for path in cluster.directory.glob("keeper-*/wal/*"):
        with contextlib.suppress(FileNotFoundError):
            if payload.encode() not in path.read_bytes():
                continue
        names.add(path.parent.parent.name)  # A missing file may have been renamed.
    return names


def test_idle_keepers_erase_a_deleted_story(start_cluster):
    cluster = start_cluster(settings={"keeper.snapshot_interval": "300ms", "tiers.merge_after": "2s"})
    payload = secrets.token_urlsafe(24)
    cluster.append_events("lab/kept", [{"payload": "kept"}])
    cluster.append_events("lab/deleted", [{"payload": payload}])
    assert len(list_keepers_with(cluster, payload)) >= 2

    cluster.run_client_command("story", "delete", "lab/deleted")
    wait_until(lambda: not list_keepers_with(cluster, payload))

    cluster.stop_nodes()
    cluster.start_nodes()
    assert len(cluster.replay_events("lab/kept")) == 1


def test_open_event_retains_no_merged_events(start_cluster):
    cluster = start_cluster(settings={"keeper.snapshot_interval": "300ms", "tiers.merge_after": "2s"})
    cluster.run_client_command("story", "create", "lab/open", "--acceptance-window", "1h")
    cluster.append_events("lab/open", [{"payload": "open"}])
    payload = secrets.token_urlsafe(24)
    cluster.append_events("other/merged", [{"payload": payload}])
    assert len(list_keepers_with(cluster, payload)) >= 2
    wait_until(lambda: not list_keepers_with(cluster, payload))

    cluster.stop_nodes()
    cluster.start_nodes()
    assert cluster.append_events("lab/open", [{"payload": "later"}])
    assert len(cluster.replay_events("other/merged")) == 1
