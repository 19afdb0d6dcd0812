#!/usr/bin/env python3
"""Times the two syncs of a WAL batch under TMPDIR, while several processes share the disk."""

import argparse
import mmap
import multiprocessing
import os
import tempfile
import time

PAGE_BYTES = 4096
FILE_BYTES = 16 << 20


def open_zero_file(directory: str, name: str, size_bytes: int, flags: int) -> int:
    path = os.path.join(directory, name)
    with open(path, "wb") as file:
        file.write(bytes(size_bytes))
        file.flush()
        os.fsync(file.fileno())
    return os.open(path, os.O_RDWR | flags)


def time_batches(arguments: argparse.Namespace, interval_ms: float, is_direct: bool, start_time: float) -> list[float]:
    """Starts a batch at each multiple of `interval_ms` or, with 0, as soon as the previous one has ended."""
    with tempfile.TemporaryDirectory() as directory:
        log = open_zero_file(directory, "log", FILE_BYTES, os.O_DIRECT if is_direct else 0)
        progress = open_zero_file(directory, "progress", 3 * PAGE_BYTES, os.O_DIRECT if is_direct else 0)
        buffer = memoryview(mmap.mmap(-1, arguments.batch_kib << 10))
        time.sleep(max(start_time - time.monotonic(), 0))
        durations: list[float] = []
        while time.monotonic() < start_time + arguments.seconds:
            if interval_ms:
                time.sleep(-time.monotonic() % (interval_ms / 1000))
            batch_start = time.monotonic()
            os.pwrite(log, buffer, len(durations) % (FILE_BYTES // len(buffer)) * len(buffer))
            os.fdatasync(log)
            for slot_index in (0, 1 + len(durations) % 2):
                os.pwrite(progress, buffer[:PAGE_BYTES], slot_index * PAGE_BYTES)
            os.fdatasync(progress)
            durations.append(time.monotonic() - batch_start)
        return durations


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--processes", type=int, nargs="+", default=[3, 14])
    parser.add_argument("--intervals-ms", type=float, nargs="+", default=[0, 2.5])
    parser.add_argument("--batch-kib", type=int, default=32)
    parser.add_argument("--seconds", type=float, default=1)
    arguments = parser.parse_args()
    print("processes, interval in ms, I/O: p50/p99 in ms")
    for process_count in arguments.processes:
        for interval_ms in arguments.intervals_ms:
            for is_direct in (False, True):
                with multiprocessing.Pool(process_count) as pool:
                    task = (arguments, interval_ms, is_direct, time.monotonic() + 0.7)
                    results = pool.starmap(time_batches, [task] * process_count, chunksize=1)
                durations = sorted(duration for result in results for duration in result)
                p50, p99 = (1000 * durations[len(durations) * percent // 100] for percent in (50, 99))
                print(f"{process_count} {interval_ms:g} {'direct' if is_direct else 'buffered'}: {p50:.2f}/{p99:.2f}")


if __name__ == "__main__":
    main()
