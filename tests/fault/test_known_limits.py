"""Expected failures for the limits and long faults that docs/known-issues.md lists."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import storylog

TIMEOUT_SECONDS = 120


def expect_failure(journal_name, depends_on_timing=False):
    reason = f"journal/bugs/{journal_name}.md"
    return pytest.mark.xfail(reason=reason, raises=AssertionError, strict=not depends_on_timing)


def list_errors(*calls):
    """Runs the calls concurrently, and returns their errors."""
    with ThreadPoolExecutor(len(calls)) as executor:
        futures = [executor.submit(call) for call in calls]
    return [future.exception() for future in futures if future.exception()]


def test_resharding_of_open_stories_refuses_no_other_chronicle(start_cluster):
    cluster = start_cluster(settings={"keeper.memory_bytes": "128MiB"})
    paths = ["large/first", "large/second"]
    with storylog.connect(cluster.endpoint) as client:
        for path in paths:
            cluster.run_client_command("story", "create", path, "--acceptance-window=1h", "--timeout=2m")
            cluster.run_client_command("story", "reshard", path, "--shards=1", "--timeout=2m")
            with contextlib.suppress(storylog.StorylogError), client.story(path).writer(timeout=3) as writer:
                for index in range(2_000_000):
                    writer.append(b"x", operation_id=f"id-{index}")
                    if index % 5000 == 0:
                        writer.flush()
        for shard_count in (3, 1, 2, 7, 3, 16, 1):
            for path in paths:
                arguments = ("story", "reshard", path, f"--shards={shard_count}", "--timeout=4s")
                cluster.run_client_command(*arguments, expected_status=None)
        assert list_errors(lambda: client.story("other/story").append("payload", timeout=10)) == []


@expect_failure("future-timestamp-delays-appends", depends_on_timing=True)
def test_replay_of_a_future_timestamp_delays_no_append(shared_cluster):
    shared_cluster.run_client_command(
        "story", "create", "future-event/story", "--acceptance-window=10s", "--timeout=2m"
    )
    with storylog.connect(shared_cluster.endpoint) as writer, storylog.connect(shared_cluster.endpoint) as agent:
        other_story = agent.story("future-event-reader/story")
        other_story.append("first", timeout=TIMEOUT_SECONDS)
        timestamp = time.time_ns() + 450_000_000
        writer.story("future-event/story").append("plan", timestamp=timestamp, timeout=TIMEOUT_SECONDS)
        agent.story("future-event/story").replay(end=timestamp + 60 * 10**9, wait=0, timeout=TIMEOUT_SECONDS)
        assert other_story.append("launch", timeout=TIMEOUT_SECONDS).timestamp < timestamp
