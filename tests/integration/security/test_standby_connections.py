import contextlib
from pathlib import Path

from support.waiting import wait_until


def list_connected_ports():
    """Returns the remote ports of this process's TCP sockets."""
    targets = set()
    for path in Path("/proc/self/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            targets.add(str(path.readlink()))
    rows = [line.split() for line in Path("/proc/self/net/tcp").read_text().splitlines()[1:]]
    return {int(row[2].split(":")[1], 16) for row in rows if f"socket:[{row[9]}]" in targets}


def test_steady_writer_connects_to_the_followers_before_a_failover(secure_cluster):
    keeper_ports = {int(node["address"].split(":")[1]) for node in secure_cluster.local.list_nodes("keeper")}
    with secure_cluster.connect_client(secure_cluster.admin_token) as client:
        story = client.story("standby/story")
        wait_until(lambda: story.append(b"payload") and keeper_ports <= list_connected_ports())
