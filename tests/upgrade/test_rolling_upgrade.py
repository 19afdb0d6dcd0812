"""Follows docs/operator/upgrades.md under verified load, from the previous release and to a stand-in for the next."""

import contextlib
import os
import subprocess
import sys

import pytest

from fault.fault_cluster import FAST_SETTINGS, RECOVERY_TIMEOUT_SECONDS, FaultCluster, run_fault_cluster
from fault.recorded_load import BUSIEST_STORY, TYPES_WITH_LONG_TIMEOUT, run_checked_load
from support.cli import BUILD_DIRECTORY
from support.cluster import run_cluster
from support.releases import (
    CURRENT_BINARY,
    CURRENT_VERSION,
    NEXT_BINARY,
    NEXT_VERSION,
    PREVIOUS_BINARY,
    PREVIOUS_BUILD_DIRECTORY,
    PREVIOUS_VERSION,
    install_release,
    list_machines,
)
from support.waiting import wait_until
from upgrade import lease_holder

GATED_CONTENT = {"field", "method", "section", "WAL format"}


class PreviousReleaseCluster(FaultCluster):
    def run_local_command(self, verb, *arguments, **options):
        if verb == "start":
            options["binary"] = PREVIOUS_BINARY
        return super().run_local_command(verb, *arguments, **options)


@contextlib.contextmanager
def hold_leases(cluster, build_directory):
    """Yields the release of the client."""
    command = [sys.executable, lease_holder.__file__, cluster.endpoint, cluster.directory / "spool"]
    environment = os.environ | {"PYTHONPATH": str(build_directory / "python")}
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=environment, text=True
    ) as process:
        yield process.stdout.readline().strip()
    assert process.returncode == 0


def list_gated_content(cluster):
    """Returns what the next release has produced. A status request makes it try to send its field and method."""
    cluster.run_client_command("upgrade", "status", "--timeout=2m")
    logs = "".join(map(cluster.read_log, cluster.list_server_names()))
    content = {name for name in GATED_CONTENT if f"the next release's {name}" in logs}
    for path in cluster.directory.glob("keeper-*/wal/*"):
        with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
            if file.read(16) == b"storylog wal\2\0\0\0":
                content.add("WAL format")
    return content


def install_under_faults(cluster, load, binary):
    first_machine, *other_machines = list_machines(cluster)
    install_release(cluster, first_machine, binary)
    with cluster.keep_paused(cluster.list_members(lease_holder.CLAIM_STORIES[0])[0]):  # A failover between releases.
        load.wait_for_progress()
    cluster.wait_until_healthy()
    for name in other_machines[0]:  # This machine crashes instead of stopping.
        cluster.kill_node(name)
    for names in other_machines:
        install_release(cluster, names, binary)
    load.wait_for_progress()


def finalize_without_a_keeper(cluster, binary):
    """Returns the new cluster version."""
    cluster.kill_node("keeper-0")
    version = cluster.run_client_command("upgrade", "finalize", "--timeout=2m").record["cluster_version"]
    install_release(cluster, ["keeper-0"], binary)
    return version


def check_no_append_failed(load):
    outcomes = {outcome for outcome in load.outcome_counts if outcome.startswith(TYPES_WITH_LONG_TIMEOUT)}
    assert outcomes == {f"{prefix}OK" for prefix in TYPES_WITH_LONG_TIMEOUT}


@pytest.mark.skipif(not PREVIOUS_BINARY.exists(), reason="run `make build-previous-release` in a git clone")
def test_upgrade_from_the_previous_release_fails_no_append_and_loses_no_lease(tmp_path):
    """The leases, the spools and one of the two recorders have the previous release's client."""
    with (
        run_cluster(tmp_path, FAST_SETTINGS, cluster_class=PreviousReleaseCluster, coordinators=2) as cluster,
        run_checked_load(cluster, first_build_directory=PREVIOUS_BUILD_DIRECTORY) as load,
        hold_leases(cluster, PREVIOUS_BUILD_DIRECTORY) as client_release,
    ):
        cluster.run_client_command("story", "reshard", BUSIEST_STORY, "--shards=3", "--timeout=2m")
        status = cluster.run_client_command("upgrade", "status", "--timeout=2m").record
        assert status["cluster_version"] == PREVIOUS_VERSION
        assert client_release in {node["release"] for node in status["nodes"]}
        for binary in (CURRENT_BINARY, PREVIOUS_BINARY, CURRENT_BINARY):
            install_under_faults(cluster, load, binary)
        assert finalize_without_a_keeper(cluster, CURRENT_BINARY) == CURRENT_VERSION
        load.wait_for_progress()
        for names in list_machines(cluster):  # They read the gated content from their disks.
            install_release(cluster, names, CURRENT_BINARY)
    check_no_append_failed(load)


def test_upgrade_rollback_and_finalization_fail_no_append_and_lose_no_lease(tmp_path):
    """All clients have the current, and so the older, release."""
    with (
        run_fault_cluster(tmp_path, coordinators=2) as cluster,
        run_checked_load(cluster) as load,
        hold_leases(cluster, BUILD_DIRECTORY),
    ):
        cluster.run_client_command("story", "reshard", BUSIEST_STORY, "--shards=3", "--timeout=2m")
        for binary in (NEXT_BINARY, CURRENT_BINARY, NEXT_BINARY):
            install_under_faults(cluster, load, binary)
            assert list_gated_content(cluster) == set()
        assert finalize_without_a_keeper(cluster, NEXT_BINARY) == NEXT_VERSION
        wait_until(lambda: list_gated_content(cluster) == GATED_CONTENT, RECOVERY_TIMEOUT_SECONDS)
        for names in list_machines(cluster):  # They read the gated content from their disks.
            install_release(cluster, names, NEXT_BINARY)
    check_no_append_failed(load)
