"""Runs Python agents beside storylog_record: leases, spools, reads, exports, quotas and tokens."""

import contextlib
import json
import os
import signal
import subprocess
import sys

import storylog
from fault.agents import access_recorder, recorder
from fault.agents.checks import count_outcomes, find_violations, group_items
from fault.agents.planted_violations import plant_violations
from fault.fault_cluster import RECOVERY_TIMEOUT_SECONDS
from support.cli import REPOSITORY_ROOT
from support.waiting import wait_until

# The module and the process count of each workload.
BASIC_WORKLOADS = {
    "claims": ("recorder", 6),
    "probes": ("recorder", 1),
    "changes": ("recorder", 1),
    "spool": ("recorder", 4),
    "resends": ("recorder", 2),
    "selections": ("recorder", 2),
    "follow": ("recorder", 2),
}
QUERY_WORKLOADS = {"summaries": ("recorder", 1), "fenced_writes": ("recorder", 2)}
QUOTA_WORKLOADS = dict.fromkeys(["rate_quota", "bytes_quota", "story_quota"], ("access_recorder", 1))
TOKEN_WORKLOADS = {"tokens": ("access_recorder", 2), "rotations": ("access_recorder", 1)}  # They need TLS.
EXPORT_WORKLOADS = dict.fromkeys(["exports", "backups"], ("export_recorder", 1))  # They need `make tools`.
PYTHON_WITH_PYARROW = REPOSITORY_ROOT / "build/tools/bin/python"


def kill_process_group(process):
    if process.poll() is None:
        os.killpg(process.pid, signal.SIGKILL)


def list_module_directories():
    return [str(REPOSITORY_ROOT / "tests"), os.path.dirname(os.path.dirname(storylog.__file__))]


def create_stories(cluster):
    with storylog.connect(cluster.endpoint) as client:
        admin = client.admin(timeout=RECOVERY_TIMEOUT_SECONDS)
        admin.set_quota(access_recorder.RATE_CHRONICLE, events_per_second=access_recorder.QUOTA_EVENTS_PER_SECOND)
        admin.set_quota(access_recorder.BYTES_CHRONICLE, stored_bytes=access_recorder.QUOTA_BYTES)
        admin.create_story(recorder.WIDE_STORY, acceptance_window="15ms")
        admin.create_story(recorder.EXPIRING_STORY, retention=recorder.RETENTION_NS / 1e9)
        for path in {*recorder.SPOOL_STORIES, *access_recorder.STORIES}:
            admin.create_story(path)


def read_final_events(cluster):
    with storylog.connect(cluster.endpoint) as client:
        client.admin(timeout=RECOVERY_TIMEOUT_SECONDS).set_quota(recorder.QUOTA_CHRONICLE, stored_bytes=2**50)
        cluster.wait_for_record(bool, "spool", "flush", f"--directory={cluster.directory / 'spool'}")
        source = client.stories(sorted({*recorder.STORIES, *recorder.SPOOL_STORIES, *access_recorder.STORIES}))
        result = source.replay(wait=RECOVERY_TIMEOUT_SECONDS, timeout=RECOVERY_TIMEOUT_SECONDS)
    assert result.complete, result
    return result.events


def read_records(paths):
    """Omits a line that is still being written."""
    return [json.loads(line) for path in paths for line in path.read_text().split("\n")[:-1]]


def wait_for_required_records(paths, workloads):
    """Waits until each planted violation has a record to change, which shows that its promise was exercised."""
    missing_violations = []

    def has_all_records():
        planted = plant_violations(read_records(paths), workloads)
        missing_violations[:] = [violation for violation, record in planted if not record]
        return not missing_violations

    try:
        wait_until(has_all_records, RECOVERY_TIMEOUT_SECONDS)
    except AssertionError as error:
        raise AssertionError(f"no record is suitable for {missing_violations}") from error


def check_records(cluster, records, workloads):
    """Requires that the records have no violation, and that each planted one is detected. Returns their count."""
    events = read_final_events(cluster)
    log_text = "".join(map(cluster.read_log, cluster.list_server_names()))
    violations = group_items(find_violations(records, events, log_text), lambda violation: violation[0])
    report = "".join(f"\n{len(items)} violations, such as {items[:3]}" for items in violations.values())
    assert not report, f"records in {cluster.directory}:{report}"
    planted = list(plant_violations(records, workloads))
    for violation, record in planted:
        names = [name for name, _ in find_violations([record], events, log_text)]
        assert violation.name in names, f"the checks have found {names} instead of {violation}"
    return len(planted)


@contextlib.contextmanager
def run_checked_agents(cluster, workloads=BASIC_WORKLOADS):
    """Records the agents during the block, and then checks them. Yields a dictionary that gets the outcome counts."""
    create_stories(cluster)
    (cluster.directory / "spool").mkdir()
    environment = os.environ | cluster.recorder_environment | {"PYTHONPATH": os.pathsep.join(list_module_directories())}
    outcome_counts, processes = {}, {}
    with contextlib.ExitStack() as stack:
        log = stack.enter_context((cluster.directory / "logs/agents.log").open("a"))
        for workload, (module, process_count) in workloads.items():
            python = PYTHON_WITH_PYARROW if workload in EXPORT_WORKLOADS else sys.executable
            for index in range(process_count):
                path = cluster.directory / f"{workload}{index}.jsonl"
                arguments = [f"fault.agents.{module}", cluster.endpoint, cluster.directory, workload, str(index)]
                output = stack.enter_context(path.open("w"))
                process = subprocess.Popen(
                    [python, "-m", *arguments], stdout=output, stderr=log, env=environment, process_group=0
                )
                processes[path] = stack.enter_context(process)
                stack.callback(kill_process_group, process)
        yield outcome_counts
        cluster.wait_until_healthy()
        wait_for_required_records(processes, workloads)
        for process in processes.values():
            process.terminate()
        for path, process in processes.items():
            assert process.wait(RECOVERY_TIMEOUT_SECONDS) == 0, f"the recorder of {path} failed; see {log.name}"
    records = read_records(processes)
    planted_count = check_records(cluster, records, workloads)
    outcome_counts |= count_outcomes(records) | {"detected_planted_violations": planted_count}
