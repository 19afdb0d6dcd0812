#!/usr/bin/env python3
"""Prints a hosts file for run_host.py, with the roles in the proportions of the full size of 256 two-core machines."""

import argparse

from campaign import assign_roles


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("hosts", nargs="+", metavar="HOST")
    for role, names in assign_roles(parser.parse_args().hosts).items():
        print(role, *names)


if __name__ == "__main__":
    main()
