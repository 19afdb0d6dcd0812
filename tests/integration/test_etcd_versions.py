"""Runs a local cluster on each version of etcd."""

import base64
import contextlib
import http.client
import json
import os
import shlex
import shutil
import signal
import ssl
import subprocess
import time
import uuid

import pytest

from integration.test_recover import write_config
from support.cli import run_storylog
from support.etcd import EtcdOperator
from support.waiting import wait_until

pytestmark = pytest.mark.usefixtures("each_etcd_version")
ROOT_OPTION = "--user=root:root-password"


def enable_authentication(etcd):
    """Runs the commands of docs/operator/operations.md."""
    for command in [
        "user add root:root-password",
        "user grant-role root root",
        "role add storylog",
        "role grant-permission storylog --prefix readwrite /storylog/",
        "user add storylog:first-password",
        "user grant-role storylog storylog",
        "auth enable",
    ]:
        etcd.run_etcdctl(*command.split())


def try_story_creation(cluster, timeout="60s"):
    """Creating a story writes to etcd."""
    command = ["append", f"lab/{uuid.uuid4()}", "payload", f"--timeout={timeout}"]
    return cluster.run_client_command(*command, expected_status=None).exit_status == 0


def connect_to_etcd(cluster):
    certificates = cluster.directory / "certificates"
    context = ssl.create_default_context(cafile=certificates / "ca.crt")
    context.load_cert_chain(certificates / "node.crt", certificates / "node.key")
    address = cluster.get_node("etcd-0")["address"]
    return contextlib.closing(http.client.HTTPSConnection(address, timeout=60, context=context))


def call_etcd(cluster, target, request, headers=None):
    with connect_to_etcd(cluster) as connection:
        connection.request("POST", target, json.dumps(request), headers or {})
        return json.load(connection.getresponse())


@pytest.fixture
def add_etcd_option(tmp_path, monkeypatch):
    """A function that makes `storylog local` start etcd with one more option."""

    def install_wrapper(option):
        wrapper = tmp_path / "etcd"
        wrapper.write_text(f'#!/bin/sh\nexec {shlex.join([shutil.which("etcd"), option])} "$@"\n')
        wrapper.chmod(0o755)
        monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)

    return install_wrapper


@pytest.fixture
def password_file(tmp_path):
    path = tmp_path / "password"
    path.write_text("first-password\n")
    return path


@pytest.fixture
def user_settings(password_file):
    return {"etcd.user": "storylog", "etcd.password_file": password_file}


def test_nodes_authenticate_again_after_etcd_forgets_their_tokens(start_cluster, user_settings, password_file):
    cluster = start_cluster(settings=user_settings)
    etcd = EtcdOperator(cluster)
    enable_authentication(etcd)
    assert try_story_creation(cluster)

    cluster.restart_node("etcd-0")
    assert try_story_creation(cluster)
    assert cluster.run_client_command("status", "--wait=60s").record["healthy"]

    password_file.write_text("second-password")
    etcd.run_etcdctl("user", "delete", "storylog", ROOT_OPTION)
    wait_until(lambda: 'cannot authenticate as etcd.user="storylog"' in cluster.read_log("coordinator-0"))
    etcd.run_etcdctl("user", "add", "storylog:second-password", ROOT_OPTION)
    etcd.run_etcdctl("user", "grant-role", "storylog", "storylog", ROOT_OPTION)
    assert try_story_creation(cluster)

    cluster.stop_nodes()
    cluster.start_nodes()
    assert try_story_creation(cluster)

    etcd.run_etcdctl("auth", "disable", ROOT_OPTION)
    assert try_story_creation(cluster)
    assert len(cluster.replay_events("lab", "--wait=60s")) == 5
    assert not any("-password" in cluster.read_log(name) for name in ("coordinator-0", "keeper-0", "merger-0"))


def test_expired_tokens_are_replaced(start_cluster, user_settings, add_etcd_option):
    add_etcd_option("--auth-token-ttl=2")
    cluster = start_cluster(settings=user_settings)
    enable_authentication(EtcdOperator(cluster))
    assert try_story_creation(cluster)

    # Each use extends the life of a token, so the nodes pause until one that is newer than theirs has expired.
    names = [node["name"] for node in cluster.list_nodes() if node["role"] != "etcd"]
    try:
        for name in names:
            cluster.signal_node(name, signal.SIGSTOP)
        token = call_etcd(cluster, "/v3/auth/authenticate", {"name": "storylog", "password": "first-password"})["token"]
        time.sleep(4)
        request = {"key": base64.b64encode(b"/storylog/cluster").decode()}
        reply = call_etcd(cluster, "/v3/kv/range", request, {"Authorization": token})
    finally:
        for name in names:
            cluster.signal_node(name, signal.SIGCONT)
    assert "invalid auth token" in reply["message"]
    assert try_story_creation(cluster)


def test_signed_tokens_are_replaced_after_a_change_of_roles(start_cluster, user_settings, tmp_path, add_etcd_option):
    private_key, public_key = tmp_path / "jwt.key", tmp_path / "jwt.pub"
    subprocess.run(["openssl", "genrsa", "-out", private_key], check=True)
    subprocess.run(["openssl", "rsa", "-in", private_key, "-pubout", "-out", public_key], check=True)
    add_etcd_option(f"--auth-token=jwt,pub-key={public_key},priv-key={private_key},sign-method=RS256")
    cluster = start_cluster(settings=user_settings)
    etcd = EtcdOperator(cluster)
    enable_authentication(etcd)
    assert try_story_creation(cluster)
    etcd.run_etcdctl("role", "add", "other", ROOT_OPTION)
    assert try_story_creation(cluster)


def test_running_nodes_join_a_recovery_despite_their_old_tokens(start_cluster, user_settings, tmp_path):
    cluster = start_cluster(settings=user_settings)
    etcd = EtcdOperator(cluster)
    # A token names the Raft index of its creation, which the new etcd must not reach by itself.
    with connect_to_etcd(cluster) as connection:
        for _ in range(2000):
            connection.request("POST", "/v3/kv/put", json.dumps({"key": base64.b64encode(b"other").decode()}))
            connection.getresponse().read()
    enable_authentication(etcd)
    cluster.stop_nodes()
    cluster.start_nodes()
    assert try_story_creation(cluster)

    cluster.kill_node("etcd-0")
    cluster.wipe_node("etcd-0")
    cluster.restart_node("etcd-0")
    enable_authentication(etcd)
    config = write_config(cluster, tmp_path / "merger.toml")
    assert run_storylog("recover", "--config", config).record["finished"]
    assert try_story_creation(cluster)
    assert len(cluster.replay_events("lab", "--wait=60s")) == 2


def test_node_without_a_user_names_the_settings(cluster):
    enable_authentication(EtcdOperator(cluster))
    assert not try_story_creation(cluster, timeout="1s")
    wait_until(lambda: "set etcd.user and etcd.password_file" in cluster.read_log("coordinator-0"))


def test_etcd_may_be_limited_to_tls_1_2(start_cluster, add_etcd_option):
    if (
        b"--tls-max-version"
        in subprocess.run(["etcd", "--help"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT).stdout
    ):
        add_etcd_option("--tls-max-version=TLS1.2")
    cluster = start_cluster()
    assert try_story_creation(cluster)
    with connect_to_etcd(cluster) as connection:
        connection.connect()
        if connection.sock.version() != "TLSv1.2":
            pytest.skip("this version of etcd cannot be limited to TLS 1.2")


def test_snapshot_of_a_stopped_cluster_is_restored(cluster, tmp_path):
    assert try_story_creation(cluster)
    etcd = EtcdOperator(cluster)
    for node in cluster.list_nodes():
        if node["role"] != "etcd":
            cluster.kill_node(node["name"])
    etcd.run_etcdctl("snapshot", "save", tmp_path / "snapshot.db")
    etcd.restore_snapshot(tmp_path / "snapshot.db")
    cluster.start_nodes()
    assert try_story_creation(cluster)
    assert len(cluster.replay_events("lab", "--wait=60s")) == 2
