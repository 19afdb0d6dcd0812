"""Agents steer training jobs while both are killed and paused at random, and the cluster stops for a minute."""

import collections
import json
import os
import random
import signal
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path

import pytest

import storylog
from support import steering_programs
from support.steering_programs import CLAIM_IDS, LEASE_LOST_STATUS, LEASE_SECONDS, STEP_COUNT, STORY, make_run_id
from support.waiting import wait_until

AGENT_NAMES = ["agent-0", "agent-1", "agent-2"]
OUTAGE_SECONDS = 60
RECENT_JOB_COUNT = 8  # Random faults select among this many jobs.


@dataclass
class Job:
    claim_id: str
    run_id: str
    directory: Path
    process: subprocess.Popen

    def count_appended_steps(self):
        """Returns how many events the job's writer has certainly accepted. A kill can hide one more."""
        return len((self.directory / "output").read_text().split())


class Campaign:
    """Starts the jobs that agents ask for, restarts killed agents, and injects faults."""

    def __init__(self, cluster, directory):
        self.directory = directory
        self.environment = os.environ | {
            "STORYLOG_ENDPOINT": cluster.endpoint,
            "PYTHONPATH": str(Path(storylog.__file__).parents[1]),
        }
        self.launch_path = directory / "launches"
        self.agents = {name: self.start_program(self.launch_path, "agent", name) for name in AGENT_NAMES}
        self.jobs = []
        self.resume_times = {}

    def start_program(self, output_path, *arguments):
        with output_path.open("a") as output:
            command = [sys.executable, steering_programs.__file__, *arguments]
            return subprocess.Popen(command, stdout=output, env=self.environment)

    def list_processes(self):
        return [*self.agents.values(), *(job.process for job in self.jobs)]

    def start_requested_jobs(self):
        for line in self.launch_path.read_text().split("\n")[len(self.jobs) : -1]:
            claim_id, _, generation = json.loads(line)
            directory = self.directory / f"job-{len(self.jobs)}"
            directory.mkdir()
            process = self.start_program(directory / "output", "job", line, directory)
            self.jobs.append(Job(claim_id, make_run_id(claim_id, generation), directory, process))

    def maintain_processes(self):
        self.start_requested_jobs()
        for name, agent in self.agents.items():
            if agent.poll() == -signal.SIGKILL:
                self.agents[name] = self.start_program(self.launch_path, "agent", name)
        for process in [process for process, end in self.resume_times.items() if end < time.monotonic()]:
            process.send_signal(signal.SIGCONT)
            del self.resume_times[process]
        assert {process.poll() for process in self.list_processes()} <= {None, 0, LEASE_LOST_STATUS, -signal.SIGKILL}

    def inject_fault(self):
        process = random.choice([*self.agents.values(), *(job.process for job in self.jobs[-RECENT_JOB_COUNT:])])
        if random.random() < 0.5:
            process.kill()
        else:
            process.send_signal(signal.SIGSTOP)
            self.resume_times[process] = time.monotonic() + random.uniform(0, 2 * LEASE_SECONDS)

    def run_until(self, condition, fault_interval_seconds=float("inf")):
        last_fault_time = time.monotonic()

        def run_step():
            nonlocal last_fault_time
            self.maintain_processes()
            if time.monotonic() > last_fault_time + fault_interval_seconds:
                last_fault_time = time.monotonic()
                self.inject_fault()
            return condition()

        wait_until(run_step, timeout_seconds=180)

    def run_for(self, seconds, fault_interval_seconds, has_ended=lambda: False):
        end_time = time.monotonic() + seconds
        self.run_until(lambda: time.monotonic() > end_time or has_ended(), fault_interval_seconds)


@pytest.fixture
def campaign(cluster, tmp_path):
    cluster.run_client_command("story", "create", STORY)
    campaign = Campaign(cluster, tmp_path)
    yield campaign
    for process in campaign.list_processes():
        process.kill()
        process.wait()


def check_results(jobs, events, statuses):
    steps = [event.json() for event in events if event.kind == "claim"]
    results = [(step["id"], step["payload"]["run_id"]) for step in steps if step.get("action") == "finish"]
    expected_results = [
        (status.operation_id, make_run_id(status.operation_id, status.generation)) for status in statuses
    ]
    assert sorted(results) == sorted(expected_results)
    assert {(job.claim_id, job.run_id) for job in jobs if job.process.returncode == 0} <= set(results)
    assert not {(job.claim_id, job.run_id) for job in jobs if job.process.returncode == LEASE_LOST_STATUS} & set(
        results
    )
    assert len({job.run_id for job in jobs}) == len(jobs)
    probe_times = [event.timestamp for event in events if event.kind == "probe"]
    for status in statuses:
        view_time = json.loads(status.payload)["view"]
        assert not [probe_time for probe_time in probe_times if view_time <= probe_time < status.timestamp]


def check_job_events(jobs, events):
    steps = collections.defaultdict(list)
    for event in events:
        if event.kind == "step":
            steps[event.run_id].append(event.json()["step"])
    for job in jobs:
        assert steps[job.run_id] == list(range(STEP_COUNT))[: len(steps[job.run_id])]
        assert len(steps[job.run_id]) >= job.count_appended_steps()


def test_every_configuration_has_exactly_one_result(cluster, campaign):
    campaign.run_until(lambda: campaign.jobs)
    paused_job = campaign.jobs[0]
    paused_job.process.send_signal(signal.SIGSTOP)
    campaign.run_until(lambda: len(campaign.jobs) > RECENT_JOB_COUNT)  # Random faults no longer select the paused job.
    campaign.run_for(4, 0.2, lambda: len({job.claim_id for job in campaign.jobs}) > len(CLAIM_IDS) * 2 // 3)

    cluster.stop_nodes()
    campaign.run_for(OUTAGE_SECONDS, fault_interval_seconds=8)
    cluster.run_local_command("start")
    earlier_job_count = len(campaign.jobs)
    campaign.run_for(3, fault_interval_seconds=0.3)
    campaign.run_until(lambda: all(agent.poll() == 0 for agent in campaign.agents.values()))
    paused_job.process.send_signal(signal.SIGCONT)
    campaign.run_until(lambda: all(process.poll() is not None for process in campaign.list_processes()))

    assert paused_job.process.returncode == LEASE_LOST_STATUS
    assert len(campaign.jobs) > earlier_job_count
    for job in campaign.jobs:
        cluster.run_client_command("spool", "flush", "--directory", job.directory, "--timeout", "60s")
        assert [path.name for path in job.directory.iterdir() if path.suffix != ".done"] == ["output"]
    with storylog.connect(cluster.endpoint) as client:
        story = client.story(STORY)
        result = story.replay(wait=60, timeout=60)
        assert result.complete
        check_results(campaign.jobs, result.events, story.list_claims(CLAIM_IDS, timeout=60))
        check_job_events(campaign.jobs, result.events)
