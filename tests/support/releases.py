"""Changes the release of a local cluster's nodes. The next release is a build with one more cluster version."""

from concurrent.futures import ThreadPoolExecutor

from support.cli import BUILD_DIRECTORY, REPOSITORY_ROOT, STORYLOG_BINARY

PREVIOUS_VERSION, CURRENT_VERSION, NEXT_VERSION = 6, 7, 8
PREVIOUS_BUILD_DIRECTORY = REPOSITORY_ROOT / "build/previous-release/build/release"
PREVIOUS_BINARY = PREVIOUS_BUILD_DIRECTORY / "bin/storylog"
CURRENT_BINARY = STORYLOG_BINARY
NEXT_BINARY = BUILD_DIRECTORY / "test_bin/storylog_next_release"


def list_machines(cluster):
    """Groups the nodes, without etcd, by the number in their names. The manual restarts such a group at once."""
    machines = {}
    for node in cluster.list_nodes():
        if node["role"] != "etcd":
            machines.setdefault(node["name"].rpartition("-")[2], []).append(node["name"])
    return list(machines.values())


def install_release(cluster, names, binary):
    """Stops the nodes gracefully, starts them with `binary`, and waits until the cluster is healthy."""
    with ThreadPoolExecutor(len(names)) as executor:
        list(executor.map(lambda name: cluster.run_local_command("restart", name, binary=binary), names))
    cluster.run_client_command("status", "--wait=2m")
