"""Holds leases until its standard input ends, with the client that is on PYTHONPATH. Every other job has a spool.

Usage: lease_holder.py ENDPOINT SPOOL_DIRECTORY
"""

import contextlib
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import storylog

CLAIM_STORIES = [f"jobs/story-{index}" for index in range(4)]  # In several partitions.
LEASE_SECONDS = 10
TIMEOUT_SECONDS = 120


@contextlib.contextmanager
def hold_leases(endpoint, spool_directory):
    """Keeps claims alive and appends with their fenced writers, while another client tries to take them over."""
    is_stopped = threading.Event()

    def run_job(story, claim, spool_directory):
        event_count = 0
        with (
            claim.keep_alive(),
            story.writer(claim=claim, timeout=TIMEOUT_SECONDS, spool_directory=spool_directory) as writer,
        ):
            while not is_stopped.wait(0.05):
                writer.append(event_count, kind="step").result()
                event_count += 1
        claim.finish(event_count, timeout=TIMEOUT_SECONDS)
        events = story.replay(kinds=["step"], wait=TIMEOUT_SECONDS, timeout=TIMEOUT_SECONDS).events
        assert [int(event.payload) for event in events] == list(range(event_count))

    def attempt_takeovers(story):
        while not is_stopped.wait(0.2):
            assert not story.claim("job", "second-owner", lease=LEASE_SECONDS, timeout=TIMEOUT_SECONDS).won

    with (
        storylog.connect(endpoint) as owner,
        storylog.connect(endpoint) as second_client,
        ThreadPoolExecutor(2 * len(CLAIM_STORIES)) as executor,
    ):
        tasks = []
        try:
            for index, path in enumerate(CLAIM_STORIES):
                claim = owner.story(path).claim("job", "owner", lease=LEASE_SECONDS, timeout=TIMEOUT_SECONDS)
                tasks.append(executor.submit(run_job, owner.story(path), claim, spool_directory if index % 2 else ""))
                tasks.append(executor.submit(attempt_takeovers, second_client.story(path)))
            yield
        finally:
            is_stopped.set()
        for task in tasks:
            task.result()


if __name__ == "__main__":
    with hold_leases(*sys.argv[1:]):
        print(storylog.__version__, flush=True)
        sys.stdin.read()
