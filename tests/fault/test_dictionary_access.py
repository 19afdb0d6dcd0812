"""A dictionary holds other writers' events, so no fault may deliver one to a writer that lacks the read right."""

import contextlib
import json
import secrets
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fault.fault_cluster import run_fault_cluster
from fault.recorded_load import run_checked_load
from support.cli import STORYLOG_BINARY
from support.secure_cluster import SecureCluster
from support.waiting import wait_until

STORY = "private/story"


class WriterProcess:
    """Appends up to 200 events a second, each of which repeats `marker`."""

    def __init__(self, stack, monkeypatch, token):
        self.marker = secrets.token_hex(16)
        with monkeypatch.context() as patch:
            patch.setenv("STORYLOG_TOKEN", token)
            command = [STORYLOG_BINARY, "append", STORY, "--file", "-"]
            self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, bufsize=0)
        stack.enter_context(self.process)
        stop = threading.Event()
        stack.enter_context(ThreadPoolExecutor()).submit(self.write_events, stop)
        stack.callback(stop.set)

    def write_events(self, stop):
        while not stop.wait(0.005):
            self.process.stdin.write(json.dumps({"payload": self.marker * 64}).encode() + b"\n")

    def has_in_memory(self, text):
        directory = Path(f"/proc/{self.process.pid}")
        with (directory / "mem").open("rb", buffering=0) as memory:
            for address_range, permissions, *_ in map(str.split, (directory / "maps").read_text().splitlines()):
                start, end = (int(address, 16) for address in address_range.split("-"))
                with contextlib.suppress(OSError):  # The process may have unmapped the range.
                    if "w" in permissions and memory.seek(start) and text.encode() in memory.read(end - start):
                        return True
        return False


def test_write_only_token_receives_no_dictionary_while_leaders_fail(tmp_path, monkeypatch, network):
    with run_fault_cluster(tmp_path, is_secure=True) as cluster, contextlib.ExitStack() as stack:
        network.attach_cluster(cluster)
        secure_cluster = SecureCluster(cluster)
        monkeypatch.setenv("STORYLOG_ENDPOINT", cluster.endpoint)
        monkeypatch.setenv("STORYLOG_CA_FILE", str(secure_cluster.ca_file))
        monkeypatch.setenv("STORYLOG_TOKEN", secure_cluster.admin_token)
        stack.enter_context(run_checked_load(cluster))
        source, write_only, read_write = writers = [
            WriterProcess(stack, monkeypatch, secure_cluster.create_token("--write=private", *options)["token"])
            for options in [[], [], ["--read=private"]]
        ]
        faults = [cluster.keep_killed, cluster.keep_paused, cluster.keep_powered_off, network.keep_isolated]
        for keep_fault in faults:
            cluster.wait_until_healthy()
            source.marker = secrets.token_hex(16)
            with keep_fault(cluster.list_members(STORY)[0]):
                # If the leader has not changed, it replaces its dictionary after a minute.
                wait_until(lambda: read_write.has_in_memory(source.marker), 120)
                assert not write_only.has_in_memory(source.marker)
            cluster.wait_until_healthy()
            assert not write_only.has_in_memory(source.marker)
    assert [writer.process.returncode for writer in writers] == [0, 0, 0]
