#!/usr/bin/env python3
"""Measures what one chronicle's overload costs two other chronicles, on three keepers with one core each.

Every phase gets a new cluster. `storylog bench` verifies all answers, including those of the overloading chronicle.
The latencies include the load generator's own delay, so a high send_delay_p99_us means that the machine is too busy.
"""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import sys
import time
from typing import Any

from run_hot_stories import count_epochs, pin_keepers
from run_local import BINARY, start_cluster

SETUP_SECONDS = 4
OVERLOAD_FACTOR = 5
MAX_LATENCY_RATIO = 2
MIN_GOODPUT_RATIO = 0.85
FIGURES = ["offered_per_second", "goodput_per_second", "ack_p99_us", "time_to_final_p50_us", "time_to_final_p99_us"]


def run_phase(arguments: argparse.Namespace, phase: str, loads: dict[str, str]) -> dict[str, Any]:
    """Runs one benchmark process for each chronicle in `loads`, with those options, and returns their summaries."""
    cores = os.sched_getaffinity(0)
    with start_cluster(arguments) as pids, contextlib.ExitStack() as stack:
        stack.callback(os.sched_setaffinity, 0, cores)
        pin_keepers(pids)
        initial_epoch_count = count_epochs(pids)
        command = [str(BINARY), "bench", "--create-stories", "--zipf-exponent=0", f"--duration={arguments.duration}"]
        command += [f"--ids={arguments.ids}", f"--start-time={time.time_ns() + SETUP_SECONDS * 10**9}"]
        processes = {}
        for chronicle, options in loads.items():
            process = subprocess.Popen([*command, f"--chronicle={chronicle}", *options.split()], stdout=subprocess.PIPE)
            processes[chronicle] = stack.enter_context(process)
            stack.callback(process.kill)
        summaries = {name: json.loads(process.communicate()[0].splitlines()[-1]) for name, process in processes.items()}
        new_epoch_count = count_epochs(pids) - initial_epoch_count
    for chronicle, summary in summaries.items():
        if summary.get("violation_count") != 0:
            sys.exit(f"phase={phase} failed for chronicle={chronicle}: {summary}")
        figures = {name: summary.get(name) for name in [*FIGURES, "send_delay_p99_us", "error_count"]}
        print(json.dumps({"phase": phase, "chronicle": chronicle, **figures, "new_epoch_count": new_epoch_count}))
    return summaries


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--stories", type=int, nargs="+", default=[1, 900], help="of the overloading chronicle")
    parser.add_argument("--writers", type=int, default=900, help="of the overloading chronicle")
    parser.add_argument("--peak", type=int, help="the cluster's capacity in events/s; by default it is measured")
    parser.add_argument("--busy-share", type=float, default=0.25, help="the busy chronicle's part of that capacity")
    parser.add_argument("--duration", default="8s")
    parser.add_argument("--ids", default="uuid")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a server setting")
    parser.set_defaults(keepers=3, mergers=3, secure=False, replay_tier=None)
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)

    flood_options = f"--writers={arguments.writers} --readers=4 --threads=6"
    peak_load = {"flood": f"{flood_options} --stories=900 --saturate --batch-size=16 --pipeline-depth=32"}
    peak = arguments.peak or run_phase(arguments, "peak", peak_load)["flood"]["goodput_per_second"]
    other_loads = {
        "quiet": "--rate=1000 --writers=20 --stories=20 --readers=10 --threads=1",
        "busy": f"--rate={round(peak * arguments.busy_share)} --writers=60 --stories=30 --readers=10 --threads=4",
    }
    baseline = run_phase(arguments, "baseline", other_loads)
    has_missed_target = False
    for story_count in arguments.stories:
        flood = f"{flood_options} --stories={story_count} --rate={OVERLOAD_FACTOR * peak} --max-pending-mib=512"
        summaries = run_phase(arguments, f"flood_{story_count}", other_loads | {"flood": flood})
        latency_ratios = {
            name: round(summaries[name]["time_to_final_p99_us"] / baseline[name]["time_to_final_p99_us"], 2)
            for name in other_loads
        }
        error_count = sum(summaries[name]["error_count"] for name in other_loads)
        goodput_ratio = round(sum(summary["goodput_per_second"] for summary in summaries.values()) / peak, 2)
        figures = {"latency_ratios": latency_ratios, "error_count": error_count, "goodput_ratio": goodput_ratio}
        print(json.dumps({"story_count": story_count, **figures}), flush=True)
        has_missed_target |= max(latency_ratios.values()) > MAX_LATENCY_RATIO or error_count > 0
        has_missed_target |= goodput_ratio < MIN_GOODPUT_RATIO
    return int(has_missed_target)


if __name__ == "__main__":
    sys.exit(main())
