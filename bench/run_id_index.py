#!/usr/bin/env python3
"""Measures the index of published operation ids on a local cluster, and verifies every answer.

large    Disk reads per id of a large, uncached index, and the rate at which a new holder copies it.
outages  New ids and 0.1% duplicates, while a merger is paused or the archive directory is missing.
retries  Retries of archived ids in a large story, and the first append after all keepers were killed.
resend   Other stories' latency while many writers send their last minute again.
"""

import argparse
import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import tempfile
import time
import uuid
from pathlib import Path
from typing import Any

from run_local import BINARY, BUSIEST_STORY, CHRONICLE, SETUP_SECONDS, run_storylog, start_cluster

ARCHIVE_SECONDS = 75  # Until an event is archived.
PHASE_SECONDS = 15
PHASE_FIGURES = ("ack_p99_us", "time_to_final_p99_us", "error_count")
FILL_OPTIONS = ("--shape=bulk", "--saturate", "--stories=1", "--readers=1", "--payload-bytes=128", "--warmup=0s")


def print_figures(name: str, **figures: float) -> None:
    print(json.dumps({"name": name} | {key: round(value, 3) for key, value in figures.items()}), flush=True)


def get_cluster_directory() -> Path:
    return next(Path(tempfile.gettempdir()).glob("storylog-bench-*"))


def get_merger_cpu_seconds(pids: dict[str, int]) -> float:
    rows = [Path(f"/proc/{pid}/stat").read_text().split() for name, pid in pids.items() if name.startswith("merger")]
    return sum(int(row[13]) + int(row[14]) for row in rows) / os.sysconf("SC_CLK_TCK")


def make_lines(line_count: int, payload_bytes: int = 100) -> list[str]:
    events = ({"operation_id": str(uuid.uuid4()), "payload": "x" * payload_bytes} for _ in range(line_count))
    return [json.dumps(event) + "\n" for event in events]


def parse_timestamps(output: str) -> list[Any]:
    return [json.loads(line)["timestamp"] for line in output.splitlines()]


def append_lines(name: str, lines: list[str], timestamps: dict[str, Any], pids: dict[str, int]) -> None:
    """A line that is in `timestamps` must get that timestamp again."""
    start_time, start_cpu_seconds = time.monotonic(), get_merger_cpu_seconds(pids)
    output = subprocess.check_output([BINARY, "append", BUSIEST_STORY, "--file=-"], input="".join(lines), text=True)
    seconds, cpu_seconds = time.monotonic() - start_time, get_merger_cpu_seconds(pids) - start_cpu_seconds
    for line, timestamp in zip(lines, parse_timestamps(output), strict=True):
        if timestamps.setdefault(line, timestamp) != timestamp:
            raise AssertionError(f"{line} has the timestamps {timestamps[line]} and {timestamp}")
    print_figures(name, line_count=len(lines), seconds=seconds, merger_cpu_seconds=cpu_seconds)


def fill_story(id_count: int, pids: dict[str, int], *options: str) -> dict[str, Any]:
    """Returns the timestamps of some lines of all ages."""
    run_storylog("story", "create", BUSIEST_STORY, "--expected-rate=500000")
    timestamps: dict[str, Any] = {}
    stored_count = 0
    while stored_count < id_count:
        append_lines(f"new after {stored_count} ids", make_lines(100_000), timestamps, pids)
        summary = run_storylog("bench", f"--chronicle={CHRONICLE}", *FILL_OPTIONS, *options)
        stored_count += summary["events_checked_by_digest"]
    print_figures("filled", stored_count=stored_count)
    return timestamps


def get_index_bytes(merger: str) -> int:
    size_bytes = 0
    for path in (get_cluster_directory() / merger).glob("ids-v2/*.ids"):
        with contextlib.suppress(FileNotFoundError):
            size_bytes += path.stat().st_size
    return size_bytes


def count_blocks_read(pids: list[int]) -> int:
    """Counts the 4 KiB that the processes have requested from files, cached or not."""
    return sum(int(Path(f"/proc/{pid}/io").read_text().split()[1]) for pid in pids) // 4096


def measure_large_index(arguments: argparse.Namespace, pids: dict[str, int]) -> None:
    timestamps = fill_story(arguments.stored_ids, pids, "--duration=30s")
    mergers = {name: pid for name, pid in pids.items() if name.startswith("merger")}
    idle_blocks_per_second = 2000  # Packing and compactions read far more.
    while True:
        start_count = count_blocks_read(list(mergers.values()))
        time.sleep(5)
        if count_blocks_read(list(mergers.values())) - start_count < 5 * idle_blocks_per_second:
            break
    for name, lines in {"retries": random.sample(list(timestamps), 50_000), "new ids": make_lines(50_000)}.items():
        for path in get_cluster_directory().glob("merger-*/ids-v2/*.ids"):
            with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        start_count = count_blocks_read(list(mergers.values()))
        append_lines(name, lines, timestamps, pids)
        print_figures(name, reads_per_id=(count_blocks_read(list(mergers.values())) - start_count) / len(lines))

    holder = max(mergers, key=get_index_bytes)
    lost_bytes = get_index_bytes(holder)
    os.kill(mergers[holder], signal.SIGKILL)
    time.sleep(1)
    shutil.rmtree(get_cluster_directory() / holder / "ids-v2")
    (get_cluster_directory() / "archive").rename(get_cluster_directory() / "unmounted")  # No GET can succeed.
    start_time = time.monotonic()
    run_storylog("local", "restart", holder, f"--directory={get_cluster_directory()}")
    while get_index_bytes(holder) < 0.99 * lost_bytes and time.monotonic() < start_time + 180:
        time.sleep(0.1)
    copied_mb, seconds = get_index_bytes(holder) / 1e6, time.monotonic() - start_time
    print_figures("new holder", lost_mb=lost_bytes / 1e6, copied_mb=copied_mb, mb_per_second=copied_mb / seconds)


def measure_retries(arguments: argparse.Namespace, pids: dict[str, int]) -> None:
    timestamps = fill_story(arguments.stored_ids, pids)
    time.sleep(ARCHIVE_SECONDS)
    old_lines = random.sample(list(timestamps), len(timestamps))
    for _ in range(3):
        append_lines("file", random.sample(old_lines, 20_000) + make_lines(10), timestamps, pids)
        append_lines("retries", old_lines, timestamps, pids)
        for name, pid in pids.items():
            if name.startswith("keeper"):
                os.kill(pid, signal.SIGKILL)
        time.sleep(1)
        command = [str(BINARY), "local", "start", f"--directory={get_cluster_directory()}"]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as restart:
            start_time = time.monotonic()
            run_storylog("append", BUSIEST_STORY, "--timeout=1m", "generated id")
            print_figures("restart until a generated id is stored", seconds=time.monotonic() - start_time)
            append_lines("then chosen ids", [*old_lines[:10], *make_lines(10)], timestamps, pids)
            pids = {node["name"]: node["pid"] for node in json.loads(restart.communicate()[0])["nodes"]}


class PhasedLoad:
    """Runs `storylog bench` with phases of the given lengths in seconds."""

    def __init__(self, rate: int, phases: dict[str, int]) -> None:
        start_time = time.time() + SETUP_SECONDS
        options = [f"--rate={rate}", f"--warmup={PHASE_SECONDS}s", f"--start-time={int(start_time * 1e9)}"]
        self.start_times = {}
        second = 0
        for name, seconds in phases.items():
            self.start_times[name] = start_time + PHASE_SECONDS + second
            options.append(f"--phase={second}:{name}")
            second += seconds
        options += [f"--duration={second}s", "--writers=200", "--readers=20", "--threads=2"]
        self.process = subprocess.Popen([BINARY, "bench", "--json", *options], stdout=subprocess.PIPE)

    def wait_for_phase(self, name: str) -> None:
        time.sleep(max(0, self.start_times[name] - time.time()))

    def wait_for_end(self) -> None:
        output = self.process.communicate()[0]
        if self.process.returncode != 0:
            raise AssertionError(f"storylog bench failed: {output.decode()}")
        for summary in map(json.loads, output.splitlines()):
            print_figures(summary.get("phase", "all"), **{figure: summary[figure] for figure in PHASE_FIGURES})


def measure_outages(arguments: argparse.Namespace, pids: dict[str, int]) -> None:
    phases = dict.fromkeys(("before", "merger_paused", "between", "archive_down", "after"), PHASE_SECONDS)
    load = PhasedLoad(arguments.rate, phases | {"archive_down": arguments.archive_outage_seconds})
    load.wait_for_phase("merger_paused")
    merger_pid = next(pid for name, pid in pids.items() if name.startswith("merger"))
    os.kill(merger_pid, signal.SIGSTOP)
    try:
        load.wait_for_phase("between")
    finally:
        os.kill(merger_pid, signal.SIGCONT)
    load.wait_for_phase("archive_down")
    archive = get_cluster_directory() / "archive"
    moved_archive = archive.rename(archive.with_name("unmounted"))
    load.wait_for_phase("after")
    moved_archive.rename(archive)
    load.wait_for_end()


def run_writers(name: str, files: list[Path], story_count: int) -> list[list[Any]]:
    """Appends each file to each story at once. The writers get half of the CPUs, at a low priority."""
    cpus = sorted(os.sched_getaffinity(0))
    prefix = ["taskset", "--cpu-list", ",".join(map(str, cpus[len(cpus) // 2 :])), "nice", "-n19"]
    start_time = time.monotonic()
    writers = []
    for story_index in range(story_count):
        for file in files:
            output_path = file.with_suffix(f".{story_index}")
            with output_path.open("w") as output:
                command = [*prefix, str(BINARY), "append", f"resent/{story_index}", f"--file={file}"]
                writers.append((subprocess.Popen([*command, "--timeout=2m"], stdout=output), output_path))
    if failure_count := sum(process.wait() != 0 for process, _ in writers):
        raise AssertionError(f"{failure_count} writers failed")
    print_figures(name, writer_count=len(writers), seconds=time.monotonic() - start_time)
    return [parse_timestamps(output_path.read_text()) for _, output_path in writers]


def measure_resend(arguments: argparse.Namespace, _pids: dict[str, int]) -> None:
    files = [Path(tempfile.gettempdir()) / f"events-{index}" for index in range(10)]
    for file in files:
        file.write_text("".join(make_lines(50 * 60, payload_bytes=1000)))
    timestamps = run_writers("originals", files, story_count=100)
    load = PhasedLoad(arguments.rate, {"before": PHASE_SECONDS, "resend": 10, "after": PHASE_SECONDS})
    load.wait_for_phase("resend")
    resent_timestamps = run_writers("resend", files, story_count=100)
    load.wait_for_end()
    if resent_timestamps != timestamps:
        raise AssertionError("a resent event got another timestamp")


SCENARIOS = {
    "large": measure_large_index,
    "outages": measure_outages,
    "retries": measure_retries,
    "resend": measure_resend,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--stored-ids", type=int, default=20_000_000)
    parser.add_argument("--rate", type=int, default=20_000)
    parser.add_argument("--archive-outage-seconds", type=int, default=600)
    parser.add_argument("--keepers", type=int, default=4)
    parser.add_argument("--mergers", type=int, default=4)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a setting of all nodes")
    parser.set_defaults(secure=False, replay_tier=None)
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="storylog-ids-") as tempfile.tempdir, start_cluster(arguments) as pids:
        SCENARIOS[arguments.scenario](arguments, pids)


if __name__ == "__main__":
    main()
