"""Faults that a host injects into itself. Every host calls each function, and only the targets act."""

import argparse
import ctypes
import json
import random
import signal
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from host import NODE_ROLES, PORTS, Host
from servers import erase_server, restart_node, start_servers

SELECTION_SECONDS = 3
MAX_CLOCK_OFFSET_SECONDS = 0.005
MAX_CLOCK_DRIFT_PPM = 50
CLOCK_STEPS_SECONDS = (5, -5, 30)
ADJ_FREQUENCY = 2
RESTART_INTERVAL_SECONDS = 4
RESTARTED_HOSTS_PER_ROLE = 3


def step_clock(seconds: float) -> None:
    time.clock_settime_ns(time.CLOCK_REALTIME, time.time_ns() + round(seconds * 1e9))


def skew_clock(host: Host) -> None:
    """Offsets the clock and makes it drift. A marker file keeps the offsets of several calls from adding up."""
    marker_path = host.log_directory / "clock-skewed"
    if marker_path.exists():
        return
    marker_path.touch()
    generator = random.Random(host.name)
    step_clock(generator.choice((-1, 1)) * MAX_CLOCK_OFFSET_SECONDS)
    drift_ppm = generator.randint(-MAX_CLOCK_DRIFT_PPM, MAX_CLOCK_DRIFT_PPM)
    timex = (ctypes.c_long * 26)(ADJ_FREQUENCY, 0, drift_ppm << 16)  # struct timex: modes, offset, freq.
    if ctypes.CDLL(None, use_errno=True).adjtimex(timex) < 0:
        raise OSError(ctypes.get_errno(), f"adjtimex failed for drift_ppm={drift_ppm}")


def step_clocks(host: Host, _options: argparse.Namespace) -> None:
    for role in ("keeper", "merger", "load", "recorder"):
        for name, seconds in zip(host.hosts[role], CLOCK_STEPS_SECONDS, strict=False):
            if name == host.name:
                step_clock(seconds)
    if host.name == host.hosts["coordinator"][-1]:
        step_clock(CLOCK_STEPS_SECONDS[0])


def pause_process(host: Host, role: str, seconds: int) -> None:
    print(f"pausing {role} on {host.name}", flush=True)
    host.send_signal(role, signal.SIGSTOP)
    time.sleep(seconds)
    host.send_signal(role, signal.SIGCONT)


def pause_keeper(host: Host, options: argparse.Namespace) -> None:
    """Pauses a leader of the hot story after SELECTION_SECONDS, over which the keepers spread their queries."""
    pause_time = time.monotonic() + SELECTION_SECONDS
    control_story = f"control/{options.name}"
    if host.name == host.hosts["coordinator"][0]:
        leader = host.run_storylog("story", "describe", f"{options.name}/hot")["shards"][0]["leader"]
        host.run_storylog("append", control_story, "--kind=pause", leader)
    if not host.has_role("keeper"):
        return
    time.sleep(SELECTION_SECONDS * random.uniform(0, 0.7))
    if host.wait_for_events(control_story, "pause", 1)[0]["payload"] == f"keeper-{host.name}":
        time.sleep(max(0, pause_time - time.monotonic()))
        pause_process(host, "keeper", options.pause_seconds)


def kill_merger(host: Host, _options: argparse.Namespace) -> None:
    if host.name == host.hosts["merger"][-1]:
        host.send_signal("merger", signal.SIGKILL)


def erase_keeper(host: Host, _options: argparse.Namespace) -> None:
    """Kills the last keeper, and starts it again with an empty disk and default settings."""
    if host.name == host.hosts["keeper"][-1]:
        erase_server(host, "keeper")
        start_servers(host, [])


def pause_etcd_leader(host: Host, options: argparse.Namespace) -> None:
    if not host.has_role("etcd"):
        return
    command = ["etcdctl", f"--endpoints={host.name}:{PORTS['etcd']}", "--write-out=json", "endpoint", "status"]
    status = json.loads(subprocess.check_output(command))[0]["Status"]
    if status["leader"] == status["header"]["member_id"]:
        pause_process(host, "etcd", options.pause_seconds)


def restart_hosts_in_turn(host: Host, options: argparse.Namespace) -> None:
    """Restarts the nodes of each role's first hosts gracefully, one host at a time, as an upgrade does."""
    names = list(dict.fromkeys(name for role in NODE_ROLES for name in host.hosts[role][:RESTARTED_HOSTS_PER_ROLE]))
    if host.name not in names:
        return
    time.sleep(names.index(host.name) * RESTART_INTERVAL_SECONDS)
    status = host.run_storylog("status", "--wait=2s", check=False)
    print(f"restarting the nodes of {host.name}; the cluster's problems: {status.get('problems', status)}", flush=True)
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda role: restart_node(host, role, options.restart_program), NODE_ROLES))


FAULTS: dict[str, Callable[[Host, argparse.Namespace], None]] = {
    "step-clocks": step_clocks,
    "pause-keeper": pause_keeper,
    "erase-keeper": erase_keeper,
    "kill-merger": kill_merger,
    "pause-etcd-leader": pause_etcd_leader,
    "rolling-restart": restart_hosts_in_turn,
}
