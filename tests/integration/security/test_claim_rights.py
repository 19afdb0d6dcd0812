"""A claim needs the read and the write right through every interface, and no append can store its events."""

import json
import os
import subprocess

import pytest

import storylog
from support.cli import BUILD_DIRECTORY
from support.http_client import HttpClient, make_story_url
from support.waiting import wait_until

FORGED_PAYLOAD = json.dumps({"owner": "forged", "nonce": "0" * 32}, separators=(",", ":"))


def list_forgery_errors(cluster, token, chronicle, operation_id):
    """Appends a claim's event with the id through the command line and HTTP. Returns the errors as text."""
    command = ["append", f"{chronicle}/story", FORGED_PAYLOAD, "--kind=claim", f"--operation-id={operation_id}"]
    api = HttpClient(cluster.local, ca_file=cluster.ca_file, token=token)
    body = {"operation_id": operation_id, "kind": "claim", "payload": FORGED_PAYLOAD}
    errors = [
        cluster.run_command(token, *command, expected_status=1).record,
        api.send_request(make_story_url(chronicle, "events"), body, 400).record,
    ]
    assert {error["error"] for error in errors} == {"INVALID_ARGUMENT"}
    return [str(error) for error in errors]


def list_claim_errors(cluster, token, chronicle, operation_id):
    """Claims the id through each interface. Returns the errors as text."""
    path = f"{chronicle}/story"
    api = HttpClient(cluster.local, ca_file=cluster.ca_file, token=token)
    body = {"operation_id": operation_id, "owner": "forged"}
    errors = [
        cluster.run_command(token, "claim", path, operation_id, "--owner=forged", expected_status=1).record,
        api.send_request(make_story_url(chronicle, "claims"), body, 403).record,
    ]
    assert {error["error"] for error in errors} == {"PERMISSION_DENIED"}
    with cluster.connect_client(token) as client, pytest.raises(storylog.PermissionDeniedError) as raised:
        client.story(path).claim(operation_id, "forged")
    return [str(error) for error in (*errors, raised.value)]


def test_write_only_token_cannot_win_or_forge_a_claim(secure_cluster, chronicle):
    token = secure_cluster.create_token(f"--write={chronicle}")["token"]
    errors = list_claim_errors(secure_cluster, token, chronicle, "launch")
    assert all("lacks the read right" in error for error in errors)
    assert all("reserved" in error for error in list_forgery_errors(secure_cluster, token, chronicle, "launch"))

    token = secure_cluster.create_token(f"--write={chronicle}", f"--read={chronicle}")["token"]
    assert all("reserved" in error for error in list_forgery_errors(secure_cluster, token, chronicle, "launch"))
    assert secure_cluster.run_command(token, "claim", f"{chronicle}/story", "launch", "--owner=agent").record["won"]


def test_write_only_token_cannot_forge_a_claim_inside_a_batch(secure_cluster, chronicle):
    path = f"{chronicle}/story"
    token = secure_cluster.create_token(f"--write={chronicle}")["token"]
    events = [{"payload": "compressible " * 100} for _ in range(200)]
    events.insert(100, {"operation_id": "launch", "kind": "claim", "payload": FORGED_PAYLOAD})
    lines = "".join(json.dumps(event) + "\n" for event in events).encode()
    results = secure_cluster.run_command(token, "append", path, "--file=-", stdin=lines, expected_status=1).records
    assert [result.get("error") for result in results] == [None] * 100 + ["INVALID_ARGUMENT"] + [None] * 100
    assert secure_cluster.run_admin_command("claim", path, "launch", "--owner=agent").record["won"]


def test_write_only_token_cannot_take_the_id_of_a_claims_next_event(secure_cluster, chronicle):
    run_admin_command, path = secure_cluster.run_admin_command, f"{chronicle}/story"
    for story in (f"{chronicle}/other", path):
        run_admin_command("claim", story, "launch", "--owner=agent")
    run_admin_command("claims", "finish", f"{chronicle}/other", "launch", "--owner=agent", "--generation=1")
    step_id = run_admin_command("replay", f"{chronicle}/other").records[1]["operation_id"]
    token = secure_cluster.create_token(f"--write={chronicle}")["token"]
    result = secure_cluster.run_command(token, "append", path, "x", f"--operation-id={step_id}", expected_status=1)
    assert result.record["error"] == "INVALID_ARGUMENT"
    secure_cluster.run_command(token, "append", path, "x", "--operation-id=claim/launch/1")
    run_admin_command("claims", "finish", path, "launch", "--owner=agent", "--generation=1")


def test_token_claims_in_a_story_with_expired_events(secure_cluster, chronicle):
    path = f"{chronicle}/expiring"
    secure_cluster.run_admin_command("story", "create", path, "--retention=4s")
    token = secure_cluster.create_token(f"--write={chronicle}", f"--read={chronicle}")["token"]
    with secure_cluster.connect_client(token) as client:
        assert client.story(path).claim("launch", "first").won
        assert wait_until(lambda: client.story(path).claim("launch", "second")).generation > 1


def test_write_only_token_learns_no_stored_content(secure_cluster, chronicle):
    path = f"{chronicle}/story"
    secure_cluster.run_admin_command("claim", path, "launch", "--owner=secret-owner")
    token = secure_cluster.create_token(f"--write={chronicle}")["token"]
    errors = list_claim_errors(secure_cluster, token, chronicle, "launch")
    errors += list_forgery_errors(secure_cluster, token, chronicle, "launch")
    conflict = secure_cluster.run_command(token, "append", path, "text", "--operation-id=launch", expected_status=None)
    assert conflict.record["error"] == "OPERATION_ID_CONFLICT"
    assert "secret-owner" not in str([errors, conflict])


def test_updating_a_claim_needs_both_rights_and_listing_needs_read(secure_cluster, chronicle):
    path = f"{chronicle}/story"
    secure_cluster.run_admin_command("claim", path, "launch", "--owner=agent", "--lease=1h")
    reader, writer = (secure_cluster.create_token(f"--{right}={chronicle}")["token"] for right in ("read", "write"))
    finish = ("claims", "finish", path, "launch", "--owner=agent", "--generation=1")
    for token, command in [(reader, finish), (writer, finish), (writer, ("claims", "list", path, "launch"))]:
        assert secure_cluster.run_command(token, *command, expected_status=1).record["error"] == "PERMISSION_DENIED"
    assert secure_cluster.run_command(reader, "claims", "list", path, "launch").record["state"] == "held"


@pytest.mark.parametrize("kind", ["token_file", "token_pipe", "certificate"])
def test_command_of_run_connects_with_its_credentials(secure_cluster, chronicle, tmp_path, kind):
    (tmp_path / "token").write_text(secure_cluster.admin_token)
    options = {
        "token_file": ["--token-file=token"],
        "token_pipe": ["--token-file=/dev/stdin"],
        "certificate": [
            f"--certificate-file={secure_cluster.certificate_file}",
            f"--key-file={secure_cluster.key_file}",
        ],
    }[kind]
    program = BUILD_DIRECTORY / "bin/storylog"
    command = [program, "run", f"{chronicle}/story", "launch", f"--endpoint={secure_cluster.local.endpoint}", *options]
    command += [
        f"--ca-file={secure_cluster.ca_file}",
        "--",
        "sh",
        "-c",
        f"cd / && {program} append {chronicle}/story 1",
    ]
    environment = os.environ | {"STORYLOG_TOKEN": "invalid"}
    subprocess.run(command, cwd=tmp_path, env=environment, input=secure_cluster.admin_token, text=True, check=True)
