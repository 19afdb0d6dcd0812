"""One host's view of a benchmark cluster, and the processes that it runs."""

import contextlib
import json
import os
import signal
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import Any

SERVER_ROLES = ("etcd", "archive", "coordinator", "keeper", "merger")
ROLES = (*SERVER_ROLES, "load", "recorder")
PORTS = {"etcd": 2379, "archive": 9000, "coordinator": 7400, "keeper": 7410, "merger": 7420}


def read_hosts(path: Path) -> dict[str, list[str]]:
    """Returns the hosts of each role from lines of the form `ROLE HOST...`."""
    hosts: dict[str, list[str]] = {role: [] for role in ROLES}
    for role, *names in filter(None, map(str.split, path.read_text(encoding="utf-8-sig").splitlines())):
        if role not in hosts:
            raise SystemExit(f"{path}: role {role!r} is not one of {', '.join(ROLES)}")
        hosts[role] += names
    return hosts


@dataclass(frozen=True)
class Host:
    name: str
    hosts: dict[str, list[str]]
    data_directory: Path
    log_directory: Path
    output_directory: Path

    def has_role(self, role: str) -> bool:
        return self.name in self.hosts[role]

    def get_endpoints(self, role: str, scheme: str = "") -> str:
        return ",".join(f"{scheme}{name}:{PORTS[role]}" for name in self.hosts[role])

    def start_process(self, role: str, command: list[str]) -> subprocess.Popen[bytes]:
        """Starts the process of `role`, which outlives the caller."""
        with (self.log_directory / f"{role}.log").open("ab") as log:
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        (self.log_directory / f"{role}.pid").write_text(str(process.pid))
        return process

    def find_process(self, role: str) -> int | None:
        """Returns the pid of the running process of `role`. Its log file distinguishes it from a reused pid."""
        with contextlib.suppress(OSError):
            pid = int((self.log_directory / f"{role}.pid").read_text())
            if Path(f"/proc/{pid}/fd/1").samefile(self.log_directory / f"{role}.log"):
                return pid
        return None

    def send_signal(self, role: str, signal_number: signal.Signals) -> None:
        if pid := self.find_process(role):
            os.kill(pid, signal_number)

    def run_storylog(self, *arguments: str) -> Any:
        """Runs a client command on the cluster, and returns the first JSON line that it prints."""
        command = ["storylog", *arguments, "--json", f"--endpoint={self.get_endpoints('coordinator')}"]
        return json.loads(subprocess.check_output(command).splitlines()[0])
