#!/usr/bin/env python3
"""Compares the peak rates with generated and caller-chosen ids, on a story that already holds many caller-chosen ones.

The story is filled with small events, to save time and disk. Unrecognized arguments go to every `storylog bench`.
"""

import argparse
import json
import resource
import signal
import time
from pathlib import Path

from run_local import BUSIEST_STORY, CHRONICLE, run_storylog, start_cluster
from run_scenarios import format_figures

LOAD_OPTIONS = ("--shape=bulk", "--saturate", "--stories=1", "--readers=1", "--reader-threads=1", "--idle-stories=0")
FILL_OPTIONS = ("--ids=untagged", "--payload-bytes=128", "--warmup=0s", "--duration=16s")
# Lets the mergers and the disk finish the work of the previous run.
PAUSE_SECONDS = 12


def get_resident_mib(pid: int) -> int:
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * resource.getpagesize() // 2**20


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("runs", nargs="+", help="a kind of id, optionally with more options: 'untagged --writers=64'")
    parser.add_argument("--stored-ids", type=int, default=100_000_000)
    parser.add_argument("--keepers", type=int, default=8)
    parser.add_argument("--mergers", type=int, default=4)
    parser.set_defaults(secure=False, set=[], replay_tier=None)
    arguments, bench_arguments = parser.parse_known_args()
    command = ["bench", f"--chronicle={CHRONICLE}", *LOAD_OPTIONS, *bench_arguments]
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with start_cluster(arguments) as pids:
        run_storylog("story", "create", BUSIEST_STORY, "--expected-rate=1000000")
        stored_count = 0
        while stored_count < arguments.stored_ids:
            summary = run_storylog(*command, *FILL_OPTIONS)
            stored_count += summary["events_checked_by_digest"]
            print(f"{stored_count:,} ids: {format_figures(summary)}", flush=True)
        for run in arguments.runs:
            time.sleep(PAUSE_SECONDS)
            summary = run_storylog(*command, "--ids", *run.split(), "--warmup=1s", "--duration=8s")
            print(f"{run}: {format_figures(summary)}", flush=True)
        print(json.dumps({"resident_mib": {name: get_resident_mib(pid) for name, pid in pids.items()}}))


if __name__ == "__main__":
    main()
