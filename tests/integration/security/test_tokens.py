import asyncio
import os

import pytest

import storylog
import storylog.aio
from support.secure_cluster import SecureCluster
from support.waiting import wait_until


def is_unauthenticated(operation):
    try:
        operation()
    except storylog.UnauthenticatedError as error:
        assert "was revoked" in str(error)
        return True
    return False


def list_payloads(cluster, path):
    return [record["payload"] for record in cluster.run_admin_command("replay", path).records[:-1]]


@pytest.mark.parametrize(
    ("token", "expected_message"),
    [("", "requires a token"), ("password", "malformed"), ("slt_" + "0" * 64, "has no token with id")],
)
def test_invalid_token_is_unauthenticated(secure_cluster, token, expected_message):
    error = secure_cluster.run_command(token, "status", expected_status=1).record
    assert error["error"] == "UNAUTHENTICATED" and expected_message in error["message"]


def test_node_certificate_creates_a_token_for_a_token_file(secure_cluster, tmp_path):
    options = ["--certificate-file", secure_cluster.certificate_file, "--key-file", secure_cluster.key_file]
    result = secure_cluster.run_command("", "token", "create", "first", "--cluster-admin", "--token-only", *options)
    token_file = tmp_path / "token"
    token_file.write_bytes(b"\xef\xbb\xbf" + result.stdout.replace(b"\n", b"\r\n"))
    listing = secure_cluster.run_command("", "token", "list", "--token-file", token_file)
    assert [token["rights"] for token in listing.records if token["name"] == "first"] == [["cluster-admin"]]
    assert b"slt_" not in listing.stdout


def test_asyncio_client_transfers_a_large_payload(secure_cluster, chronicle):
    payload = os.urandom(1 << 20)
    files = {"ca_file": secure_cluster.ca_file, "token_file": secure_cluster.local.directory / "admin.token"}

    async def append_and_replay():
        async with storylog.aio.connect(secure_cluster.local.endpoint, **files) as client:
            await client.story(f"{chronicle}/story").append(payload)
            return await client.chronicle(chronicle).replay()

    assert asyncio.run(append_and_replay()).events[-1].payload == payload


def test_denied_append_names_the_right_and_adds_nothing(secure_cluster, chronicle):
    with secure_cluster.connect_client(secure_cluster.create_token(f"--read={chronicle}")["token"]) as client:
        story = client.story(f"{chronicle}/story")
        story.replay()  # Caches the layout, so that the append reaches the keeper.
        with pytest.raises(storylog.PermissionDeniedError, match=f'lacks the write right for chronicle "{chronicle}"'):
            story.append("denied")
    assert list_payloads(secure_cluster, f"{chronicle}/story") == ["first"]


def test_revocation_reaches_open_connections(secure_cluster, chronicle):
    path = f"{chronicle}/story"
    token = secure_cluster.create_token(f"--read={chronicle}", f"--write={chronicle}")
    with secure_cluster.connect_client(token["token"]) as client:
        story = client.story(path)
        acknowledgements = [story.append("accepted")]
        follower = iter(story.follow(progress=True))
        next(follower)
        assert secure_cluster.run_admin_command("token", "revoke", token["id"]).record["revoked_at"]
        wait_until(lambda: is_unauthenticated(lambda: acknowledgements.append(story.append("accepted"))))
        wait_until(lambda: is_unauthenticated(lambda: next(follower)))
    wait_until(lambda: is_unauthenticated(lambda: secure_cluster.connect_client(token["token"]).close()))
    assert list_payloads(secure_cluster, path).count("accepted") == len(acknowledgements)


def test_connected_client_survives_a_failover_without_coordinators(start_cluster):
    cluster = SecureCluster(start_cluster(is_secure=True))
    with cluster.connect_client(cluster.create_token("--read=lab", "--write=lab")["token"]) as client:
        story = client.story("lab/story")
        story.append(b"before")
        leader = cluster.run_admin_command("story", "describe", "lab/story").record["shards"][0]["leader"]
        cluster.local.kill_node("coordinator-0")
        cluster.local.kill_node(leader)
        story.append(b"after", timeout=60)
        assert [event.payload for event in story.replay().events] == [b"before", b"after"]


def test_verified_token_works_without_etcd(start_cluster):
    cluster = SecureCluster(start_cluster(is_secure=True))
    cluster.run_admin_command("append", "lab/story", "before")
    cluster.local.kill_node("etcd-0")
    assert cluster.run_admin_command("status").record["story_count"] == 1
    assert cluster.run_admin_command("replay", "lab/story").records[0]["payload"] == "before"
    error = cluster.run_command("slt_" + "0" * 64, "status", "--timeout=1s", expected_status=1).record
    assert error["error"] == "UNAVAILABLE"


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (["create", "name"], "has 0 rights"),
        (["create", "name", "--read=chronicle/story"], "chronicle name"),
        (["revoke", "0" * 16], "no token has the id"),
        (["revoke", "name"], "16 hexadecimal digits"),
    ],
)
def test_bad_token_command_names_the_cause(secure_cluster, arguments, expected_message):
    assert (
        expected_message in secure_cluster.run_admin_command("token", *arguments, expected_status=1).record["message"]
    )


def test_plaintext_cluster_creates_no_token(shared_cluster):
    result = shared_cluster.run_client_command("token", "create", "name", "--cluster-admin", expected_status=1)
    assert "does not use TLS" in result.record["message"]


def test_benchmark_runs_with_a_token(secure_cluster, chronicle):
    token = secure_cluster.create_token("--cluster-read", f"--write={chronicle}")["token"]
    options = [f"--chronicle={chronicle}", "--rate=500", "--duration=1s", "--writers=4", "--stories=2"]
    summary = secure_cluster.run_command(token, "bench", *options).records[-1]
    assert summary["violation_count"] == 0 and summary["events_checked_by_digest"] > 0


def test_a_denied_writer_lets_another_sender_have_the_leftovers(secure_cluster, chronicle, tmp_path):
    token = secure_cluster.create_token(f"--read={chronicle}")["token"]
    path = f"{chronicle}/spooled"
    secure_cluster.run_command(token, "append", path, "first", "--spool-directory", tmp_path, expected_status=1)
    with secure_cluster.connect_client(token) as client:
        writer = client.story(path).writer(spool_directory=tmp_path)
        with pytest.raises(storylog.PermissionDeniedError):
            wait_until(writer.flush)
        secure_cluster.run_admin_command("spool", "flush", "--directory", tmp_path, "--timeout", "60s")
    assert list_payloads(secure_cluster, path) == ["first"]


def test_a_spool_keeps_denied_events_and_no_token(secure_cluster, chronicle, tmp_path):
    token = secure_cluster.create_token(f"--read={chronicle}")["token"]
    arguments = ("append", f"{chronicle}/spooled", "payload", "--spool-directory", tmp_path)
    assert secure_cluster.run_command(token, *arguments, expected_status=1).records[-1]["error"] == "PERMISSION_DENIED"
    assert {b"slt_" in path.read_bytes() for path in tmp_path.iterdir()} == {False}
    arguments = ("spool", "flush", "--directory", tmp_path)
    assert secure_cluster.run_command(token, *arguments, expected_status=1).records[0]["error"] == "PERMISSION_DENIED"
    secure_cluster.run_admin_command(*arguments)
    assert list_payloads(secure_cluster, f"{chronicle}/spooled") == ["payload"]
