"""Samples the resource usage of a host and of its processes."""

import contextlib
import json
import os
import socket
import subprocess
from pathlib import Path

from host import Host

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
PAGE_BYTES = os.sysconf("SC_PAGE_SIZE")


def read_table(path: str) -> list[list[str]]:
    return [line.split() for line in Path(path).read_text().splitlines()]


def measure_directory_bytes(directory: Path) -> int:
    size_bytes = 0
    for parent, _, names in os.walk(directory):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                size_bytes += Path(parent, name).stat().st_size
    return size_bytes


def list_remote_addresses(local_address: str) -> list[str]:
    """Returns the remote address of each established TCP connection of `local_address`."""
    output = subprocess.check_output(["ss", "-Htn", "state", "established", "src", local_address], text=True)
    return [line.split()[3].rpartition(":")[0] for line in output.splitlines()]


class UsageSampler:
    def __init__(self, host: Host) -> None:
        self.host = host
        self.keeper_addresses = {socket.gethostbyname(name) for name in host.hosts["keeper"]}
        self.address = socket.gethostbyname(host.name)
        interfaces = json.loads(subprocess.check_output(["ip", "-json", "address", "show", "to", self.address]))
        self.interface = next(filter(None, interfaces))["ifname"]

    def read_network_counter(self, name: str) -> int:
        return int(Path("/sys/class/net", self.interface, "statistics", name).read_text())

    def read_sample(self, role: str, pid: int) -> dict[str, float]:
        """Names that end in `_total` are cumulative counters. Network figures cover the whole host."""
        process_fields = read_table(f"/proc/{pid}/stat")[0]
        user, nice, system, _, _, interrupt, soft_interrupt, steal = map(int, read_table("/proc/stat")[0][1:9])
        remote_addresses = list_remote_addresses(self.address)
        return {
            "host_cpu_seconds_total": (user + nice + system + interrupt + soft_interrupt) / TICKS_PER_SECOND,
            "steal_seconds_total": steal / TICKS_PER_SECOND,
            "process_cpu_seconds_total": (int(process_fields[13]) + int(process_fields[14])) / TICKS_PER_SECOND,
            "sent_packets_total": self.read_network_counter("tx_packets"),
            "received_packets_total": self.read_network_counter("rx_packets"),
            "sent_mib_total": self.read_network_counter("tx_bytes") >> 20,
            "received_mib_total": self.read_network_counter("rx_bytes") >> 20,
            "resident_mib": int(process_fields[23]) * PAGE_BYTES >> 20,
            "disk_mib": measure_directory_bytes(self.host.data_directory / role) >> 20,
            "connections": len(remote_addresses),
            "connected_keepers": len(self.keeper_addresses.intersection(remote_addresses)),
        }
