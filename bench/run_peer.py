#!/usr/bin/env python3
"""Starts Valkey or NATS on loopback, applies the load of `storylog bench`, and cleans up.

Unrecognized arguments go to storylog-peer-bench. valkey-server or nats-server must be on PATH.
"""

import argparse
import contextlib
import json
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from cpu_affinity import assign_cores
from node_figures import read_thread_counters, sample_measured_time

BINARY = Path(__file__).resolve().parents[1] / "build/release/bin/storylog-peer-bench"
HOST = "127.0.0.1"
STARTUP_TIMEOUT_SECONDS = 30


class ServerGroup(contextlib.ExitStack):
    """Server processes and their data directory, all removed on exit."""

    def __init__(self) -> None:
        super().__init__()
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory(prefix="storylog-peer-")))
        self.processes: dict[int, subprocess.Popen[bytes]] = {}  # By port.

    def start_server(self, program: str, config: str, port: int, probe: bytes, expected_reply: bytes) -> None:
        """Starts a server and waits until it answers `probe` with `expected_reply`."""
        directory = self.directory / str(port)
        directory.mkdir()
        (directory / "server.conf").write_text(config)
        with (directory / "server.log").open("w") as log:
            process = subprocess.Popen([*program.split(), "server.conf"], cwd=directory, stdout=log, stderr=log)
        self.enter_context(process)
        self.callback(process.kill)
        self.processes[port] = process
        self.wait_for_reply(port, probe, expected_reply)

    def wait_for_reply(self, port: int, probe: bytes, expected_reply: bytes) -> None:
        deadline = time.monotonic() + STARTUP_TIMEOUT_SECONDS
        while expected_reply not in send_probe(port, probe):
            if self.processes[port].poll() is not None or time.monotonic() > deadline:
                log_path = self.directory / str(port) / "server.log"
                sys.exit(f"the server on port {port} did not become ready:\n{log_path.read_text()}")
            time.sleep(0.05)


def send_probe(port: int, probe: bytes) -> bytes:
    try:
        with socket.create_connection((HOST, port), timeout=1) as connection:
            connection.sendall(probe)
            return connection.recv(65536)
    except OSError:
        return b""


def find_free_ports(count: int) -> list[int]:
    with contextlib.ExitStack() as stack:
        return [stack.enter_context(socket.create_server((HOST, 0))).getsockname()[1] for _ in range(count)]


def make_valkey_config(port: int, io_thread_count: int) -> str:
    # Snapshots, log rewrites and a disconnected replica would all cost throughput.
    return f"""
        bind {HOST}
        port {port}
        io-threads {io_thread_count}
        appendonly yes
        appendfsync always
        auto-aof-rewrite-percentage 0
        save ""
        hz 500
        repl-diskless-sync-delay 0
        client-output-buffer-limit replica 0 0 0
    """


def start_valkey(servers: ServerGroup, shard_count: int, io_thread_count: int) -> tuple[list[int], list[int]]:
    """Returns the ports of the primaries, and those of their replicas."""
    ports = find_free_ports(2 * shard_count)
    primary_ports = ports[:shard_count]
    for primary_port, replica_port in zip(primary_ports, ports[shard_count:], strict=True):
        config = make_valkey_config(primary_port, io_thread_count)
        servers.start_server("valkey-server", config, primary_port, b"PING\r\n", b"PONG")
        config = make_valkey_config(replica_port, io_thread_count) + f"replicaof {HOST} {primary_port}\n"
        servers.start_server("valkey-server", config, replica_port, b"PING\r\n", b"PONG")
    for replica_port in ports[shard_count:]:
        servers.wait_for_reply(replica_port, b"INFO replication\r\n", b"link_status:up")
    return primary_ports, ports[shard_count:]


def supports_nats_fsync() -> bool:
    version = subprocess.check_output(["nats-server", "--version"], text=True)
    return [int(number) for number in re.findall(r"\d+", version)] >= [2, 10]


def start_nats(servers: ServerGroup) -> list[int]:
    ports = find_free_ports(6)
    client_ports, route_ports = ports[:3], ports[3:]
    jetstream = {"store_dir": "data"}
    if supports_nats_fsync():
        jetstream["sync_interval"] = "always"
    else:
        print(json.dumps({"warning": "nats-server before 2.10 acknowledges without fsync"}), flush=True)
    routes = [f"nats://{HOST}:{port}" for port in route_ports]
    for index, port in enumerate(client_ports):
        config = {
            "server_name": f"server-{index}",
            "listen": f"{HOST}:{port}",
            "max_payload": 8 << 20,
            "max_pending": 1 << 30,
            "jetstream": jetstream,
            "cluster": {"name": "bench", "listen": f"{HOST}:{route_ports[index]}", "routes": routes},
        }
        servers.start_server("nats-server --config", json.dumps(config, indent=2), port, b"", b"INFO")
    return client_ports


def print_thread_figures(bench: subprocess.Popen[bytes], server_pids: list[int], bench_arguments: list[str]) -> None:
    """Prints the cores that each side used, and the highest share of time in which one of its threads was runnable."""
    pids_by_role = {"server": server_pids, "driver": [bench.pid]}

    def sample_roles() -> tuple[float, dict[str, Counter[str]]]:
        counters: dict[str, Counter[str]] = {role: Counter() for role in pids_by_role}
        for role, pids in pids_by_role.items():
            for pid in pids:
                counters[role].update(read_thread_counters(pid))
        return time.monotonic(), counters

    if samples := sample_measured_time(bench, bench_arguments, 0, sample_roles):
        (start_time, first), (end_time, last) = samples
        figures = []
        for role in pids_by_role:
            rates = {name: (value - first[role][name]) / (end_time - start_time) for name, value in last[role].items()}
            busiest_rate = max(rate for name, rate in rates.items() if name.startswith("thread"))
            figures.append(f"{role}={rates['run']:.1f}+{rates['wait']:.1f} busiest-{role}={busiest_rate:.2f}")
        print(json.dumps({"node_figures": " ".join(figures)}), flush=True)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("peer", choices=["valkey", "nats"])
    parser.add_argument("--shards", type=int, default=8, help="Valkey primaries or NATS streams")
    parser.add_argument("--io-threads", type=int, default=1, help="I/O threads of each Valkey server")
    parser.add_argument("--pin", type=int, metavar="CORES", help="reserve this many cores for the benchmark")
    parser.add_argument("--follow-replicas", action="store_true", help="Valkey's followers read from the replicas")
    parser.add_argument("--node-figures", action="store_true", help="print the CPU use of the servers and the driver")
    arguments, bench_arguments = parser.parse_known_args()
    if not shutil.which(f"{arguments.peer}-server"):
        parser.error(f"{arguments.peer}-server is not on PATH")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with ServerGroup() as servers:
        if arguments.peer == "valkey":
            ports, replica_ports = start_valkey(servers, arguments.shards, arguments.io_threads)
            if arguments.follow_replicas:
                bench_arguments += [f"--replica={HOST}:{port}" for port in replica_ports]
        else:
            ports = start_nats(servers)
            bench_arguments.append(f"--streams={arguments.shards}")
        bench_arguments += [f"--address={HOST}:{port}" for port in ports]
        bench_arguments += [f"--server-pid={process.pid}" for process in servers.processes.values()]
        bench = servers.enter_context(subprocess.Popen([BINARY, arguments.peer, "--json", *bench_arguments]))
        servers.callback(bench.kill)
        if arguments.pin:
            assign_cores({bench.pid: arguments.pin}, [process.pid for process in servers.processes.values()])
        if arguments.node_figures:
            print_thread_figures(bench, [process.pid for process in servers.processes.values()], bench_arguments)
        return bench.wait()


if __name__ == "__main__":
    sys.exit(main())
