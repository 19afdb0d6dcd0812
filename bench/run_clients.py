#!/usr/bin/env python3
"""Measures the speed of single clients, each on a new local cluster, and prints one JSON line for each.

keeper, merged and archive replay one story from that tier with the C++ client. Unrecognized arguments go to the
`storylog bench` command that writes the story.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from run_local import BINARY, BUSIEST_STORY, CHRONICLE, TIER_SETTINGS, measure_replay, run_storylog, start_cluster

STORY_OPTIONS = ("--stories=1", "--readers=1", "--idle-stories=0", "--batch-size=16", "--warmup=0s")
EVENTS_PER_SECOND = 200_000
PAYLOAD_BYTES = 1024


def write_story(duration_seconds: int, bench_arguments: list[str]) -> int:
    """Returns the number of events."""
    run_storylog("story", "create", BUSIEST_STORY, f"--expected-rate={EVENTS_PER_SECOND}")
    options = [f"--rate={EVENTS_PER_SECOND}", f"--payload-bytes={PAYLOAD_BYTES}", f"--duration={duration_seconds}s"]
    summary = run_storylog("bench", f"--chronicle={CHRONICLE}", *STORY_OPTIONS, *options, *bench_arguments)
    return int(summary["events_checked_by_digest"])


def measure_archive_bytes(merger_pid: int) -> int:
    cluster_directory = Path(f"/proc/{merger_pid}/fd/2").resolve().parents[1]
    return sum(path.stat().st_size for path in (cluster_directory / "archive").rglob("*") if path.is_file())


def measure_tier(tier: str, pids: dict[str, int], bench_arguments: list[str]) -> int:
    event_count = write_story(5, bench_arguments)
    exit_status = measure_replay(tier)
    if tier == "archive":
        ratio = measure_archive_bytes(pids["merger-0"]) / (event_count * PAYLOAD_BYTES)
        print(json.dumps({"archive_bytes_per_payload_byte": round(ratio, 3)}), flush=True)
    return exit_status


def measure_python() -> int:
    environment = {**os.environ, "PYTHONPATH": str(BINARY.parents[1] / "python")}
    return subprocess.call(["/usr/bin/python3", Path(__file__).with_name("python_throughput.py")], env=environment)


def time_command(output_path: Path, *command: str | Path) -> float:
    with output_path.open("w") as output:
        start_time = time.perf_counter()
        subprocess.run(command, stdout=output, check=True)
        return time.perf_counter() - start_time


def read_event_lines(replay_path: Path) -> list[str]:
    """Converts the output of `storylog replay` to input lines of `storylog append`."""
    with replay_path.open() as lines:
        events = (record for record in map(json.loads, lines) if "payload" in record)
        return [json.dumps({key: event[key] for key in ("kind", "run_id", "payload")}) + "\n" for event in events]


def list_copy_commands(interface: str, input_path: Path) -> dict[str, list[str | Path]]:
    if interface == "cli":
        story = f"{CHRONICLE}/copy"
        return {"append": [BINARY, "append", story, "--file", input_path], "replay": [BINARY, "replay", story]}
    url = f"{os.environ['STORYLOG_HTTP_ENDPOINT']}/v1/chronicles/{CHRONICLE}/stories/copy/events"
    return {"append": ["curl", "-sSf", "-XPOST", "-T", input_path, url], "replay": ["curl", "-sSf", url]}


def measure_json_lines(interface: str, bench_arguments: list[str]) -> int:
    """Copies a story of benchmark events through a file, and verifies the copy."""
    event_count = write_story(2, bench_arguments)
    with tempfile.TemporaryDirectory() as directory:
        input_path, output_path = Path(directory, "input"), Path(directory, "output")
        time_command(output_path, BINARY, "replay", BUSIEST_STORY)
        lines = read_event_lines(output_path)
        input_path.write_text("".join(lines))
        os.sync()
        commands = list_copy_commands(interface, input_path)
        seconds = {name: time_command(output_path, *command) for name, command in commands.items()}
        if len(lines) != event_count or sorted(read_event_lines(output_path)) != sorted(lines):
            sys.exit(f"the copy does not hold exactly the {event_count} events of {BUSIEST_STORY}")
    print(json.dumps({f"{name}_lines_per_second": round(event_count / seconds[name]) for name in seconds}), flush=True)
    return 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("measurements", nargs="+", choices=[*TIER_SETTINGS, "python", "cli", "http"])
    parser.set_defaults(keepers=3, mergers=2, secure=False, set=[])
    arguments, bench_arguments = parser.parse_known_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    exit_status = 0
    for name in arguments.measurements:
        arguments.replay_tier = name if name in TIER_SETTINGS else None
        with start_cluster(arguments) as pids:
            if name == "python":
                exit_status |= measure_python()
            elif name in ("cli", "http"):
                exit_status |= measure_json_lines(name, bench_arguments)
            else:
                exit_status |= measure_tier(name, pids, bench_arguments)
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
