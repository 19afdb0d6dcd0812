#!/usr/bin/env python3
"""Checks the archive's write amplification and garbage, with the tiers' intervals and sizes divided by 100.

An hour of load thus corresponds to four days. The exit status is 1 if the load has an error, if the amplification
reaches 2.2, or if an object that no catalog record needs outlasts the load or the deletion of the stories.
"""

import argparse
import json
import os
import signal
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support.cluster import LocalCluster, run_cluster

CHRONICLE = "soak"
MAX_AMPLIFICATION = 2.2
SCALED_SETTINGS = {
    "tiers.merge_after": "50ms",
    "tiers.archive_after": "3s",
    "tiers.archive_grace": "1200ms",
    "tiers.collect_interval": "600ms",
    "tiers.permanent_pack_bytes": "328KiB",
}
POLL_SECONDS = 5  # A replaced pack stays for 30 grace periods, so no listing misses one.
COLLECTION_TIMEOUT_SECONDS = 300


class ArchiveObserver:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.written_pack_sizes: dict[str, int] = {}

    def list_objects(self) -> dict[str, int]:
        """Returns the sizes by key of the objects that belong to stories."""
        sizes = {}
        for prefix in ("packs", "segments", "summaries", "ids"):
            for parent, _, names in os.walk(self.directory / prefix):
                for path in (Path(parent, name) for name in names):
                    try:
                        sizes[str(path.relative_to(self.directory))] = path.stat().st_size
                    except FileNotFoundError:
                        continue
        self.written_pack_sizes |= select_packs(sizes)
        return sizes


def select_packs(sizes: dict[str, int]) -> dict[str, int]:
    return {key: size for key, size in sizes.items() if key.endswith(".pack")}


def count_garbage(cluster: LocalCluster, observer: ArchiveObserver) -> int:
    """Counts the packs that the catalog does not name, and the other objects that have no pack."""
    verification = cluster.run_client_command("archive", "verify", f"--set=archive.directory={observer.directory}")
    sizes = observer.list_objects()
    orphans = [key for key in sizes if not key.startswith("ids/") and key.rpartition(".")[0] + ".pack" not in sizes]
    return abs(len(select_packs(sizes)) - int(verification.records[-1]["intact_object_count"])) + len(orphans)


def wait_for_collection(cluster: LocalCluster, observer: ArchiveObserver, max_story_count: int) -> int:
    """Returns the number of objects that are still garbage after the timeout."""
    deadline = time.monotonic() + COLLECTION_TIMEOUT_SECONDS
    while True:
        time.sleep(POLL_SECONDS)
        stories = {key.split("/")[1] for key in observer.list_objects()}
        garbage_count = count_garbage(cluster, observer) + max(len(stories) - max_story_count, 0)
        if garbage_count == 0 or time.monotonic() > deadline:
            return garbage_count


def run_soak(cluster: LocalCluster, arguments: argparse.Namespace) -> dict[str, float]:
    observer = ArchiveObserver(cluster.directory / "archive")
    options = [f"--chronicle={CHRONICLE}", f"--duration={arguments.seconds}s", f"--rate={arguments.rate}"]
    options += [f"--stories={arguments.stories}", "--idle-stories=0", "--writers=20", "--readers=2", "--replayers=1"]
    options += ["--threads=1", "--append-timeout=60s"]
    with ThreadPoolExecutor(1) as executor:
        timeout_seconds = 2 * arguments.seconds + 600
        load = executor.submit(
            cluster.run_client_command, "bench", *options, timeout_seconds=timeout_seconds, expected_status=None
        )
        while not load.done():
            observer.list_objects()
            time.sleep(POLL_SECONDS)
    summary = load.result().records[-1]
    figures = {key: summary[key] for key in ("events_checked_by_digest", "error_count", "violation_count")}
    figures["garbage_count"] = wait_for_collection(cluster, observer, arguments.stories + 1)
    retained_sizes = select_packs(observer.list_objects())
    for name, sizes in (("written", observer.written_pack_sizes), ("retained", retained_sizes)):
        figures |= {f"{name}_pack_count": len(sizes), f"{name}_mib": sum(sizes.values()) / 2**20}
    figures["amplification"] = figures["written_mib"] / figures["retained_mib"]
    print(json.dumps(figures), file=sys.stderr, flush=True)
    for story in cluster.run_client_command("story", "list", CHRONICLE).records:
        cluster.run_client_command("story", "delete", story["story"])
    figures["garbage_count_after_deletion"] = wait_for_collection(cluster, observer, 1)  # The registry remains.
    return figures


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seconds", type=int, default=3600, help="of load (default: 3600)")
    parser.add_argument("--rate", type=int, default=1000, help="events per second (default: 1000, for 2 GB an hour)")
    parser.add_argument("--stories", type=int, default=20, help="with Zipf-distributed rates (default: 20)")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with (
        tempfile.TemporaryDirectory(prefix="storylog-soak-") as directory,
        run_cluster(Path(directory), SCALED_SETTINGS, mergers=3) as cluster,
    ):
        figures = run_soak(cluster, arguments)
    print(json.dumps({key: round(value, 2) for key, value in figures.items()}))
    failure_keys = ("error_count", "violation_count", "garbage_count", "garbage_count_after_deletion")
    return int(figures["amplification"] >= MAX_AMPLIFICATION or any(figures[key] for key in failure_keys))


if __name__ == "__main__":
    sys.exit(main())
