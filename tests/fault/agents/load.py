"""Runs Python agents beside storylog_record: they use leases, spools, `resend`, selections and follows."""

import contextlib
import json
import os
import signal
import subprocess
import sys

import storylog
from fault.agents import recorder
from fault.agents.checks import count_outcomes, find_violations, group_items
from fault.fault_cluster import RECOVERY_TIMEOUT_SECONDS

PROCESS_COUNTS = {"claims": 6, "probes": 1, "changes": 1, "spool": 4, "resends": 2, "selections": 2, "follow": 2}


def kill_process_group(process):
    if process.poll() is None:
        os.killpg(process.pid, signal.SIGKILL)


def read_final_events(cluster):
    with storylog.connect(cluster.endpoint) as client:
        client.admin(timeout=RECOVERY_TIMEOUT_SECONDS).set_quota(recorder.QUOTA_CHRONICLE, stored_bytes=2**50)
        cluster.wait_for_record(bool, "spool", "flush", f"--directory={cluster.directory / 'spool'}")
        source = client.stories(sorted({*recorder.STORIES, *recorder.SPOOL_STORIES}))
        result = source.replay(wait=RECOVERY_TIMEOUT_SECONDS, timeout=RECOVERY_TIMEOUT_SECONDS)
    assert result.complete, result
    return result.events


@contextlib.contextmanager
def run_checked_agents(cluster):
    """Records the agents during the block, and then checks them. Yields a dictionary that gets the outcome counts."""
    with storylog.connect(cluster.endpoint) as client:
        admin = client.admin(timeout=RECOVERY_TIMEOUT_SECONDS)
        admin.create_story(recorder.WIDE_STORY, acceptance_window="15ms")
        admin.create_story(recorder.EXPIRING_STORY, retention=recorder.RETENTION_NS / 1e9)
        for path in set(recorder.SPOOL_STORIES):
            admin.create_story(path)
    (cluster.directory / "spool").mkdir()
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    outcome_counts, processes = {}, {}
    with contextlib.ExitStack() as stack:
        log = stack.enter_context((cluster.directory / "logs/agents.log").open("a"))
        for workload, process_count in PROCESS_COUNTS.items():
            for index in range(process_count):
                path = cluster.directory / f"{workload}{index}.jsonl"
                arguments = [recorder.__name__, cluster.endpoint, cluster.directory, workload, str(index)]
                output = stack.enter_context(path.open("w"))
                process = subprocess.Popen(
                    [sys.executable, "-m", *arguments], stdout=output, stderr=log, env=environment, process_group=0
                )
                processes[path] = stack.enter_context(process)
                stack.callback(kill_process_group, process)
        yield outcome_counts
        cluster.wait_until_healthy()
        for process in processes.values():
            process.terminate()
        for path, process in processes.items():
            assert process.wait(RECOVERY_TIMEOUT_SECONDS) == 0, f"the recorder of {path} failed; see {log.name}"
    records = [json.loads(line) for path in processes for line in path.read_text().splitlines()]
    violations = group_items(find_violations(records, read_final_events(cluster)), lambda violation: violation[0])
    report = "".join(f"\n{len(items)} violations, such as {items[:3]}" for items in violations.values())
    assert not report, f"records in {cluster.directory}:{report}"
    outcome_counts |= count_outcomes(records)
