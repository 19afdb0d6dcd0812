#!/usr/bin/env python3
"""Fills stories of a local cluster under TMPDIR, and times `latest`, `last` and lookups through each interface.

Run it with build/tools/bin/python, which has the MCP library, and PYTHONPATH=build/release/python. It needs the target
query_benchmark. Each answer is compared with one that a full replay gives.
"""

import argparse
import asyncio
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.parse
import urllib.request
from collections import deque
from typing import Any

import mcp
import pyarrow
from run_local import BINARY, run_storylog

import storylog
import storylog.aio
from storylog import export

CPP_PROGRAM = BINARY.parents[1] / "bench_bin/query_benchmark"
INTERFACES = ["C++", "Python", "asyncio", "CLI", "HTTP", "MCP"]
Query = dict[str, Any]


def list_queries(story: storylog.Story, lookup_ids: dict[str, str]) -> dict[str, tuple[Query, list[str]]]:
    """Returns the options and the expected operation ids of each query."""
    latest_ids: dict[str, str] = {}
    last_ids: deque[str] = deque(maxlen=100)

    def add_batch(batch: pyarrow.RecordBatch) -> None:
        table = pyarrow.table(batch).group_by("run_id", use_threads=False)
        rows = table.aggregate([("operation_id", "last"), ("timestamp_ns", "max")])
        for row in rows.sort_by([("timestamp_ns_max", "ascending"), ("operation_id_last", "ascending")]).to_pylist():
            latest_ids.pop(row["run_id"], None)
            latest_ids[row["run_id"]] = row["operation_id_last"]
        last_ids.extend(batch["operation_id"][-100:].to_pylist())

    assert export._copy_batches(story, None, None, add_batch, progress=False, timeout=60).complete
    queries: dict[str, tuple[Query, list[str]]] = {
        "latest": ({"latest": True}, list(latest_ids.values())),
        "last=100": ({"last": 100}, list(last_ids)),
        "absent id": ({"operation_ids": ["absent"]}, []),
    }
    return queries | {name: ({"operation_ids": [value]}, [value]) for name, value in lookup_ids.items()}


class QueryRunner:
    def __init__(
        self,
        status: dict[str, Any],
        client: storylog.Client,
        async_client: storylog.aio.Client,
        session: mcp.ClientSession,
    ) -> None:
        self._status = status
        self._client = client
        self._async_client = async_client
        self._session = session

    async def time_query(self, interface: str, path: str, query: Query) -> tuple[float, list[str]]:
        """Returns the duration in seconds, and the operation ids of the answer."""
        [(name, value)] = query.items()
        values = [] if value is True else value if isinstance(value, list) else [str(value)]
        if interface == "C++":
            command = [CPP_PROGRAM, self._status["endpoint"], path, name, *values]
            seconds, *operation_ids = subprocess.check_output(command, text=True).split()
            return float(seconds), operation_ids
        start_time = time.perf_counter()
        if interface == "Python":
            operation_ids = [event.operation_id for event in self._client.story(path).replay(**query).events]
        elif interface == "asyncio":
            result = await self._async_client.story(path).replay(**query)
            operation_ids = [event.operation_id for event in result.events]
        elif interface == "MCP":
            operation_ids = await self._read_mcp_pages(query | {"path": path, "max_events": 1000})
        else:
            lines = self._read_lines(interface, path, name.removesuffix("s"), values).splitlines()
            operation_ids = [json.loads(line)["operation_id"] for line in lines[:-1]]
        return time.perf_counter() - start_time, operation_ids

    def _read_lines(self, interface: str, path: str, name: str, values: list[str]) -> bytes:
        if interface == "HTTP":
            url = f"{self._status['http_endpoint']}/v1/chronicles/{path.replace('/', '/stories/')}/events"
            with urllib.request.urlopen(f"{url}?{urllib.parse.urlencode({name: values or 'true'}, True)}") as response:
                return bytes(response.read())
        return subprocess.check_output([BINARY, "replay", path, f"--{name.replace('_', '-')}", *values])

    async def _read_mcp_pages(self, arguments: Query) -> list[str]:
        operation_ids = []
        page: dict[str, Any] = {"next_page": {}}
        while "next_page" in page:
            result = await self._session.call_tool("replay", arguments | page["next_page"])
            page = json.loads(result.content[0].model_dump()["text"])
            operation_ids += [event["operation_id"] for event in page["events"]]
        return operation_ids


def fill_story(story: storylog.Story, endpoint: str, event_count: int, arguments: argparse.Namespace) -> dict[str, str]:
    """Returns the operation ids to look up, by description."""
    sizes = [event_count, arguments.runs, arguments.active_runs, arguments.payload_bytes]
    generated_ids: list[str] = []
    with subprocess.Popen([CPP_PROGRAM, endpoint, story.path, "fill", *map(str, sizes)]) as process:
        while not generated_ids or process.poll() is None:
            generated_ids.append(story.append("marker", run_id="marker", timeout=120).operation_id)
            time.sleep(0.5)
    assert process.returncode == 0
    return {"chosen id": f"event-{event_count // 3}", "generated id": generated_ids[len(generated_ids) // 2]}


async def measure_stories(status: dict[str, Any], arguments: argparse.Namespace) -> None:
    server = mcp.StdioServerParameters(command=sys.executable, args=["-m", "storylog.mcp_server"], env=dict(os.environ))
    with storylog.connect() as client:
        async with (
            storylog.aio.connect() as async_client,
            mcp.stdio_client(server) as streams,
            mcp.ClientSession(*streams) as session,
        ):
            await session.initialize()
            runner = QueryRunner(status, client, async_client, session)
            for event_count in arguments.events:
                story = client.story(f"queries/{event_count}")
                lookup_ids = fill_story(story, status["endpoint"], event_count, arguments)
                for name, (query, expected_ids) in list_queries(story, lookup_ids).items():
                    row = {"events": event_count, "query": name, "returned": len(expected_ids)}
                    for interface in INTERFACES:
                        results = [await runner.time_query(interface, story.path, query) for _ in range(5)]
                        assert all(operation_ids == expected_ids for _, operation_ids in results), (row, interface)
                        durations_ms = [1000 * seconds for seconds, _ in results]
                        row[interface] = {
                            "median_ms": round(statistics.median(durations_ms), 1),
                            "max_ms": round(max(durations_ms), 1),
                        }
                    print(json.dumps(row), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--events", type=int, nargs="+", default=[60_000, 100_000_000], help="the size of each story")
    parser.add_argument("--runs", type=int, default=6000)
    parser.add_argument("--active-runs", type=int, default=1000, help="the runs that have events at one time")
    parser.add_argument("--payload-bytes", type=int, default=20)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="storylog-bench-") as directory:
        try:
            status = run_storylog("local", "start", f"--directory={directory}")
            os.environ["STORYLOG_ENDPOINT"] = status["endpoint"]
            asyncio.run(measure_stories(status, arguments))
        finally:
            run_storylog("local", "stop", f"--directory={directory}")


if __name__ == "__main__":
    main()
