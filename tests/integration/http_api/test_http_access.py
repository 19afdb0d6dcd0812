import concurrent.futures
import contextlib
import http.client
import json
import os
import re
import time
from pathlib import Path

import pytest

from support.cluster import run_cluster
from support.http_client import HttpClient, encode_lines, make_story_url, parse_server_sent_events
from support.secure_cluster import SecureCluster
from support.waiting import wait_until

EVENT = {"payload": "text"}


@pytest.fixture(scope="module")
def secure_cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("secure_http"), is_secure=True) as cluster:
        yield SecureCluster(cluster)


def create_client(cluster, token, node_name="coordinator-0"):
    return HttpClient(cluster.local, node_name, cluster.ca_file, token)


@pytest.mark.parametrize(
    "headers",
    [
        {"Origin": "https://site.example"},
        {"Origin": "http://127.0.0.1:1"},
        {"Origin": "null"},
        {"Sec-Fetch-Site": "cross-site"},
        {"Sec-Fetch-Site": "same-site"},
        {"Host": "site.example:7401", "Origin": "http://site.example:7401", "Sec-Fetch-Site": "same-origin"},
        {"Host": "127.0.0.1.site.example"},
    ],
)
def test_request_of_another_site_is_refused(api, headers):
    url = make_story_url("http-other-site")
    api.send_request(url, EVENT, 403, headers=headers)
    for path in (url, "/v1/status", "/metrics"):
        api.send_request(path, expected_status=403, headers=headers)
    api.send_request(url, expected_status=404)


@pytest.mark.parametrize("host", ["localhost:7401", "LOCALHOST", "[::1]:7401", "[::1]"])
def test_local_host_names_are_accepted(api, host):
    api.send_request("/v1/chronicles", headers={"Host": host})


def test_token_has_exactly_its_rights(secure_cluster):
    reader, writer = (
        create_client(secure_cluster, secure_cluster.create_token(option, "granted")["token"])
        for option in ("--read", "--write")
    )
    granted_url, other_url = make_story_url("granted"), make_story_url("other")
    create_client(secure_cluster, secure_cluster.admin_token).send_request(other_url, EVENT)

    writer.send_request(granted_url, EVENT)
    writer.send_request(other_url, EVENT, 403)
    writer.send_request(granted_url, expected_status=403)
    assert len(reader.send_request(granted_url).records) == 2
    reader.send_request(granted_url, EVENT, 403)
    for path in (other_url, "/v1/status", "/metrics"):
        reader.send_request(path, expected_status=403)
    assert [item["chronicle"] for item in reader.send_request("/v1/chronicles").record["items"]] == ["granted"]


@pytest.mark.parametrize("token", [None, "malformed", "slt_" + "0" * 64])
def test_only_health_checks_work_without_a_valid_token(secure_cluster, token):
    coordinator, keeper = create_client(secure_cluster, token), create_client(secure_cluster, token, "keeper-0")
    assert coordinator.url == secure_cluster.local.run_local_command("status").record["http_endpoint"]
    assert coordinator.send_request(make_story_url("granted"), EVENT, 401).headers["WWW-Authenticate"] == "Bearer"
    coordinator.send_request(make_story_url("granted"), expected_status=401)
    for node in (coordinator, keeper):
        node.send_request("/metrics", expected_status=401)
        node.send_request("/readyz")


def test_cluster_wide_right_allows_metrics(secure_cluster):
    keeper = create_client(secure_cluster, secure_cluster.admin_token, "keeper-0")
    assert b"storylog_keeper_wal_bytes" in keeper.send_request("/metrics").body


def test_revocation_ends_a_follow(secure_cluster):
    token = secure_cluster.create_token("--admin", "revoked")
    client = create_client(secure_cluster, token["token"])
    client.send_request(make_story_url("revoked"), EVENT)
    with client.open_response(make_story_url("revoked", "follow")) as stream:
        secure_cluster.run_admin_command("token", "revoke", token["id"])
        error = next(message for message in parse_server_sent_events(stream) if message["event"] == "error")
    assert error["data"]["error"] == "UNAUTHENTICATED"
    assert token["token"] not in secure_cluster.local.read_log("coordinator-0")


@pytest.mark.parametrize("resource", ["events?latest=true", "summary?group_by=run_id"])
def test_revocation_ends_a_response_whose_content_was_already_fetched(secure_cluster, resource):
    chronicle = f"fetched-{resource.partition('?')[0]}"
    token = secure_cluster.create_token("--admin", chronicle)
    client = create_client(secure_cluster, token["token"])
    events = ({"run_id": f"{index:0128}", "payload": "x" * 100} for index in range(100_000))
    client.send_request(make_story_url(chronicle) + "?timeout=2m", encode_lines(events))
    with client.open_response(make_story_url(chronicle, resource) + "&timeout=2m") as stream:
        assert stream.status == 200
        secure_cluster.run_admin_command("token", "revoke", token["id"])
        wait_until(lambda: client.send_request("/v1/chronicles", expected_status=None).status == 401)
        body = b""
        with contextlib.suppress(http.client.IncompleteRead):
            while chunk := stream.read1(65536):  # The whole response would take over ten seconds.
                body += chunk
                time.sleep(len(chunk) / 2e6)
    assert json.loads(body.splitlines()[-1]).get("error") == "UNAUTHENTICATED"


@pytest.mark.parametrize("resource", ["events", "claims"])
def test_token_is_verified_before_the_body_is_read(secure_cluster, resource):
    reader, revoked = (secure_cluster.create_token(option, "upload") for option in ("--read", "--admin"))
    secure_cluster.run_admin_command("token", "revoke", revoked["id"])
    for token, expected_status in ((reader["token"], 403), (revoked["token"], 401), ("slt_" + "0" * 64, 401)):
        client = create_client(secure_cluster, token)
        client.send_request(
            make_story_url("upload", resource), b"{", expected_status, headers={"Content-Length": "999"}
        )


@pytest.mark.parametrize("path", [make_story_url("empty-range"), "/v1/chronicles/empty-range/events"])
def test_replay_of_an_empty_range_needs_the_read_right(secure_cluster, path):
    url = f"{path}?start=0&end=2020-01-01T00:00:00Z"
    token = secure_cluster.create_token("--read", "empty-range")
    reader = create_client(secure_cluster, token["token"])
    writer = create_client(secure_cluster, secure_cluster.create_token("--write", "empty-range")["token"])
    writer.send_request(make_story_url("empty-range"), EVENT)

    reader.send_request(url)
    writer.send_request(url, expected_status=403)
    secure_cluster.run_admin_command("token", "revoke", token["id"])
    wait_until(lambda: reader.send_request(url, expected_status=None).status == 401)


def test_tokens_share_one_cache_of_claims_payloads_but_not_its_entries(start_cluster):
    cluster = SecureCluster(start_cluster(is_secure=True))
    url = make_story_url("lab", "claims")
    admin = create_client(cluster, cluster.admin_token)
    for index in range(100):
        admin.send_request(url, {"operation_id": str(index), "owner": "a", "payload": "x" * 120_000})

    def list_claims():
        reader = create_client(cluster, cluster.create_token("--read", "lab")["token"])
        assert all(len(item["payload"]) == 120_000 for item in reader.send_request(url).record["items"])
        status = Path(f"/proc/{cluster.local.get_node('coordinator-0')['pid']}/status").read_text()
        return int(re.search(r"VmRSS:\s+(\d+)", status)[1]) // 1024

    resident_mebibytes = [list_claims() for _ in range(40)]
    # A cache for each token would add 340 MiB. Sanitizers add memory.
    assert "STORYLOG_TEST_BUILD" in os.environ or resident_mebibytes[-1] - resident_mebibytes[9] < 170
    writer = create_client(cluster, cluster.create_token("--write", "lab")["token"])
    response = writer.send_request(url, {"operation_id": "99", "owner": "b"}, expected_status=None)
    assert b"xxx" not in response.body


def test_many_tokens_in_turn_reuse_their_connections(start_cluster):
    cluster = SecureCluster(start_cluster(is_secure=True))
    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        tokens = executor.map(lambda _: cluster.create_token("--write", "lab")["token"], range(300))
    clients = [create_client(cluster, token) for token in tokens]
    descriptor_directory = Path(f"/proc/{cluster.local.get_node('coordinator-0')['pid']}/fd")

    def append_and_list_files():
        for client in clients:
            client.send_request(make_story_url("lab", "events?timeout=60s"), EVENT)
        files = set()
        for descriptor in descriptor_directory.iterdir():
            with contextlib.suppress(FileNotFoundError):
                files.add(descriptor.readlink())
        return files

    append_and_list_files()  # The sessions learn the addresses of the nodes.
    first_files = append_and_list_files()
    assert len(append_and_list_files() - first_files) < len(clients) / 2
