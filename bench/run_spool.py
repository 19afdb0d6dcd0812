#!/usr/bin/env python3
"""Times appends with and without a spool, and the flush of a spool, through Python and the command line."""

import argparse
import asyncio
import json
import socket
import subprocess
import tempfile
import time
import uuid
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

from python_throughput import generate_payloads

import storylog


class SpoolBenchmark:
    def __init__(self, program: str, directory: str, payloads: Sequence[bytes]) -> None:
        self.program = program
        self.directory = directory
        self.payloads = payloads
        self.lines = "".join(json.dumps({"payload": payload.decode()}) + "\n" for payload in payloads).encode()
        self.client = storylog.connect(timeout=10)

    @contextmanager
    def create_story(self) -> Iterator[storylog.Story]:
        """Yield a new story, and then verify that it holds exactly the payloads."""
        story = self.client.story(f"spool-benchmark/{uuid.uuid4()}")
        self.client.admin().create_story(story.path)
        yield story
        if [event.payload for event in story.scan()] != self.payloads:
            raise SystemExit(f"story {story.path} does not hold exactly the appended events")
        self.client.admin().delete_story(story.path)

    @contextmanager
    def measure_time(self, name: str) -> Iterator[None]:
        start_time = time.perf_counter()
        yield
        print(f"{name}, {len(self.payloads)} events: {(time.perf_counter() - start_time) * 1000:.1f} ms", flush=True)

    def run_command(self, *arguments: str, stdin: bytes = b"") -> None:
        subprocess.run([self.program, *arguments], input=stdin, stdout=subprocess.DEVNULL, check=True)

    async def append_with_asyncio(self, path: str, directory: str) -> None:
        async with storylog.aio.connect() as client, client.story(path).writer(spool_directory=directory) as writer:
            for payload in self.payloads:
                await writer.append(payload)

    def time_appends(self, label: str, directory: str) -> None:
        with self.create_story() as story, self.measure_time(f"Python {label}"):
            writer = story.writer(spool_directory=directory)
            for payload in self.payloads:
                writer.append(payload)
            writer.flush()
        with self.create_story() as story, self.measure_time(f"asyncio {label}"):
            asyncio.run(self.append_with_asyncio(story.path, directory))
        with self.create_story() as story, self.measure_time(f"command line {label}"):
            self.run_command("append", story.path, "--file=-", f"--spool-directory={directory}", stdin=self.lines)

    def append_during_outage(self, path: str) -> None:
        with socket.socket() as closed_socket:
            closed_socket.bind(("127.0.0.1", 0))
            client = storylog.connect(f"127.0.0.1:{closed_socket.getsockname()[1]}")
            writer = client.story(path).writer(spool_directory=self.directory)
            with self.measure_time("Python during an outage"):
                for payload in self.payloads:
                    writer.append(payload)
            client.close(timeout=0)

    def time_flushes(self) -> None:
        with self.create_story() as story:
            self.append_during_outage(story.path)
            with self.measure_time("Python flush_spool"):
                self.client.flush_spool(self.directory)
        with self.create_story() as story:
            self.append_during_outage(story.path)
            with self.measure_time("command line spool flush"):
                self.run_command("spool", "flush", "--directory", self.directory)


def main() -> None:
    parser = argparse.ArgumentParser(description=f"{__doc__} STORYLOG_ENDPOINT names the cluster.")
    parser.add_argument("--program", default="build/release/bin/storylog")
    parser.add_argument("--event-count", type=int, default=200_000)
    parser.add_argument("--payload-bytes", type=int, default=1000)
    arguments = parser.parse_args()
    for event_count in (1, arguments.event_count):
        with tempfile.TemporaryDirectory() as directory:
            payloads = generate_payloads(event_count, arguments.payload_bytes)
            benchmark = SpoolBenchmark(arguments.program, directory, payloads)
            with benchmark.client:
                benchmark.time_appends("without a spool", "")
                benchmark.time_appends("with a spool", directory)
                benchmark.time_flushes()


if __name__ == "__main__":
    main()
