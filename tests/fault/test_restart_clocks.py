"""Nodes restart with wall clocks that are days away from the cluster time, or after a downtime."""

import time
from datetime import datetime

import pytest

from fault.fault_cluster import run_fault_cluster

DAY_SECONDS = 24 * 3600
STORY = "lab/campaign"
EVENTS = [{"payload": "x", "operation_id": f"event-{index}"} for index in range(100)]


class RetainedStory:
    """A story with 7 days of retention, whose events and claim are in the archive."""

    def __init__(self, cluster):
        self.cluster = cluster
        cluster.run_client_command("story", "create", STORY, "--retention=168h")
        self.timestamps = [result["timestamp"] for result in cluster.append_events(STORY, EVENTS)]
        assert self.claim_launch("first")["won"]
        cluster.wait_for_watermark(STORY, "archived_through")

    def claim_launch(self, owner):
        arguments = ["claim", STORY, "launch", f"--owner={owner}", "--timeout=1m"]
        return self.cluster.run_client_command(*arguments, expected_status=None).record

    def check_intact(self):
        # The mergers have applied the retention once they have archived an event that is newer than the restart.
        self.cluster.run_client_command("append", STORY, "x", "--kind=probe", "--timeout=1m")
        self.cluster.wait_for_watermark(STORY, "archived_through")
        events = self.cluster.replay_events(STORY, "--wait=1m", "--timeout=1m")
        assert [event["timestamp"] for event in events[: len(EVENTS)]] == self.timestamps
        assert self.claim_launch("second")["owner"] == "first"
        assert [result["timestamp"] for result in self.cluster.append_events(STORY, EVENTS)] == self.timestamps


@pytest.fixture
def fault_cluster(tmp_path):
    with run_fault_cluster(tmp_path) as cluster:
        yield cluster


def measure_stamp_offset_seconds(cluster, story):
    stamp = cluster.run_client_command("append", story, "x", "--timeout=1m").record["timestamp"]
    assert cluster.replay_events(story, f"--start={stamp}", "--wait=1m", "--timeout=1m")[0]["timestamp"] == stamp
    return datetime.fromisoformat(stamp).timestamp() - time.time()


@pytest.mark.parametrize("offset_seconds", [8 * DAY_SECONDS, 8 * 3600], ids=["8_days", "8_hours"])
def test_coordinator_that_restarts_alone_ignores_its_wall_clock(fault_cluster, offset_seconds):
    story = RetainedStory(fault_cluster)

    fault_cluster.restart_alone_with_clock_offset(["coordinator-0"], offset_seconds)

    story.check_intact()
    assert measure_stamp_offset_seconds(fault_cluster, "new-chronicle/story") == pytest.approx(0, abs=600)


def test_two_coordinators_that_restart_together_ignore_their_wall_clocks(tmp_path):
    with run_fault_cluster(tmp_path, coordinators=2) as cluster:
        story = RetainedStory(cluster)

        cluster.restart_alone_with_clock_offset(["coordinator-0", "coordinator-1"], 8 * DAY_SECONDS)

        assert measure_stamp_offset_seconds(cluster, "new-chronicle/story") == pytest.approx(0, abs=600)
        story.check_intact()


def test_cluster_that_restarts_8_days_later_keeps_events_and_resumes_expiry(fault_cluster):
    story = RetainedStory(fault_cluster)

    fault_cluster.restart_servers_with_clock_offset(8 * DAY_SECONDS)

    story.check_intact()
    assert measure_stamp_offset_seconds(fault_cluster, "lab/new") == pytest.approx(8 * DAY_SECONDS, abs=600)
    fault_cluster.run_client_command("story", "set-retention", STORY, "1s")
    fault_cluster.wait_for_record(
        lambda record: record["retained_from"] > story.timestamps[-1], "story", "describe", STORY
    )
    assert story.claim_launch("third")["won"]


def test_downtime_of_the_keepers_does_not_count_towards_retention(tmp_path):
    retention_seconds = 60
    with run_fault_cluster(tmp_path, coordinators=3) as cluster:
        cluster.run_client_command("story", "create", STORY, f"--retention={retention_seconds}s")
        timestamps = [result["timestamp"] for result in cluster.append_events(STORY, EVENTS)]

        with cluster.keep_killed(*cluster.list_node_names("keeper")):
            time.sleep(retention_seconds)

        events = cluster.replay_events(STORY, "--wait=1m", "--timeout=1m")
        assert [event["timestamp"] for event in events] == timestamps
        cluster.run_client_command("story", "set-retention", STORY, "1s")
        cluster.wait_for_record(lambda record: record["retained_from"] > timestamps[-1], "story", "describe", STORY)


def test_cluster_works_when_its_clocks_are_corrected_just_after_a_start(fault_cluster):
    story = RetainedStory(fault_cluster)

    for days in [8, 16, 24]:
        fault_cluster.restart_servers_with_clock_offset(days * DAY_SECONDS)
        fault_cluster.restart_servers_with_clock_offset(0)
        assert measure_stamp_offset_seconds(fault_cluster, f"day-{days}/story") > (days - 1) * DAY_SECONDS

    fault_cluster.wait_until_healthy()
    story.check_intact()


def test_load_survives_restarts_with_wrong_and_corrected_clocks(run_under_load):
    with run_under_load(settings={"stories.retention": "168h"}) as (cluster, load):
        for days in [-8, 8, 0]:
            cluster.restart_servers_with_clock_offset(days * DAY_SECONDS)
            load.wait_for_progress()


def test_restart_ignores_one_wrong_clock_among_the_coordinators(tmp_path):
    with run_fault_cluster(tmp_path, coordinators=3) as cluster:
        cluster.kill_node("coordinator-2")
        with cluster.keep_killed(*(name for name in cluster.list_server_names() if name != "coordinator-2")):
            cluster.write_clock_offset("coordinator-1", 8)
        assert measure_stamp_offset_seconds(cluster, STORY) < 1
