"""Faults in which one chronicle takes as much of a shared resource as it can get."""

import contextlib
import json
import subprocess
import uuid

from support.cli import STORYLOG_BINARY

EVENTS_PER_COMMAND = 50_000
MAX_COMMAND_COUNT = 20


@contextlib.contextmanager
def keep_memory_held(cluster, story_count=1):
    """Fills stories whose events stay on the keepers, each up to its first error, and yields those errors."""
    chronicle = f"holder-{uuid.uuid4()}"
    errors = []
    for story in (f"{chronicle}/{index}" for index in range(story_count)):
        cluster.run_client_command("story", "create", story, "--acceptance-window=1h", "--timeout=2m")
        for _ in range(MAX_COMMAND_COUNT):
            lines = b'{"payload": ""}\n' * EVENTS_PER_COMMAND
            command = ["append", story, "--file=-", "--timeout=3s"]
            records = cluster.run_client_command(*command, stdin=lines, expected_status=None).records
            if error := next((record for record in records if "error" in record), None):
                errors.append(error)
                break
    yield errors
    cluster.run_client_command("chronicle", "delete", chronicle, "--timeout=2m")


@contextlib.contextmanager
def keep_flooded(cluster, story_count, quota_events_per_second=None):
    """Appends as fast as possible for a few seconds, and requires that the flood's own answers are right."""
    chronicle = f"flood-{uuid.uuid4()}"
    if quota_events_per_second:
        rate_option = f"--events-per-second={quota_events_per_second}"
        cluster.run_client_command("chronicle", "set-quota", chronicle, rate_option, "--timeout=2m")
    command = [STORYLOG_BINARY, "bench", f"--endpoint={cluster.endpoint}", f"--chronicle={chronicle}", "--saturate"]
    command += [f"--stories={story_count}", f"--writers={max(story_count, 100)}", "--zipf-exponent=0", "--readers=2"]
    command += ["--batch-size=16", "--payload-bytes=200", "--threads=2", "--warmup=0s", "--duration=3s"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as flood:
        try:
            yield
            summary = json.loads(flood.communicate()[0].splitlines()[-1])
        finally:
            flood.kill()
    assert summary.get("violation_count") == 0, summary
    cluster.run_client_command("chronicle", "delete", chronicle, "--timeout=2m")
