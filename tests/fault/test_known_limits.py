"""Expected failures for the limits and long faults that docs/known-issues.md lists."""

import contextlib
import os
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import storylog
from fault.fault_cluster import run_fault_cluster
from support.http_client import HttpClient, make_story_url
from support.secure_cluster import SecureCluster
from support.waiting import wait_until

TIMEOUT_SECONDS = 120
METRIC_NAMES = [f"metric{index}" for index in range(32)]


def expect_failure(journal_name, depends_on_timing=False):
    reason = f"journal/bugs/{journal_name}.md"
    return pytest.mark.xfail(reason=reason, raises=AssertionError, strict=not depends_on_timing)


def read_peak_mebibytes(cluster, role):
    statuses = [Path(f"/proc/{node['pid']}/status").read_text() for node in cluster.list_nodes(role)]
    return max(int(re.search(r"VmHWM:\s+(\d+)", status)[1]) // 1024 for status in statuses)


def read_cpu_ticks(cluster, role):
    statistics = [Path(f"/proc/{node['pid']}/stat").read_text().split() for node in cluster.list_nodes(role)]
    return sum(int(fields[13]) + int(fields[14]) for fields in statistics)


def append_runs(story, run_count, payload):
    with story.writer(timeout=TIMEOUT_SECONDS) as writer:
        for index in range(run_count):
            writer.append(payload, run_id=f"run-{index}")


def list_errors(*calls):
    """Runs the calls concurrently, and returns their errors."""
    with ThreadPoolExecutor(len(calls)) as executor:
        futures = [executor.submit(call) for call in calls]
    return [future.exception() for future in futures if future.exception()]


def wait_until_trimmed(cluster, path):
    command = ("replay", path, "--tier=keeper", "--timeout=2m")
    wait_until(lambda: cluster.run_client_command(*command, expected_status=None).exit_status == 1, TIMEOUT_SECONDS)


@expect_failure("reads-exhaust-mergers", depends_on_timing=True)
def test_summary_with_too_many_groups_stays_near_its_memory_limit(cluster):
    with storylog.connect(cluster.endpoint) as client:
        story = client.story("lab/story")
        append_runs(story, 300_000, dict.fromkeys(METRIC_NAMES, 1))
        wait_until_trimmed(cluster, story.path)
        list_errors(lambda: story.summarize(fields=METRIC_NAMES, group_by=["run_id"], timeout=TIMEOUT_SECONDS))
    assert read_peak_mebibytes(cluster, "merger") < 3 * 256


@expect_failure("reads-exhaust-mergers", depends_on_timing=True)
def test_replay_of_many_runs_costs_no_more_than_one_of_the_whole_story(cluster):
    def measure_cpu_ticks(*options):
        start_ticks = read_cpu_ticks(cluster, "merger")
        cluster.run_client_command("replay", "lab/story", "--timeout=2m", *options)
        return read_cpu_ticks(cluster, "merger") - start_ticks

    with storylog.connect(cluster.endpoint) as client:
        append_runs(client.story("lab/story"), 300_000, "1")
    wait_until_trimmed(cluster, "lab/story")
    assert measure_cpu_ticks(*(f"--run-id=run-{290 * index}" for index in range(1024))) <= 2 * measure_cpu_ticks()


@expect_failure("http-exhausts-coordinators")
def test_summaries_of_many_tokens_share_the_memory_for_reads(start_cluster):
    cluster = SecureCluster(start_cluster(is_secure=True))
    with cluster.connect_client(cluster.admin_token) as client:
        for index in range(4):
            append_runs(client.story(f"lab/{index}"), 6000, dict.fromkeys(METRIC_NAMES, 1))
    query = "summary?timeout=2m&wait=2m&group_by=run_id&limit=1&" + "&".join(f"field={name}" for name in METRIC_NAMES)
    for _ in range(18):
        api = HttpClient(cluster.local, ca_file=cluster.ca_file, token=cluster.create_token("--read", "lab")["token"])
        for index in range(4):
            api.send_request(make_story_url("lab", query, index))
    assert read_peak_mebibytes(cluster.local, "coordinator") < 128 + 512


@expect_failure("resharding-exhausts-indexes", depends_on_timing=True)
def test_resharding_of_open_stories_refuses_no_other_chronicle(start_cluster):
    cluster = start_cluster(settings={"keeper.memory_bytes": "128MiB"})
    paths = ["large/first", "large/second"]
    with storylog.connect(cluster.endpoint) as client:
        for path in paths:
            cluster.run_client_command("story", "create", path, "--acceptance-window=1h", "--timeout=2m")
            cluster.run_client_command("story", "reshard", path, "--shards=1", "--timeout=2m")
            with contextlib.suppress(storylog.StorylogError), client.story(path).writer(timeout=3) as writer:
                for index in range(2_000_000):
                    writer.append(b"x", operation_id=f"id-{index}")
                    if index % 5000 == 0:
                        writer.flush()
        for shard_count in (3, 1, 2, 7, 3, 16, 1):
            for path in paths:
                arguments = ("story", "reshard", path, f"--shards={shard_count}", "--timeout=4s")
                cluster.run_client_command(*arguments, expected_status=None)
        assert list_errors(lambda: client.story("other/story").append("payload", timeout=10)) == []


@expect_failure("rate-quotas-starve-calls", depends_on_timing=True)
def test_repeated_export_advances_under_a_rate_quota(cluster):
    cluster.run_client_command("append", "lab/story", "first", "--timeout=2m")
    cluster.run_client_command("chronicle", "set-quota", "lab", "--events-per-second=200", "--timeout=2m")
    time.sleep(2)  # The keepers get their shares.
    records = [{"timeUnixNano": str(time.time_ns()), "body": {"intValue": index}} for index in range(1500)]
    body = {"resourceLogs": [{"scopeLogs": [{"logRecords": records}]}]}
    api, headers = HttpClient(cluster), {"Content-Type": "application/json"}
    url = "/v1/logs?story=lab/story&timeout=1s"
    wait_until(lambda: api.send_request(url, body, None, headers=headers).status == 200, 20)


@expect_failure("chronicle-token-reads-need-etcd")
def test_token_for_one_chronicle_reads_merged_events_without_etcd(start_cluster):
    cluster = SecureCluster(start_cluster(is_secure=True))
    token = cluster.create_token("--read", "lab", "--write", "lab")["token"]
    with cluster.connect_client(token) as client:
        story = client.story("lab/story")
        story.append("payload", timeout=TIMEOUT_SECONDS)
        wait_until(
            lambda: cluster.run_admin_command("replay", story.path, "--tier=keeper", expected_status=None).exit_status
        )
        for node in cluster.local.list_nodes():
            if node["role"] != "etcd":  # Any request makes it cache the token.
                HttpClient(cluster.local, node["name"], cluster.ca_file, token).send_request("/metrics", None, None)
        cluster.local.kill_node("etcd-0")
        assert list_errors(lambda: story.replay(timeout=10)) == []


@expect_failure("zone-faults-fail-calls", depends_on_timing=True)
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
        wait_until(lambda: any(api.send_request("/readyz", None, None).status == 200 for api in apis), 10)


@expect_failure("shared-writers-block-other-clients", depends_on_timing=True)
def test_late_retry_blocks_no_other_http_client_while_the_mergers_are_down(cluster):
    api, url = HttpClient(cluster), make_story_url("lab", "events?timeout=")
    old_event = {"payload": "launch", "operation_id": "launch"}
    api.send_request(url + "2m", old_event)
    wait_until_trimmed(cluster, "lab/story")
    for node in cluster.list_nodes("merger"):
        cluster.kill_node(node["name"])
    with ThreadPoolExecutor() as executor:
        executor.submit(api.send_request, url + "12s", old_event, None)
        time.sleep(1)  # The retry arrives first.
        api.send_request(url + "8s", {"payload": "new"})


@expect_failure("expired-bytes-count-towards-quota")
def test_expired_events_do_not_count_towards_the_stored_bytes(cluster):
    with storylog.connect(cluster.endpoint) as client:
        admin, story = client.admin(), client.story("lab/story")
        story.append(os.urandom(500_000), timeout=TIMEOUT_SECONDS)
        wait_until(lambda: admin.describe_chronicle("lab").stored_bytes >= 500_000, TIMEOUT_SECONDS)
        admin.set_retention(story.path, 1)
        wait_until(lambda: not story.replay(timeout=TIMEOUT_SECONDS).events)
        wait_until(lambda: admin.describe_chronicle("lab").stored_bytes < 500_000, 70)  # They lag by up to a minute.


@expect_failure("future-timestamp-delays-appends", depends_on_timing=True)
def test_replay_of_a_future_timestamp_delays_no_append(shared_cluster):
    shared_cluster.run_client_command(
        "story", "create", "future-event/story", "--acceptance-window=10s", "--timeout=2m"
    )
    with storylog.connect(shared_cluster.endpoint) as writer, storylog.connect(shared_cluster.endpoint) as agent:
        other_story = agent.story("future-event-reader/story")
        other_story.append("first", timeout=TIMEOUT_SECONDS)
        timestamp = time.time_ns() + 450_000_000
        writer.story("future-event/story").append("plan", timestamp=timestamp, timeout=TIMEOUT_SECONDS)
        agent.story("future-event/story").replay(end=timestamp + 60 * 10**9, wait=0, timeout=TIMEOUT_SECONDS)
        assert other_story.append("launch", timeout=TIMEOUT_SECONDS).timestamp < timestamp
