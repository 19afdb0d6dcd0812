import fnmatch
import random
import time

import pytest

from fault.fault_cluster import RECOVERY_TIMEOUT_SECONDS
from fault.recorded_load import BUSIEST_STORY
from support.etcd import EtcdOperator
from support.waiting import wait_until


@pytest.mark.parametrize("fault", ["keep_killed", "keep_paused", "keep_powered_off"])
def test_replays_across_moving_boundaries_while_nodes_fail(run_under_load, fault):
    settings = {"tiers.merge_after": "200ms", "tiers.archive_after": "1s", "tiers.repair_after": "2s"}
    with run_under_load(mergers=3, settings=settings) as (cluster, load):
        for index in range(2):
            with getattr(cluster, fault)(f"merger-{index}", f"keeper-{index}"):
                load.wait_for_progress()
                cluster.wait_for_watermark(BUSIEST_STORY, "archived_through")
            cluster.wait_until_healthy()


def test_merger_resumes_handoff_that_another_has_taken_over(run_under_load):
    with run_under_load(mergers=3) as (cluster, _):
        for merger in cluster.list_node_names("merger")[:2]:
            with cluster.keep_fsync_stalled(merger) as is_blocked:
                wait_until(is_blocked)
                with cluster.keep_paused(merger):
                    cluster.wait_for_watermark(BUSIEST_STORY, "merged_through")
            cluster.wait_until_healthy()


def test_events_wait_on_keepers_while_all_mergers_are_down(run_under_load):
    with run_under_load() as (cluster, load), cluster.keep_killed(*cluster.list_node_names("merger")):
        time.sleep(5)
        load.wait_for_progress()


def test_events_wait_on_mergers_while_archive_is_unmounted(run_under_load):
    with run_under_load() as (cluster, load):
        cluster.wait_for_watermark(BUSIEST_STORY, "archived_through")
        with cluster.keep_archive_unmounted():
            time.sleep(5)
            load.wait_for_progress()
            cluster.wait_for_watermark(BUSIEST_STORY, "merged_through")


def test_archive_loses_confirmed_uploads(run_under_load):
    generator = random.Random(1)
    with run_under_load() as (cluster, load):

        def lose_uploads(suffix=".pack"):
            wait_until(lambda: any(path.suffix == suffix for path in cluster.lose_recent_uploads(generator)))

        lose_uploads()
        load.wait_for_progress()
        with cluster.keep_killed("merger-0"):  # The other merger then uploads directly.
            cluster.wait_for_watermark(BUSIEST_STORY, "archived_through")
            lose_uploads(".segments")
        lose_uploads()
        cluster.wait_for_watermark(BUSIEST_STORY, "archived_through")


def test_restarted_mergers_load_chunked_catalog_records_under_extended_load(run_under_load):
    settings = {"tiers.merge_after": "50ms", "merger.read_slice_bytes": "16KiB"}
    with run_under_load(settings=settings, recorder_options=["--extended"]) as (cluster, load):
        etcd = EtcdOperator(cluster)
        with cluster.keep_archive_unmounted():
            wait_until(lambda: fnmatch.filter(etcd.list_keys(), "*/catalog/*/*"), 2 * RECOVERY_TIMEOUT_SECONDS)
            leader = cluster.list_members(BUSIEST_STORY)[0]
            with cluster.keep_killed(leader, *cluster.list_node_names("merger")):
                time.sleep(0.5)
            load.wait_for_progress()


def test_expiring_range_is_whole_or_expired_across_restarts(run_under_load):
    story = "retention/short"
    with run_under_load() as (cluster, _):
        results = cluster.run_client_command("append", story, "--file=-", stdin=b'{"payload": "x"}\n' * 100).records
        timestamps = sorted(result["timestamp"] for result in results)

        def check_replay():
            """Returns whether the range has expired."""
            options = [f"--start={timestamps[0]}", "--wait=1m", "--timeout=1m"]
            *events, last = cluster.run_client_command("replay", story, *options, expected_status=None).records
            if last.get("error") == "EXPIRED":
                return True
            assert [event["timestamp"] for event in events] == timestamps, last
            return False

        cluster.wait_for_watermark(story, "archived_through")
        assert not check_replay()
        cluster.run_client_command("story", "set-retention", story, "6s")
        for role in ["merger", "keeper", "coordinator"]:
            with cluster.keep_killed(*cluster.list_node_names(role)):
                time.sleep(0.5)
            check_replay()
        wait_until(check_replay)
        cluster.wait_for_watermark(BUSIEST_STORY, "archived_through")  # Takes longer than tiers.collect_interval.
        assert check_replay()
