"""A local cluster in three failure domains, whose stories were created long ago and have a generated history."""

import collections
import contextlib
import os
import subprocess
import sysconfig
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from mock_s3 import MockS3

import storylog
from support.cli import BUILD_DIRECTORY
from support.cluster import LocalCluster, reserve_ports
from support.waiting import wait_until

CHRONICLE = "history"
PACKS_PER_YEAR = 9400  # Of a story with 50 events/s, whose packs have 32 MiB.
FAKETIME_LIBRARY = Path("/usr/lib", sysconfig.get_config_var("MULTIARCH"), "faketime/libfaketimeMT.so.1")
DOMAIN_COUNT = 3
SECONDS_PER_DAY = 86400
TIMEOUT_SECONDS = 1800
TIER_SETTINGS = {
    "tiers.merge_after": "500ms",
    "tiers.archive_after": "2s",
    "tiers.archive_grace": "1s",
    "tiers.scrub_interval": "3650d",  # Its reads would count towards each measurement.
    "node.disk_reserve_bytes": "64MiB",
}


@dataclass(frozen=True)
class HistoryShape:
    day_count: int
    story_count: int
    events_per_pack: int
    merger_count: int
    run_day_count: int

    @property
    def packs_per_story(self) -> int:
        return self.day_count * PACKS_PER_YEAR // 365


class HistoryCluster:
    def __init__(self, directory: Path, base_port: int, s3: MockS3, shape: HistoryShape) -> None:
        self.directory = directory
        self.s3 = s3
        self.shape = shape
        self.nodes = LocalCluster(directory / "cluster", base_port)
        self.story_paths = [f"{CHRONICLE}/story-{index}" for index in range(shape.story_count)]
        self.node_counts = {"keeper": 3, "merger": shape.merger_count, "coordinator": DOMAIN_COUNT}
        self.domains = {
            f"{role}-{index}": f"domain-{index % DOMAIN_COUNT}"
            for role, count in self.node_counts.items()
            for index in range(count)
        }
        self.end_time_ns = 0  # Of the generated history.
        (directory / "secret").write_text("unused\n")

    def list_bucket_options(self, *sections: str) -> list[str]:
        """Each section, "archive" or "backup", has the bucket of that name."""
        return [
            f"--set={section}.s3.{assignment}"
            for section in sections
            for assignment in (
                f"endpoints={self.s3.endpoint}",
                f"buckets={section}",
                "access_key_id=unused",
                f"secret_access_key_file={self.directory / 'secret'}",
            )
        ]

    def create_stories(self) -> None:
        """Runs the new cluster with a clock that is behind by the length of the history."""
        offset_seconds = self.shape.day_count * SECONDS_PER_DAY
        environment = {
            "LD_PRELOAD": str(FAKETIME_LIBRARY),
            "FAKETIME": f"-{offset_seconds + 60}",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        }
        options = [f"--{role}s={count}" for role, count in self.node_counts.items()]
        options += [f"--machine={name}={domain}" for name, domain in self.domains.items()]
        options += [f"--set={key}={value}" for key, value in TIER_SETTINGS.items()]
        options += self.list_bucket_options("archive")
        self.nodes.endpoint = self.nodes.run_local_command("start", *options, environment=environment).record[
            "endpoint"
        ]
        with self.connect_client() as client:
            for path in self.story_paths:
                client.admin(timeout=60).create_story(path)
        self.wait_until_healthy()
        self.nodes.stop_nodes()
        self.end_time_ns = time.time_ns() - 60 * 10**9

    def write_history(self) -> None:
        self.start_nodes()
        shape = self.shape
        arguments = [self.directory / "s3/archive", CHRONICLE, shape.day_count, PACKS_PER_YEAR, shape.events_per_pack]
        arguments += [
            shape.run_day_count,
            self.nodes.get_node("etcd-0")["address"],
            self.nodes.directory / "certificates",
        ]
        subprocess.run([BUILD_DIRECTORY / "bench_bin/write_history", *map(str, arguments)], check=True)

    def append_events(self, operation_id: str) -> None:
        """Appends one event to each story, and returns once it is archived."""
        with self.connect_client() as client:
            acks = [
                client.story(path).append(b"{}", operation_id=operation_id, timeout=60) for path in self.story_paths
            ]
            admin = client.admin(timeout=60)
            end = max(ack.timestamp for ack in acks)
            wait_until(
                lambda: all((admin.describe_story(path).archived_through or 0) > end for path in self.story_paths),
                TIMEOUT_SECONDS,
            )

    def wait_until_indexed(self, holder_count: int = 2) -> None:
        """Returns once that many mergers have each story's id files from the start to the end of the history."""

        def count_complete_indexes() -> int:
            ends: dict[tuple[str, str], int] = {}
            for merger in self.list_merger_names():
                directory = self.nodes.directory / merger / "ids-v2"
                for name in sorted(os.listdir(directory) if directory.exists() else []):
                    if name.endswith(".ids"):
                        story, _, _, start, end, *_ = name.split("-")
                        if int(start, 16) <= ends.get((merger, story), 0):
                            ends[merger, story] = max(ends.get((merger, story), 0), int(end, 16))
            counts = collections.Counter(story for (_, story), end in ends.items() if end >= self.end_time_ns)
            return sum(count >= holder_count for count in counts.values())

        wait_until(lambda: count_complete_indexes() >= len(self.story_paths), TIMEOUT_SECONDS)

    def list_id_files(self, merger: str) -> list[Path]:
        return list((self.nodes.directory / merger).glob("ids-v2/*.ids"))

    def get_index_bytes(self, merger: str) -> int:
        size_bytes = 0
        for path in self.list_id_files(merger):
            with contextlib.suppress(FileNotFoundError):
                size_bytes += path.stat().st_size
        return size_bytes

    def evict_id_files(self) -> None:
        """Leaves the nodes restarted, with the id index only in the archive."""
        self.nodes.stop_nodes()
        self.start_nodes("--set=tiers.evict_ids_after=4s")
        wait_until(lambda: not any(map(self.list_id_files, self.list_merger_names())), TIMEOUT_SECONDS)
        self.nodes.stop_nodes()
        self.start_nodes("--set=tiers.evict_ids_after=3d")

    def list_merger_names(self) -> list[str]:
        return [name for name in self.domains if name.startswith("merger")]

    def connect_client(self) -> storylog.Client:
        return storylog.connect(self.nodes.endpoint, timeout=60)

    def start_nodes(self, *options: str) -> None:
        self.nodes.run_local_command("start", *options)
        self.wait_until_healthy()

    def restart_nodes(self) -> None:
        """Empties the mergers' caches and the keepers' id filters."""
        self.nodes.stop_nodes()
        self.start_nodes()

    def wait_until_healthy(self) -> None:
        wait_until(
            lambda: self.nodes.run_client_command("status", expected_status=None).exit_status == 0, TIMEOUT_SECONDS
        )


@contextlib.contextmanager
def run_history_cluster(directory: Path, shape: HistoryShape) -> Iterator[HistoryCluster]:
    with contextlib.closing(MockS3(directory / "s3")) as s3, reserve_ports() as base_port:
        cluster = HistoryCluster(directory, base_port, s3, shape)
        try:
            cluster.create_stories()
            cluster.write_history()
            # The keepers learn from a publication that the story has published ids.
            cluster.append_events("first")
            cluster.wait_until_indexed()
            cluster.wait_until_healthy()
            yield cluster
        finally:
            cluster.nodes.stop_nodes()
