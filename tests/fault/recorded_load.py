"""Runs storylog_record against a cluster, and storylog_check on the histories."""

import contextlib
import json
import operator
import os
import subprocess

from fault.fault_cluster import RECOVERY_TIMEOUT_SECONDS, TEST_BINARY_DIRECTORY
from support.cli import BUILD_DIRECTORY
from support.waiting import wait_until

BUSIEST_STORY = "fault/shared-0"
RECORDER_COUNT = 2
TYPES_WITH_LONG_TIMEOUT = ("append.generated_id.", "append.chosen_id.", "append.stored_retry.")


def run_checker(*arguments):
    return subprocess.run([TEST_BINARY_DIRECTORY / "storylog_check", *arguments], capture_output=True, text=True)


class Recorder:
    def __init__(self, endpoint, history_path, options, environment=None, build_directory=BUILD_DIRECTORY):
        self.history_path = history_path
        self.progress_path = history_path.with_suffix(".progress")
        command = [build_directory / "test_bin/storylog_record", f"--endpoint={endpoint}", f"--output={history_path}"]
        with self.progress_path.open("w") as output:
            self.process = subprocess.Popen([*command, *options, "--duration=2h"], stdout=output, env=environment)

    def read_progress(self):
        """Returns the latest progress line, or None before the first."""
        assert self.process.poll() is None, f"the recorder exited with status {self.process.returncode}"
        lines = self.progress_path.read_text().split("\n")[:-1]
        return json.loads(lines[-1]) if lines else None

    def read_counts(self):
        progress = wait_until(self.read_progress, RECOVERY_TIMEOUT_SECONDS)
        return [*progress["acknowledged_counts"], progress["complete_replay_count"]]


class RecordedLoad:
    def __init__(self, cluster, recorders):
        self.cluster = cluster
        self.recorders = recorders
        self.outcome_counts = None  # The checker's counts, once the histories have passed.

    def read_counts(self):
        return [count for recorder in self.recorders for count in recorder.read_counts()]

    def wait_for_progress(self):
        """Waits until each recorder has appended to each of its stories and replayed a complete range."""
        # The first increase can come from calls that ended before this one began.
        for _ in range(2):
            self.wait_for_counts_above(self.read_counts())

    def wait_for_counts_above(self, old_counts):
        wait_until(lambda: all(map(operator.gt, self.read_counts(), old_counts)), RECOVERY_TIMEOUT_SECONDS)

    def wait_for_recovery(self):
        """Waits until the cluster is healthy, serves all stories, and has archived the busiest one up to now."""
        self.cluster.wait_until_healthy()
        self.wait_for_progress()
        self.cluster.wait_for_watermark(BUSIEST_STORY, "archived_through")
        self.cluster.wait_until_healthy()

    def list_missing_cases(self):
        return set.intersection(*(set(recorder.read_progress()["missing_cases"]) for recorder in self.recorders))

    def check_histories(self, checker_options):
        for recorder in self.recorders:
            recorder.process.terminate()
        assert [recorder.process.wait() for recorder in self.recorders] == [0] * RECORDER_COUNT
        result = run_checker(*checker_options, *(recorder.history_path for recorder in self.recorders))
        (self.cluster.directory / "report.txt").write_text(result.stdout)
        assert result.returncode == 0, f"histories in {self.cluster.directory}:\n{result.stdout}{result.stderr}"
        rows = [line.split() for line in result.stdout.splitlines() if line.startswith("count ")]
        self.outcome_counts = {name: int(count) for _, name, count in rows}


@contextlib.contextmanager
def run_checked_load(
    cluster, events_per_second=1000, checker_options=(), recorder_options=(), first_build_directory=BUILD_DIRECTORY
):
    """Records load during the block. Then requires that the cluster recovers and that the histories pass."""
    with contextlib.ExitStack() as stack:
        load = RecordedLoad(cluster, [])
        for index in range(RECORDER_COUNT):
            history_path = cluster.directory / f"recorder{index}.history"
            options = [f"--rate={events_per_second // RECORDER_COUNT}", *recorder_options]
            environment = os.environ | cluster.recorder_environment
            build_directory = BUILD_DIRECTORY if index else first_build_directory
            recorder = Recorder(cluster.endpoint, history_path, options, environment, build_directory)
            stack.enter_context(recorder.process)
            stack.callback(recorder.process.kill)
            load.recorders.append(recorder)
        cluster.wait_until_healthy()
        load.wait_for_progress()
        yield load
        load.wait_for_recovery()
        wait_until(lambda: not load.list_missing_cases(), RECOVERY_TIMEOUT_SECONDS)
        load.check_histories(checker_options)
        assert [node["name"] for node in cluster.list_nodes() if node["pid"] is None] == []
