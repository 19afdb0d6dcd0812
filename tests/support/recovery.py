"""Steps that the tests of `storylog recover` and of backups share."""

import contextlib
import os
import shutil
import signal
from pathlib import Path

from support.cli import run_storylog
from support.waiting import wait_until

SETTINGS = {
    "tiers.merge_after": "100ms",
    "tiers.archive_after": "500ms",
    "tiers.archive_grace": "300ms",
    "tiers.collect_interval": "200ms",
}


def append_events(client, path, count=10):
    acks = [client.story(path).append(f"payload-{index}", timeout=60) for index in range(count)]
    return [(ack.timestamp, ack.operation_id) for ack in acks]


def replay_events(client, path, **options):
    result = client.story(path).replay(wait=60, timeout=60, **options)
    assert result.complete
    return [(event.timestamp, event.operation_id) for event in result.events]


def wait_until_archived(client, path, events):
    wait_until(lambda: (client.admin(timeout=60).describe_story(path).archived_through or 0) > events[-1][0])


def replay_archive(directory, *arguments, expected_status=None):
    return run_storylog(
        "archive", "replay", f"--set=archive.directory={directory}", *arguments, expected_status=expected_status
    )


def wait_until_chronicle_archived(cluster, chronicle, end, *options):
    arguments = [chronicle, "--skip-expired", f"--end={end}", *options]
    wait_until(lambda: replay_archive(cluster.directory / "archive", *arguments).exit_status == 0)


def kill_all_nodes(cluster):
    for node in cluster.list_nodes():
        if node["pid"]:
            cluster.signal_node(node["name"], signal.SIGKILL)
    wait_until(lambda: not any(node["pid"] for node in cluster.list_nodes()))


def restore_archive(cluster, backup=None, settings=None, options=()):
    kill_all_nodes(cluster)
    for node in cluster.list_nodes():
        cluster.wipe_node(node["name"])
    if backup:
        shutil.rmtree(cluster.directory / "archive")
        shutil.move(backup, cluster.directory / "archive")
    cluster.run_local_command("recover", *options)
    cluster.start_nodes(settings)


def copy_objects(source_directory, destination_directory):
    """Copies the objects that are not at the destination yet, while a cluster may delete some. Returns their count."""
    copied_count = 0
    for directory, _, names in os.walk(source_directory):
        output_directory = destination_directory / Path(directory).relative_to(source_directory)
        output_directory.mkdir(parents=True, exist_ok=True)
        for name in set(names) - set(os.listdir(output_directory)):
            with contextlib.suppress(FileNotFoundError):
                shutil.copy(Path(directory, name), output_directory)
                copied_count += 1
    return copied_count
