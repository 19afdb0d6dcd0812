#!/usr/bin/env python3
"""Runs named benchmark scenarios, and prints one line of figures for each.

Each argument is a scenario's name, optionally followed by more options: 'bulk --incompressible'.
"""

import argparse
import json
import subprocess
import sys
from pathlib import Path
from typing import Any

FLEET_TRAFFIC = "--writers 6000 --readers 900 --stories 900"
BULK_TRAFFIC = "--shape bulk --readers 16 --stories 16 --reader-threads 4"
PEAK_LOAD = "--saturate --warmup 8s --duration 20s --threads 12"
SCENARIOS = {
    "baseline": "run_local.py --rate 50000 --writers 1000 --duration 20s",
    "fleet": f"run_local.py --keepers 12 --mergers 4 {FLEET_TRAFFIC} --rate 300000 --warmup 8s --duration 20s"
    " --processes 17 --follower-processes 2 --threads 1 --pin --append-timeout 3s",
    "bulk": f"run_local.py --keepers 8 --mergers 4 {BULK_TRAFFIC} {PEAK_LOAD}",
    "hot": "run_local.py --keepers 12 --mergers 4 --rate 10000 --hot-rate 200000 --duration 15s --threads 12",
    "steps": "run_local.py --keepers 6 --mergers 2 --writers 8000 --step-ranks 1000 --rate 46000 --stories 100"
    " --warmup 6s --duration 12s --processes 8 --threads 1",
    "campaign": "run_local.py --keepers 8 --mergers 3 --writers 4000 --readers 2000 --stories 2000 --rate 50000"
    " --ramp-rate 100000 --ramp-duration 2s --story-creation-rate 200 --restarting-agents 2000 --warmup 15s"
    " --duration 8s --processes 10 --threads 1",
    "stories": "run_local.py --keepers 6 --rate 10000 --idle-stories 20000 --story-creation-rate 200 --duration 20s",
    "valkey-fleet": f"run_peer.py valkey {FLEET_TRAFFIC} {PEAK_LOAD}",
    "valkey-bulk": f"run_peer.py valkey {BULK_TRAFFIC} {PEAK_LOAD}",
    "nats-fleet": f"run_peer.py nats {FLEET_TRAFFIC} {PEAK_LOAD}",
    "nats-bulk": f"run_peer.py nats {BULK_TRAFFIC} {PEAK_LOAD}",
}
# The label of each figure, and its divisor.
COLUMNS = {
    "goodput_per_second": ("k/s", 1000),
    "ack_p99_us": ("ack", 1000),
    "time_to_final_p50_us": ("p50", 1000),
    "time_to_final_p99_us": ("final", 1000),
    "time_to_final_max_us": ("max", 1000),
    "hot_time_to_final_p99_us": ("hot", 1000),
    "worst_p99_us": ("worst", 1000),
    "worst_freeze_us": ("freeze", 1000),
    "first_append_p99_us": ("first", 1000),
    "catch_up_max_us": ("catch-up", 1000),
    "idle_replay_p99_us": ("idle", 1000),
    "send_delay_p99_us": ("late", 1000),
    "events_per_server_cpu_second": ("k/cpu", 1000),
    "events_per_cpu_second": ("k/total-cpu", 1000),
    "client_cpu_ms": ("client", 1000),
    "keeper_cpu_ms": ("keeper", 1000),
    "merger_cpu_ms": ("merger", 1000),
    "error_count": ("errors", 1),
    "violation_count": ("violations", 1),
}


def build_command(scenario: str) -> list[str]:
    """An option in `scenario` replaces the scenario's own value of it."""
    name, *overrides = scenario.split(" --")
    program, *defaults = SCENARIOS[name].split(" --")
    overridden_names = {option.split()[0] for option in overrides}
    options = [option for option in defaults if option.split()[0] not in overridden_names] + overrides
    script, *arguments = " --".join([program, *options]).split()
    return [str(Path(__file__).with_name(script)), *arguments]


def format_figures(summary: dict[str, Any]) -> str:
    """Omits figures that are zero."""
    columns = ((label, summary.get(key, 0) / divisor) for key, (label, divisor) in COLUMNS.items())
    return " ".join(f"{label}={value:.{0 if value >= 10 else 1}f}" for label, value in columns if value)


def print_details(records: list[dict[str, Any]]) -> None:
    """Prints the output of --node-figures, the p99 time-to-final of each second of --timeline, and the errors."""
    details = [record["node_figures"] for record in records if "node_figures" in record]
    for key in ("time_to_final_p99_us", "hot_p99_us", "filtered_p99_us"):
        if values := [f"{record[key] / 1000:.0f}" for record in records if "second" in record and key in record]:
            details.append(f"{key.split('_')[0]}={','.join(values)}")
    details += [f"{key}={value}" for record in records[-1:] for key, value in record.items() if "errors_" in key]
    if details:
        print("", *details, flush=True)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, epilog=f"Scenarios: {', '.join(SCENARIOS)}")
    parser.add_argument("scenarios", nargs="+")
    exit_status = 0
    for scenario in parser.parse_args().scenarios:
        result = subprocess.run(build_command(scenario), stdout=subprocess.PIPE, text=True, check=False)
        last_line = (result.stdout.splitlines() or ["{}"])[-1]
        print(f"{scenario.split()[0]}: {format_figures(json.loads(last_line)) or last_line}", flush=True)
        print_details([json.loads(line) for line in result.stdout.splitlines()])
        exit_status = exit_status or result.returncode
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
