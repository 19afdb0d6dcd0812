"""Runs the storylog program."""

import json
import os
import subprocess
from dataclasses import dataclass
from pathlib import Path

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = REPOSITORY_ROOT / os.environ.get("STORYLOG_TEST_BUILD", "build/release")
STORYLOG_BINARY = BUILD_DIRECTORY / "bin/storylog"


@dataclass
class CommandResult:
    exit_status: int
    stdout: bytes
    stderr: bytes

    @property
    def records(self):
        """The JSON Lines on standard output."""
        return [json.loads(line) for line in self.stdout.splitlines()]

    @property
    def record(self):
        """The only JSON line on standard output."""
        (record,) = self.records
        return record


def run_storylog(
    *arguments, expected_status=0, stdin=b"", environment=None, timeout_seconds=180, group=None, binary=None
):
    """Runs one command with `environment` added, and checks its exit status unless `expected_status` is None."""
    process = subprocess.run(
        [binary or STORYLOG_BINARY, *map(str, arguments)],
        input=stdin,
        capture_output=True,
        env={**os.environ, **(environment or {})},
        timeout=timeout_seconds,
        group=group,
    )
    result = CommandResult(process.returncode, process.stdout, process.stderr)
    assert expected_status in (None, result.exit_status), f"{arguments}: expected status {expected_status}: {result}"
    return result
