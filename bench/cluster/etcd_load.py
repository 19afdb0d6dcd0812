#!/usr/bin/env python3
"""Sends a disposable etcd the guarded requests of a large cluster at given rates, and prints what they cost it."""

import argparse
import base64
import itertools
import json
import os
import random
import statistics
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection

WITNESS_COUNT = 1000
STORY_COUNT = 20_000
THREAD_COUNT = 48
Message = dict[str, object]


def encode_key(key: str) -> str:
    return base64.b64encode(f"/etcd-load/{key}".encode()).decode()


def make_condition(key: str) -> Message:
    return {"key": encode_key(key), "target": "MOD", "result": "GREATER", "mod_revision": -1}


def make_put(key: str, size_bytes: int) -> Message:
    return {"request_put": {"key": encode_key(key), "value": base64.b64encode(os.urandom(size_bytes)).decode()}}


def add_guard(operation: Message) -> Message:
    witness_key = f"witnesses/{random.randrange(WITNESS_COUNT)}"
    witness_puts = [make_put(witness_key, 0)] if "request_txn" in operation else []
    conditions = [make_condition(key) for key in ("cluster", "rolled_back", witness_key)]
    return {"compare": conditions, "success": [operation, *witness_puts]}


def draw_catalog_keys(key_count: int) -> list[str]:
    return [f"catalog/{story:016x}" for story in random.sample(range(STORY_COUNT), key_count)]


def make_write(key_count: int, value_bytes: int) -> Message:
    keys = draw_catalog_keys(key_count)
    puts = [make_put(key, value_bytes) for key in keys]
    return add_guard({"request_txn": {"compare": [make_condition(key) for key in keys], "success": puts}})


def make_read() -> Message:
    return add_guard({"request_range": {"key": encode_key(*draw_catalog_keys(1))}})


def read_metrics(endpoint: str) -> dict[str, float]:
    connection = HTTPConnection(endpoint)
    connection.request("GET", "/metrics")
    lines = connection.getresponse().read().decode().splitlines()
    return {line.split()[0]: float(line.split()[-1]) for line in lines if not line.startswith("#")}


def send_requests(options: argparse.Namespace) -> list[float]:
    """Returns each request's latency in seconds, from its scheduled time."""
    sources: list[tuple[float, str, Callable[[], Message]]] = [
        (options.witness_rate, "kv/txn", lambda: make_write(0, 0)),
        (options.catalog_rate, "kv/txn", lambda: make_write(options.catalog_keys, options.value_bytes)),
        (options.read_rate, "kv/txn", make_read),
        (options.probe_rate, "maintenance/status", dict),
    ]
    endpoints = itertools.cycle(options.endpoints)
    thread_state = threading.local()

    def open_connection() -> None:
        thread_state.connection = HTTPConnection(next(endpoints))

    def send_request(target: str, message: Message, scheduled_time: float) -> float:
        thread_state.connection.request("POST", f"/v3/{target}", json.dumps(message))
        if "header" not in (reply := json.load(thread_state.connection.getresponse())):
            raise RuntimeError(f"etcd rejected a request to {target}: {reply}")
        return time.monotonic() - scheduled_time

    rates = [rate for rate, _, _ in sources]
    scheduled_time = time.monotonic()
    requests = []
    with ThreadPoolExecutor(THREAD_COUNT, initializer=open_connection) as pool:
        for _, target, make_message in random.choices(sources, rates, k=round(sum(rates) * options.seconds)):
            scheduled_time += random.expovariate(sum(rates))
            time.sleep(max(0, scheduled_time - time.monotonic()))
            requests.append(pool.submit(send_request, target, make_message(), scheduled_time))
    return [request.result() for request in requests]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("endpoints", nargs="+", help="HOST:PORT of each member, without TLS")
    parser.add_argument("--seconds", type=float, default=30)
    for source in ("witness", "catalog", "read", "probe"):
        parser.add_argument(f"--{source}-rate", type=float, default=0, help="Requests per second")
    parser.add_argument("--catalog-keys", type=int, default=1, help="Records in a catalog transaction")
    parser.add_argument("--value-bytes", type=int, default=1000, help="Size of a record")
    options = parser.parse_args()

    initial_metrics = [read_metrics(endpoint) for endpoint in options.endpoints]
    percentiles = statistics.quantiles(send_requests(options), n=100)
    print(f"latency_p50_ms={percentiles[49] * 1000:.1f} latency_p99_ms={percentiles[98] * 1000:.1f}")
    for endpoint, initial in zip(options.endpoints, initial_metrics, strict=True):
        final = read_metrics(endpoint)
        cores = (final["process_cpu_seconds_total"] - initial["process_cpu_seconds_total"]) / options.seconds
        database_mb = final["etcd_mvcc_db_total_size_in_bytes"] / 1e6
        resident_mb = final["process_resident_memory_bytes"] / 1e6
        print(f"{endpoint} {cores=:.3f} {database_mb=:.0f} {resident_mb=:.0f}")


if __name__ == "__main__":
    main()
