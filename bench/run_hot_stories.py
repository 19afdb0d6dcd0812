#!/usr/bin/env python3
"""Runs a hot story scenario on a local cluster, and prints its figures for each second.

Unrecognized arguments go to `storylog bench` and replace the scenario's own. Write them as --NAME=VALUE.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from node_figures import wait_for_exit
from run_local import BINARY, CHRONICLE, run_storylog, start_cluster
from run_scenarios import format_figures

HOT_STORY = f"{CHRONICLE}/hot"
RESHARD_START_SECONDS = 6
RESHARD_INTERVAL_SECONDS = 1.5
EPOCH_LOG_MESSAGE = "leads epoch"
# The timeline's counts are printed in thousands, and its latencies in milliseconds.
TIMELINE_ROWS = (
    "acknowledged",
    "ack_p99_us",
    "time_to_final_p99_us",
    "background_ack_p99_us",
    "background_p99_us",
    "hot_p99_us",
    "filtered_p99_us",
    "hot_freeze_us",
)


@dataclass(frozen=True)
class Scenario:
    keeper_count: int
    bench_options: str
    pins_keepers: bool = True
    shard_counts: tuple[int, ...] = ()  # The hot story is resharded to each in turn.
    settings: tuple[str, ...] = ()


SCENARIOS = {
    "ramp": Scenario(12, "--rate=10000 --writers=200 --hot-rate=200000 --hot-start=1s --duration=11s --threads=10"),
    "reshard": Scenario(
        6,
        "--rate=5000 --writers=200 --hot-rate=30000 --hot-writers=100 --duration=15s",
        shard_counts=(4, 1, 6, 2, 5, 1),
    ),
    # Replayers compare digests of ranges that are merged, packed, joined and listed in manifests meanwhile.
    "moving-ranges": Scenario(
        10,
        "--rate=2000 --writers=100 --hot-rate=200000 --hot-followers=1 --hot-filtered-followers=0 --replayers=4"
        " --duration=60s --threads=10",
        settings=(
            "tiers.merge_after=200ms",
            "tiers.archive_after=100ms",
            "tiers.archive_grace=100ms",
            "tiers.collect_interval=1s",
        ),
    ),
    "overload": Scenario(
        3,
        "--rate=1000 --writers=100 --hot-rate=900000 --hot-start=1s --hot-ramp-duration=8s --hot-stop=14s"
        " --hot-followers=1 --hot-filtered-followers=0 --append-timeout=1s --duration=18s --threads=16",
    ),
    "idle-stories": Scenario(
        6, "--rate=10000 --idle-stories=20000 --story-creation-rate=200 --duration=10s", pins_keepers=False
    ),
    "active-stories": Scenario(
        6, "--rate=10000 --stories=20000 --story-creation-rate=200 --duration=10s", pins_keepers=False
    ),
}


def pin_process(pid: int, cores: list[int]) -> None:
    command = ["taskset", "--all-tasks", "--pid", "--cpu-list", ",".join(map(str, cores)), str(pid)]
    subprocess.run(command, stdout=subprocess.DEVNULL, check=True)


def pin_keepers(pids: dict[str, int]) -> None:
    """Gives each keeper one core, and the remaining cores to the other nodes and to this process's children."""
    cores = sorted(os.sched_getaffinity(0))
    keeper_cores = {pid: [cores.pop()] for name, pid in pids.items() if name.startswith("keeper")}
    for pid in [*pids.values(), os.getpid()]:
        pin_process(pid, keeper_cores.get(pid, cores))


def count_epochs(pids: dict[str, int]) -> int:
    """Counts the epochs that the nodes have logged. Each failover or change of members starts one."""
    return sum(Path(f"/proc/{pid}/fd/2").read_text().count(EPOCH_LOG_MESSAGE) for pid in pids.values())


def run_bench(scenario: Scenario, overrides: list[str]) -> tuple[int, list[dict[str, Any]]]:
    """Returns the exit status and the output records."""
    options = {option.split("=")[0]: option for option in [*scenario.bench_options.split(), *overrides]}
    command = [str(BINARY), "bench", "--timeline", f"--chronicle={CHRONICLE}", *options.values()]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as bench:
        try:
            for index, shard_count in enumerate(scenario.shard_counts):
                if wait_for_exit(bench, RESHARD_INTERVAL_SECONDS if index else RESHARD_START_SECONDS):
                    sys.exit(f"the benchmark ended before the change to shard_count={shard_count}")
                run_storylog("story", "reshard", HOT_STORY, f"--shards={shard_count}")
            output, _ = bench.communicate()
        finally:
            bench.kill()
    return bench.returncode, [json.loads(line) for line in output.splitlines()]


def print_records(records: list[dict[str, Any]]) -> None:
    timeline = [record for record in records if "second" in record]
    for key in TIMELINE_ROWS:
        if any(values := [round(row.get(key, 0) / 1000) for row in timeline]):
            print(f"{key.replace('_us', '_ms')}:", *values)
    for record in records[len(timeline) :]:
        print(format_figures(record) or record)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--keepers", type=int, help="replaces the scenario's keeper count")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a server setting")
    parser.set_defaults(mergers=3, secure=False, replay_tier=None)
    arguments, overrides = parser.parse_known_args()
    scenario = SCENARIOS[arguments.scenario]
    arguments.keepers = arguments.keepers or scenario.keeper_count
    arguments.set = [*scenario.settings, *arguments.set]
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with start_cluster(arguments) as pids:
        if scenario.pins_keepers:
            pin_keepers(pids)
        initial_epoch_count = count_epochs(pids)
        exit_status, records = run_bench(scenario, overrides)
        print_records(records)
        if "--replayers" in scenario.bench_options:
            print("repeated_replays:", records[-1].get("repeated_replay_count", 0))
            story = run_storylog("story", "describe", HOT_STORY)
            print("hot_story:", *(f"{key}={story[key]}" for key in ("complete_through", "archived_through")))
        print("new_epochs:", count_epochs(pids) - initial_epoch_count)
        if "--hot-rate" in scenario.bench_options:
            print("hot_shards:", run_storylog("story", "describe", HOT_STORY)["shard_count"])
        return exit_status


if __name__ == "__main__":
    sys.exit(main())
