"""Runs a storylog command whose input and output a test handles line by line."""

import contextlib
import json
import subprocess
import threading

from support.cli import STORYLOG_BINARY


@contextlib.contextmanager
def stream_command(cluster, *arguments, timeout_seconds=120):
    """Yields the process, and kills it at the end of the block or after `timeout_seconds`."""
    command = [STORYLOG_BINARY, *arguments, "--endpoint", cluster.endpoint]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        timer = threading.Timer(timeout_seconds, process.kill)
        timer.start()
        try:
            yield process
        finally:
            timer.cancel()
            process.kill()


def read_record(process, field_name):
    """Returns the next JSON line that has `field_name`."""
    return next(record for record in map(json.loads, process.stdout) if field_name in record)
