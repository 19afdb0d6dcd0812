"""Runs `storylog server` processes as an operator would, without the settings that `storylog local` adds."""

import contextlib
import os
import shutil
import signal
import subprocess

from support.cli import STORYLOG_BINARY
from support.cluster import LocalCluster, reserve_ports
from support.waiting import wait_until

HEALTH_TIMEOUT_SECONDS = 120


class MachineCluster(LocalCluster):
    """Only the client commands of LocalCluster apply."""

    def __init__(self, directory, base_port, labels, settings):
        super().__init__(directory, base_port)
        self.labels = labels  # By node name, which starts with the role. None leaves node.machine unset.
        self.settings = settings
        self.ports = {name: base_port + 2 * index for index, name in enumerate(["etcd", "coordinator", *labels])}
        self.endpoint = f"127.0.0.1:{self.ports['coordinator']}"
        self.processes = {}

    def make_command(self, name):
        if name == "etcd":
            client_url, peer_url = (f"http://127.0.0.1:{self.ports[name] + offset}" for offset in range(2))
            urls = [f"--listen-client-urls={client_url}", f"--advertise-client-urls={client_url}"]
            return ["etcd", f"--data-dir={self.directory / name}", *urls, f"--listen-peer-urls={peer_url}"]
        settings = self.settings | {
            "node.name": name,
            "node.data_directory": self.directory / name,
            "node.listen_address": f"127.0.0.1:{self.ports[name]}",
            "etcd.endpoints": f"127.0.0.1:{self.ports['etcd']}",
        }
        if self.labels.get(name):
            settings["node.machine"] = self.labels[name]
        options = [f"--set={key}={value}" for key, value in settings.items()]
        return [STORYLOG_BINARY, "server", f"--role={name.partition('-')[0]}", *options]

    def start_processes(self, names):
        for name in names:
            with (self.directory / f"{name}.log").open("a") as log:
                self.processes[name] = subprocess.Popen(self.make_command(name), stdout=log, stderr=log)

    def kill_processes(self, names):
        processes = [self.processes.pop(name) for name in list(names)]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()

    def list_machine_nodes(self, label):
        return [name for name in self.labels if self.labels[name] == label]

    @contextlib.contextmanager
    def keep_machine_off(self, label):
        """Yields the data directories of the machine."""
        names = self.list_machine_nodes(label)
        self.kill_processes(names)
        yield [self.directory / name for name in names]
        self.start_processes(names)

    def pause_machine(self, label):
        for name in self.list_machine_nodes(label):
            self.processes[name].send_signal(signal.SIGSTOP)
            os.waitpid(self.processes[name].pid, os.WUNTRACED)

    def wipe_machine(self, label):
        with self.keep_machine_off(label) as data_directories:
            for data_directory in data_directories:
                shutil.rmtree(data_directory)

    def relabel_nodes(self, labels):
        """Restarts all keepers and mergers."""
        self.kill_processes(self.labels)
        self.labels |= labels
        self.start_processes(self.labels)

    def wait_for_status(self, condition):
        """Returns the first status that satisfies `condition` while all running nodes are live."""

        def poll_status():
            status = self.run_client_command("status", "--timeout=2s", expected_status=None).record
            if "problems" not in status:
                return None
            live_count = status["keepers"]["live"] + status["mergers"]["live"]
            return live_count == len(self.labels.keys() & self.processes) and condition(status) and status

        return wait_until(poll_status, HEALTH_TIMEOUT_SECONDS)

    def wait_until_healthy(self):
        self.wait_for_status(lambda status: status["healthy"])


@contextlib.contextmanager
def run_machine_cluster(directory, labels, settings=None, started_names=None):
    """Yields a cluster whose processes, or those in `started_names`, have started, but need not be ready."""
    with reserve_ports() as base_port:
        cluster = MachineCluster(directory, base_port, dict(labels), settings or {})
        try:
            cluster.start_processes(started_names or cluster.ports)
            yield cluster
        finally:
            cluster.kill_processes(cluster.processes)
            for name in cluster.ports:
                shutil.rmtree(directory / name, ignore_errors=True)
