"""Adds a spool directory to spools/: the logs of a closed writer and of a killed one, which never reached a cluster.

Run it once for each spool format, from tests/: PYTHONPATH=BUILD/python python3 -m upgrade.write_spools VERSION
"""

import os
import socket
import sys
import tarfile
import tempfile
from pathlib import Path

import storylog

SPOOL_DIRECTORY = Path(__file__).parent / "spools"
STORY = "spooled/run"
PAYLOADS = [b"%01000d" % index for index in range(2200)]
CLOSED_WRITER_EVENT_COUNT = 2190  # They fill more than one segment.


def append_payloads(endpoint, directory, payloads):
    client = storylog.connect(endpoint)
    writer = client.story(STORY).writer(spool_directory=directory)
    for payload in payloads:
        writer.append(payload)
    return client


def write_spool(version):
    with socket.socket() as closed_socket, tempfile.TemporaryDirectory() as directory:
        closed_socket.bind(("127.0.0.1", 0))
        endpoint = f"127.0.0.1:{closed_socket.getsockname()[1]}"
        append_payloads(endpoint, directory, PAYLOADS[:CLOSED_WRITER_EVENT_COUNT]).close()
        if os.fork() == 0:
            _client = append_payloads(endpoint, directory, PAYLOADS[CLOSED_WRITER_EVENT_COUNT:])
            os._exit(0)
        os.wait()
        with tarfile.open(SPOOL_DIRECTORY / f"{version}.tar.xz", "w:xz") as archive:
            for path in sorted(Path(directory).iterdir()):
                archive.add(path, path.name)


if __name__ == "__main__":
    write_spool(sys.argv[1])
