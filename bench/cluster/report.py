#!/usr/bin/env python3
"""Verifies and summarizes a run from the output directories of all hosts. Exits with status 1 on a violation."""

import argparse
import json
import lzma
import subprocess
import sys
import tempfile
from pathlib import Path

from report_tables import RunReport
from samples import Sample, read_samples


def merge_results(compressed_paths: list[Path]) -> subprocess.CompletedProcess[str]:
    with tempfile.TemporaryDirectory() as directory:
        for index, path in enumerate(compressed_paths):
            Path(directory, f"{index}-{path.parent.name}").write_bytes(lzma.decompress(path.read_bytes()))
        command = [
            "storylog",
            "bench",
            "merge",
            "--json",
            "--timeline",
            "--allow-missing",
            *map(str, Path(directory).iterdir()),
        ]
        return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)


def read_host_records(result_path: Path, run_name: str) -> tuple[str, list[Sample]]:
    """Returns the name of the host that wrote `result_path`, and the figures of its load process by itself."""
    samples = read_samples(result_path.parent.glob(f"{run_name}.usage.gz"))
    records = [json.loads(line) for line in merge_results([result_path]).stdout.splitlines()]
    return samples[0]["host"] if samples else str(result_path.parent), records


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="contains a copy of each host's output directory")
    parser.add_argument("name", help="name of the run")
    parser.add_argument("--json", action="store_true", help="print only the JSON lines of `storylog bench merge`")
    options = parser.parse_args()

    def list_paths(suffix: str) -> list[Path]:
        return sorted(options.directory.rglob(f"{options.name}.{suffix}"))

    if not list_paths("usage.gz"):
        parser.error(f"directory={options.directory} has no run with name={options.name!r}")
    merge = merge_results(list_paths("result.xz"))
    if options.json:
        print(merge.stdout, end="")
    else:
        records = [json.loads(line) for line in merge.stdout.splitlines()]
        samples = (read_samples(list_paths(suffix)) for suffix in ("usage.gz", "metrics.gz", "shards.gz"))
        RunReport(records, *samples).print_tables(
            dict(read_host_records(path, options.name) for path in list_paths("result.xz"))
        )
    sys.stdout.flush()
    history_paths = list_paths("history")
    check_status = subprocess.call(["storylog_check", *history_paths]) if history_paths else 0
    return int(merge.returncode != 0 or check_status != 0)


if __name__ == "__main__":
    sys.exit(main())
