"""Adds to leases/ a cluster directory whose claims are about as old as their stories' retention.

Run it from tests/, with a release before 0.5.0:
STORYLOG_TEST_BUILD=BUILD python3 -m upgrade.write_lease_cluster VERSION
"""

import sys
import tempfile
import time
from pathlib import Path

from support.recovery import kill_all_nodes
from upgrade.released_cluster import LEASE_ARCHIVE_DIRECTORY, AdminCluster, list_claims
from upgrade.write_clusters import BASE_PORT, pack_cluster

TRIM_DELAY_SECONDS = 2


def take_claim(cluster, story, lease):
    """Returns once the take is merged."""
    cluster.run_client_command("story", "create", story, "--retention=12s")
    claim = cluster.run_client_command("claim", story, "job", "--owner=first", f"--lease={lease}").record
    cluster.wait_for_watermark_above(story, "merged_through", claim["timestamp"])
    return claim


def main(version):
    with tempfile.TemporaryDirectory() as directory:
        cluster = AdminCluster(Path(directory), BASE_PORT)
        try:
            cluster.start_nodes({"tiers.merge_after": "100ms"})
            ended = take_claim(cluster, "lab/ended", "1s")
            cluster.wait_for_watermark_above("lab/ended", "retained_from", ended["timestamp"])
            assert list_claims(cluster, "job", story="lab/ended")["job"]["state"] == "free"
            held = take_claim(cluster, "lab/held", "11s")
            time.sleep(TRIM_DELAY_SECONDS)  # No command shows when the keepers have dropped the event.
            kill_all_nodes(cluster)
        finally:
            cluster.stop_nodes()
        pack_cluster(cluster.directory, held, LEASE_ARCHIVE_DIRECTORY / f"{version}.tar.xz")


if __name__ == "__main__":
    main(*sys.argv[1:])
