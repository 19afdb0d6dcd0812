"""Samples the processes of a local benchmark, to show which resource limits its latency."""

import argparse
import contextlib
import re
import subprocess
import time
import urllib.request
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

METRIC_PATTERN = re.compile(r"^storylog_(\S+) (\S+)$", re.MULTILINE)
_Sample = TypeVar("_Sample")


@dataclass(frozen=True)
class Sample:
    time: float
    counters_by_process: dict[str, dict[str, float]]


def wait_for_exit(process: subprocess.Popen[bytes], timeout_seconds: float) -> bool:
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(timeout_seconds)
    return process.returncode is not None


def sample_measured_time(
    bench: subprocess.Popen[bytes], bench_arguments: list[str], setup_seconds: float, read_sample: Callable[[], _Sample]
) -> tuple[_Sample, _Sample] | None:
    """Samples in the middle of the measured time and shortly before its end. Returns None if `bench` exits earlier."""
    parser = argparse.ArgumentParser(allow_abbrev=False)
    for option, default in (("--warmup", "2s"), ("--duration", "10s")):
        parser.add_argument(option, default=default, type=lambda text: float(text.removesuffix("s")))
    times = parser.parse_known_args(bench_arguments)[0]
    if wait_for_exit(bench, setup_seconds + times.warmup + times.duration / 2):
        return None
    first_sample = read_sample()
    return None if wait_for_exit(bench, times.duration / 2 - 0.5) else (first_sample, read_sample())


def read_thread_counters(pid: int) -> dict[str, float]:
    """Returns the seconds for which the threads have run, and for which they have waited for a core."""
    counters: dict[str, float] = defaultdict(float)
    for thread in Path(f"/proc/{pid}/task").glob("*"):
        with contextlib.suppress(OSError):
            run_ns, wait_ns, _ = map(int, (thread / "schedstat").read_text().split())
            counters["run"] += run_ns / 1e9
            counters["wait"] += wait_ns / 1e9
            counters[f"thread {thread.name}"] = (run_ns + wait_ns) / 1e9
    return counters


def read_metrics(address: str) -> dict[str, float]:
    host, port = address.rsplit(":", 1)
    with urllib.request.urlopen(f"http://{host}:{int(port) + 1}/metrics", timeout=5) as response:
        return {name: float(value) for name, value in METRIC_PATTERN.findall(response.read().decode())}


def take_sample(nodes: list[dict[str, Any]], client_pids: list[int]) -> Sample:
    counters = {node["name"]: read_thread_counters(node["pid"]) for node in nodes}
    counters |= {f"client-{index}": read_thread_counters(pid) for index, pid in enumerate(client_pids)}
    sample = Sample(time.monotonic(), counters)
    for node in nodes:
        if node["role"] == "keeper":
            counters[node["name"]] |= read_metrics(node["address"])
    return sample


def format_latency(rates: dict[str, float], method: str) -> str:
    """Returns the mean latency in ms, and the upper bound of the bucket that has the p99."""
    prefix = f'rpc_latency_seconds_bucket{{method="{method}",le="'
    buckets = sorted((float(name[len(prefix) : -2]), rate) for name, rate in rates.items() if name.startswith(prefix))
    if not buckets or buckets[-1][1] == 0:
        return "-"
    p99 = next(bound for bound, rate in buckets if rate >= 0.99 * buckets[-1][1])
    mean = rates[f'rpc_latency_seconds_sum{{method="{method}"}}'] / buckets[-1][1]
    return f"{1000 * mean:.1f}/{1000 * p99:g}"


def format_node_figures(first: Sample, last: Sample) -> str:
    """Each role has the cores that it used and waited for. The latencies and rates are those of all keepers."""
    rates_by_role: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))
    loop_utilizations = []
    ticks: Counter[float] = Counter()
    for process, counters in last.counters_by_process.items():
        previous = first.counters_by_process[process]
        rates = {name: (value - previous.get(name, 0)) / (last.time - first.time) for name, value in counters.items()}
        for name, rate in rates.items():
            rates_by_role[process.split("-")[0]][name] += rate
        if "keeper_tick_seconds" in counters:
            loop_utilizations.append(rates["event_loop_busy_seconds_total"])
            ticks[1000 * counters["keeper_tick_seconds"]] += 1
    keeper_rates = rates_by_role["keeper"]
    figures = [f"{role[:5]}={rates['run']:.1f}+{rates['wait']:.1f}" for role, rates in rates_by_role.items()]
    client_threads = [rate for name, rate in rates_by_role["client"].items() if name.startswith("thread")]
    figures.append(f"busiest-client={max(client_threads):.2f}")
    figures.append(f"loops={min(loop_utilizations):.2f}-{max(loop_utilizations):.2f}")
    figures.append("ticks=" + ",".join(f"{tick:g}x{count}" for tick, count in sorted(ticks.items())))
    for method in ("Append", "Replicate", "RegisterIds"):
        if request_rate := keeper_rates[f'rpc_requests_total{{method="{method}"}}']:
            figures.append(f"{method[:3]}={request_rate / 1000:.1f}k:{format_latency(keeper_rates, method)}")
    figures.append(f"sends={keeper_rates['socket_sends_total'] / 1000:.0f}k")
    return " ".join(figures)
