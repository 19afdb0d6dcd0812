#!/usr/bin/env python3
"""Measures many concurrent reads of one chronicle: their time, the peak memory, and the latency of other appends.

Each case has a new local cluster. Native reads need the Python package, and share one client.
"""

import argparse
import asyncio
import contextlib
import http.client
import itertools
import json
import os
import re
import resource
import signal
import time
import zlib
from collections.abc import AsyncIterator, Coroutine
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from run_local import run_storylog, start_cluster

import storylog.aio

CHRONICLE = "wide"
CASES = ("http-replays", "slow-http-replays", "http-follows", "native-replays", "native-follows")
FOLLOWED_EVENT_COUNT = 100
STALL_SECONDS = 10


def read_memory_mib(pid: int, field: str) -> int:
    return int(re.findall(rf"{field}:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) // 1024


def get_http_address() -> tuple[str, int]:
    host, port = urlsplit(os.environ["STORYLOG_HTTP_ENDPOINT"]).netloc.split(":")
    return host, int(port)


@contextlib.asynccontextmanager
async def open_response(route: str) -> AsyncIterator[asyncio.StreamReader]:
    response, request = await asyncio.open_connection(*get_http_address())
    with contextlib.closing(request):
        request.write(f"GET /v1/chronicles/{CHRONICLE}/{route} HTTP/1.0\r\nHost: localhost\r\n\r\n".encode())
        if b" 200 " not in await response.readuntil(b"\r\n\r\n"):
            raise RuntimeError(await response.read())
        yield response


async def replay_over_http(stall_seconds: float) -> int:
    """Returns a checksum of the events, as do the other reads."""
    checksum, last_lines = 0, b""
    async with open_response("events") as response:
        await asyncio.sleep(stall_seconds)
        while chunk := await response.read(1 << 20):
            last_lines += chunk
            start = last_lines.rfind(b"\n", 0, -1) + 1
            checksum, last_lines = zlib.crc32(last_lines[:start], checksum), last_lines[start:]
    assert json.loads(last_lines).get("verdict") == "complete", last_lines
    return checksum


async def follow_over_http(started: asyncio.Semaphore) -> int:
    checksum = event_count = 0
    async with contextlib.AsyncExitStack() as stack:
        try:
            response = await stack.enter_async_context(open_response("follow?start=now"))
        finally:
            started.release()
        while event_count < FOLLOWED_EVENT_COUNT:
            message = await response.readuntil(b"\n\n")
            assert not message.startswith(b"event: error"), message
            if message.startswith(b"id: "):
                checksum, event_count = zlib.crc32(message, checksum), event_count + 1
    return checksum


async def replay_natively(client: storylog.aio.Client) -> int:
    checksum = 0
    async with client.chronicle(CHRONICLE).scan() as events:
        async for event in events:
            checksum = zlib.crc32(event.operation_id.encode(), checksum)
        assert events.verdict and events.verdict.complete
    return checksum


async def follow_natively(client: storylog.aio.Client, started: asyncio.Semaphore) -> int:
    checksum = 0
    async with contextlib.AsyncExitStack() as stack:
        try:
            events = await stack.enter_async_context(client.chronicle(CHRONICLE).follow(start="now"))
        finally:
            started.release()
        for _ in range(FOLLOWED_EVENT_COUNT):
            checksum = zlib.crc32((await anext(events)).operation_id.encode(), checksum)
    return checksum


async def measure_reads(case: str, read_count: int, story_count: int) -> dict[str, Any]:
    """`seconds` is the time until all replays have ended, or all follows have started."""
    started = asyncio.Semaphore(0)
    async with storylog.aio.connect() as client:

        def start_read() -> Coroutine[None, None, int]:
            if case.endswith("follows"):
                return follow_over_http(started) if "http" in case else follow_natively(client, started)
            return replay_over_http(STALL_SECONDS * ("slow" in case)) if "http" in case else replay_natively(client)

        start_time = time.monotonic()
        reads = asyncio.gather(*(start_read() for _ in range(read_count)), return_exceptions=True)
        await (asyncio.gather(*(started.acquire() for _ in range(read_count))) if "follows" in case else reads)
        elapsed_seconds = time.monotonic() - start_time
        for index in range(FOLLOWED_EVENT_COUNT if "follows" in case else 0):
            await client.story(f"{CHRONICLE}/story-{index % story_count}").append("x" * 1000)
            await asyncio.sleep(0.05)
        results = await reads
    errors = [repr(result) for result in results if isinstance(result, BaseException)]
    assert len({result for result in results if isinstance(result, int)}) <= 1, "the reads have different events"
    return {
        "seconds": round(elapsed_seconds, 2),
        "error_count": len(errors),
        "first_error": errors[0][:300] if errors else None,
        "client_peak_mib": read_memory_mib(os.getpid(), "VmHWM"),
    }


def run_reads(case: str, read_count: int, story_count: int) -> dict[str, Any]:
    return asyncio.run(measure_reads(case, read_count, story_count))


def measure_append_ms(connection: http.client.HTTPConnection) -> float:
    time.sleep(0.005)
    start_time = time.monotonic()
    connection.request("POST", "/v1/chronicles/other/stories/probe/events", b'{"payload": "x"}')
    with connection.getresponse() as response:
        assert b"timestamp" in response.read() and response.status < 300
    return (time.monotonic() - start_time) * 1000


def compute_percentiles(latencies: list[float]) -> list[float]:
    return [round(sorted(latencies)[int(quantile * len(latencies))], 1) for quantile in (0.5, 0.99)]


def fill_chronicle(story_count: int, event_count: int) -> None:
    options = "--create-stories --ids=generated --zipf-exponent=0 --readers=4 --writers=64 --idle-stories=0 --threads=4"
    options += f" --chronicle={CHRONICLE} --stories={story_count} --warmup=0s --duration=4s --rate={event_count / 4}"
    run_storylog("bench", *options.split())
    path = f"{CHRONICLE}/story-0"
    timestamp = run_storylog("append", path, "last")["timestamp"]
    while (run_storylog("story", "describe", path)["archived_through"] or "") <= timestamp:
        time.sleep(0.5)


def measure_case(case: str, arguments: argparse.Namespace) -> dict[str, Any]:
    with start_cluster(arguments) as pids, ProcessPoolExecutor(1) as executor:
        fill_chronicle(arguments.stories, arguments.events)
        connection = http.client.HTTPConnection(*get_http_address())
        idle_latencies = [measure_append_ms(connection) for _ in range(400)][1:]
        reads = executor.submit(run_reads, case, arguments.reads, arguments.stories)
        latencies = [measure_append_ms(connection)]
        while not reads.done():
            latencies.append(measure_append_ms(connection))
        return reads.result() | {
            "idle_append_p50_p99_ms": compute_percentiles(idle_latencies),
            "append_p50_p99_ms": compute_percentiles(latencies),
            "peak_mib": {
                role: max(read_memory_mib(pids[name], "VmHWM") for name in names)
                for role, names in itertools.groupby(sorted(pids), lambda name: name.split("-")[0])
            },
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=CASES)
    parser.add_argument("--reads", type=int, default=900)
    parser.add_argument("--stories", type=int, default=500)
    parser.add_argument("--events", type=int, default=20_000, help="of 1 KB, in the archive")
    parser.set_defaults(keepers=3, mergers=2, secure=False, set=[], replay_tier="archive")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    for case in arguments.cases:
        print(json.dumps({"case": case} | measure_case(case, arguments)), flush=True)


if __name__ == "__main__":
    main()
