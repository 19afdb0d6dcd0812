"""Measures the longest time-to-final while the zone with etcd's leader fails. Other arguments go to `storylog bench`.

Needs root, and `tests` in PYTHONPATH.
"""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from fault.fault_cluster import FaultCluster
from fault.network import PrivateNetwork
from support.cli import STORYLOG_BINARY
from support.cluster import run_cluster
from support.waiting import wait_until

FAULTS = ["none", "kill", "pause", "cut_off", "cut_both_ways"]
WARMUP_SECONDS = 12  # Until the stories have merged events, so that new ids need the id index.
FAULT_SECONDS = 8
TRIAL_SECONDS = 22


@contextlib.contextmanager
def keep_signalled(cluster, names, signal_number):
    """Unlike FaultCluster's methods, it signals all nodes at the same instant."""
    pids = [node["pid"] for node in cluster.list_nodes() if node["name"] in names]
    for pid in pids:
        os.kill(pid, signal_number)
    yield
    if signal_number == signal.SIGSTOP:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
    else:
        for name in sorted(names, key=lambda name: not name.startswith("etcd")):
            cluster.restart_node(name)


def keep_fault(cluster, network, fault):
    names = cluster.list_zone_nodes(cluster.get_node(wait_until(cluster.find_etcd_leader))["zone"])
    if fault in ("cut_off", "cut_both_ways"):
        return network.keep_cut_off(names, drops_replies=fault == "cut_both_ways")
    if fault == "none":
        return contextlib.nullcontext()
    return keep_signalled(cluster, names, signal.SIGKILL if fault == "kill" else signal.SIGSTOP)


def run_trials(cluster, network, faults, bench_arguments):
    start_seconds = int(time.time()) + 3
    command = [STORYLOG_BINARY, "bench", f"--endpoint={cluster.endpoint}", "--json", *bench_arguments]
    command += [f"--warmup={WARMUP_SECONDS}s", f"--duration={TRIAL_SECONDS * len(faults)}s"]
    command += [f"--start-time={start_seconds * 10**9}"]
    for index, fault in enumerate(faults):
        command += [f"--phase={index * TRIAL_SECONDS}:{fault}-{index}"]
        command += [f"--phase={index * TRIAL_SECONDS + FAULT_SECONDS}:return-{index}"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as bench:
        for index, fault in enumerate(faults):
            time.sleep(max(0, start_seconds + WARMUP_SECONDS + index * TRIAL_SECONDS + 1 - time.time()))
            with keep_fault(cluster, network, fault):
                time.sleep(FAULT_SECONDS - 1)
        records = [json.loads(line) for line in bench.stdout]
    fields = ["phase", "time_to_final_p99_us", "time_to_final_max_us", "ack_max_us", "error_count", "violation_count"]
    for record in records:
        print(*(f"{field}={record[field]}" for field in fields if field in record))
    return bench.returncode


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS)
    parser.add_argument("--keepers", type=int, default=9)
    arguments, bench_arguments = parser.parse_known_args()
    node_counts = {"zones": 3, "keepers": arguments.keepers, "mergers": 6}
    with (
        tempfile.TemporaryDirectory(prefix="storylog-bench-") as directory,
        PrivateNetwork() as network,
        run_cluster(Path(directory), cluster_class=FaultCluster, **node_counts) as cluster,
    ):
        network.attach_cluster(cluster, roles=None)
        cluster.wait_until_healthy()
        return run_trials(cluster, network, arguments.faults, bench_arguments)


if __name__ == "__main__":
    raise SystemExit(main())
