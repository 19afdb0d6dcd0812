"""Expected failures for the limits and long faults that docs/known-issues.md lists."""

import contextlib
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import storylog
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
