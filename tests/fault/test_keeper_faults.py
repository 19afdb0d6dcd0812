"""Sleeps in the fault tests set how long a fault lasts. No assertion depends on their length."""

import contextlib
import subprocess
import time

import pytest

from fault.recorded_load import BUSIEST_STORY
from support.waiting import wait_until

# The keepers hold the only copies of the last seconds.
SLOW_MERGE_SETTINGS = {"tiers.merge_after": "5s"}

for_each_member = pytest.mark.parametrize("member_index", [0, 1], ids=["leader", "follower"])


@for_each_member
def test_serves_while_keeper_is_paused_for_30_seconds(run_under_load, member_index):
    with run_under_load() as (cluster, load), cluster.keep_paused(cluster.list_members(BUSIEST_STORY)[member_index]):
        load.wait_for_progress()
        time.sleep(30)
        load.wait_for_progress()


@for_each_member
def test_serves_while_keeper_is_killed_and_after_it_restarts(run_under_load, member_index):
    with run_under_load() as (cluster, load), cluster.keep_killed(cluster.list_members(BUSIEST_STORY)[member_index]):
        load.wait_for_progress()


@for_each_member
@pytest.mark.parametrize("disk", ["intact", "empty", "old"])
def test_keeper_that_restarts_at_once_catches_up(run_under_load, member_index, disk):
    with run_under_load(settings=SLOW_MERGE_SETTINGS) as (cluster, load):
        members = cluster.list_members(BUSIEST_STORY)
        keeper = members.pop(member_index)
        cluster.save_disks(keeper)
        load.wait_for_progress()
        with cluster.keep_killed(keeper):
            if disk == "empty":
                cluster.wipe_node(keeper)
            elif disk == "old":
                cluster.restore_disks(keeper)
        load.wait_for_progress()
        cluster.wait_until_healthy()
        with cluster.keep_killed(members[0]):
            load.wait_for_progress()


@for_each_member
def test_serves_while_fsync_hangs_and_lag_recovers(run_under_load, member_index):
    with run_under_load() as (cluster, load):
        with cluster.keep_fsync_stalled(cluster.list_members(BUSIEST_STORY)[member_index]) as is_blocked:
            wait_until(is_blocked)
            time.sleep(3)
            load.wait_for_progress()
        cluster.wait_until_healthy()
        recent_range = ["--start=now-1s", "--end=now-200ms", "--wait=0s", "--kind=unused"]
        cluster.wait_for_record(lambda record: record["verdict"] == "complete", "replay", "fault", *recent_range)


def test_events_on_two_keepers_survive_power_loss_of_one_while_other_is_paused(run_under_load):
    with run_under_load(settings=SLOW_MERGE_SETTINGS) as (cluster, load):
        leader, follower, lagging_follower = cluster.list_members(BUSIEST_STORY)
        with contextlib.ExitStack() as follower_pause:
            with cluster.keep_paused(lagging_follower):
                load.wait_for_progress()
                with cluster.keep_powered_off(leader):
                    follower_pause.enter_context(cluster.keep_paused(follower))
            time.sleep(3)


def test_wiped_keeper_does_not_deny_events_while_other_copy_is_paused(run_under_load):
    with run_under_load(settings=SLOW_MERGE_SETTINGS) as (cluster, load):
        leader, follower, lagging_follower = cluster.list_members(BUSIEST_STORY)
        with contextlib.ExitStack() as leader_pause:
            with cluster.keep_paused(lagging_follower):
                load.wait_for_progress()
                leader_pause.enter_context(cluster.keep_paused(leader))
                with cluster.keep_killed(follower):
                    cluster.wipe_node(follower)
            time.sleep(3)


@pytest.mark.parametrize("name", ["keeper-0", "merger-0"])
def test_survives_repeated_kills_during_startup(run_under_load, name):
    with run_under_load() as (cluster, _):
        command = cluster.get_command_line(name)
        with cluster.keep_killed(name):
            for exponent in range(16):
                with pytest.raises(subprocess.TimeoutExpired):  # The timeout sends SIGKILL, after 5 ms to 0.8 s.
                    subprocess.run(command, timeout=0.005 * 1.4**exponent)
