"""Measures `storylog bench` during an upgrade, its rollback, and a second upgrade that is finalized.

Needs the target storylog_next_release. Unrecognized arguments go to `storylog bench`. Exits with status 1 if an append
fails or an event takes longer than --limit-ms to become final.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from support.cluster import LocalCluster, run_cluster
from support.releases import CURRENT_BINARY, NEXT_BINARY, install_release, list_machines

SETUP_SECONDS = 2
WARMUP_SECONDS = 6
IDLE_SECONDS = 3


def roll_cluster(
    cluster: LocalCluster, start_seconds: float, by_node: bool, pause_seconds: float
) -> list[tuple[int, str]]:
    """Returns the second in which each step began, and its name. The last step is the end."""
    machines = list_machines(cluster)
    groups = [[name] for names in machines for name in names] if by_node else machines
    steps = [(0, "idle")]

    def start_step(name: str) -> None:
        second = max(int(time.time() - start_seconds) + 1, IDLE_SECONDS)
        time.sleep(max(start_seconds + second - time.time(), 0))
        steps.append((second, name))

    for binary in (NEXT_BINARY, CURRENT_BINARY, NEXT_BINARY):
        for names in groups:
            start_step("+".join(names))
            install_release(cluster, names, binary)
            time.sleep(pause_seconds)
    start_step("finalize")
    cluster.run_client_command("upgrade", "finalize")
    start_step("end")
    return steps


def report_results(records: list[dict[str, Any]], steps: list[tuple[int, str]], limit_ms: int) -> int:
    maxima_ms = [record["time_to_final_max_us"] // 1000 for record in records if "second" in record]
    maxima_by_step: dict[str, list[int]] = {}
    for (start, name), end in zip(steps, [second for second, _ in steps[1:]] + [len(maxima_ms)], strict=True):
        maxima_by_step.setdefault(name, []).append(max(maxima_ms[start:end], default=0))
    print("longest time-to-final in ms:", *(f"{name}={','.join(map(str, ms))}" for name, ms in maxima_by_step.items()))
    summary = records[-1]
    keys = ["goodput_per_second", "time_to_final_p99_us", "time_to_final_max_us", "error_count", "violation_count"]
    print(f"upgrade_seconds={steps[-1][0] - IDLE_SECONDS}", *(f"{key}={summary[key]}" for key in keys))
    if steps[-1][0] > len(maxima_ms):
        sys.exit(f"the upgrade took {steps[-1][0]} s, which is longer than --duration-seconds={len(maxima_ms)}")
    return int(summary["error_count"] > 0 or summary["time_to_final_max_us"] > 1000 * limit_ms)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--keepers", type=int, default=3)
    parser.add_argument("--mergers", type=int, default=3)
    parser.add_argument("--coordinators", type=int, default=3)
    parser.add_argument("--by-node", action="store_true", help="restart one node at a time, instead of one machine")
    parser.add_argument("--duration-seconds", type=int, default=125)
    parser.add_argument("--pause-seconds", type=float, default=10, help="after each restart, once status is healthy")
    parser.add_argument("--limit-ms", type=int, default=300)
    arguments, bench_arguments = parser.parse_known_args()
    node_counts = {role: getattr(arguments, role) for role in ("keepers", "mergers", "coordinators")}
    with (
        tempfile.TemporaryDirectory(prefix="storylog-bench-") as directory,
        run_cluster(Path(directory), **node_counts) as cluster,
    ):
        start_seconds = int(time.time()) + SETUP_SECONDS
        command = [CURRENT_BINARY, "bench", "--json", "--timeline", f"--endpoint={cluster.endpoint}", *bench_arguments]
        command += [f"--start-time={start_seconds * 10**9}", f"--warmup={WARMUP_SECONDS}s"]
        with subprocess.Popen([*command, f"--duration={arguments.duration_seconds}s"], stdout=subprocess.PIPE) as bench:
            steps = roll_cluster(cluster, start_seconds + WARMUP_SECONDS, arguments.by_node, arguments.pause_seconds)
            records = list(map(json.loads, bench.communicate()[0].splitlines()))
    return report_results(records, steps, arguments.limit_ms) or bench.returncode


if __name__ == "__main__":
    sys.exit(main())
