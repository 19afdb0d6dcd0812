"""Controls a cluster of real processes through `storylog local`."""

import contextlib
import json
import os
import shutil
import signal
import socket
from pathlib import Path

from support.cli import run_storylog
from support.waiting import wait_until

# Below the ephemeral ports, and far above those that `storylog local start` chooses by itself.
# The released clusters of tests/upgrade contact their stored ports, 20,000 to 20,199, so no test may listen on those.
BASE_PORTS = range(20_200, 32_000, 100)


@contextlib.contextmanager
def reserve_ports():
    """Yields the first of 100 free TCP ports. The UDP port with that number excludes concurrent tests."""
    for base_port in BASE_PORTS:
        with socket.socket(type=socket.SOCK_DGRAM) as lock:
            try:
                lock.bind(("127.0.0.1", base_port))
                for port in range(base_port, base_port + BASE_PORTS.step):
                    socket.create_server(("127.0.0.1", port)).close()
            except OSError:
                continue
            yield base_port
            return
    raise RuntimeError(f"no free ports in {BASE_PORTS}")


class LocalCluster:
    def __init__(self, directory, base_port=None):
        self.directory = directory
        self.base_port = base_port
        self.endpoint = None
        self.machines = {}

    def run_local_command(self, verb, *arguments, **options):
        if verb == "start" and self.base_port:
            arguments += (f"--base-port={self.base_port}",)
        return run_storylog("local", verb, "--directory", self.directory, *arguments, **options)

    def run_client_command(self, *arguments, **options):
        """Like run_storylog, with STORYLOG_ENDPOINT set to this cluster."""
        return run_storylog(*arguments, environment={"STORYLOG_ENDPOINT": self.endpoint}, **options)

    def append_events(self, story, events, *options):
        """Appends events in their JSON form, and returns the acknowledgements."""
        lines = "".join(json.dumps(event) + "\n" for event in events)
        return self.run_client_command("append", story, "--file", "-", *options, stdin=lines.encode()).records

    def replay_events(self, *arguments):
        """Returns the events of a replay, which must be complete."""
        *events, verdict = self.run_client_command("replay", *arguments).records
        assert verdict["verdict"] == "complete"
        return events

    def wait_for_watermark_above(self, story, watermark, timestamp):
        """`watermark` is a field of `story describe`, such as "merged_through"."""
        wait_until(lambda: (self.run_client_command("story", "describe", story).record[watermark] or "") > timestamp)

    def start_nodes(self, settings=None, is_secure=False, machines=None, **node_counts):
        """`machines` has labels by name. `node_counts` has keepers, mergers, coordinators, etcd_members, zones."""
        self.machines = machines or {}
        arguments = [f"--{name.replace('_', '-')}={count}" for name, count in node_counts.items()]
        arguments += [f"--set={key}={value}" for key, value in (settings or {}).items()]
        arguments += [f"--machine={name}={label}" for name, label in self.machines.items()]
        arguments += ["--secure"] if is_secure else []
        self.endpoint = self.run_local_command("start", *arguments).record["endpoint"]

    def stop_nodes(self):
        if (self.directory / "cluster.json").exists():
            self.run_local_command("stop")

    def list_nodes(self, role=None):
        nodes = self.run_local_command("status").record["nodes"]
        return [node for node in nodes if role in (None, node["role"])]

    def get_node(self, name):
        return {node["name"]: node for node in self.list_nodes()}[name]

    def signal_node(self, name, signal_number):
        os.kill(self.get_node(name)["pid"], signal_number)

    def kill_node(self, name, signal_number=signal.SIGKILL):
        """Returns once the process has exited."""
        self.signal_node(name, signal_number)
        wait_until(lambda: self.get_node(name)["pid"] is None)

    def wipe_node(self, name):
        """Deletes the data directory of a node that is not running."""
        shutil.rmtree(self.get_node(name)["data_directory"])

    def restart_node(self, name, environment=None):
        self.run_local_command("restart", name, environment=environment)

    def read_log(self, name):
        return (self.directory / "logs" / f"{name}.log").read_text(errors="replace")


@contextlib.contextmanager
def run_cluster(directory, settings=None, cluster_class=LocalCluster, **node_counts):
    """Yields a ready cluster. Afterwards stops it and deletes its nodes' data, but keeps the logs."""
    with reserve_ports() as base_port:
        cluster = cluster_class(directory, base_port)
        try:
            cluster.start_nodes(settings, **node_counts)
            yield cluster
        finally:
            cluster.stop_nodes()
            for data_directory in filter(Path.is_dir, directory.glob("*-[0-9]*")):
                shutil.rmtree(data_directory)
