"""Tokens, quotas and HTTP clients that share a cluster, under faults and at the limits of memory."""

import contextlib
import os
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import storylog
from fault.fault_cluster import run_fault_cluster
from support.http_client import HttpClient, encode_lines, make_story_url
from support.secure_cluster import SecureCluster
from support.waiting import wait_until

TIMEOUT_SECONDS = 120
METRIC_NAMES = [f"metric{index}" for index in range(32)]
SUMMARY_QUERY = "summary?timeout=2m&wait=2m&group_by=run_id&" + "&".join(f"field={name}" for name in METRIC_NAMES)


def check_coordinator_memory(cluster, max_mebibytes):
    status = Path(f"/proc/{cluster.get_node('coordinator-0')['pid']}/status").read_text()
    peak_mebibytes = int(re.search(r"VmHWM:\s+(\d+)", status)[1]) // 1024
    assert "STORYLOG_TEST_BUILD" in os.environ or peak_mebibytes < max_mebibytes  # Sanitizers add memory.


def append_runs(story, run_count):
    with story.writer(timeout=TIMEOUT_SECONDS) as writer:
        for index in range(run_count):
            writer.append(dict.fromkeys(METRIC_NAMES, 1), run_id=f"run-{index}")


def wait_until_trimmed(run_command, path):
    command = ("replay", path, "--tier=keeper", "--timeout=2m")
    wait_until(lambda: run_command(*command, expected_status=None).exit_status == 1, TIMEOUT_SECONDS)


def is_throttled(story):
    with contextlib.suppress(storylog.OutcomeUnknownError, storylog.UnavailableError):
        try:
            with story.writer(timeout=1) as writer:
                for _ in range(3000):
                    writer.append("x")
        except storylog.OverloadedError as error:
            return "events_per_second" in str(error)
    return False


@pytest.mark.parametrize("new_event", [{"payload": "new"}, {"payload": "x" * 10_000}], ids=["small", "large"])
def test_late_retry_blocks_no_other_http_client_while_the_mergers_are_down(cluster, new_event):
    api, url = HttpClient(cluster), make_story_url("lab", "events?timeout=")
    old_event = {"payload": "launch", "operation_id": "launch"}
    api.send_request(url + "2m", old_event)
    wait_until_trimmed(cluster.run_client_command, "lab/story")
    for node in cluster.list_nodes("merger"):
        cluster.kill_node(node["name"])
    body = encode_lines([old_event])
    with api.open_socket() as connection:
        connection.sendall(f"POST {url}5m HTTP/1.0\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body)
        time.sleep(1)  # The retry arrives first.
        api.send_request(url + "30s", new_event)


def test_abandoned_uploads_release_their_memory(cluster):
    api = HttpClient(cluster)
    body = encode_lines([{"payload": "x" * 100_000}] * 60)
    urls = [make_story_url("lab", "events?timeout=5m", index) for index in range(10)]
    for url in urls:
        api.send_request(url, {"payload": "first"})
    for node in cluster.list_nodes("keeper"):
        cluster.kill_node(node["name"])
    for _ in range(16):
        with contextlib.ExitStack() as stack:
            for url in urls:
                connection = stack.enter_context(api.open_socket())
                connection.sendall(f"POST {url} HTTP/1.0\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body)
            time.sleep(0.2)  # The coordinator submits the events.
    check_coordinator_memory(cluster, 128 + 512)


def test_summaries_of_many_tokens_share_the_memory_for_reads(start_cluster):
    cluster = SecureCluster(start_cluster(is_secure=True))
    with cluster.connect_client(cluster.admin_token) as client:
        for index in range(4):
            append_runs(client.story(f"lab/{index}"), 6000)
    for _ in range(18):
        api = HttpClient(cluster.local, ca_file=cluster.ca_file, token=cluster.create_token("--read", "lab")["token"])
        for index in range(4):
            api.send_request(make_story_url("lab", SUMMARY_QUERY + "&limit=1", index))
    check_coordinator_memory(cluster.local, 128 + 512)


def test_unread_summaries_share_the_memory_for_reads(cluster):
    with storylog.connect(cluster.endpoint) as client:
        append_runs(client.story("lab/story"), 12_000)
    api, url = HttpClient(cluster), make_story_url("lab", SUMMARY_QUERY)
    api.send_request(url)
    with contextlib.ExitStack() as stack:
        assert any(stack.enter_context(api.open_response(url)).status == 429 for _ in range(40))
    wait_until(lambda: api.send_request(url, None, None).status == 200)


def test_repeated_export_advances_under_a_rate_quota(cluster):
    cluster.run_client_command("chronicle", "set-quota", "lab", "--events-per-second=200", "--timeout=2m")
    with storylog.connect(cluster.endpoint) as client:
        wait_until(lambda: is_throttled(client.story("lab/story")), TIMEOUT_SECONDS)
    records = [{"timeUnixNano": str(time.time_ns()), "body": {"intValue": index}} for index in range(1500)]
    body = {"resourceLogs": [{"scopeLogs": [{"logRecords": records}]}]}
    api, headers = HttpClient(cluster), {"Content-Type": "application/json"}
    url = "/v1/logs?story=lab/story&timeout=1s"
    wait_until(lambda: api.send_request(url, body, None, headers=headers).status == 200, TIMEOUT_SECONDS)


def test_every_keeper_has_a_part_of_a_rate_quota_without_coordinators(cluster):
    cluster.run_client_command("chronicle", "set-quota", "lab", "--events-per-second=200", "--timeout=2m")
    with storylog.connect(cluster.endpoint) as client:
        busy_story, *stories = [client.story(f"lab/{index}") for index in range(10)]
        for story in stories:
            story.append("first", timeout=TIMEOUT_SECONDS)
        for _ in range(8):  # The other keepers' demands decay meanwhile.
            wait_until(lambda: is_throttled(busy_story), TIMEOUT_SECONDS)
        cluster.kill_node("coordinator-0")
        with ThreadPoolExecutor(len(stories)) as executor:
            list(executor.map(lambda story: [story.append("next", timeout=30) for _ in range(3)], stories))


def test_token_for_one_chronicle_reads_merged_events_without_etcd(start_cluster):
    cluster = SecureCluster(start_cluster(is_secure=True))
    token = cluster.create_token("--read", "lab", "--write", "lab")["token"]
    with cluster.connect_client(token) as client:
        story = client.story("lab/story")
        story.append("payload", timeout=TIMEOUT_SECONDS)
        wait_until_trimmed(cluster.run_admin_command, story.path)
        for node in cluster.local.list_nodes():
            if node["role"] != "etcd":  # Any request makes it cache the token.
                HttpClient(cluster.local, node["name"], cluster.ca_file, token).send_request("/metrics", None, None)
        cluster.local.kill_node("etcd-0")
        assert len(story.replay(timeout=60).events) == 1


def test_coordinators_stay_ready_after_the_loss_of_the_largest_zone(tmp_path):
    with run_fault_cluster(tmp_path, zones=3, keepers=7, mergers=3, coordinators=3, etcd_members=3) as cluster:
        keepers = cluster.list_nodes("keeper")
        for keeper in keepers[1:3]:
            cluster.run_client_command("node", "remove", keeper["name"], "--timeout=2m")
        cluster.wait_until_healthy()
        for name in cluster.list_zone_nodes(keepers[0]["zone"]):
            cluster.kill_node(name)
        time.sleep(10)  # The survivors count the zone's keepers as unreachable.
        apis = [cluster.create_http_client(node["name"]) for node in cluster.list_nodes("coordinator") if node["pid"]]
        wait_until(lambda: all(api.send_request("/readyz", None, None).status == 200 for api in apis))


@pytest.mark.parametrize("stored_bytes", [400_000, 10**9], ids=["exceeded_quota", "large_quota"])
def test_expired_events_do_not_count_towards_the_stored_bytes(cluster, stored_bytes):
    with storylog.connect(cluster.endpoint) as client:
        admin, story = client.admin(timeout=TIMEOUT_SECONDS), client.story("lab/story")
        client.story("lab/retained").append(os.urandom(100_000), timeout=TIMEOUT_SECONDS)
        story.append(os.urandom(500_000), timeout=TIMEOUT_SECONDS)
        wait_until(lambda: admin.describe_chronicle("lab").stored_bytes >= 600_000, TIMEOUT_SECONDS)
        admin.set_quota("lab", stored_bytes=stored_bytes)
        admin.set_retention(story.path, 1)
        wait_until(lambda: 100_000 <= admin.describe_chronicle("lab").stored_bytes < 101_000, TIMEOUT_SECONDS)


def test_late_retry_blocks_no_other_thread_of_a_story_while_the_mergers_are_down(cluster):
    with storylog.connect(cluster.endpoint) as client, ThreadPoolExecutor() as executor:
        story = client.story("lab/story")
        story.append("launch", operation_id="launch", timeout=TIMEOUT_SECONDS)
        wait_until_trimmed(cluster.run_client_command, story.path)
        for node in cluster.list_nodes("merger"):
            cluster.kill_node(node["name"])
        executor.submit(story.append, "launch", operation_id="launch", timeout=12)
        time.sleep(1)  # The retry is sent first.
        assert executor.submit(story.append, "new", timeout=8).exception() is None
