"""Measures appends and replays through a coordinator's HTTP port, beside the command line. Needs curl and wrk."""

import argparse
import json
import os
import re
import subprocess
import tempfile
import time
import uuid
from pathlib import Path


def measure_command(label: str, event_count: int, command: list[str], output_path: Path) -> None:
    """Print the rate of a command that outputs one line with an operation id per event."""
    with output_path.open("wb") as output:
        start_time = time.monotonic()
        subprocess.run(command, stdout=output, check=True)
        elapsed_seconds = time.monotonic() - start_time
    with output_path.open("rb") as lines:
        assert sum(line.startswith(b'{"timestamp"') for line in lines) == event_count, label
    print(f"{label}: {event_count / elapsed_seconds:,.0f} events/s")


def measure_bulk_transfers(story_url: str, story: str, payload_bytes: int, event_count: int, directory: Path) -> None:
    """Append and replay one file, with curl and with the command line."""
    input_path = directory / "events.jsonl"
    with input_path.open("w") as lines:
        for _ in range(event_count):
            print(json.dumps({"payload": os.urandom(payload_bytes // 2).hex()}), file=lines)
    commands = {
        "HTTP append": ["curl", "-sSf", "-XPOST", "-T", str(input_path), f"{story_url}/events"],
        "HTTP replay": ["curl", "-sSf", f"{story_url}/events"],
        "CLI append": ["storylog", "append", f"{story}-cli", "--file", str(input_path)],
        "CLI replay": ["storylog", "replay", f"{story}-cli"],
    }
    for label, command in commands.items():
        measure_command(f"{payload_bytes} B, {label}", event_count, command, directory / "output")


def measure_requests(label: str, connection_count: int, arguments: list[str]) -> None:
    """Print the rate and latency of closed-loop requests on persistent connections."""
    command = ["wrk", "--threads=1", f"--connections={connection_count}", "--duration=2s", "--latency", *arguments]
    report = subprocess.check_output(command, text=True)
    assert "Non-2xx" not in report and "Socket errors" not in report, report
    median, p99, rate = re.findall(r"(?:^ +50%|^ +99%|^Requests/sec:) +(\S+)", report, re.MULTILINE)
    print(f"{label}, {connection_count} connections: {float(rate):,.0f} requests/s, median {median}, p99 {p99}")


def main() -> None:
    """Run every measurement once."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("http_endpoint", help="of the cluster at STORYLOG_ENDPOINT, such as http://127.0.0.1:7401")
    chronicle = f"http-bench-{uuid.uuid4()}"
    url = f"{parser.parse_args().http_endpoint}/v1/chronicles/{chronicle}/stories"
    with tempfile.TemporaryDirectory() as directory:
        script_path = Path(directory, "post.lua")
        script_path.write_text(f"wrk.method = 'POST'; wrk.body = '{json.dumps({'payload': 'x' * 1000})}'")
        for connection_count in (1, 256):
            measure_requests("POST of 1 KB", connection_count, ["-s", str(script_path), f"{url}/small/events"])
            measure_requests("empty replay", connection_count, [f"{url}/small/events?start=now"])
        for size, event_count in ((100, 500_000), (1000, 200_000), (1_000_000, 200)):
            measure_bulk_transfers(f"{url}/{size}", f"{chronicle}/{size}", size, event_count, Path(directory))


if __name__ == "__main__":
    main()
