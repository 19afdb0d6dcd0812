"""A restore whose segments are newer than its metadata, or whose command is repeated with other options."""

import base64
import contextlib
import http.client
import json
import shutil
import ssl
import subprocess

import pytest

import storylog
from support.cli import STORYLOG_BINARY
from support.recovery import (
    SETTINGS,
    append_events,
    copy_objects,
    kill_all_nodes,
    replay_archive,
    restore_archive,
    wait_until_chronicle_archived,
)
from support.secure_cluster import SecureCluster
from support.waiting import wait_until


def test_segments_that_are_newer_than_the_metadata_repeat_no_operation_id(start_cluster, tmp_path):
    cluster = start_cluster(settings=SETTINGS | {"tiers.archive_grace": "2s", "tiers.collect_interval": "1h"})
    archive, backup = cluster.directory / "archive", tmp_path / "backup"
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        for path in ("c/reused", "c/extended"):
            client.admin().create_story(path, retention=15)
        client.admin().create_story("marker/s", retention=1)
        wait_until(lambda: replay_archive(archive, "marker/s", "--start=0").record.get("error") == "EXPIRED")
        copy_objects(archive / "metadata", backup / "metadata")
        cluster.run_client_command("story", "set-retention", "c/extended", "1h")
        expected_times = {"c/extended": [append_events(client, "c/extended", 1)[0][0]]}

        def append_reused_id(payload):
            return client.story("c/reused").append(payload, operation_id="id", timeout=60).timestamp

        first_time = append_reused_id("first")
        wait_until_chronicle_archived(cluster, "c", first_time + 1)
        copy_objects(archive / "packs", backup / "packs")
        wait_until(lambda: client.admin().describe_story("c/reused").retained_from > first_time)
        expected_times["c/reused"] = [append_reused_id("second")]
        expected_times["c/extended"].append(append_events(client, "c/extended", 1)[0][0])
        end = expected_times["c/extended"][-1] + 1
        wait_until_chronicle_archived(cluster, "c", end)
    kill_all_nodes(cluster)
    shutil.copytree(archive, backup, ignore=shutil.ignore_patterns("metadata"), dirs_exist_ok=True)

    for path, times in expected_times.items():
        assert len(replay_archive(backup, path, f"--end={end}", expected_status=0).records[:-1]) == len(times)
    restore_archive(cluster, backup)
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        for path, times in expected_times.items():
            result = client.story(path).replay(skip_lost=True, wait=60)
            assert [event.timestamp for event in result.events] == times


@pytest.mark.parametrize(
    ("recorded_retention", "has_metadata_gap"),
    [
        pytest.param(15, True, id="metadata_gap"),
        pytest.param(None, False, id="first_retention"),
        pytest.param(3600, False, id="shortened_retention"),
    ],
)
def test_restore_with_outdated_metadata_repeats_no_operation_id(
    start_cluster, tmp_path, recorded_retention, has_metadata_gap
):
    cluster = start_cluster(settings=SETTINGS | {"tiers.archive_grace": "2s", "tiers.collect_interval": "1h"})
    archive, backup = cluster.directory / "archive", tmp_path / "backup"
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        client.admin().create_story("c/s", retention=recorded_retention)
        # Its expiry shows that the archived metadata is current as of a time after the creation of c/s.
        client.admin().create_story("marker/s", retention=5)
        wait_until(lambda: replay_archive(archive, "marker/s", "--start=0").record.get("error") == "EXPIRED")
        copy_objects(archive / "metadata", backup / "metadata")
        cluster.run_client_command("story", "set-retention", "c/s", "15s")

        def append_reused_id(payload):
            return client.story("c/s").append(payload, operation_id="id", timeout=60).timestamp

        first_time = append_reused_id("first")
        wait_until_chronicle_archived(cluster, "c", first_time + 1)
        copy_objects(archive / "packs", backup / "packs")
        wait_until(lambda: client.admin().describe_story("c/s").retained_from > first_time)
        second_time = append_reused_id("second")
        wait_until_chronicle_archived(cluster, "c", second_time + 1)
    kill_all_nodes(cluster)
    shutil.copytree(archive, backup, ignore=shutil.ignore_patterns("metadata"), dirs_exist_ok=True)
    if has_metadata_gap:
        newest_object = max((archive / "metadata").glob("*-" + "[0-9a-f]" * 16))
        (backup / "metadata" / newest_object.name).write_bytes(b"damaged")

    restore_archive(cluster, backup)
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        if has_metadata_gap:
            assert client.admin().describe_story("c/s").summary.retention is None
        result = client.story("c/s").replay(skip_lost=True, wait=60)
        assert [event.timestamp for event in result.events] == [second_time]


def is_recovery_sealed(secure_cluster):
    context = ssl.create_default_context(cafile=secure_cluster.ca_file)
    context.load_cert_chain(secure_cluster.certificate_file, secure_cluster.key_file)
    connection = http.client.HTTPSConnection(secure_cluster.addresses["etcd-0"], context=context, timeout=60)
    key = base64.b64encode(b"/storylog/recovery/seal").decode()
    with contextlib.closing(connection), contextlib.suppress(OSError):
        connection.request("POST", "/v3/kv/range", json.dumps({"key": key}))
        return b'"kvs"' in connection.getresponse().read()
    return False


@pytest.mark.parametrize("keeps_tokens", [False, True])
def test_repeated_recovery_decides_whether_tokens_are_kept(start_cluster, keeps_tokens):
    cluster = start_cluster(settings=SETTINGS | {"tiers.archive_grace": "2s"}, is_secure=True)
    secure_cluster = SecureCluster(cluster)
    token = secure_cluster.create_token("--cluster-admin")["token"]
    with secure_cluster.connect_client(token) as client:
        client.admin().create_story("c/s", retention=1)
    archive = cluster.directory / "archive"
    wait_until(lambda: replay_archive(archive, "c/s", "--start=0").record.get("error") == "EXPIRED")
    kill_all_nodes(cluster)
    for node in cluster.list_nodes():
        cluster.wipe_node(node["name"])

    # The sealed recovery cannot write its marker below a dangling link.
    (archive / "superseded").symlink_to("missing/directory")
    command = [STORYLOG_BINARY, "local", "recover", "--directory", cluster.directory]
    process = subprocess.Popen(command + ["--keep-tokens"] * (not keeps_tokens))
    try:
        wait_until(lambda: is_recovery_sealed(secure_cluster))
    finally:
        process.kill()
        process.wait()
    for node in cluster.list_nodes("merger"):
        if node["pid"]:
            cluster.kill_node(node["name"])
    assert is_recovery_sealed(secure_cluster)
    (archive / "superseded").unlink()
    cluster.run_local_command("recover", *["--keep-tokens"] * keeps_tokens)
    cluster.start_nodes()
    secure_cluster.run_command(token, "append", "c/s", "payload", expected_status=0 if keeps_tokens else 1)

    # A call without the flag cannot revoke the tokens after the recovery, so it must not report success.
    result = cluster.run_local_command("recover", expected_status=None)
    assert (result.exit_status != 0) == keeps_tokens
    assert (b"already finished with --keep-tokens" in result.stdout + result.stderr) == keeps_tokens
    cluster.run_local_command("recover", "--keep-tokens")
