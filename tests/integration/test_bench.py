"""`storylog bench` and the scripts in bench/, at small rates. No test asserts a speed."""

import json
import os
import shutil
import subprocess
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cli import REPOSITORY_ROOT, STORYLOG_BINARY, run_storylog

SMALL_LOAD = ["--rate=1000", "--writers=30", "--readers=3", "--stories=5", "--threads=2"]
SHORT_RUN = [*SMALL_LOAD, "--warmup=0s", "--duration=2s"]


def run_script(name, *arguments, temporary_directory):
    output = subprocess.check_output(
        [sys.executable, REPOSITORY_ROOT / "bench/run", name, *arguments],
        env={**os.environ, "TMPDIR": str(temporary_directory)},
    )
    assert not list(temporary_directory.glob("storylog-*"))
    return [json.loads(line) for line in output.splitlines()]


def test_verified_event_count_matches_an_independent_replay(shared_cluster):
    hot_story = ["--hot-rate=1000", "--hot-writers=5", "--hot-filtered-followers=2"]
    *timeline, summary = shared_cluster.run_client_command(
        "bench", *SHORT_RUN, *hot_story, "--chronicle=bench-single", "--ids=mixed", "--replayers=2", "--timeline"
    ).records
    assert [row["second"] for row in timeline] == [0, 1]
    assert summary["offered_per_second"] == pytest.approx(1500, rel=0.15)
    assert (summary["error_count"], summary["violation_count"]) == (0, 0)
    assert summary["events_per_server_cpu_second"] > summary["events_per_cpu_second"] > 0

    *events, _ = shared_cluster.run_client_command("replay", "bench-single").records
    assert len(events) == summary["events_checked_by_digest"]
    assert {event["operation_id"][0] for event in events} == {"~", "{", "r"}
    assert all(json.loads(event["payload"])["values"] for event in events)

    replay = shared_cluster.run_client_command("bench", "replay", "bench-single").record
    assert replay["event_count"] == len(events)
    assert replay["filter_match_count"] == sum(event["kind"] == "crash" for event in events)


# 100 writers cannot fit into the first limit. They reach the second one only once the load has started.
@pytest.mark.parametrize("descriptor_limit", [200, 201])
def test_low_descriptor_limit_ends_the_run_with_an_error(shared_cluster, descriptor_limit):
    command = [STORYLOG_BINARY, "bench", f"--endpoint={shared_cluster.endpoint}", "--chronicle=bench-descriptors"]
    load = ["--rate=1000", "--writers=100", "--readers=1", "--stories=1", "--threads=1", "--duration=10m"]
    result = subprocess.run(
        ["prlimit", f"--nofile={descriptor_limit}", *command, *load],
        capture_output=True,
        text=True,
        timeout=60,
        check=False,
    )
    assert result.returncode > 0
    assert f"the limit of {descriptor_limit} open files is too low" in result.stdout + result.stderr


def test_default_ramp_moves_uuid_writers_to_new_stories(shared_cluster):
    ramp = ["--ramp-rate=2000", "--ramp-start=1s", "--ramp-duration=1s", "--duplicate-share=0.1", "--replayers=1"]
    hot_story = ["--hot-rate=1000", "--hot-start=1s", "--hot-ramp-duration=1s", "--hot-writers=5"]
    phases = ["--warmup=0s", "--duration=3s", "--phase=0:normal", "--phase=1:campaign/ramp", "--phase=2:campaign/peak"]
    normal, ramp, peak, campaign, summary = shared_cluster.run_client_command(
        "bench", *SMALL_LOAD, *ramp, *hot_story, *phases, "--hot-filtered-followers=2", "--chronicle=bench-ramp"
    ).records
    assert (summary["error_count"], summary["violation_count"]) == (0, 0)
    assert summary["duplicates_checked"] > 0
    counts = [phase["goodput_per_second"] for phase in (normal, ramp, peak)]
    assert counts == pytest.approx([1000, 2000, 3000], rel=0.2)
    assert campaign["goodput_per_second"] == pytest.approx(sum(counts[1:]) / 2, abs=1)

    *events, _ = shared_cluster.run_client_command("replay", "bench-ramp").records
    assert len({event["operation_id"] for event in events}) == len(events) == summary["events_checked_by_digest"]
    assert {uuid.UUID(event["operation_id"]).version for event in events} == {4}
    stories_by_run = {}
    for event in events:
        stories_by_run.setdefault(event["run_id"], []).append(event["story"].split("/")[-1].split("-")[0])
    moves = sorted((stories[0], stories[-1]) for stories in stories_by_run.values())
    assert moves == [("story", "campaign")] * 30 + [("story", "hot")] * 5


def test_story_without_appends_is_never_created(shared_cluster):
    options = ["--rate=0", "--stories=2", "--writers=2", "--readers=2", "--warmup=0s", "--duration=1s"]
    assert (
        shared_cluster.run_client_command("bench", *options, "--chronicle=bench-empty").record["violation_count"] == 0
    )
    result = shared_cluster.run_client_command("story", "describe", "bench-empty/story-0", expected_status=None)
    assert result.record["error"] == "NOT_FOUND"


def test_measures_first_appends_in_a_reused_chronicle(shared_cluster):
    for options in (["--shape=bulk"], ["--saturate", "--payload-bytes=128", "--incompressible"]):
        summary = shared_cluster.run_client_command(
            "bench", *SHORT_RUN, *options, "--chronicle=bench-reused", "--ids=untagged", "--story-creation-rate=15"
        ).record
        assert summary["first_append_max_us"] > 0
        assert summary["events_checked_by_digest"] > 0


def test_event_that_no_writer_sent_fails_the_run(shared_cluster):
    with ThreadPoolExecutor() as executor:
        run = executor.submit(
            shared_cluster.run_client_command, "bench", *SHORT_RUN, "--chronicle=bench-foreign", expected_status=1
        )
        while not run.done():
            shared_cluster.run_client_command("append", "bench-foreign/story-0", "foreign")
    assert "wrong checksum" in run.result().records[0]["violation"]


def test_merges_processes_that_share_a_workload(shared_cluster, tmp_path):
    paths = [tmp_path / "first", tmp_path / "second", tmp_path / "follower"]
    start_time = time.time_ns() + 8 * 10**9
    shared = ["--chronicle=bench-merged", "--process-count=3", "--append-timeout=3s", f"--start-time={start_time}"]

    def run_process(index):
        options = ["--follower-processes=1", f"--process-index={index}", f"--result-file={paths[index]}"]
        return shared_cluster.run_client_command("bench", *SHORT_RUN, *shared, *options).record["result_file"]

    with ThreadPoolExecutor() as executor:
        summary = run_storylog("bench", "merge", *executor.map(run_process, range(3))).record
    assert summary["offered_per_second"] == pytest.approx(1000, rel=0.15)
    assert summary["clock_error_bound_us"] > 0
    replay = shared_cluster.run_client_command("bench", "replay", "bench-merged").record
    assert replay["event_count"] == summary["events_checked_by_digest"]

    assert "process_count=3" in run_storylog("bench", "merge", paths[0], expected_status=2).record["message"]
    violation, partial = run_storylog("bench", "merge", "--allow-missing", paths[0], expected_status=1).records
    assert "not verified" in violation["violation"]
    assert partial["offered_per_second"] > partial["events_checked_by_digest"] == 0
    paths[1].write_bytes(paths[1].read_bytes()[:500])
    assert "not a result file" in run_storylog("bench", "merge", *paths, expected_status=2).record["message"]


@pytest.mark.parametrize(
    "option",
    [
        "--writers=0",
        "--rate=-1",
        "--shape=wide",
        "--ids=none",
        "--process-count=2",
        "--threads=0",
        "--phase=peak",
        "--phase=10:late",
        "--duplicate-share=2",
        "--follower-processes=1",
    ],
)
def test_rejects_invalid_option(shared_cluster, option):
    assert option in shared_cluster.run_client_command("bench", option, expected_status=2).record["message"]


def test_local_script_kills_a_keeper_and_cleans_up(tmp_path):
    options = ["--duration=4s", "--fault=kill", "--fault-after-seconds=3"]
    fault, summary = run_script("local", *SMALL_LOAD, *options, temporary_directory=tmp_path)
    assert fault["fault"] == "kill"
    assert summary["events_checked_by_digest"] > 0


@pytest.mark.parametrize(
    ("peer", "flags"),
    [("valkey", []), ("valkey", ["--compress"]), ("valkey", ["--follow-replicas", "--linger=5ms"]), ("nats", [])],
)
def test_peer_script_verifies_the_same_load(peer, flags, tmp_path):
    if not shutil.which(f"{peer}-server"):
        pytest.skip(f"{peer}-server is not on PATH")
    options = ["--shards=2", "--batch-size=4", "--events-per-message=3", *flags]
    summary = run_script("peer", peer, *SHORT_RUN, *options, temporary_directory=tmp_path)[-1]
    assert summary["events_checked_by_digest"] == 2 * summary["offered_per_second"]


def test_steps_keep_the_rate_while_restarted_agents_catch_up(shared_cluster):
    traffic = ["--step-ranks=5", "--restarting-agents=3", "--agent-restart-time=1s"]
    summary = shared_cluster.run_client_command("bench", *SHORT_RUN, *traffic, "--chronicle=bench-steps").record
    assert summary["offered_per_second"] == pytest.approx(1000, rel=0.05)
    assert (summary["error_count"], summary["violation_count"]) == (0, 0)
    assert summary["catch_up_max_us"] > 0


def test_agents_hold_their_leases_beside_the_load(shared_cluster):
    traffic = ["--claim-agents=9", "--claim-stories=2", "--leases=50", "--lease-duration=3s", "--append-timeout=30s"]
    summary = shared_cluster.run_client_command("bench", *SHORT_RUN, *traffic, "--chronicle=bench-claims").record
    assert (summary["error_count"], summary["violation_count"]) == (0, 0)
    assert min(summary["claim_max_us"], summary["claim_listing_max_us"]) > 0
    events = [event for index in (0, 1) for event in shared_cluster.replay_events(f"bench-claims/claims-{index}")]
    assert sum(event["kind"] == "claim-renewal" for event in events) >= 25
