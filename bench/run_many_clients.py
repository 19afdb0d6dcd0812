"""Measures the memory, sockets and CPU time that many clients and stories cost each role of a local cluster.

All clients start at once, and first appends create the stories. In the chronicle `agents`, each reader follows one story.
The other stories are in `jobs`, where a few readers verify them all. Unrecognized arguments go to `storylog bench`.
"""

import argparse
import contextlib
import math
import os
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path

from support.cli import STORYLOG_BINARY
from support.cluster import run_cluster

INTERVAL_SECONDS = 10
CLIENTS_PER_PROCESS = 2500  # Each can need six descriptors while the cluster is slow.
STORIES_PER_VERIFYING_READER = 1000
Usage = dict[str, Counter[str]]


def measure_usage(processes: list[tuple[str, int]]) -> Usage:
    """`processes` has roles and pids. Returns the totals of each role."""
    usage: Usage = defaultdict(Counter)
    for role, pid in processes:
        with contextlib.suppress(OSError):
            user_ticks, system_ticks = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
            usage[role]["cpu_ms"] += (int(user_ticks) + int(system_ticks)) * 1000 // os.sysconf("SC_CLK_TCK")
            usage[role]["kib"] += sum(
                map(int, re.findall(r"RssAnon:\s*(\d+)", Path(f"/proc/{pid}/status").read_text()))
            )
            usage[role]["descriptors"] += len(os.listdir(f"/proc/{pid}/fd"))
    return usage


def report_interval(processes: list[tuple[str, int]], label: str, duration_seconds: float) -> int:
    """Returns the memory of all processes at the end of the interval, in MiB."""
    start_seconds, previous = time.monotonic(), measure_usage(processes)
    time.sleep(duration_seconds)
    usage = measure_usage(processes)
    elapsed_ms = 1000 * (time.monotonic() - start_seconds)
    figures = [
        f"{role}={totals['kib'] // 1024}MiB/{totals['descriptors']}fd"
        f"/{(totals['cpu_ms'] - previous[role]['cpu_ms']) / elapsed_ms:.2f}cores"
        for role, totals in usage.items()
    ]
    print(label, *figures, flush=True)
    return sum(totals["kib"] for totals in usage.values()) // 1024


def list_bench_commands(
    arguments: argparse.Namespace, chronicle: str, story_count: int, reader_count: int, directory: Path
) -> list[list[str]]:
    """Returns the options of each process of one chronicle, which has its share of the writers and of the rate."""
    writer_count = max(arguments.writers * story_count // arguments.stories, 1)
    process_count = math.ceil((writer_count + reader_count) / CLIENTS_PER_PROCESS)
    options = [f"--chronicle={chronicle}", f"--stories={story_count}", f"--writers={writer_count}"]
    options += [f"--readers={reader_count}", f"--rate={max(arguments.rate * story_count // arguments.stories, 1)}"]
    options += [f"--process-count={process_count}", "--threads=1", "--zipf-exponent=0", "--idle-stories=0"]
    options += ["--warmup=0s", f"--duration={arguments.duration_seconds}s", "--phase=0:start"]
    options += [f"--phase={arguments.duration_seconds * 3 // 4}:last-quarter"]
    return [
        [*options, f"--process-index={index}", f"--result-file={directory}/{chronicle}.{index}"]
        for index in range(process_count)
    ]


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    for role, count in (("keepers", 15), ("mergers", 3), ("coordinators", 12)):
        parser.add_argument(f"--{role}", type=int, default=count)
    parser.add_argument("--writers", type=int, default=80_000)
    parser.add_argument("--readers", type=int, default=10_000)
    parser.add_argument("--stories", type=int, default=100_000, help="at least --readers")
    parser.add_argument("--rate", type=int, default=4000, help="events per second over all stories")
    parser.add_argument("--setup-seconds", type=int, default=15, help="raise it for --create-stories")
    parser.add_argument("--duration-seconds", type=int, default=120)
    parser.add_argument("--max-memory-mib", type=int, default=24 * 1024, help="the run is aborted above this total")
    arguments, bench_arguments = parser.parse_known_args()
    if not 0 < arguments.readers <= arguments.stories:
        parser.error(f"--readers={arguments.readers} must be between 1 and --stories={arguments.stories}")
    return arguments, bench_arguments


def main() -> int:
    arguments, bench_arguments = parse_arguments()
    node_counts = {role: getattr(arguments, role) for role in ("keepers", "mergers", "coordinators")}
    counts_by_chronicle = {"agents": (arguments.readers, arguments.readers)}
    if job_story_count := arguments.stories - arguments.readers:
        counts_by_chronicle["jobs"] = (job_story_count, math.ceil(job_story_count / STORIES_PER_VERIFYING_READER))
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="storylog-bench-")))
        cluster = stack.enter_context(run_cluster(directory, **node_counts))
        processes = [(node["role"], node["pid"]) for node in cluster.list_nodes()]
        report_interval(processes, "idle", 3)
        start_seconds = time.time() + arguments.setup_seconds
        command = [STORYLOG_BINARY, "bench", "--json", f"--endpoint={cluster.endpoint}", *bench_arguments]
        command += [f"--start-time={int(start_seconds * 1e9)}"]
        clients = []
        for chronicle, (story_count, reader_count) in counts_by_chronicle.items():
            for options in list_bench_commands(arguments, chronicle, story_count, reader_count, directory):
                clients.append(stack.enter_context(subprocess.Popen(command + options)))
                stack.callback(clients[-1].kill)
        processes += [("client", client.pid) for client in clients]
        while any(client.poll() is None for client in clients):
            label = f"second={time.time() + INTERVAL_SECONDS - start_seconds:.0f}"
            if report_interval(processes, label, INTERVAL_SECONDS) > arguments.max_memory_mib:
                sys.exit(f"the processes use more than --max-memory-mib={arguments.max_memory_mib}")
        merge_command = [STORYLOG_BINARY, "bench", "merge", "--json"]
        return max(subprocess.call([*merge_command, *directory.glob(f"{name}.*")]) for name in counts_by_chronicle)


if __name__ == "__main__":
    sys.exit(main())
