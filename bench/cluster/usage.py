"""Samples the resource usage, logs and metrics of a host's processes."""

import contextlib
import fcntl
import http.client
import os
import re
import socket
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from host import NODE_ROLES, PORTS, ROLES, Host
from samples import Sample

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
PAGE_BYTES = os.sysconf("SC_PAGE_SIZE")
SIOCGIFADDR = 0x8915
HANDOFF_LOG_MESSAGE = " was handed off to "
EPOCH_LOG_MESSAGE = " leads epoch="
WARNING_PATTERN = re.compile(r"^\S+Z ((?:warning|error) .{0,200})", re.MULTILINE)
VALUE_PATTERN = re.compile(r"\d[\da-f.:TZ-]*")


def read_first_line(path: str) -> list[str]:
    return Path(path).read_text().partition("\n")[0].split()


def measure_directory_bytes(directory: Path) -> int:
    size_bytes = 0
    for parent, _, names in os.walk(directory):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                size_bytes += Path(parent, name).stat().st_size
    return size_bytes


def find_interface(peer: str) -> str:
    """Returns the network interface that has the source address of packets to `peer`. It sends nothing."""
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
        probe.connect((peer, PORTS["coordinator"]))
        for _, name in socket.if_nameindex():
            with contextlib.suppress(OSError):  # The interface has no address.
                request = fcntl.ioctl(probe, SIOCGIFADDR, name.encode().ljust(40, b"\0"))
                if socket.inet_ntoa(request[20:24]) == probe.getsockname()[0]:
                    return name
    raise SystemExit(f"no network interface has the source address for {peer=}")


def read_runnable_seconds(pid: int) -> float:
    """Returns how long the threads of a process have waited for a core."""
    nanoseconds = 0
    for path in Path(f"/proc/{pid}/task").glob("*/schedstat"):
        with contextlib.suppress(OSError):  # The thread has just ended.
            nanoseconds += int(path.read_text().split()[1])
    return nanoseconds / 1e9


def read_disk_busy_seconds(directory: Path) -> float:
    """Returns how long the block device of `directory` has had a request in progress, or 0 if it has no device."""
    device = directory.stat().st_dev
    for fields in map(str.split, Path("/proc/diskstats").read_text().splitlines()):
        if os.makedev(int(fields[0]), int(fields[1])) == device:
            return int(fields[12]) / 1000
    return 0


def count_tcp_connections() -> int:
    names, values = (
        line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:")
    )
    return int(values[names.index("CurrEstab")])


class UsageSampler:
    def __init__(self, host: Host) -> None:
        self.host = host
        self.interface = find_interface(next(name for name in host.hosts["keeper"] if name != host.name))
        self.log_offsets = dict.fromkeys(ROLES, 0)

    def read_network_counter(self, name: str) -> int:
        return int(Path("/sys/class/net", self.interface, "statistics", name).read_text())

    def read_usage(self) -> Iterator[Sample]:
        for role in filter(self.host.has_role, ROLES):
            if pid := self.host.find_process(role):
                with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # The process has just ended.
                    yield {"role": role} | self.read_resources(pid) | self.count_new_log_messages(role)

    def read_resources(self, pid: int) -> Sample:
        """Counters are cumulative, and are named after their rate. Network figures cover the whole host."""
        process_fields = read_first_line(f"/proc/{pid}/stat")
        user, nice, system, _, io_wait, interrupt, soft_interrupt, steal = map(int, read_first_line("/proc/stat")[1:9])
        counters = {
            "machine_cores": (user + nice + system + interrupt + soft_interrupt) / TICKS_PER_SECOND,
            "process_cores": (int(process_fields[13]) + int(process_fields[14])) / TICKS_PER_SECOND,
            "process_user_cores": int(process_fields[13]) / TICKS_PER_SECOND,
            "runnable_cores": read_runnable_seconds(pid),
            "io_wait_cores": io_wait / TICKS_PER_SECOND,
            "disk_busy": read_disk_busy_seconds(self.host.data_directory),
            "stolen_cores": steal / TICKS_PER_SECOND,
            "sent_packets/s": self.read_network_counter("tx_packets"),
            "received_packets/s": self.read_network_counter("rx_packets"),
            "sent_mib/s": round(self.read_network_counter("tx_bytes") / 2**20, 1),
            "received_mib/s": round(self.read_network_counter("rx_bytes") / 2**20, 1),
        }
        gauges = {"resident_mib": int(process_fields[23]) * PAGE_BYTES >> 20, "connections": count_tcp_connections()}
        return {"counters": counters, "gauges": gauges, "is_paused": process_fields[2] == "T"}

    def count_new_log_messages(self, role: str) -> Sample:
        with self.host.get_log_path(role).open("rb") as log:
            log.seek(self.log_offsets[role])
            text = log.read().decode(errors="replace")
            self.log_offsets[role] = log.tell()
        warnings = Counter(VALUE_PATTERN.sub("N", message) for message in WARNING_PATTERN.findall(text))
        return {
            "handoffs": text.count(HANDOFF_LOG_MESSAGE),
            "epochs": text.count(EPOCH_LOG_MESSAGE),
            "warnings": warnings,
        }

    def read_metrics(self) -> Iterator[Sample]:
        """Yields the Prometheus metrics of each node that answers, and the size of its data directory."""
        for role in filter(self.host.has_role, NODE_ROLES):
            connection = http.client.HTTPConnection(self.host.name, PORTS[role] + 1, timeout=3)
            with contextlib.closing(connection), contextlib.suppress(OSError):
                connection.request("GET", "/metrics")
                response = connection.getresponse()
                if response.status != http.client.OK:
                    continue
                lines = [line for line in response.read().decode().splitlines() if line and not line.startswith("#")]
                metrics = {series: float(value) for series, value in (line.rsplit(" ", 1) for line in lines)}
                metrics["data_directory_bytes"] = measure_directory_bytes(self.host.data_directory / role)
                yield {"role": role, "metrics": metrics}
