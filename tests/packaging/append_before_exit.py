"""Appends one event in each of the ways that depend on the interpreter's version, and flushes no writer."""

import asyncio
import atexit
import logging
import multiprocessing
import sys

import storylog

writers = []


def append_event(kind):
    writers.append(storylog.connect(sys.argv[1]).story("wheel/exit").writer())
    writers[-1].append("", kind=kind)


async def append_with_asyncio():
    async with storylog.aio.connect(sys.argv[1]) as client:
        await client.story("wheel/exit").append("", kind="asyncio")


if __name__ == "__main__":
    atexit.register(append_event, "atexit")
    asyncio.run(append_with_asyncio())
    for method in ("fork", "forkserver", "spawn"):
        child = multiprocessing.get_context(method).Process(target=append_event, args=[method])
        child.start()
        child.join()
    logging.getLogger().addHandler(storylog.LoggingHandler(storylog.connect(sys.argv[1]).story("wheel/exit")))
    logging.warning("last record")
