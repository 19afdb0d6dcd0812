"""Gives the busiest processes of a benchmark their own cores, as they would have on separate machines.

With almost as many event loops as cores, Linux often queues one loop behind another while other cores are idle.
"""

import contextlib
import os
import sys
from collections import Counter
from collections.abc import Iterable, Mapping
from pathlib import Path


def set_process_affinity(pid: int, cores: list[int]) -> None:
    for thread in Path(f"/proc/{pid}/task").glob("*"):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread.name), cores)


def count_device_interrupts() -> Counter[int]:
    """Returns each core's number of interrupts from devices since the machine's start."""
    header, *rows = (line.split() for line in Path("/proc/interrupts").read_text().splitlines())
    counts: Counter[int] = Counter()
    for name, *columns in rows:
        if name.removesuffix(":").isdigit():
            counts.update(
                {int(cpu.removeprefix("CPU")): int(count) for cpu, count in zip(header, columns, strict=False)}
            )
    return counts


def assign_cores(core_counts_by_pid: Mapping[int, int], all_pids: Iterable[int]) -> None:
    """Reserves cores for each process in `core_counts_by_pid`. The others in `all_pids` share the remaining cores.

    Those are the cores with the most interrupts: one core may handle the disk's interrupts for all keepers.
    """
    cores = sorted(os.sched_getaffinity(0), key=count_device_interrupts().__getitem__, reverse=True)
    reserved_count = sum(core_counts_by_pid.values())
    if reserved_count >= len(cores):
        sys.exit(f"--pin needs more than {reserved_count} cores, but {len(cores)} are available")
    for pid, core_count in core_counts_by_pid.items():
        set_process_affinity(pid, [cores.pop() for _ in range(core_count)])
    for pid in set(all_pids) - set(core_counts_by_pid):
        set_process_affinity(pid, cores)
