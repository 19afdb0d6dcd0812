"""Runs every thread of every role at once. `make test-sanitizers` repeats it with instrumented programs."""

from fault.recorded_load import Recorder, run_checker
from support.waiting import wait_until

FAST_MAINTENANCE = {
    "tiers.merge_after": "300ms",
    "tiers.archive_after": "1s",
    "tiers.archive_grace": "300ms",
    "tiers.collect_interval": "1s",
    "tiers.scrub_interval": "1s",
    "keeper.snapshot_interval": "500ms",
    "keeper.memory_bytes": "131112KiB",  # Leaves 16 KiB for recent log entries.
}
LOAD = ["--rate=300", "--writers=10", "--readers=3", "--replayers=2", "--stories=3", "--threads=2", "--ids=mixed"]


def test_events_of_a_verified_load_reach_the_archive(start_cluster):
    cluster = start_cluster(settings=FAST_MAINTENANCE)
    summary = cluster.run_client_command("bench", *LOAD, "--warmup=0s", "--duration=8s", "--chronicle=load").record
    cluster.kill_node("keeper-0")
    cluster.restart_node("keeper-0")
    *events, _verdict = cluster.run_client_command("replay", "load", "--wait=60s").records
    assert len(events) == summary["events_checked_by_digest"] > 0

    def replay_archive():
        return cluster.run_client_command(
            "replay", "load", "--tier=archive", "--wait=60s", expected_status=None
        ).records

    wait_until(lambda: replay_archive()[:-1] == events)


def test_threads_that_share_a_client_get_right_answers(start_cluster, tmp_path):
    recorder = Recorder(start_cluster(settings=FAST_MAINTENANCE).endpoint, tmp_path / "history", ["--rate=200"])
    with recorder.process:
        try:
            wait_until(recorder.read_progress)
            wait_until(lambda: not recorder.read_progress()["missing_cases"], 300)
        finally:
            recorder.process.terminate()
    assert recorder.process.returncode == 0
    report = run_checker(recorder.history_path)
    assert report.returncode == 0, report.stdout
