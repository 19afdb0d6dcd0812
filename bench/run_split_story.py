#!/usr/bin/env python3
"""Measures one kind of operation id on one new story, for several loads and shard counts. Each has a new cluster."""

import argparse
import signal

from run_local import BUSIEST_STORY, CHRONICLE, run_storylog, start_cluster

SHARED_OPTIONS = "--stories=1 --readers=1 --reader-threads=1 --idle-stories=0 --threads=12"
# The options and shard counts of each load. The balancer splits the story of the ramp.
LOADS = {
    "bulk": ("--shape=bulk --saturate --warmup=1s --duration=2s", (1, 6, 64)),
    "deep-bulk": ("--shape=bulk --saturate --pipeline-depth=8192 --warmup=1s --duration=2s", (64,)),
    "fleet": ("--writers=6000 --rate=120000 --duration=4s", (6, 64)),
    "one-writer": ("--writers=1 --rate=50000 --warmup=1s --duration=2s", (6,)),
    "ramp": ("--writers=1 --rate=100 --hot-rate=200000 --hot-followers=1 --warmup=1s --duration=7s", (1,)),
}
FIGURES = ("goodput_per_second", "ack_p50_us", "ack_p99_us", "time_to_final_p99_us", "error_count")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("ids", help="a value of `storylog bench --ids`")
    parser.add_argument("--loads", nargs="+", choices=LOADS, default=list(LOADS))
    parser.add_argument("--keepers", type=int, default=8)
    parser.set_defaults(mergers=4, secure=False, set=[], replay_tier=None)
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    print("load", "shard_count", *FIGURES)
    for load in arguments.loads:
        load_options, shard_counts = LOADS[load]
        options = f"--chronicle={CHRONICLE} --ids={arguments.ids} {SHARED_OPTIONS} {load_options}".split()
        for shard_count in shard_counts:
            with start_cluster(arguments):
                run_storylog("story", "create", BUSIEST_STORY)
                run_storylog("story", "reshard", BUSIEST_STORY, f"--shards={shard_count}")
                summary = run_storylog("bench", *options)
            print(load, shard_count, *(summary[figure] for figure in FIGURES), flush=True)


if __name__ == "__main__":
    main()
