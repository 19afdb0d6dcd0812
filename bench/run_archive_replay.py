#!/usr/bin/env python3
"""Fills an archive through a local cluster, stops the cluster, and times reads of the archive.

Unrecognized arguments go to the `storylog bench` command that writes the events.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path

from run_local import BINARY, CHRONICLE, run_storylog

EXPORT_PROGRAM = """
import sys, pyarrow.parquet
from storylog import export
source = export.ArchiveSource(sys.argv[1], settings={"archive.directory": sys.argv[2]}, program=sys.argv[3])
export.write_parquet(source, sys.argv[4])
print(pyarrow.parquet.read_metadata(sys.argv[4]).num_rows)
"""


def fill_archive(directory: Path, bench_arguments: list[str], replay_command: list[str]) -> int:
    """Returns the number of events that the cluster's own replay has."""
    try:
        settings = ["--set=tiers.archive_after=30s", "--set=tiers.archive_grace=1s"]
        endpoint = run_storylog("local", "start", f"--directory={directory}", *settings)["endpoint"]
        os.environ["STORYLOG_ENDPOINT"] = endpoint
        options = ["--shape=bulk", "--readers=1", "--warmup=0s"]
        run_storylog("bench", f"--chronicle={CHRONICLE}", *options, *bench_arguments)
        replay_command.append(f"--end={time.time_ns()}")
        while subprocess.call([*replay_command, "--kind=absent"], stdout=subprocess.DEVNULL) != 0:
            time.sleep(2)
        return measure_command("cluster replay", count_lines([str(BINARY), "replay", CHRONICLE])) - 1
    finally:
        run_storylog("local", "stop", f"--directory={directory}")


def count_lines(command: list[str]) -> list[str]:
    return ["bash", "-c", '"$@" | wc -l', "bash", *command]


def measure_command(name: str, command: list[str]) -> int:
    """Returns the number that `command` prints. The memory is that of its largest process."""
    start_time = time.perf_counter()
    environment = os.environ | {"PYTHONPATH": str(BINARY.parents[1] / "python")}
    with subprocess.Popen(command, stdout=subprocess.PIPE, env=environment) as process:
        _, _, usage = os.wait4(process.pid, 0)
        count = int(process.communicate()[0])
    result = {"read": name, "count": count, "seconds": round(time.perf_counter() - start_time, 2)}
    result |= {"cpu_seconds": round(usage.ru_utime + usage.ru_stime, 1), "peak_mib": usage.ru_maxrss // 1024}
    print(json.dumps(result), flush=True)
    return count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--python", help="an interpreter with pyarrow and tqdm, to time the Parquet export too")
    parser.add_argument("--rate", default="100000")
    parser.add_argument("--duration", default="40s")
    arguments, bench_arguments = parser.parse_known_args()
    bench_arguments += [f"--rate={arguments.rate}", f"--duration={arguments.duration}"]
    with tempfile.TemporaryDirectory(prefix="storylog-bench-") as directory:
        archive = Path(directory, "archive")
        command = [str(BINARY), "archive", "replay", CHRONICLE, f"--set=archive.directory={archive}"]
        event_count = fill_archive(Path(directory), bench_arguments, command)
        print(json.dumps({"archive_mib": sum(path.stat().st_size for path in archive.rglob("*.pack")) >> 20}))
        for _ in range(3):
            assert measure_command("archive replay", count_lines(command)) == event_count + 1
            measure_command("archive replay of no kind", count_lines([*command, "--kind=absent"]))
            if arguments.python:
                export_arguments = [CHRONICLE, str(archive), str(BINARY), f"{directory}/events.parquet"]
                export_command = [arguments.python, "-c", EXPORT_PROGRAM, *export_arguments]
                assert measure_command("Parquet export", export_command) == event_count


if __name__ == "__main__":
    main()
