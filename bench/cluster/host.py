"""One host's view of a benchmark cluster, and the processes that it runs."""

import contextlib
import itertools
import json
import os
import signal
import socket
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import Any

NODE_ROLES = ("coordinator", "keeper", "merger")
SERVER_ROLES = ("etcd", "archive", *NODE_ROLES)
ROLES = (*SERVER_ROLES, "load", "follower", "recorder")
EVENT_TIMEOUT_SECONDS = 45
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

    def resolve_address(self) -> str:
        return socket.gethostbyname(self.name)

    def get_log_path(self, role: str) -> Path:
        return self.log_directory / f"{role}.log"

    def get_endpoints(self, role: str, scheme: str = "") -> str:
        return ",".join(f"{scheme}{name}:{PORTS[role]}" for name in self.hosts[role])

    def start_process(self, role: str, command: list[str]) -> subprocess.Popen[bytes]:
        """Starts the process of `role`, which outlives the caller."""
        with self.get_log_path(role).open("ab") as log:
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        (self.log_directory / f"{role}.pid").write_text(str(process.pid))
        return process

    def find_process(self, role: str) -> int | None:
        """Returns the pid of the running process of `role`. Its log file distinguishes it from a reused pid."""
        with contextlib.suppress(OSError):
            pid = int((self.log_directory / f"{role}.pid").read_text())
            if Path(f"/proc/{pid}/fd/1").samefile(self.get_log_path(role)):
                return pid
        return None

    def send_signal(self, role: str, signal_number: signal.Signals) -> None:
        if pid := self.find_process(role):
            os.kill(pid, signal_number)

    def make_client_command(self, *arguments: str) -> list[str]:
        return ["storylog", *arguments, "--json", f"--endpoint={self.get_endpoints('coordinator')}"]

    def run_storylog(self, *arguments: str, check: bool = True) -> Any:
        """Runs a client command on the cluster, and returns the first JSON line that it prints."""
        result = subprocess.run(self.make_client_command(*arguments), stdout=subprocess.PIPE, text=True, check=False)
        if check and result.returncode != 0:
            raise SystemExit(f"storylog {' '.join(arguments)} failed: {result.stdout}")
        return json.loads(result.stdout.splitlines()[0])

    def wait_for_events(self, story: str, kind: str, event_count: int) -> list[Any]:
        """Returns the first `event_count` events of `kind` in an existing story."""
        command = ["timeout", str(EVENT_TIMEOUT_SECONDS), *self.make_client_command("follow", story, f"--kind={kind}")]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as follower:
            assert follower.stdout is not None
            all_events = (record for record in map(json.loads, follower.stdout) if "payload" in record)
            events = list(itertools.islice(all_events, event_count))
            follower.terminate()
        if len(events) < event_count:
            raise SystemExit(
                f"{story} has {len(events)} of {event_count} events of {kind=} after {EVENT_TIMEOUT_SECONDS} s"
            )
        return events
