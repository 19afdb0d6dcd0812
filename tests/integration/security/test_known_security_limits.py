"""Expected failures for the security limits that docs/known-issues.md lists."""

import contextlib
import functools
import os
import socket
import subprocess
import sys
from pathlib import Path

import pytest

import storylog
from support.cli import STORYLOG_BINARY, run_storylog
from support.etcd import EtcdOperator
from support.secure_cluster import SecureCluster
from support.waiting import wait_until

expect_failure = functools.partial(pytest.mark.xfail, reason="journal/bugs/security-limits.md", raises=AssertionError)

OTHER_USER_PROGRAM = """
import os, sys, storylog
client = storylog.connect(sys.argv[1], timeout=60)  # Loads the modules, which the other user may be unable to read.
os.setuid(65534)
storylog.connect(sys.argv[1], timeout=60).story("other-user/story").append(b"", timeout=60)
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change the user")
@expect_failure(strict=True)
def test_default_local_cluster_refuses_another_user(shared_cluster):
    environment = os.environ | {"PYTHONPATH": str(Path(storylog.__file__).parents[1])}
    assert subprocess.call([sys.executable, "-c", OTHER_USER_PROGRAM, shared_cluster.endpoint], env=environment) != 0


@expect_failure(strict=True)
def test_etcd_refuses_a_certificate_that_is_not_a_nodes(secure_cluster):
    options = ["--directory", secure_cluster.ca_file.parent, "--etcd=other-member.lab"]
    files = run_storylog("certificates", "create", *options).record
    command = EtcdOperator(secure_cluster.local).make_etcdctl_command("get", "/storylog/cluster")
    command += [f"--cert={files['certificate_file']}", f"--key={files['key_file']}"]
    assert subprocess.call([*command, "--dial-timeout=1m", "--command-timeout=1m"], stdout=subprocess.DEVNULL) != 0


@expect_failure(strict=True)
def test_stored_events_are_encrypted(start_cluster):
    cluster = SecureCluster(start_cluster(is_secure=True, settings={"tiers.merge_after": "1h"}))
    payload = os.urandom(64)
    with cluster.connect_client(cluster.admin_token) as client:
        client.story("lab/story").append(payload, timeout=60)
    cluster.local.stop_nodes()
    paths = [path for path in cluster.local.directory.glob("keeper-*/**/*") if path.is_file()]
    assert not any(payload in path.read_bytes() for path in paths)


@expect_failure(strict=False)  # Depends on timing.
def test_unauthenticated_connections_do_not_exhaust_a_node(start_cluster):
    descriptor_limit = 400
    cluster = start_cluster(is_secure=True)
    restart_command = [STORYLOG_BINARY, "local", "restart", "--directory", cluster.directory, "keeper-0"]
    subprocess.check_output(["prlimit", f"--nofile={descriptor_limit}", *restart_command])
    host, port = cluster.get_node("keeper-0")["address"].split(":")

    def has_refused():
        return "cannot accept a connection" in cluster.read_log("keeper-0")

    with contextlib.ExitStack() as connections:
        for _ in range(descriptor_limit):
            connections.enter_context(socket.create_connection((host, port), timeout=60))
        with contextlib.suppress(AssertionError):
            wait_until(has_refused, 60)
    assert not has_refused()
