#!/usr/bin/env python3
"""Verifies and summarizes a run from the output directories of all hosts. Exits with status 1 on a violation."""

import argparse
import json
import math
import statistics
import subprocess
import sys
from collections import defaultdict
from pathlib import Path
from typing import Any

LABELS = ("host", "role", "second")


def summarize_samples(samples: list[dict[str, Any]]) -> dict[str, float]:
    """Returns the rate of each counter and the maximum of each gauge in one process's samples."""
    first, last = samples[0], samples[-1]
    summary = {}
    for name in first:
        if name.endswith("_total"):
            summary[name.replace("_total", "/s")] = (last[name] - first[name]) / (last["second"] - first["second"])
        elif name not in LABELS:
            summary[name] = max(sample[name] for sample in samples)
    return summary


def print_usage(paths: list[Path], start_second: float, end_second: float) -> None:
    samples_by_process = defaultdict(list)
    for path in paths:
        for sample in map(json.loads, path.read_text().splitlines()):
            if start_second <= round(sample["second"]) <= end_second:
                samples_by_process[sample["role"], sample["host"]].append(sample)
    summaries_by_role = defaultdict(list)
    for (role, _), samples in sorted(samples_by_process.items()):
        if len(samples) > 1:
            summaries_by_role[role].append(summarize_samples(samples))
    for role, summaries in summaries_by_role.items():
        columns = {name: [round(summary[name], 2) for summary in summaries] for name in summaries[0]}
        figures = (f"{name}={statistics.median(values):g}/{max(values):g}" for name, values in columns.items())
        print(f"{len(summaries)} {role} (median/maximum):", *figures, flush=True)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="contains a copy of each host's output directory")
    parser.add_argument("name", help="name of the run")
    parser.add_argument("--timeline", action="store_true", help="also print each second's figures")
    parser.add_argument("--usage-seconds", type=float, nargs=2, default=(0, math.inf), metavar=("START", "END"))
    options = parser.parse_args()
    usage_paths, result_paths, history_paths = (
        sorted(options.directory.rglob(f"{options.name}.{suffix}")) for suffix in ("usage", "result", "history")
    )
    print_usage(usage_paths, *options.usage_seconds)
    commands = [["storylog", "bench", "merge", "--json", *(["--timeline"] if options.timeline else []), *result_paths]]
    if history_paths:
        commands.append(["storylog_check", *history_paths])
    exit_statuses = [subprocess.call(command) for command in commands]
    return int(any(exit_statuses))


if __name__ == "__main__":
    sys.exit(main())
