import threading
from concurrent.futures import ThreadPoolExecutor

import storylog
from support.backups import BackupLocation
from support.cli import run_storylog
from support.http_client import HttpClient
from support.releases import CURRENT_BINARY, CURRENT_VERSION, NEXT_BINARY, NEXT_VERSION, PREVIOUS_VERSION
from support.waiting import wait_until


def read_status(cluster):
    """Waits until every node has answered."""

    def read_complete_status():
        status = cluster.run_client_command("upgrade", "status").record
        return all(node["release"] for node in status["nodes"]) and status

    return wait_until(read_complete_status)


def list_node_names(cluster):
    return sorted(node["name"] for node in cluster.list_nodes() if node["role"] != "etcd")


def restart_node(cluster, name, binary, **options):
    return cluster.run_local_command("restart", name, binary=binary, **options)


def test_every_interface_lists_the_versions_of_nodes_and_clients(shared_cluster):
    status = read_status(shared_cluster)
    assert (status["cluster_version"], status["can_finalize"]) == (CURRENT_VERSION, False)
    assert [node["name"] for node in status["nodes"]] == list_node_names(shared_cluster)
    assert status["nodes"][0] == {
        "name": "coordinator-0",
        "role": "coordinator",
        "release": storylog.__version__,
        "cluster_version": CURRENT_VERSION,
        "oldest_version": PREVIOUS_VERSION,
        "newest_version": CURRENT_VERSION,
    }
    assert HttpClient(shared_cluster).send_request("/v1/upgrade").record.keys() == status.keys()
    with storylog.connect(shared_cluster.endpoint) as client:
        admin = client.admin()
        assert wait_until(lambda: admin.get_upgrade_status().clients)[0].version == CURRENT_VERSION
        assert admin.finalize_upgrade().cluster_version == CURRENT_VERSION


def test_nodes_roll_back_until_the_upgrade_is_finalized(cluster):
    first_name, *other_names = list_node_names(cluster)
    for name in other_names:
        restart_node(cluster, name, NEXT_BINARY)
    refusal = cluster.run_client_command("upgrade", "finalize", expected_status=1).record
    assert refusal["error"] == "INVALID_ARGUMENT"
    assert f"above {CURRENT_VERSION}: {first_name};" in refusal["message"]

    restart_node(cluster, first_name, NEXT_BINARY)
    assert read_status(cluster)["can_finalize"]
    restart_node(cluster, "keeper-0", CURRENT_BINARY)
    status = read_status(cluster)
    assert (status["cluster_version"], status["can_finalize"]) == (CURRENT_VERSION, False)
    restart_node(cluster, "keeper-0", NEXT_BINARY)

    # Each append creates a story, so requests to etcd are under way while its record changes.
    stories, is_finalized = [], threading.Event()

    def append_to_new_stories(client):
        while not is_finalized.is_set() or not stories:
            client.story(f"lab/story-{len(stories)}").append("payload")
            stories.append(f"lab/story-{len(stories)}")

    with storylog.connect(cluster.endpoint) as client, ThreadPoolExecutor() as executor:
        appends = executor.submit(append_to_new_stories, client)
        try:
            wait_until(lambda: stories or appends.done())
            assert cluster.run_client_command("upgrade", "finalize").record["cluster_version"] == NEXT_VERSION
            assert {node["cluster_version"] for node in read_status(cluster)["nodes"]} == {NEXT_VERSION}
        finally:
            is_finalized.set()
        appends.result()
    assert len(cluster.replay_events("lab")) == len(stories)
    assert not [name for name in list_node_names(cluster) if "refusing etcd" in cluster.read_log(name)]

    restart_node(cluster, "keeper-0", CURRENT_BINARY, expected_status=1)
    assert f"this release is too old for cluster_version={NEXT_VERSION}" in cluster.read_log("keeper-0")
    restart_node(cluster, "keeper-0", NEXT_BINARY)
    cluster.run_client_command("status", "--wait=2m")


def test_offline_commands_say_that_a_finalized_archive_needs_the_next_release(start_cluster, tmp_path):
    cluster = start_cluster(settings={"tiers.merge_after": "200ms", "tiers.archive_after": "1s"})
    for name in list_node_names(cluster):
        restart_node(cluster, name, NEXT_BINARY)
    cluster.run_client_command("upgrade", "finalize", "--timeout=2m")
    [event] = cluster.append_events("lab/story", [{"payload": "payload"}], "--timeout=2m")
    archive = f"--set=archive.directory={cluster.directory / 'archive'}"
    replay = ["archive", "replay", "lab/story", archive]
    wait_until(
        lambda: event["timestamp"].encode() in run_storylog(*replay, binary=NEXT_BINARY, expected_status=None).stdout
    )
    location = BackupLocation.in_directory(tmp_path, cluster.directory / "archive")
    name = location.run_command("create", binary=NEXT_BINARY).record["name"]
    results = [
        run_storylog(*replay, expected_status=1),
        run_storylog("archive", "verify", archive, expected_status=1),
        location.run_command("create", expected_status=1),
        location.run_command("verify", name, expected_status=1),
    ]
    for result in results:
        assert result.records[-1]["error"] == "INCOMPATIBLE_VERSION", result
        assert "needs a newer release" in result.records[-1]["message"]
