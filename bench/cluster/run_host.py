#!/usr/bin/env python3
"""Runs this host's part of a benchmark on several machines. Give every host the same command at about the same time.

Use only disposable machines on a private network: the servers are unauthenticated, and faults change the system clock.
"""

import argparse
from pathlib import Path

from faults import FAULTS
from host import ROLES, Host, read_hosts
from scenario import Scenario
from servers import delete_servers, start_servers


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
    actions.add_parser("delete", help=delete_servers.__doc__)
    run = actions.add_parser("run", help="Runs the load, the recorders and the faults, and samples resource usage.")
    run.add_argument("--seconds", type=int, default=20, help="measured time")
    run.add_argument("--setup-seconds", type=int, default=10, help="time for all hosts to start and connect")
    run.add_argument("--warmup-seconds", type=int, default=10)
    run.add_argument("--sample-seconds", type=int, default=10, help="interval of the usage samples")
    run.add_argument("--recorder-rate", type=int, default=2000, help="events per second of each recorder")
    run.add_argument("--fault", type=parse_fault, action="append", default=[], metavar="SECOND:" + "|".join(FAULTS))
    run.add_argument("name", help="a new name for this run and its chronicle")
    run.add_argument("bench_arguments", nargs=argparse.REMAINDER, help="options of `storylog bench`")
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
        start_servers(host, options.settings)
    elif options.action == "delete":
        delete_servers(host)
    else:
        Scenario(host, options).run_tasks(options.bench_arguments)


if __name__ == "__main__":
    main()
