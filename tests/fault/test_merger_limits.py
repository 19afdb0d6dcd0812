"""Reads of a story with very many runs stay within a merger's memory, and cost no more than a scan."""

import re
from pathlib import Path

import pytest

import storylog
from support.waiting import wait_until

TIMEOUT_SECONDS = 120
RUN_COUNT = 300_000
METRIC_NAMES = [f"metric{index}" for index in range(32)]


def read_peak_mebibytes(cluster):
    statuses = [Path(f"/proc/{node['pid']}/status").read_text() for node in cluster.list_nodes("merger")]
    return max(int(re.search(r"VmHWM:\s+(\d+)", status)[1]) // 1024 for status in statuses)


def read_cpu_ticks(cluster):
    statistics = [Path(f"/proc/{node['pid']}/stat").read_text().split() for node in cluster.list_nodes("merger")]
    return sum(int(fields[13]) + int(fields[14]) for fields in statistics)


def append_merged_runs(cluster, story, payload):
    with story.writer(timeout=TIMEOUT_SECONDS) as writer:
        for index in range(RUN_COUNT):
            writer.append(payload, kind="score", run_id=f"run-{index}")
    command = ("replay", story.path, "--tier=keeper", "--timeout=2m")
    wait_until(lambda: cluster.run_client_command(*command, expected_status=None).exit_status == 1, TIMEOUT_SECONDS)


def test_summary_with_too_many_groups_stays_near_its_memory_limit(cluster):
    with storylog.connect(cluster.endpoint) as client:
        story = client.story("lab/story")
        append_merged_runs(cluster, story, dict.fromkeys(METRIC_NAMES, 1))
        with pytest.raises(storylog.StorylogError, match="exceeds 1000000 groups or 256 MiB"):
            story.summarize(fields=METRIC_NAMES, group_by=["run_id"], timeout=TIMEOUT_SECONDS)
    assert read_peak_mebibytes(cluster) < 3 * 256


def test_replay_of_many_runs_costs_no_more_than_a_filter_that_matches_all_events(cluster):
    def measure_cpu_ticks(expected_count, **options):
        start_ticks = read_cpu_ticks(cluster)
        for _ in range(3):
            assert len(story.replay(timeout=TIMEOUT_SECONDS, **options).events) == expected_count
        return read_cpu_ticks(cluster) - start_ticks

    with storylog.connect(cluster.endpoint) as client:
        story = client.story("lab/story")
        append_merged_runs(cluster, story, "1")
        scan_ticks = measure_cpu_ticks(RUN_COUNT, kinds=["score"])
        filter_ticks = measure_cpu_ticks(1024, run_ids=[f"run-{290 * index}" for index in range(1024)])
    assert filter_ticks <= 2 * scan_ticks
