"""Measures `storylog bench` while keepers fail or their clocks differ. Unrecognized arguments go to it.

Needs root, and `bench` and `tests` in PYTHONPATH. Each keeper and each benchmark process gets its own core.
"""

import argparse
import contextlib
import itertools
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from cpu_affinity import assign_cores

from fault.fault_cluster import FaultCluster
from fault.network import PrivateNetwork
from support.cli import STORYLOG_BINARY
from support.cluster import run_cluster

BENCH_COMMAND = [STORYLOG_BINARY, "bench"]
SETUP_SECONDS = 4
WARMUP_SECONDS = 8
FAULT_SECONDS = 2
TRIAL_SECONDS = 5


def count_epochs(cluster):
    return sum(cluster.read_log(name).count(" leads epoch=") for name in cluster.list_node_names("keeper"))


def pin_processes(cluster, bench_pids):
    nodes = cluster.list_nodes()
    keeper_pids = [node["pid"] for node in nodes if node["role"] == "keeper"]
    assign_cores(dict.fromkeys(keeper_pids + bench_pids, 1), [node["pid"] for node in nodes])


def inject_faults(cluster, network, bench_pids, start_seconds, duration_seconds):
    """Applies one fault at a time to a leader. Returns the fault of each trial by the second in which it began."""
    faults = {
        "pause": cluster.keep_paused,
        "kill": cluster.keep_killed,
        "isolate": network.keep_isolated,
        "stall_fsync": cluster.keep_fsync_stalled,
    }
    trials = {}
    for fault, keep_fault in itertools.cycle(faults.items()):
        cluster.wait_until_healthy()
        pin_processes(cluster, bench_pids)  # A restarted keeper is a new process.
        leader = cluster.list_members(f"bench/story-{len(trials)}")[0]
        second = int(time.time() - start_seconds)
        if second + TRIAL_SECONDS > duration_seconds:
            break
        trials[second] = fault
        with keep_fault(leader):
            time.sleep(FAULT_SECONDS)
        time.sleep(TRIAL_SECONDS - FAULT_SECONDS)
    return trials


def run_load(cluster, network, arguments, bench_arguments):
    start_seconds = int(time.time()) + SETUP_SECONDS
    command = [*BENCH_COMMAND, f"--endpoint={cluster.endpoint}", "--chronicle=bench", "--threads=1", *bench_arguments]
    command += [f"--warmup={WARMUP_SECONDS}s", f"--duration={arguments.duration_seconds}s"]
    command += [f"--process-count={arguments.processes}", f"--start-time={start_seconds * 10**9}"]
    result_paths = [cluster.fault_directory / f"{index}.result" for index in range(arguments.processes)]
    with contextlib.ExitStack() as stack:
        bench_pids = [
            stack.enter_context(subprocess.Popen([*command, f"--process-index={index}", f"--result-file={path}"])).pid
            for index, path in enumerate(result_paths)
        ]
        pin_processes(cluster, bench_pids)
        time.sleep(start_seconds + WARMUP_SECONDS - time.time())
        initial_epoch_count = count_epochs(cluster)
        fault_seconds = arguments.duration_seconds if arguments.faults else 0
        trials = inject_faults(cluster, network, bench_pids, start_seconds + WARMUP_SECONDS, fault_seconds)
    print(json.dumps({"new_epoch_count": count_epochs(cluster) - initial_epoch_count}))
    return report_results(result_paths, trials)


def report_results(result_paths, trials):
    merged = subprocess.run([*BENCH_COMMAND, "merge", "--json", "--timeline", *result_paths], stdout=subprocess.PIPE)
    records = [json.loads(line) for line in merged.stdout.splitlines()]
    freezes_us = [record["worst_freeze_us"] for record in records if "second" in record]
    for start, end in itertools.pairwise([*trials, len(freezes_us)]):
        print(json.dumps({"fault": trials[start], "worst_freeze_us": max(freezes_us[start:end], default=None)}))
    for record in records:
        if "second" not in record:
            print(json.dumps(record))
    return merged.returncode


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--keepers", type=int, default=16)
    parser.add_argument("--processes", type=int, default=13, help="benchmark processes")
    parser.add_argument("--duration-seconds", type=int, default=20)
    parser.add_argument("--faults", action="store_true", help="pause, kill and isolate leaders, and stall their fsync")
    parser.add_argument("--clock-spread-ms", type=float, default=0, help="difference between the keepers' wall clocks")
    arguments, bench_arguments = parser.parse_known_args()
    with (
        tempfile.TemporaryDirectory(prefix="storylog-bench-") as directory,
        PrivateNetwork() as network,
        run_cluster(Path(directory), cluster_class=FaultCluster, keepers=arguments.keepers, mergers=4) as cluster,
    ):
        if arguments.faults:
            network.attach_cluster(cluster)
        if arguments.clock_spread_ms:
            for name, sign in zip(cluster.list_node_names("keeper"), itertools.cycle([1, -1])):
                cluster.set_clock_offset(name, sign * arguments.clock_spread_ms / 2000)
        cluster.wait_until_healthy()
        return run_load(cluster, network, arguments, bench_arguments)


if __name__ == "__main__":
    sys.exit(main())
