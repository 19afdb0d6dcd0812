"""Each version of etcd words its errors differently, and nodes must leave a member that only answers with errors."""

import subprocess

import pytest

from fault.network import FIRST_GROUP_ID, get_port
from support.cluster import run_cluster
from support.secure_cluster import SecureCluster
from support.waiting import wait_until

GET_TIME_METHOD, UNAUTHENTICATED = 1, 10


def list_error_codes(cluster, token):
    names = [name for name in cluster.addresses if not name.startswith("etcd")]
    return {cluster.call_method(token, name, GET_TIME_METHOD)[0] for name in names}


def get_peer_port(member):
    return int(member["address"].rpartition(":")[2]) + 1


def drop_received_packets(pid, server_port):
    """Extends the current fault to what a server sends on the open connections of a process."""
    command = ["ss", "--no-header", "--tcp", "--numeric", "--processes", f"dport = :{server_port}"]
    lines = subprocess.check_output(command, text=True).splitlines()
    ports = ",".join(line.split()[3].rpartition(":")[2] for line in lines if f"pid={pid}," in line)
    subprocess.run(
        ["nft", f"add rule inet faults output tcp sport {server_port} tcp dport {{ {ports} }} drop"], check=True
    )


def is_successful(cluster, *arguments):
    return cluster.run_admin_command(*arguments, expected_status=None).exit_status == 0


def check_revocation(cluster, token):
    wait_until(lambda: is_successful(cluster, "token", "revoke", token["id"]))
    wait_until(lambda: list_error_codes(cluster, token["token"]) == {UNAUTHENTICATED})


@pytest.mark.usefixtures("each_etcd_version")
def test_revocation_and_failover_work_while_any_member_is_cut_off(network, tmp_path):
    with run_cluster(tmp_path, is_secure=True, etcd_members=3) as local_cluster:
        cluster = SecureCluster(local_cluster)
        members = local_cluster.list_nodes("etcd")
        peer_ports = ",".join(str(get_peer_port(member)) for member in members)
        for group_id, member in enumerate(members, FIRST_GROUP_ID):
            local_cluster.run_local_command("restart", member["name"], group=group_id)
        cluster.run_admin_command("append", "lab/story", "payload", "--timeout=60s")

        for group_id, member in enumerate(members, FIRST_GROUP_ID):
            token = cluster.create_token("--cluster-read")
            wait_until(lambda token=token: list_error_codes(cluster, token["token"]) == {None})
            matches = [f"tcp dport {get_peer_port(member)}", f"meta skgid {group_id} tcp dport {{ {peer_ports} }}"]
            with network.keep_packets_dropped(matches):
                check_revocation(cluster, token)
                leader = cluster.run_admin_command("story", "describe", "lab/story").record["shards"][0]["leader"]
                local_cluster.kill_node(leader)
                cluster.run_admin_command("append", "lab/story", "payload", "--timeout=60s")
                local_cluster.restart_node(leader)
                wait_until(lambda: is_successful(cluster, "status"))


def test_node_that_is_cut_off_from_etcd_refuses_a_revoked_token(network, tmp_path):
    with run_cluster(tmp_path, is_secure=True) as local_cluster:
        cluster = SecureCluster(local_cluster)
        local_cluster.run_local_command("restart", "keeper-0", group=FIRST_GROUP_ID)
        token, other_token = cluster.create_token("--cluster-read"), cluster.create_token("--cluster-read")
        assert list_error_codes(cluster, token["token"]) == list_error_codes(cluster, other_token["token"]) == {None}
        etcd_port = get_port(local_cluster, "etcd-0")
        with network.keep_packets_dropped([f"tcp dport {etcd_port} meta skgid {FIRST_GROUP_ID}"]):
            drop_received_packets(local_cluster.get_node("keeper-0")["pid"], etcd_port)
            check_revocation(cluster, token)
            assert list_error_codes(cluster, other_token["token"]) == {None}


def test_revocation_reaches_a_node_without_etcd_after_the_coordinators_have_restarted(network, tmp_path):
    with run_cluster(tmp_path, is_secure=True) as local_cluster:
        cluster = SecureCluster(local_cluster)
        local_cluster.run_local_command("restart", "keeper-0", group=FIRST_GROUP_ID)
        token = cluster.create_token("--cluster-read")
        assert list_error_codes(cluster, token["token"]) == {None}
        coordinators = [node["name"] for node in local_cluster.list_nodes("coordinator")]
        etcd_port = get_port(local_cluster, "etcd-0")
        matches = [
            f"tcp dport {etcd_port} meta skgid {FIRST_GROUP_ID}",
            f"tcp dport {get_port(local_cluster, 'keeper-0')}",
        ]
        with network.keep_packets_dropped(matches):
            drop_received_packets(local_cluster.get_node("keeper-0")["pid"], etcd_port)
            wait_until(lambda: is_successful(cluster, "token", "revoke", token["id"]))
            for name in coordinators:
                local_cluster.kill_node(name)
            subprocess.run(["nft", "insert rule inet faults output", matches[1], "accept"], check=True)
            for name in coordinators:
                local_cluster.restart_node(name)
            wait_until(lambda: list_error_codes(cluster, token["token"]) == {UNAUTHENTICATED})


@pytest.mark.xfail(reason="journal/bugs/security-limits.md", raises=AssertionError, strict=False)  # Depends on timing.
def test_node_without_etcd_and_coordinators_refuses_a_revoked_token(network, tmp_path):
    with run_cluster(tmp_path, is_secure=True) as local_cluster:
        cluster = SecureCluster(local_cluster)
        local_cluster.run_local_command("restart", "keeper-0", group=FIRST_GROUP_ID)
        token = cluster.create_token("--cluster-read")
        assert list_error_codes(cluster, token["token"]) == {None}
        etcd_port = get_port(local_cluster, "etcd-0")
        matches = [
            f"tcp dport {etcd_port} meta skgid {FIRST_GROUP_ID}",
            f"tcp dport {get_port(local_cluster, 'keeper-0')}",
        ]
        with network.keep_packets_dropped(matches):
            drop_received_packets(local_cluster.get_node("keeper-0")["pid"], etcd_port)
            wait_until(lambda: is_successful(cluster, "token", "revoke", token["id"]))
            for node in local_cluster.list_nodes("coordinator"):
                local_cluster.kill_node(node["name"])
            subprocess.run(["nft", "insert rule inet faults output", matches[1], "accept"], check=True)
            wait_until(
                lambda: cluster.call_method(token["token"], "keeper-0", GET_TIME_METHOD)[0] == UNAUTHENTICATED, 5
            )
