"""Measures replays as JSON Lines through the command line and HTTP, on a local cluster of its own. Needs curl.

Prints thousands of events a second for each repetition. The events are those of `storylog bench`.
"""

import argparse
import json
import subprocess
import tempfile
import time
from typing import Any

STORY = "bench/story-0"


def run_command(*command: str) -> Any:
    """Return the last JSON line that the command prints."""
    return json.loads(subprocess.check_output(command).splitlines()[-1])


def run_pipeline(pipeline: str) -> str:
    return subprocess.check_output(["bash", "-o", "pipefail", "-c", pipeline], text=True)


def measure_replays(program: str, status: Any, repeat_count: int) -> None:
    replay = f"{program} replay {STORY} --endpoint={status['endpoint']}"
    download = f"curl -sSf {status['http_endpoint']}/v1/chronicles/bench/stories/story-0/events"
    # The last line is the verdict, whose end differs.
    if len({run_pipeline(f"{command} | head -n -1 | cksum") for command in (replay, download)}) != 1:
        raise RuntimeError("the command line and HTTP have returned different events")
    event_count = int(run_pipeline(f"{replay} | wc -l")) - 1
    pipelines = {
        "CLI": f"{replay} >/dev/null",
        "CLI into a pipe": f"{replay} | cat >/dev/null",
        "HTTP": f"{download} -o /dev/null",
    }
    for label, pipeline in pipelines.items():
        rates = []
        for _ in range(repeat_count):
            start_time = time.monotonic()
            run_pipeline(pipeline)
            rates.append(round(event_count / (time.monotonic() - start_time) / 1000))
        print(f"{label}, {event_count} events: {rates}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="build/release/bin/storylog")
    parser.add_argument("--payload-bytes", type=int, default=1024)
    parser.add_argument("--seconds", type=int, default=10, help="of appends, at 100,000 events/s")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a setting of every node")
    arguments = parser.parse_args()
    program = arguments.program
    with tempfile.TemporaryDirectory(prefix="storylog-bench-") as directory:
        try:
            settings = [f"--set={setting}" for setting in arguments.set]
            status = run_command(program, "local", "start", f"--directory={directory}", *settings)
            load = f"--stories=1 --shape=bulk --readers=1 --rate=100000 --warmup=0s --duration={arguments.seconds}s"
            load += f" --chronicle=bench --payload-bytes={arguments.payload_bytes} --endpoint={status['endpoint']}"
            run_command(program, "bench", *load.split())
            time.sleep(8)  # The events are merged.
            measure_replays(program, status, arguments.repeats)
        finally:
            subprocess.run(
                [program, "local", "stop", f"--directory={directory}"], stdout=subprocess.DEVNULL, check=False
            )


if __name__ == "__main__":
    main()
