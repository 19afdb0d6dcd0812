#!/usr/bin/env python3
"""Runs `storylog bench` through one fault per new cluster, and compares the figures with their targets.

Needs root, `make fault-tools`, and `tests` in PYTHONPATH. Unrecognized arguments go to `storylog bench`.
"""

import argparse
import contextlib
import json
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from fault.benchmark import BENCH_COMMAND, count_epochs
from fault.fault_cluster import FaultCluster
from fault.network import PrivateNetwork
from fault.test_cluster_faults import find_etcd_leader
from support.cluster import run_cluster

BUSIEST_STORY = "bench/story-0"
FIGURES = [
    "error_count",
    "violation_count",
    "worst_freeze_us",
    "worst_busy_freeze_us",
    "time_to_final_p99_us",
    "time_to_final_max_us",
    "ack_max_us",
    "first_append_p99_us",
    "first_append_max_us",
]


@dataclass
class Case:
    # Takes the cluster, its network and the busiest story's leader.
    keep_fault: Callable[[Any, Any, str], contextlib.AbstractContextManager[object]]
    limits: dict[str, int] = field(default_factory=lambda: {"worst_freeze_us": 300_000})
    bench_arguments: tuple[str, ...] = ()
    duration_seconds: int = 12
    fault_start_seconds: int = 4


def make_machine_loss_case(coordinator: str, has_etcd_leader: bool) -> Case:
    def keep_machine_paused(cluster: Any, *_: object) -> Any:
        leader = find_etcd_leader(cluster)
        member = next(name for name in cluster.list_node_names("etcd") if (name == leader) == has_etcd_leader)
        return cluster.keep_paused(coordinator, member)

    max_election_us = 2_000_000 if has_etcd_leader else 0
    limits = {"first_append_max_us": 300_000 + max_election_us}
    return Case(keep_machine_paused, limits, ("--story-creation-rate=50",))


def make_failover_case(keep_fault: Callable[[Any, Any, str], Any], max_time_to_final_us: int) -> Case:
    # A keeper's silence timeout shrinks during its first seconds.
    return Case(keep_fault, {"time_to_final_max_us": max_time_to_final_us}, duration_seconds=10, fault_start_seconds=10)


def make_gray_failure_case(keep_fault: Callable[[Any, Any, str], Any]) -> Case:
    return Case(keep_fault, {"time_to_final_max_us": 2_000_000})


CASES = {
    "no_fault": Case(lambda *_: contextlib.nullcontext(), {"new_epoch_count": 0}),
    "kill": make_failover_case(lambda cluster, _, leader: cluster.keep_killed(leader), 100_000),
    "pause": make_failover_case(lambda cluster, _, leader: cluster.keep_paused(leader), 150_000),
    "cut": make_failover_case(lambda _, network, leader: network.keep_isolated(leader), 150_000),
    "incoming_loss": make_gray_failure_case(lambda _, network, leader: network.keep_incoming_packets_lost(leader)),
    "firewall": make_gray_failure_case(lambda _, network, leader: network.keep_new_connections_dropped(leader)),
    "mtu": make_gray_failure_case(lambda _, network, leader: network.keep_large_packets_dropped(leader)),
    "full_disk": Case(lambda cluster, _, leader: cluster.keep_disk_full(leader)),
    "slow_disk": Case(lambda cluster, _, leader: cluster.keep_disk_slow(leader)),
    "hung_disk": Case(lambda cluster, _, leader: cluster.keep_fsync_stalled(leader)),
    "slow_link": Case(lambda _, network, leader: network.keep_link_slow(leader, "10mbit")),
    **{f"coordinator_{index}": make_machine_loss_case(f"coordinator-{index}", False) for index in range(3)},
    "etcd_leader": make_machine_loss_case("coordinator-0", True),
    "creation_burst": Case(
        lambda *_: contextlib.nullcontext(),
        {"first_append_p99_us": 200_000},
        ("--story-creation-rate=5000", "--warmup=0s"),
        duration_seconds=1,
    ),
}


def run_case(case: Case, bench_arguments: list[str]) -> dict[str, int]:
    node_counts = {"keepers": 6, "coordinators": 3, "etcd_members": 3}
    with (
        tempfile.TemporaryDirectory(prefix="storylog-bench-") as directory,
        PrivateNetwork() as network,
        run_cluster(Path(directory), cluster_class=FaultCluster, **node_counts) as cluster,
    ):
        network.attach_cluster(cluster)
        cluster.wait_until_healthy()
        time.sleep(6)  # The restarted keepers lead again after 5 s.
        initial_epoch_count = count_epochs(cluster)
        command = [*BENCH_COMMAND, "--json", f"--endpoint={cluster.endpoint}", "--chronicle=bench"]
        command += [f"--duration={case.duration_seconds}s", *bench_arguments, *case.bench_arguments]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as bench:
            time.sleep(case.fault_start_seconds)
            with case.keep_fault(cluster, network, cluster.wait_for_leader(BUSIEST_STORY)):
                output, _ = bench.communicate()
        summary = json.loads(output.splitlines()[-1])
        return {name: summary[name] for name in FIGURES if name in summary} | {
            "new_epoch_count": count_epochs(cluster) - initial_epoch_count
        }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    arguments, bench_arguments = parser.parse_known_args()
    has_missed_target = False
    for name in arguments.cases:
        figures = run_case(CASES[name], bench_arguments)
        limits = CASES[name].limits | {"error_count": 0, "violation_count": 0}
        missed_targets = [figure for figure, limit in limits.items() if figures[figure] > limit]
        print(json.dumps({"case": name, **figures, "missed_targets": missed_targets}), flush=True)
        has_missed_target |= bool(missed_targets)
    return int(has_missed_target)


if __name__ == "__main__":
    sys.exit(main())
