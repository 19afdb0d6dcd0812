#!/usr/bin/env python3
"""Checks that repairs, restarts and reads cost as little after a year of history as after a month.

For each length of history, it generates backdated stories with a real story's number of packs, but small ones, behind a
mock S3 server. The exit status is 1 if a figure exceeds its limit, or if requests or memory grow by over 50%.
A year of 60 stories takes 7 GB, and twice that with the backup.
"""

import argparse
import asyncio
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from history_cluster import SECONDS_PER_DAY, HistoryCluster, HistoryShape, run_history_cluster

import storylog.aio
from support.cli import STORYLOG_BINARY

MAX_GROWTH_FACTOR = 1.5
# Below these values, a figure is background activity or noise.
GROWTH_FLOORS = {"request_count": 50, "peak_mib": 50}


@dataclass
class Measurement:
    name: str
    figures: dict[str, float]
    limits: dict[str, float] = field(default_factory=dict)
    is_full_scan: bool = False  # Its requests grow with the history.


Check = Callable[[HistoryCluster, argparse.Namespace], Iterator[Measurement]]


def measure_command(cluster: HistoryCluster, delay_seconds: float, *arguments: str) -> dict[str, float]:
    """Requires that no node runs, so that all requests are the command's."""
    cluster.s3.start_interval(delay_seconds)
    start_time, peak_kib = time.monotonic(), 0
    with tempfile.TemporaryFile() as output, subprocess.Popen([STORYLOG_BINARY, *arguments], stdout=output) as process:
        # The maximum RSS that wait4 reports includes this process's memory from before the exec.
        while process.poll() is None:
            if match := re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{process.pid}/status").read_text()):
                peak_kib = int(match[1])
            time.sleep(0.005)
        if process.returncode != 0:
            output.seek(0)
            raise SystemExit(f"{arguments[:2]} exited with status {process.returncode}: {output.read()[-2000:]!r}")
    seconds = time.monotonic() - start_time
    return {
        "seconds": seconds,
        "request_count": cluster.s3.start_interval(0).total(),
        "peak_mib": peak_kib >> 10,
    }


def count_pack_reads(cluster: HistoryCluster) -> int:
    return cluster.s3.start_interval(0)["GET packs"]


async def run_agents(cluster: HistoryCluster, agent_count: int, options: dict[str, Any]) -> dict[str, float]:
    """Each agent is a client that replays one story. Agents of the same story must get the same events."""
    clients = [await storylog.aio.connect(cluster.nodes.endpoint, timeout=60) for _ in range(agent_count)]
    paths = [cluster.story_paths[index % len(cluster.story_paths)] for index in range(agent_count)]
    start_time = time.monotonic()
    replays = (client.story(path).replay(**options) for client, path in zip(clients, paths, strict=True))
    results = await asyncio.gather(*replays, return_exceptions=True)
    seconds = time.monotonic() - start_time
    await asyncio.gather(*(client.close() for client in clients))
    ids_by_path: dict[str, list[str]] = {}
    failure_count = 0
    for path, result in zip(paths, results, strict=True):
        if isinstance(result, BaseException) or not result.complete:
            print(f"a replay of {path} failed: {result!r:.300}", file=sys.stderr)
            failure_count += 1
            continue
        operation_ids = [event.operation_id for event in result.events]
        if ids_by_path.setdefault(path, operation_ids) != operation_ids:
            raise SystemExit(f"two complete replays of {path} differ")
    return {"seconds": seconds, "failure_count": failure_count, "event_count": sum(map(len, ids_by_path.values()))}


def check_agents(cluster: HistoryCluster, arguments: argparse.Namespace) -> Iterator[Measurement]:
    last_day = {"kinds": ["crash"], "start": cluster.end_time_ns - SECONDS_PER_DAY * 10**9}
    options_by_name: dict[str, dict[str, Any]] = {"latest": {"latest": True}, "a day's crashes": last_day}
    for name, options in options_by_name.items():
        cluster.restart_nodes()
        cluster.s3.start_interval(arguments.s3_delay_seconds)
        figures = asyncio.run(run_agents(cluster, arguments.agents, options))
        figures["request_count"] = count_pack_reads(cluster)
        yield Measurement(f"agents: {name}", figures, {"seconds": 10, "failure_count": 0})


def read_first_events(cluster: HistoryCluster) -> list[storylog.Event]:
    with cluster.connect_client() as client:
        return [
            client.story(path).replay(operation_ids=["event-0"], timeout=60).events[0] for path in cluster.story_paths
        ]


def measure_appends(
    cluster: HistoryCluster, delay_seconds: float, first_events: list[storylog.Event], killed_names: list[str]
) -> dict[str, float]:
    """Kills the nodes, and then sends each story a new id and a retry of its first event, all at once."""

    def time_append(index: int) -> float:
        story, event = client.story(cluster.story_paths[index // 2]), first_events[index // 2]
        start_time = time.monotonic()
        if index % 2 == 0:
            story.append(b"{}", operation_id=str(uuid.uuid4()), timeout=300)
        else:
            ack = story.append(event.payload, kind=event.kind, run_id=event.run_id, operation_id="event-0", timeout=300)
            if ack.timestamp != event.timestamp:
                raise SystemExit(f"the retry of event-0 in {event.story} was stored again")
        return time.monotonic() - start_time

    append_count = 2 * len(cluster.story_paths)
    with cluster.connect_client() as client, ThreadPoolExecutor(append_count) as executor:
        pids = [node["pid"] for node in cluster.nodes.list_nodes() if node["name"] in killed_names]
        cluster.s3.start_interval(delay_seconds)
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        seconds = max(executor.map(time_append, range(append_count)))
        counts = cluster.s3.start_interval(0)
    # The requests for id files include the download of the whole index, so they grow with it.
    return {"seconds": seconds, "request_count": counts["GET packs"], "id_request_count": counts["GET ids"]}


def check_domain_loss(cluster: HistoryCluster, arguments: argparse.Namespace) -> Iterator[Measurement]:
    """Kills each failure domain in turn, while no keeper has id filters."""
    first_events = read_first_events(cluster)
    results = []
    for domain in sorted(set(cluster.domains.values())):
        cluster.restart_nodes()
        names = [name for name, other in cluster.domains.items() if other == domain]
        results.append(measure_appends(cluster, arguments.s3_delay_seconds, first_events, names))
    cluster.start_nodes()
    yield Measurement(
        "domain loss", {key: max(result[key] for result in results) for key in results[0]}, {"seconds": 2}
    )


def check_evicted_index(cluster: HistoryCluster, arguments: argparse.Namespace) -> Iterator[Measurement]:
    """The last measurement leaves one merger, which is no holder of some stories."""
    first_events = read_first_events(cluster)
    cluster.evict_id_files()
    start_time = time.monotonic()
    figures = measure_appends(cluster, arguments.s3_delay_seconds, first_events, [])
    cluster.s3.start_interval(arguments.s3_delay_seconds)
    cluster.wait_until_indexed(holder_count=1)
    figures["download_seconds"] = time.monotonic() - start_time
    figures["copied_mib"] = sum(map(cluster.get_index_bytes, cluster.list_merger_names())) / 2**20
    cluster.s3.start_interval(0)
    yield Measurement("evicted index", figures, {"seconds": 2})

    cluster.evict_id_files()
    figures = measure_appends(cluster, arguments.s3_delay_seconds, first_events, cluster.list_merger_names()[1:])
    cluster.start_nodes()
    cluster.append_events("after the loss of both holders")
    cluster.wait_until_indexed()
    yield Measurement("both holders down", figures, {"seconds": 10})


def check_new_holder(cluster: HistoryCluster, arguments: argparse.Namespace) -> Iterator[Measurement]:
    cluster.append_events("before the new holder")
    merger = max(cluster.list_merger_names(), key=cluster.get_index_bytes)
    cluster.nodes.kill_node(merger)
    shutil.rmtree(cluster.nodes.directory / merger / "ids-v2")
    cluster.s3.start_interval(arguments.s3_delay_seconds)
    start_time = time.monotonic()
    cluster.nodes.restart_node(merger)
    cluster.wait_until_indexed()
    figures = {"seconds": time.monotonic() - start_time, "request_count": count_pack_reads(cluster)}
    figures["copied_mib"] = cluster.get_index_bytes(merger) / 2**20
    # The scrubber of the restarted merger reads the first manifests and packs of a story.
    yield Measurement("new holder", figures, {"request_count": 20})


def check_archive_replay(cluster: HistoryCluster, arguments: argparse.Namespace) -> Iterator[Measurement]:
    cluster.nodes.stop_nodes()
    command = ["archive", "replay", cluster.story_paths[0], "--last=1", f"--end={cluster.end_time_ns}"]
    figures = measure_command(cluster, arguments.s3_delay_seconds, *command, *cluster.list_bucket_options("archive"))
    cluster.start_nodes()
    yield Measurement("archive replay --last 1", figures, {"request_count": 100})


def check_archive_verify(cluster: HistoryCluster, _arguments: argparse.Namespace) -> Iterator[Measurement]:
    cluster.nodes.stop_nodes()
    figures = measure_command(cluster, 0, "archive", "verify", *cluster.list_bucket_options("archive"))
    cluster.start_nodes()
    yield Measurement("archive verify", figures, {"peak_mib": 200}, is_full_scan=True)


def check_backups(cluster: HistoryCluster, arguments: argparse.Namespace) -> Iterator[Measurement]:
    def count_objects() -> int:
        return sum(len(names) for _, _, names in os.walk(cluster.directory / "s3/backup"))

    command = ["backup", "create", *cluster.list_bucket_options("archive", "backup")]
    cluster.nodes.stop_nodes()
    yield Measurement("first backup", measure_command(cluster, 0, *command), is_full_scan=True)
    first_object_count = count_objects()
    cluster.start_nodes()
    cluster.append_events("after the first backup")
    cluster.nodes.stop_nodes()
    figures = measure_command(cluster, arguments.s3_delay_seconds, *command)
    figures["new_object_count"] = count_objects() - first_object_count
    # Only a listing of the location shows that it still has the old objects. That scan takes one request per page.
    figures["scan_request_count"] = first_object_count // 1000
    figures["request_count"] -= figures["scan_request_count"]
    request_limit = 100 + 5 * len(cluster.story_paths) + 3 * figures["new_object_count"]
    shutil.rmtree(cluster.directory / "s3/backup")
    cluster.start_nodes()
    yield Measurement("second backup", figures, {"request_count": request_limit})


def check_recovery(cluster: HistoryCluster, arguments: argparse.Namespace) -> Iterator[Measurement]:
    def replay_last_events() -> list[list[str]]:
        with cluster.connect_client() as client:
            results = [client.story(path).replay(last=100, timeout=60) for path in cluster.story_paths]
            return [[event.operation_id for event in result.events] for result in results]

    expected_ids = replay_last_events()
    cluster.nodes.stop_nodes()
    shutil.rmtree(cluster.nodes.directory / "etcd-0")
    command = ["local", "recover", f"--directory={cluster.nodes.directory}"]
    figures = measure_command(cluster, arguments.s3_delay_seconds, *command)
    cluster.start_nodes()
    if replay_last_events() != expected_ids:
        raise SystemExit("the stories have other events after the recovery")
    yield Measurement("recover", figures, {"request_count": 100 + 5 * len(cluster.story_paths), "peak_mib": 500})


CHECKS: dict[str, Check] = {
    "agents": check_agents,
    "domain-loss": check_domain_loss,
    "new-holder": check_new_holder,
    "evicted-index": check_evicted_index,
    "archive-replay": check_archive_replay,
    "archive-verify": check_archive_verify,
    "backups": check_backups,
    "recover": check_recovery,
}


def list_violations(measurement: Measurement, first: Measurement) -> list[str]:
    """`first` is the same measurement on the first length of history."""
    limits = list(measurement.limits.items())
    for figure, floor in GROWTH_FLOORS.items():
        if figure in first.figures and not measurement.is_full_scan:
            limits.append((figure, MAX_GROWTH_FACTOR * max(first.figures[figure], floor)))
    return [f"{figure} exceeds {limit:g}" for figure, limit in limits if measurement.figures[figure] > limit]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--checks", nargs="+", choices=CHECKS, default=list(CHECKS), help="default: all")
    parser.add_argument("--days", nargs="+", type=int, default=[30, 365], help="lengths of history (default: 30 365)")
    parser.add_argument("--stories", type=int, default=60, help="default: 60")
    parser.add_argument("--events-per-pack", type=int, default=20, help="of 1 KB each (default: 20)")
    parser.add_argument("--run-days", type=int, default=3650, help="a shorter run makes `latest` return more events")
    parser.add_argument("--mergers", type=int, default=3, help="default: 3")
    parser.add_argument("--agents", type=int, default=104, help="clients that read at once (default: 104)")
    parser.add_argument("--s3-delay-seconds", type=float, default=0.1, help="except in full scans (default: 0.1)")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    first_measurements: dict[str, Measurement] = {}
    violation_count = 0
    for day_count in arguments.days:
        shape = HistoryShape(
            day_count, arguments.stories, arguments.events_per_pack, arguments.mergers, arguments.run_days
        )
        with (
            tempfile.TemporaryDirectory(prefix="storylog-history-") as directory,
            run_history_cluster(Path(directory), shape) as cluster,
        ):
            for name in arguments.checks:
                for measurement in CHECKS[name](cluster, arguments):
                    violations = list_violations(
                        measurement, first_measurements.setdefault(measurement.name, measurement)
                    )
                    violation_count += len(violations)
                    row = {"check": measurement.name, "days": day_count, "packs_per_story": shape.packs_per_story}
                    row |= {figure: round(value, 2) for figure, value in measurement.figures.items()}
                    print(json.dumps(row | {"violations": violations}), flush=True)
    return 1 if violation_count else 0


if __name__ == "__main__":
    sys.exit(main())
