"""Measures renewals and listings of expired claims under an open-loop load, on a running cluster.

Prints the latencies in milliseconds, from the time at which each call was due.
"""

import argparse
import asyncio
import random
import time
import uuid
from collections.abc import Awaitable, Callable

import storylog

CONCURRENT_CALL_COUNT = 512


async def fill_story(story: storylog.aio.Story, held_count: int, finished_count: int) -> None:
    async def add_claims(first_index: int) -> None:
        for index in range(first_index, finished_count + held_count, CONCURRENT_CALL_COUNT):
            claim = await story.claim(f"job-{finished_count + held_count - 1 - index}", "job", lease="1h", timeout=60)
            if index < finished_count:
                await claim.finish(index, timeout=60)

    await asyncio.gather(*map(add_claims, range(CONCURRENT_CALL_COUNT)))


async def time_calls(call: Callable[[], Awaitable[object]], calls_per_second: int, duration_seconds: int) -> str:
    async def time_call(due_time: float) -> float:
        await call()
        return 1000 * (time.monotonic() - due_time)

    start_time = time.monotonic()
    tasks = []
    for index in range(calls_per_second * duration_seconds):
        due_time = start_time + index / calls_per_second
        await asyncio.sleep(due_time - time.monotonic())
        tasks.append(asyncio.create_task(time_call(due_time)))
    latencies = sorted(await asyncio.gather(*tasks))
    return f"p50={latencies[len(latencies) // 2]:.1f} p99={latencies[len(latencies) * 99 // 100]:.1f}"


async def measure_story(arguments: argparse.Namespace) -> None:
    async with storylog.aio.connect(arguments.endpoint) as client:
        story = client.story(f"claim-benchmark/{uuid.uuid4()}")
        await fill_story(story, arguments.held, arguments.finished)
        for _ in range(arguments.repeats):
            renewals, listings = await asyncio.gather(
                time_calls(
                    lambda: story.renew_claim(f"job-{random.randrange(arguments.held)}", "job", 1),
                    arguments.renewal_rate,
                    arguments.seconds,
                ),
                time_calls(lambda: story.list_claims(states="expired"), arguments.listing_rate, arguments.seconds),
            )
            print(f"renewals: {renewals}; listings: {listings}", flush=True)
        await client.admin().delete_story(story.path)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--endpoint", required=True, help="HOST:PORT of a coordinator")
    parser.add_argument("--held", type=int, default=6000)
    parser.add_argument("--finished", type=int, default=1_000_000)
    parser.add_argument("--renewal-rate", type=int, default=600)
    parser.add_argument("--listing-rate", type=int, default=900)
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--repeats", type=int, default=3)
    asyncio.run(measure_story(parser.parse_args()))


if __name__ == "__main__":
    main()
