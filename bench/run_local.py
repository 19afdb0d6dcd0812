#!/usr/bin/env python3
"""Starts a local cluster under TMPDIR, runs `storylog bench` on it, and cleans up.

Unrecognized arguments go to `storylog bench`. The last line of output is the JSON summary.
"""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from cpu_affinity import assign_cores
from node_figures import format_node_figures, sample_measured_time, take_sample, wait_for_exit

BINARY = Path(__file__).resolve().parents[1] / "build/release/bin/storylog"
CHRONICLE = "bench"
BUSIEST_STORY = f"{CHRONICLE}/story-0"
TIER_TIMEOUT_SECONDS = 300
SETUP_SECONDS = 5
# Settings under which all events reach the tier and stay there.
TIER_SETTINGS = {
    "keeper": ["tiers.merge_after=1h", "tiers.archive_after=2h"],
    "merged": ["tiers.archive_after=2h"],
    "archive": ["tiers.archive_after=5s", "tiers.archive_grace=1s"],
}


def run_storylog(*arguments: str) -> Any:
    """Returns the last JSON line that the command prints."""
    result = subprocess.run([BINARY, *arguments], stdout=subprocess.PIPE, text=True, check=False)
    if result.returncode != 0:
        sys.exit(f"storylog {' '.join(arguments)} failed: {result.stdout}")
    return json.loads(result.stdout.splitlines()[-1])


@contextlib.contextmanager
def start_cluster(arguments: argparse.Namespace) -> Iterator[dict[str, int]]:
    """Sets the client's environment variables, and yields the pid of each node by name."""
    options = [f"--keepers={arguments.keepers}", f"--mergers={arguments.mergers}"]
    options += [f"--set={setting}" for setting in TIER_SETTINGS.get(arguments.replay_tier, []) + arguments.set]
    options += ["--secure"] if arguments.secure else []
    with tempfile.TemporaryDirectory(prefix="storylog-bench-") as directory:
        try:
            status = run_storylog("local", "start", "--directory", directory, *options)
            os.environ["STORYLOG_ENDPOINT"] = status["endpoint"]
            arguments.nodes = status["nodes"]
            os.environ["STORYLOG_HTTP_ENDPOINT"] = status["http_endpoint"]
            if arguments.secure:
                os.environ["STORYLOG_CA_FILE"] = status["ca_file"]
                os.environ["STORYLOG_TOKEN"] = Path(status["token_file"]).read_text()
            yield {node["name"]: node["pid"] for node in status["nodes"]}
        finally:
            subprocess.call([BINARY, "local", "stop", "--directory", directory], stdout=subprocess.DEVNULL)


def inject_fault(arguments: argparse.Namespace, pids: dict[str, int], bench: subprocess.Popen[bytes]) -> None:
    if wait_for_exit(bench, arguments.fault_after_seconds):
        sys.exit(f"the benchmark ended before --fault-after-seconds={arguments.fault_after_seconds}")
    members = run_storylog("story", "describe", BUSIEST_STORY)["shards"][0]["members"]
    keeper = members[0 if arguments.fault_target == "leader" else 1]
    print(json.dumps({"fault": arguments.fault, "keeper": keeper}), flush=True)
    if arguments.fault == "kill":
        os.kill(pids[keeper], signal.SIGKILL)
        return
    os.kill(pids[keeper], signal.SIGSTOP)
    try:
        wait_for_exit(bench, arguments.pause_seconds)
    finally:
        os.kill(pids[keeper], signal.SIGCONT)


def print_node_figures(
    arguments: argparse.Namespace, bench_arguments: list[str], processes: list[subprocess.Popen[bytes]]
) -> None:
    setup_seconds = SETUP_SECONDS if len(processes) > 1 else 0
    pids = [process.pid for process in processes]
    if samples := sample_measured_time(
        processes[0], bench_arguments, setup_seconds, lambda: take_sample(arguments.nodes, pids)
    ):
        print(json.dumps({"node_figures": format_node_figures(*samples)}), flush=True)


def list_process_arguments(process_count: int, result_directory: str) -> list[list[str]]:
    if process_count == 1:
        return [[]]
    start_time = time.time_ns() + SETUP_SECONDS * 10**9
    shared_arguments = [f"--process-count={process_count}", f"--start-time={start_time}"]
    return [
        [*shared_arguments, f"--process-index={index}", f"--result-file={result_directory}/{index}"]
        for index in range(process_count)
    ]


def run_load(arguments: argparse.Namespace, bench_arguments: list[str], pids: dict[str, int]) -> int:
    with contextlib.ExitStack() as stack:
        result_directory = stack.enter_context(tempfile.TemporaryDirectory())
        command = [str(BINARY), "bench", "--json", "--chronicle", CHRONICLE, *bench_arguments]
        processes = []
        for process_arguments in list_process_arguments(arguments.processes, result_directory):
            processes.append(stack.enter_context(subprocess.Popen(command + process_arguments)))
            stack.callback(processes[-1].kill)
        if arguments.pin:
            keeper_pids = [pid for name, pid in pids.items() if name.startswith("keeper")]
            assign_cores(dict.fromkeys(keeper_pids + [process.pid for process in processes], 1), pids.values())
        if arguments.node_figures:
            print_node_figures(arguments, bench_arguments, processes)
        for _ in range(arguments.fault_count if arguments.fault else 0):
            inject_fault(arguments, pids, processes[0])
        exit_status = max(abs(process.wait()) for process in processes)
        if result_paths := list(Path(result_directory).iterdir()):
            timeline = ["--timeline"] if "--timeline" in bench_arguments else []
            return subprocess.call([BINARY, "bench", "merge", "--json", *timeline, *result_paths]) or exit_status
        return exit_status


def measure_replay(tier: str) -> int:
    end = run_storylog("story", "describe", BUSIEST_STORY)["complete_through"]
    watermark = {"keeper": "complete_through", "merged": "merged_through", "archive": "archived_through"}[tier]
    deadline = time.monotonic() + TIER_TIMEOUT_SECONDS
    while run_storylog("story", "describe", BUSIEST_STORY)[watermark] < end:
        if time.monotonic() > deadline:
            sys.exit(f"{watermark} did not reach {end} within {TIER_TIMEOUT_SECONDS} s")
        time.sleep(0.2)
    return subprocess.call([BINARY, "bench", "replay", "--json", BUSIEST_STORY, "--tier", tier, "--end", end])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--keepers", type=int, default=3)
    parser.add_argument("--mergers", type=int, default=2)
    parser.add_argument("--secure", action="store_true", help="use TLS and a token")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a server setting")
    parser.add_argument("--fault", choices=["pause", "kill"], help="applies to a keeper of the busiest Zipf story")
    parser.add_argument("--fault-target", choices=["leader", "follower"], default="leader")
    parser.add_argument("--fault-after-seconds", type=float, default=7, help="includes set-up and warm-up")
    parser.add_argument("--fault-count", type=int, default=1, help="repeats the wait and the fault")
    parser.add_argument("--processes", type=int, default=1, help="benchmark processes; a client may hold 7 descriptors")
    parser.add_argument("--pin", action="store_true", help="reserve one core for each keeper and benchmark process")
    parser.add_argument("--node-figures", action="store_true", help="print CPU use and keeper metrics; needs no TLS")
    parser.add_argument("--pause-seconds", type=float, default=30)
    parser.add_argument("--replay-tier", choices=TIER_SETTINGS, help="afterwards, replay that story from this tier")
    arguments, bench_arguments = parser.parse_known_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with start_cluster(arguments) as pids:
        exit_status = run_load(arguments, bench_arguments, pids)
        return measure_replay(arguments.replay_tier) if exit_status == 0 and arguments.replay_tier else exit_status


if __name__ == "__main__":
    sys.exit(main())
