"""Opens a cluster of release 0.4.0 whose claims are about as old as their stories' retention."""

from support.waiting import wait_until
from upgrade.released_cluster import LEASE_ARCHIVE_DIRECTORY, list_claims, unpack_cluster


def test_lease_of_a_release_outlasts_the_retention_until_its_first_load(tmp_path):
    with unpack_cluster(LEASE_ARCHIVE_DIRECTORY / "0.4.0.tar.xz", tmp_path) as (cluster, claim):
        for role in ("etcd", "coordinator", "keeper"):
            for node in cluster.list_nodes(role):
                cluster.restart_node(node["name"])
        cluster.endpoint = cluster.run_local_command("status").record["endpoint"]

        def has_take_expired():
            replay = ("replay", "lab/held", f"--start={claim['timestamp']}", "--timeout=1s")
            return b"EXPIRED" in cluster.run_client_command(*replay, expected_status=None).stdout

        wait_until(has_take_expired)
        listing = cluster.run_client_command("claims", "list", "lab/held", "--timeout=1s", expected_status=1)
        assert b"UNAVAILABLE" in listing.stdout
        for node in cluster.list_nodes("merger"):
            cluster.restart_node(node["name"])

        assert list_claims(cluster, "job", story="lab/ended")["job"]["state"] == "free"
        holder = ("--owner=first", f"--generation={claim['generation']}")
        renewed = cluster.run_client_command("claims", "renew", "lab/held", "job", *holder, "--timeout=60s").record
        assert (renewed["state"], renewed["timestamp"]) == ("held", claim["timestamp"])
