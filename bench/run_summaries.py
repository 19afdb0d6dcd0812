#!/usr/bin/env python3
"""Fills a story of a local cluster under TMPDIR, and times the summary of its best runs through each interface.

It needs the target summary_benchmark. Each line of output has milliseconds. "first" is a summary that no client has
cached, "repeated" the same one again, and "cold" the first after a restart of all nodes. The rows must count every
event, and be the same through each interface.
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import os
import statistics
import subprocess
import sys
import tempfile
import threading
import time
import urllib.parse
import urllib.request
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path
from typing import Any

from run_local import BINARY, TIER_SETTINGS, run_storylog

import storylog
import storylog.aio

CPP_PROGRAM = BINARY.parents[1] / "bench_bin/summary_benchmark"
STORY_PATH = "summaries/story"
QUERY: dict[str, Any] = {"fields": ["score"], "group_by": ["run_id"], "order_by": "-score.max", "limit": 20}
PARAMETERS = {"field": "score", "group_by": "run_id", "order_by": "-score.max", "limit": 20}
SAMPLE_COUNT = 5
# Each start precedes the story and is a new key for the caches of clients.
START_TIMES = map(storylog.format_timestamp, itertools.count(time.time_ns()))
# Takes the start, and returns the run ids of the answer.
Interface = Callable[[str], Awaitable[list[str]]]


def list_run_ids(lines: bytes) -> list[str]:
    return [json.loads(line)["run_id"] for line in lines.splitlines()[:-1]]


@contextlib.asynccontextmanager
async def open_interfaces(status: dict[str, Any], uses_mcp: bool) -> AsyncIterator[dict[str, Interface]]:
    async def use_python(start: str) -> list[str]:
        return [str(row.run_id) for row in client.story(STORY_PATH).summarize(start=start, **QUERY).rows]

    async def use_asyncio(start: str) -> list[str]:
        return [str(row.run_id) for row in (await async_client.story(STORY_PATH).summarize(start=start, **QUERY)).rows]

    async def use_cli(start: str) -> list[str]:
        options = [f"--{name.replace('_', '-')}={value}" for name, value in (PARAMETERS | {"start": start}).items()]
        return list_run_ids(subprocess.check_output([BINARY, "summarize", STORY_PATH, *options]))

    async def use_http(start: str) -> list[str]:
        url = f"{status['http_endpoint']}/v1/chronicles/{STORY_PATH.replace('/', '/stories/')}/summary"
        with urllib.request.urlopen(f"{url}?{urllib.parse.urlencode(PARAMETERS | {'start': start})}") as response:
            return list_run_ids(response.read())

    async def use_mcp(start: str) -> list[str]:
        result = await session.call_tool("summarize", QUERY | {"path": STORY_PATH, "start": start})
        return [row["run_id"] for row in json.loads(result.content[0].model_dump()["text"])["rows"]]

    interfaces: dict[str, Interface] = {"Python": use_python, "asyncio": use_asyncio, "CLI": use_cli, "HTTP": use_http}
    async with contextlib.AsyncExitStack() as stack:
        client = stack.enter_context(storylog.connect())
        async_client = await stack.enter_async_context(storylog.aio.connect())
        if uses_mcp:
            import mcp

            arguments = ["-m", "storylog.mcp_server"]
            server = mcp.StdioServerParameters(command=sys.executable, args=arguments, env=dict(os.environ))
            streams = await stack.enter_async_context(mcp.stdio_client(server))
            session = await stack.enter_async_context(mcp.ClientSession(*streams))
            await session.initialize()
            interfaces["MCP"] = use_mcp
        yield interfaces


def print_durations(name: str, samples: list[list[float]]) -> None:
    """Each sample has the seconds of a first and of a repeated summary. Prints the median and the maximum."""
    columns = zip(("first", "repeated"), zip(*samples, strict=True), strict=True)
    figures = {title: [round(1000 * pick(values), 1) for pick in (statistics.median, max)] for title, values in columns}
    print(json.dumps({name: figures}), flush=True)


async def time_interfaces(status: dict[str, Any], expected_run_ids: list[str], uses_mcp: bool) -> None:
    samples = []
    for _ in range(SAMPLE_COUNT):
        command = [CPP_PROGRAM, status["endpoint"], STORY_PATH, "summarize", "2"]
        durations, *run_ids = subprocess.check_output(command, text=True).splitlines()
        assert run_ids == expected_run_ids
        samples.append([float(seconds) for seconds in durations.split()])
    print_durations("C++", samples)
    async with open_interfaces(status, uses_mcp) as interfaces:
        for name, summarize in interfaces.items():
            samples = []
            for start in itertools.islice(START_TIMES, SAMPLE_COUNT):
                samples.append([])
                for _ in range(2):
                    start_time = time.perf_counter()
                    assert await summarize(start) == expected_run_ids, name
                    samples[-1].append(time.perf_counter() - start_time)
            print_durations(name, samples)


def time_whole_summary(name: str, event_count: int, **options: Any) -> list[storylog.SummaryRow]:
    with storylog.connect() as client:
        start_time = time.perf_counter()
        summary = client.story(STORY_PATH).summarize(**{"fields": "score", "group_by": "run_id"} | options)
        print(
            json.dumps({name: round(1000 * (time.perf_counter() - start_time)), "rows": len(summary.rows)}), flush=True
        )
    assert summary.complete
    assert sum(row.fields["score"].count for row in summary.rows) == event_count
    return summary.rows


def wait_for_tier(directory: Path, tier: str) -> None:
    """In the archive, also waits until no further statistics are written."""
    with storylog.connect() as client:
        end = client.story(STORY_PATH).replay(last=1).events[0].timestamp
        watermark = "merged_through" if tier == "merged" else "archived_through"
        while (getattr(client.admin().describe_story(STORY_PATH), watermark) or 0) <= end:
            time.sleep(0.5)
    previous_count = -1
    while tier == "archive" and previous_count != (count := len(list(directory.glob("archive/packs/*/*/*.stat*")))):
        previous_count = count
        time.sleep(8)


def measure_live_latency(seconds: int) -> None:
    """Runs a steady load on other stories, alternately alone and beside back-to-back summaries that are not cached."""

    def repeat_summaries() -> None:
        with storylog.connect() as client:
            while not is_finished.is_set():
                client.story(STORY_PATH).summarize(start=next(START_TIMES), **QUERY)

    for index in range(6):
        is_finished = threading.Event()
        summaries = threading.Thread(target=repeat_summaries if index % 2 else None)
        summaries.start()
        report = run_storylog(
            "bench", f"--chronicle=live-{index}", "--rate=50000", "--writers=250", f"--duration={seconds}s"
        )
        is_finished.set()
        summaries.join()
        print(json.dumps({"has_summaries": index % 2 == 1, "p99": report["time_to_final_p99_us"] / 1000}), flush=True)


def measure_story(directory: Path, arguments: argparse.Namespace) -> None:
    settings = [*TIER_SETTINGS[arguments.tier], "tiers.collect_interval=2s"]
    start_command = ["local", "start", f"--directory={directory}"]
    status = run_storylog(*start_command, f"--mergers={arguments.mergers}", *(f"--set={item}" for item in settings))
    os.environ["STORYLOG_ENDPOINT"] = status["endpoint"]
    sizes = [str(arguments.events), str(arguments.runs), arguments.payloads]
    subprocess.check_call([CPP_PROGRAM, status["endpoint"], STORY_PATH, "fill", *sizes])
    rows = time_whole_summary("directly after the last append", arguments.events)
    wait_for_tier(directory, arguments.tier)
    run_storylog("local", "stop", f"--directory={directory}")
    status = run_storylog(*start_command)
    os.environ["STORYLOG_ENDPOINT"] = status["endpoint"]
    assert time_whole_summary("cold", arguments.events) == rows
    time_whole_summary("buckets of 1m", arguments.events, group_by=None, bucket="1m")
    time_whole_summary("buckets of 1s", arguments.events, group_by=None, bucket="1s")
    best_rows = sorted(rows, key=lambda row: -(row.fields["score"].max or 0))[: QUERY["limit"]]
    asyncio.run(time_interfaces(status, [str(row.run_id) for row in best_rows], not arguments.without_mcp))
    if arguments.live_seconds:
        measure_live_latency(arguments.live_seconds)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--events", type=int, default=3_000_000, help="default: 3000000")
    parser.add_argument("--payloads", choices=["small", "large"], default="large", help="30 bytes or 1 KB (default)")
    parser.add_argument("--runs", type=int, default=6000, help="default: 6000")
    parser.add_argument("--tier", choices=["merged", "archive"], default="merged", help="default: merged")
    parser.add_argument("--mergers", type=int, default=3, help="default: 3")
    parser.add_argument("--live-seconds", type=int, default=0, help="also measure the effect on other stories' latency")
    parser.add_argument("--without-mcp", action="store_true", help="do not need the MCP library")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="storylog-bench-") as directory:
        try:
            measure_story(Path(directory), arguments)
        finally:
            run_storylog("local", "stop", f"--directory={directory}")


if __name__ == "__main__":
    main()
