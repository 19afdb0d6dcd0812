#!/usr/bin/env python3
"""Runs this host's part of a benchmark on several machines. Give every host the same command at about the same time.

Use only disposable machines on a private network: the servers are unauthenticated, and faults change the system clock.
"""

import argparse
from pathlib import Path

from campaign import DEFAULT_PHASE_SECONDS
from faults import FAULTS, skew_clock
from host import ROLES, Host, read_hosts
from scenario import Scenario
from servers import delete_servers, start_servers, wait_until_healthy


def parse_fault(text: str) -> tuple[int, str]:
    seconds, _, fault = text.partition(":")
    if fault not in FAULTS:
        raise argparse.ArgumentTypeError(f"fault {fault!r} is not one of {', '.join(FAULTS)}")
    return int(seconds), fault


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", type=Path, required=True, help=f"lines of ROLE HOST...; roles: {', '.join(ROLES)}")
    parser.add_argument("--host", required=True, help="this host's name in that file")
    parser.add_argument("--data-directory", type=Path, required=True)
    parser.add_argument("--log-directory", type=Path, required=True)
    parser.add_argument("--output-directory", type=Path, required=True, help="receives the input of report.py")
    actions = parser.add_subparsers(dest="action", required=True)
    start = actions.add_parser("start", help=start_servers.__doc__)
    start.add_argument("settings", nargs="*", metavar="KEY=VALUE")
    start.add_argument("--skew-clocks", action="store_true", help="set the hosts' clocks 10 ms apart; needs root")
    actions.add_parser("delete", help=delete_servers.__doc__)
    run = actions.add_parser("run", help="Runs a campaign start with faults, and samples resource usage.")
    run.add_argument("--scale", type=float, help="share of the full load; by default, that of the keepers in 80")
    run.add_argument("--setup-seconds", type=int, default=25, help="time for the clients to start and connect")
    run.add_argument("--warmup-seconds", type=int, default=15)
    for phase, seconds in DEFAULT_PHASE_SECONDS.items():
        option = f"--{phase.rpartition('/')[2]}-seconds"
        run.add_argument(option, dest=phase, metavar="SECONDS", type=int, default=seconds, help="0 omits this phase")
    run.add_argument("--pause-seconds", type=int, default=6, help="how long a paused process stays paused")
    run.add_argument("--restart-program", default="storylog", help="the program that rolling-restart starts")
    run.add_argument("--recorder-rate", type=int, default=2000, help="events per second of each recorder")
    run.add_argument("--fault", type=parse_fault, action="append", default=[], metavar="SECOND:" + "|".join(FAULTS))
    run.add_argument("name", help="a new name for this run and its chronicle")
    run.add_argument("bench_arguments", nargs=argparse.REMAINDER, help="options of `storylog bench`, as --NAME=VALUE")
    return parser.parse_args()


def main() -> None:
    options = parse_arguments()
    directories = (options.data_directory, options.log_directory, options.output_directory)
    host = Host(options.host, read_hosts(options.hosts), *directories)
    if not any(map(host.has_role, ROLES)):
        return
    for directory in directories:
        directory.mkdir(parents=True, exist_ok=True)
    if options.action == "start":
        if options.skew_clocks:
            skew_clock(host)
        start_servers(host, options.settings)
        if host.name == host.hosts["coordinator"][0]:
            wait_until_healthy(host)
    elif options.action == "delete":
        delete_servers(host)
    else:
        Scenario(host, options).run_tasks()


if __name__ == "__main__":
    main()
