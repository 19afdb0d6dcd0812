"""One host's part in a run: load, history recording, faults and samples."""

import argparse
import gzip
import lzma
import os
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path

from campaign import DEFAULT_PHASE_SECONDS, FULL_SIZE_HOST_COUNTS, compute_phase_ranges, make_traffic_arguments
from faults import FAULTS
from host import ROLES, Host
from samples import Sample, write_sample
from usage import UsageSampler

MAX_SAVED_LOG_BYTES = 256 << 10


class Scenario:
    """Times are seconds from the start of the measured load, on this host's monotonic clock."""

    def __init__(self, host: Host, options: argparse.Namespace) -> None:
        self.host = host
        self.options = options
        self.phases = compute_phase_ranges({name: getattr(options, name) for name in DEFAULT_PHASE_SECONDS})
        self.warmup_cluster_time = self.wait_for_all_hosts() + options.setup_seconds
        remaining_seconds = self.warmup_cluster_time + options.warmup_seconds - self.append_control_event("clock")
        self.start_monotonic_time = time.monotonic() + remaining_seconds

    def append_control_event(self, kind: str) -> float:
        arguments = [f"control/{self.options.name}", f"--kind={kind}", "--timeout=30s", self.host.name]
        return datetime.fromisoformat(self.host.run_storylog("append", *arguments)["timestamp"]).timestamp()

    def wait_for_all_hosts(self) -> float:
        """Returns the cluster time at which the last host joined the run."""
        join_time = self.append_control_event("join")
        host_count = len({name for names in self.host.hosts.values() for name in names})
        last_event = self.host.wait_for_events(f"control/{self.options.name}", "join", host_count)[-1]
        last_join_time = datetime.fromisoformat(last_event["timestamp"]).timestamp()
        if last_join_time < join_time:
            raise SystemExit(f"an earlier run on this cluster has name={self.options.name!r}")
        return last_join_time

    def get_time(self) -> float:
        return float(time.monotonic() - self.start_monotonic_time)

    def wait_until(self, seconds: float) -> None:
        time.sleep(max(0, seconds - self.get_time()))

    def get_output_path(self, suffix: str) -> Path:
        return self.host.output_directory / f"{self.options.name}.{suffix}"

    def run_client(self, role: str, command: list[str]) -> None:
        command = [*command, f"--endpoint={self.host.get_endpoints('coordinator')}"]
        if exit_status := self.host.start_process(role, command).wait():
            last_lines = self.host.get_log_path(role).read_text().splitlines()[-1:]
            raise SystemExit(f"{command[0]} ended with status {exit_status}: {''.join(last_lines)}")

    def run_load(self, role: str) -> None:
        hosts = self.host.hosts
        process_hosts = hosts["load"] + hosts["follower"]
        result_path = self.host.log_directory / f"{self.options.name}.result"
        scale = self.options.scale or len(hosts["keeper"]) / FULL_SIZE_HOST_COUNTS["keeper"]
        arguments = [
            *make_traffic_arguments(scale, self.phases),
            f"--chronicle={self.options.name}",
            f"--start-time={round(self.warmup_cluster_time * 1000) * 1_000_000}",
            f"--warmup={self.options.warmup_seconds}s",
            f"--process-count={len(process_hosts)}",
            f"--follower-processes={len(hosts['follower'])}",
            f"--process-index={process_hosts.index(self.host.name)}",
            f"--threads={os.cpu_count()}",
            f"--result-file={result_path}",
        ]
        overridden_options = {argument.partition("=")[0] for argument in self.options.bench_arguments}
        arguments = [argument for argument in arguments if argument.partition("=")[0] not in overridden_options]
        try:
            self.run_client(role, ["storylog", "bench", *arguments, *self.options.bench_arguments])
        finally:
            if result_path.exists() and (result := result_path.read_bytes()):
                self.get_output_path("result.xz").write_bytes(lzma.compress(result))

    def record_history(self) -> None:
        self.wait_until(0)
        arguments = [
            f"--chronicle={self.options.name}-history",
            f"--duration={sum(map(len, self.phases.values()))}s",
            f"--rate={self.options.recorder_rate}",
            f"--output={self.get_output_path('history')}",
        ]
        self.run_client("recorder", ["storylog_record", *arguments])

    def inject_fault(self, seconds: int, fault: str) -> None:
        self.wait_until(seconds)
        FAULTS[fault](self.host, self.options)

    def record_samples(self, suffix: str, times: Iterable[int], read_samples: Callable[[], Iterable[Sample]]) -> None:
        with gzip.GzipFile(self.get_output_path(suffix), "wb") as output:
            for seconds in times:
                self.wait_until(seconds)
                sample_time = round(self.get_time(), 3)
                if sample_time < seconds + 1:  # After a slow sample, the missed ones are skipped.
                    for sample in read_samples():
                        write_sample(output, {"host": self.host.name, "second": seconds, "time": sample_time} | sample)

    def read_hot_story_leaders(self) -> list[Sample]:
        story = self.host.run_storylog("story", "describe", f"{self.options.name}/hot", check=False)
        return [{"leaders": [shard["leader"] for shard in story["shards"]]}] if "shards" in story else []

    def save_logs(self) -> None:
        for role in ROLES:
            if self.host.get_log_path(role).exists():
                log_tail = self.host.get_log_path(role).read_bytes()[-MAX_SAVED_LOG_BYTES:]
                self.get_output_path(f"{role}.log.gz").write_bytes(gzip.compress(log_tail))

    def run_tasks(self) -> None:
        faults = self.options.fault + [(second, "pause-keeper") for second in self.phases["keeper-pause"][:1]]
        boundaries = sorted({0, *(seconds.stop for seconds in self.phases.values())})
        every_second = range(-self.options.warmup_seconds, boundaries[-1] + 1)
        sampler = UsageSampler(self.host)
        with ThreadPoolExecutor(len(faults) + 6) as pool:
            tasks = [pool.submit(self.run_load, role) for role in ("load", "follower") if self.host.has_role(role)]
            tasks += [pool.submit(self.inject_fault, *fault) for fault in faults]
            tasks.append(pool.submit(self.record_samples, "usage.gz", every_second, sampler.read_usage))
            tasks.append(pool.submit(self.record_samples, "metrics.gz", boundaries, sampler.read_metrics))
            if self.host.name == self.host.hosts["etcd"][0]:
                tasks.append(pool.submit(self.record_samples, "shards.gz", every_second, self.read_hot_story_leaders))
            if self.host.has_role("recorder"):
                tasks.append(pool.submit(self.record_history))
        self.save_logs()
        for task in tasks:
            task.result()
