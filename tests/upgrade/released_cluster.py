"""The whole directory of a local cluster that a released version wrote, and what that version's clients were told."""

import contextlib
import json
import shutil
import tarfile
from pathlib import Path

from support.cli import run_storylog
from support.cluster import BASE_PORTS, LocalCluster, reserve_ports

ARCHIVE_DIRECTORY = Path(__file__).parent / "clusters"
LEASE_ARCHIVE_DIRECTORY = Path(__file__).parent / "leases"
RECORD_FILE_NAME = "client_record.json"
BUSY_STORY = "lab/split"
SPOOLED_STORY = "lab/spooled"
WINDOW_STORY = "lab/window"


def make_event(story, index):
    """The JSON form of an event whose content follows from its story and index."""
    event = {"operation_id": f"{story}:{index}:x", "kind": ("probe", "launch")[index % 50 == 0]}
    if index % 7 == 0:
        return {**event, "run_id": None, "payload_base64": "/wD+"}
    return {**event, "run_id": f"run-{index % 5}", "payload": f"step {index} " + "loss " * (index % 200)}


def list_claims(cluster, *claim_ids, story=BUSY_STORY):
    statuses = cluster.run_client_command("claims", "list", story, *claim_ids, "--timeout=60s").records
    return {status["operation_id"]: status for status in statuses}


class AdminCluster(LocalCluster):
    """Sends the admin token with each client command, if the cluster is secure."""

    def run_client_command(self, *arguments, token=None, **options):
        environment = {"STORYLOG_ENDPOINT": self.endpoint}
        if (token_file := self.directory / "admin.token").exists():
            environment["STORYLOG_CA_FILE"] = str(self.directory / "certificates/ca.crt")
            environment["STORYLOG_TOKEN"] = token or token_file.read_text().strip()
        return run_storylog(*arguments, environment=environment, **options)


@contextlib.contextmanager
def unpack_cluster(archive_path, directory):
    """Yields a stopped cluster whose nodes have free ports, and its clients' record."""
    with tarfile.open(archive_path) as archive:
        archive.extractall(directory)
    definition = json.loads((directory / "cluster.json").read_text())
    # Concurrent copies have one cluster id and start with the stored addresses, so none may listen on those.
    assert definition["nodes"][0]["port"] not in BASE_PORTS
    with reserve_ports() as base_port:
        port_offset = base_port - definition["nodes"][0]["port"]
        for node in definition["nodes"]:
            node["port"] += port_offset
        (directory / "cluster.json").write_text(json.dumps(definition))
        cluster = AdminCluster(directory)
        try:
            yield cluster, json.loads((directory / RECORD_FILE_NAME).read_text())
        finally:
            cluster.stop_nodes()
            for data_directory in directory.glob("*-[0-9]*"):
                shutil.rmtree(data_directory)
