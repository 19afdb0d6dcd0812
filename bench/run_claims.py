"""Times each claim call through each interface, on a small and a large story of a running cluster.

Prints the median in milliseconds. The MCP column needs the `mcp` package.
"""

import argparse
import asyncio
import contextlib
import http.client
import importlib.util
import json
import statistics
import subprocess
import sys
import time
import urllib.parse
import uuid
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any

import storylog

Fields = dict[str, Any]
# Takes a story path, and the name and the arguments of a method of storylog.Story.
Interface = Callable[[str, str, Fields], Awaitable[object]]

LISTED_IDS = [f"listed-{index}" for index in range(100)]


def fill_story(story: storylog.Story, event_count: int, step_count: int) -> None:
    """Spread one claim of `step_count` steps, and 100 claims of 20 steps, among `event_count` events."""
    long_claim = story.claim("long", "holder", lease=3600)
    listed_claims = [story.claim(claim_id, "holder", lease=3600) for claim_id in LISTED_IDS]
    with story.writer() as writer:
        for step in range(step_count):
            for index in range(event_count // step_count):
                writer.append(b'{"step":%d,"loss":0.%d}' % (step, index), kind="step", run_id=f"run-{index % 6000}")
            long_claim.renew()
            for claim in listed_claims[step % (step_count // 20) :: step_count // 20]:
                claim.renew()


def make_command_interface(binary: str, endpoint: str) -> Interface:
    async def call(path: str, method: str, fields: Fields) -> None:
        verb = ["claim"] if method == "claim" else ["claims", method.split("_")[0]]
        options = dict(fields)
        ids = options.pop("operation_ids", None) or [options.pop("operation_id")]
        flags = [f"--kind={kind}" for kind in options.pop("kinds", [])]
        flags += [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
        result = subprocess.run([binary, *verb, path, *ids, *flags, f"--endpoint={endpoint}"], capture_output=True)
        assert result.returncode in (0, 4) and b'"error"' not in result.stdout, result

    return call


def make_http_interface(address: str) -> Interface:
    connection = http.client.HTTPConnection(address)

    async def call(path: str, method: str, fields: Fields) -> None:
        url = "/v1/chronicles/{}/stories/{}/claims".format(*path.split("/"))
        if method == "list_claims":
            connection.request(
                "GET", f"{url}?{urllib.parse.urlencode({'operation_id': fields['operation_ids']}, True)}"
            )
        else:
            connection.request(
                "POST", url if method == "claim" else f"{url}/{method.split('_')[0]}", json.dumps(fields)
            )
        reply = json.load(connection.getresponse())
        assert "error" not in reply, reply

    return call


async def make_mcp_interface(stack: contextlib.AsyncExitStack, endpoint: str) -> Interface:
    mcp = importlib.import_module("mcp")
    parameters = mcp.StdioServerParameters(
        command=sys.executable,
        args=["-m", "storylog.mcp_server", "--endpoint", endpoint],
        cwd=Path(storylog.__file__).parents[1],
    )
    streams = await stack.enter_async_context(mcp.stdio_client(parameters))
    session = await stack.enter_async_context(mcp.ClientSession(*streams))
    await session.initialize()

    async def call(path: str, method: str, fields: Fields) -> None:
        result = await session.call_tool(method, fields | {"story": path})
        assert not result.isError, result

    return call


async def time_calls(story: storylog.Story, call: Interface, repeat_count: int) -> dict[str, float]:
    durations: dict[str, list[float]] = {}

    async def time_call(label: str, method: str, **fields: object) -> None:
        start_time = time.perf_counter()
        await call(story.path, method, fields)
        durations.setdefault(label, []).append(1000 * (time.perf_counter() - start_time))

    for _ in range(repeat_count):
        claim = {"operation_id": str(uuid.uuid4()), "owner": "agent"}
        await time_call("claim", "claim", **claim, lease="1m")
        await time_call("renew", "renew_claim", **claim, generation=1, lease="1ns")
        await time_call("take over", "claim", **claim, lease="1m")
        await time_call("finish", "finish_claim", **claim, generation=2, result="0.93")
        claim["operation_id"] = str(uuid.uuid4())
        since = storylog.format_timestamp(story.replay("now").complete_through)
        await time_call("conditional claim", "claim", **claim, unchanged_since=since, kinds=["probe"])
        await time_call("release", "release_claim", **claim, generation=1)
        await time_call("lose the long claim", "claim", operation_id="long", owner="agent")
        await time_call("list 100 claims", "list_claims", operation_ids=LISTED_IDS)
    return {label: statistics.median(values) for label, values in durations.items()}


async def measure_story(story: storylog.Story, arguments: argparse.Namespace) -> dict[str, dict[str, float]]:
    async with contextlib.AsyncExitStack() as stack:
        client = stack.enter_context(storylog.connect(arguments.endpoint))
        async_client = await stack.enter_async_context(storylog.aio.connect(arguments.endpoint))

        async def call_blocking_client(path: str, method: str, fields: Fields) -> None:
            getattr(client.story(path), method)(**fields)

        interfaces: dict[str, Interface] = {
            "Python": call_blocking_client,
            "asyncio": lambda path, method, fields: getattr(async_client.story(path), method)(**fields),
            "CLI": make_command_interface(arguments.binary, arguments.endpoint),
            "HTTP": make_http_interface(arguments.http_address),
        }
        if importlib.util.find_spec("mcp"):
            interfaces["MCP"] = await make_mcp_interface(stack, arguments.endpoint)
        return {name: await time_calls(story, call, arguments.repeats) for name, call in interfaces.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--endpoint", required=True, help="HOST:PORT of a coordinator")
    parser.add_argument("--http-address", required=True, help="HOST:PORT of its HTTP API")
    parser.add_argument("--binary", default="build/release/bin/storylog")
    parser.add_argument("--events", type=int, nargs="+", default=[1000, 3_000_000], help="the size of each story")
    parser.add_argument("--steps", type=int, default=1000, help="of the long claim")
    parser.add_argument("--repeats", type=int, default=15)
    arguments = parser.parse_args()
    with storylog.connect(arguments.endpoint) as client:
        for event_count in arguments.events:
            story = client.story(f"claim-benchmark/{uuid.uuid4()}")
            fill_story(story, event_count, arguments.steps)
            end = story.append("").timestamp
            while (client.admin().describe_story(story.path).merged_through or 0) < end:
                time.sleep(0.5)
            columns = asyncio.run(measure_story(story, arguments))
            print(f"| {event_count:,} events | {' | '.join(columns)} |\n|{'---|' * (len(columns) + 1)}")
            for label in columns["Python"]:
                print(f"| {label} | {' | '.join(f'{column[label]:.1f}' for column in columns.values())} |", flush=True)
            client.admin().delete_story(story.path)


if __name__ == "__main__":
    main()
