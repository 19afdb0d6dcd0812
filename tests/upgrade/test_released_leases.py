"""Opens a cluster of release 0.4.0 whose claims are about as old as their stories' retention."""

import json
import shutil
from concurrent.futures import ThreadPoolExecutor

from support.cluster import run_cluster
from support.streaming import stream_command
from support.waiting import wait_until
from upgrade.released_cluster import LEASE_ARCHIVE_DIRECTORY, list_claims, unpack_cluster


def restart_roles(cluster, *roles):
    """Starts the nodes concurrently, because none becomes ready alone."""
    names = [node["name"] for node in cluster.list_nodes() if node["role"] in roles]
    with ThreadPoolExecutor(len(names)) as executor:
        list(executor.map(cluster.restart_node, names))


def test_lease_of_a_release_outlasts_the_retention_until_its_first_load(tmp_path):
    with unpack_cluster(LEASE_ARCHIVE_DIRECTORY / "0.4.0.tar.xz", tmp_path / "cluster") as (cluster, claim):
        # Only `local start` creates these, and it would start the mergers too.
        with run_cluster(tmp_path / "template") as template:
            shutil.copytree(template.directory / "certificates", cluster.directory / "certificates")
        for directory_name in ("logs", "run"):
            (cluster.directory / directory_name).mkdir()
        restart_roles(cluster, "etcd", "coordinator", "keeper")
        cluster.endpoint = cluster.run_local_command("status").record["endpoint"]

        def has_take_expired():
            replay = ("replay", "lab/held", f"--start={claim['timestamp']}", "--timeout=1s")
            return b"EXPIRED" in cluster.run_client_command(*replay, expected_status=None).stdout

        wait_until(has_take_expired)
        for node in cluster.list_nodes("keeper"):
            cluster.kill_node(node["name"])  # A load that is under way has an earlier cutoff.
        restart_roles(cluster, "keeper")
        listing = cluster.run_client_command("claims", "list", "lab/held", "--timeout=1s", expected_status=1)
        assert b"UNAVAILABLE" in listing.stdout

        holder = ("--owner=first", f"--generation={claim['generation']}")
        with stream_command(cluster, "claims", "renew", "lab/held", "job", *holder, "--timeout=2m") as renewal:
            restart_roles(cluster, "merger")
            status = json.loads(renewal.stdout.readline())
        assert status.items() >= {"state": "held", "timestamp": claim["timestamp"]}.items()
        assert list_claims(cluster, "job", story="lab/ended")["job"]["state"] == "free"
