#!/usr/bin/python3
"""Measures the clients for C++, Python and the command line as one writer and one follower of a fleet.

Each writes 200 events/s with UUIDs to a story of its own, on a local cluster that `storylog bench` loads. Python then
makes lone blocking calls. Unrecognized arguments go to that load.
"""

import argparse
import json
import os
import random
import signal
import statistics
import subprocess
import sys
import time
import uuid
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from itertools import islice
from pathlib import Path
from typing import Any

from run_local import BINARY, run_storylog, start_cluster

sys.path.insert(0, str(BINARY.parents[1] / "python"))
import storylog

EVENTS_PER_SECOND = 200
DURATION_SECONDS = 10
EVENT_COUNT = EVENTS_PER_SECOND * DURATION_SECONDS
CALL_COUNT = 200
FILLER = json.dumps({f"metric_{index}": round(random.random(), 4) for index in range(48)})


def summarize_latencies(latencies_seconds: list[float]) -> dict[str, float]:
    percentiles = statistics.quantiles(latencies_seconds, n=100)
    return {"p50_ms": round(percentiles[49] * 1000, 1), "p99_ms": round(percentiles[98] * 1000, 1)}


def read_cpu_seconds(pid: int) -> float:
    return sum(int(path.read_text().split()[0]) for path in Path(f"/proc/{pid}/task").glob("*/schedstat")) / 1e9


def write_events(append_event: Callable[..., object]) -> None:
    """Each payload starts with its index and its intended send time."""
    send_time = time.monotonic()
    for index in range(EVENT_COUNT):
        send_time += random.expovariate(EVENTS_PER_SECOND)
        time.sleep(max(0, send_time - time.monotonic()))
        append_event(payload=f"{index} {send_time} {FILLER}", run_id="run", operation_id=str(uuid.uuid4()))


def measure_client(
    payloads: Iterable[str], append_event: Callable[..., object], pids: dict[str, int]
) -> dict[str, float]:
    initial_seconds = {name: read_cpu_seconds(pid) for name, pid in pids.items()}
    latencies_seconds = []
    with ThreadPoolExecutor(1) as executor:
        executor.submit(write_events, append_event)
        for expected_index, payload in enumerate(islice(payloads, EVENT_COUNT)):
            index, send_time, _ = payload.split(maxsplit=2)
            latencies_seconds.append(time.monotonic() - float(send_time))
            if int(index) != expected_index:
                sys.exit(f"received event {index}, expected {expected_index}")
    cpu_percentages = {
        f"{name}_cpu_percent": round(100 * (read_cpu_seconds(pid) - initial_seconds[name]) / DURATION_SECONDS, 2)
        for name, pid in pids.items()
    }
    return summarize_latencies(latencies_seconds) | cpu_percentages


def measure_cpp() -> dict[str, Any]:
    options = ["--writers=1", "--readers=1", "--stories=1", "--idle-stories=0", "--threads=1"]
    summary = run_storylog("bench", *options, f"--rate={EVENTS_PER_SECOND}", f"--duration={DURATION_SECONDS}s")
    return {key: value for key, value in summary.items() if key.startswith("time_to_final")}


def measure_cpu_percent(append_event: Callable[..., object]) -> float:
    initial_seconds = time.process_time()
    write_events(append_event)
    return 100 * (time.process_time() - initial_seconds) / DURATION_SECONDS


def measure_python(story: storylog.Story) -> dict[str, float]:
    with story.follow() as events, story.writer() as writer:
        figures = measure_client((event.payload.decode() for event in events), writer.append, {"total": os.getpid()})
    writer_percent = measure_cpu_percent(writer.append) - measure_cpu_percent(lambda **_: None)
    return figures | {"writer_cpu_percent": round(writer_percent, 2)}


def measure_cli(story: storylog.Story) -> dict[str, float]:
    with (
        subprocess.Popen([BINARY, "follow", story.path, "--start=0"], stdout=subprocess.PIPE) as follower,
        subprocess.Popen(
            [BINARY, "append", story.path, "--file=-"], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, text=True
        ) as writer,
    ):
        try:
            time.sleep(1)  # The start of the programs is not measured.
            return measure_client(
                (record["payload"] for record in map(json.loads, follower.stdout or ()) if "payload" in record),
                lambda **event: print(json.dumps(event), file=writer.stdin, flush=True),
                {"writer": writer.pid, "follower": follower.pid},
            )
        finally:
            follower.terminate()


def measure_lone_calls(call: Callable[[], object]) -> dict[str, float]:
    latencies_seconds = []
    for _ in range(CALL_COUNT):
        time.sleep(random.uniform(0, 0.02))
        start_time = time.monotonic()
        call()
        latencies_seconds.append(time.monotonic() - start_time)
    return summarize_latencies(latencies_seconds)


def run_measurements(client: storylog.Client) -> None:
    for name in ("python", "cli"):
        run_storylog("story", "create", f"clients/{name}")
    story = client.story("clients/python")
    writer = story.writer()

    def append_and_flush() -> None:
        writer.append(FILLER)
        writer.flush()

    measurements: dict[str, Callable[[], dict[str, Any]]] = {
        "cpp": measure_cpp,
        "python": lambda: measure_python(story),
        "cli": lambda: measure_cli(client.story("clients/cli")),
        "append": lambda: measure_lone_calls(lambda: story.append(FILLER)),
        "claim": lambda: measure_lone_calls(lambda: story.claim(str(uuid.uuid4()), "owner")),
        "flush": lambda: measure_lone_calls(append_and_flush),
        "result": lambda: measure_lone_calls(lambda: writer.append(FILLER).result()),
    }
    for name, measure in measurements.items():
        print(json.dumps({name: measure()}), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a server setting")
    parser.set_defaults(keepers=3, mergers=2, secure=False, replay_tier=None)
    arguments, bench_arguments = parser.parse_known_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    load_command = [str(BINARY), "bench", "--duration=10m", *bench_arguments]
    with start_cluster(arguments), subprocess.Popen(load_command) as load, storylog.connect() as client:
        try:
            time.sleep(3)
            run_measurements(client)
        finally:
            load.kill()


if __name__ == "__main__":
    main()
