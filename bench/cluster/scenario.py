"""One host's part in a run: load, history recording, faults and usage samples."""

import argparse
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

from faults import FAULTS
from host import ROLES, Host
from usage import UsageSampler


class Scenario:
    """Times are seconds from the start of the measured load, on this host's monotonic clock."""

    def __init__(self, host: Host, options: argparse.Namespace) -> None:
        self.host = host
        self.options = options
        # Every host appends the same operation id, so all of them get the first one's timestamp.
        self.warmup_cluster_time = self.append_control_event("start") + options.setup_seconds
        remaining_seconds = self.warmup_cluster_time + options.warmup_seconds - self.append_control_event(host.name)
        self.start_monotonic_time = time.monotonic() + remaining_seconds

    def append_control_event(self, operation_id: str) -> float:
        arguments = [f"control/{self.options.name}", f"--operation-id={operation_id}", "--timeout=60s", "{}"]
        return datetime.fromisoformat(self.host.run_storylog("append", *arguments)["timestamp"]).timestamp()

    def get_time(self) -> float:
        return float(time.monotonic() - self.start_monotonic_time)

    def wait_until(self, seconds: float) -> None:
        time.sleep(max(0, seconds - self.get_time()))

    def run_client(self, role: str, command: list[str]) -> None:
        command = [*command, f"--endpoint={self.host.get_endpoints('coordinator')}"]
        if exit_status := self.host.start_process(role, command).wait():
            raise SystemExit(f"{command[0]} ended with status {exit_status}; see {self.host.log_directory}/{role}.log")

    def run_load(self, bench_arguments: list[str]) -> None:
        load_hosts = self.host.hosts["load"]
        arguments = [
            f"--chronicle={self.options.name}",
            f"--start-time={round(self.warmup_cluster_time * 1000) * 1_000_000}",
            f"--warmup={self.options.warmup_seconds}s",
            f"--duration={self.options.seconds}s",
            f"--process-count={len(load_hosts)}",
            f"--process-index={load_hosts.index(self.host.name)}",
            f"--threads={os.cpu_count()}",
            f"--result-file={self.host.output_directory / self.options.name}.result",
        ]
        self.run_client("load", ["storylog", "bench", *arguments, *bench_arguments])

    def record_history(self) -> None:
        self.wait_until(0)
        arguments = [
            f"--chronicle={self.options.name}-history",
            f"--duration={self.options.seconds}s",
            f"--rate={self.options.recorder_rate}",
            f"--output={self.host.output_directory / self.options.name}.history",
        ]
        self.run_client("recorder", ["storylog_record", *arguments])

    def inject_fault(self, seconds: int, fault: str) -> None:
        self.wait_until(seconds)
        FAULTS[fault](self.host, self.options.name)

    def record_usage(self) -> None:
        sampler = UsageSampler(self.host)
        with (self.host.output_directory / f"{self.options.name}.usage").open("w") as output:
            for seconds in range(0, self.options.seconds + 1, self.options.sample_seconds):
                self.wait_until(seconds)
                for role in ROLES:
                    if pid := self.host.find_process(role):
                        labels = {"host": self.host.name, "role": role, "second": round(self.get_time(), 2)}
                        print(json.dumps(labels | sampler.read_sample(role, pid)), file=output, flush=True)

    def run_tasks(self, bench_arguments: list[str]) -> None:
        with ThreadPoolExecutor(len(self.options.fault) + 3) as pool:
            tasks = [pool.submit(self.inject_fault, *fault) for fault in self.options.fault]
            tasks.append(pool.submit(self.record_usage))
            if self.host.has_role("load"):
                tasks.append(pool.submit(self.run_load, bench_arguments))
            if self.host.has_role("recorder"):
                tasks.append(pool.submit(self.record_history))
        for task in tasks:
            task.result()
