import contextlib
import os
import socket
import subprocess

from support.cli import STORYLOG_BINARY
from support.http_client import HttpClient
from support.waiting import wait_until

DESCRIPTOR_LIMIT = 400


def test_connections_leave_descriptors_for_the_files_of_a_keeper(cluster):
    restart_command = [STORYLOG_BINARY, "local", "restart", "--directory", cluster.directory, "keeper-0"]
    subprocess.check_output(["prlimit", f"--nofile={DESCRIPTOR_LIMIT}", *restart_command])
    keeper = cluster.get_node("keeper-0")
    host, port = keeper["address"].split(":")

    def count_descriptors():
        return len(os.listdir(f"/proc/{keeper['pid']}/fd"))

    def is_accepting_connections():
        with contextlib.suppress(ConnectionError):
            return HttpClient(cluster, "keeper-0").send_request("/readyz", expected_status=None).status == 200

    with contextlib.ExitStack() as connections:
        for _ in range(DESCRIPTOR_LIMIT):
            connections.enter_context(socket.create_connection((host, port), timeout=60))
        wait_until(lambda: "cannot accept a connection" in cluster.read_log("keeper-0"))
        assert count_descriptors() < 0.9 * DESCRIPTOR_LIMIT
    wait_until(is_accepting_connections)
