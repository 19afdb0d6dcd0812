"""Starts a local cluster, lets two agents steer a search while the story's leader is killed, and checks the result."""

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import Any

from steering_agent import RUN_COUNT, STEP_COUNT, steer_search

import storylog

AGENT_NAMES = ("agent-1", "agent-2")
STORY_PATH = "demo/learning-rate-search"


@contextmanager
def run_local_cluster(binary: str) -> Iterator[dict[str, Any]]:
    """Yield the status of a temporary cluster."""
    with tempfile.TemporaryDirectory(prefix="storylog-demo-") as directory:

        def run_command(verb: str) -> bytes:
            return subprocess.check_output([binary, "local", verb, "--directory", directory])

        try:
            run_command("start")
            yield json.loads(run_command("status"))
        finally:
            run_command("stop")


def kill_leader(client: storylog.Client, nodes: list[dict[str, Any]]) -> None:
    leader = client.admin().describe_story(STORY_PATH).shards[0].leader
    print(f"*** Killing {leader}, the story's leader")
    os.kill(next(node["pid"] for node in nodes if node["name"] == leader), signal.SIGKILL)
    kill_time = time.monotonic()
    verdict = "complete" if client.story(STORY_PATH).replay().complete else "incomplete"
    print(f"*** A replay up to now returned {verdict} {1000 * (time.monotonic() - kill_time):.0f} ms after the kill")


def check_story(story: storylog.Story, earlier_result: storylog.ReplayResult) -> bool:
    result = story.replay()
    finished_runs = [event.run_id for event in result.events if event.kind == "result"]
    expected_event_count = RUN_COUNT * (STEP_COUNT + 2) + len(AGENT_NAMES)
    repeated_result = story.replay(earlier_result.start, earlier_result.end)
    checks = {
        "the whole story reads as complete": result.complete,
        f"all {expected_event_count} events are stored once": len(result.events) == expected_event_count,
        f"each of {RUN_COUNT} runs was launched once": len(finished_runs) == len(set(finished_runs)) == RUN_COUNT,
        "the range that was complete before the kill is unchanged": repeated_result == earlier_result,
    }
    for description, has_passed in checks.items():
        print(f"{'ok' if has_passed else 'FAILED'}: {description}")
    return all(checks.values())


def run_demo(cluster: dict[str, Any]) -> bool:
    print(f"Started {', '.join(node['name'] for node in cluster['nodes'])} at {cluster['endpoint']}")
    with ThreadPoolExecutor() as executor, storylog.connect(cluster["endpoint"]) as client:
        client.admin().create_story(STORY_PATH)
        story = client.story(STORY_PATH)
        agents = [executor.submit(steer_search, story, name) for name in AGENT_NAMES]
        next(story.follow(kinds="checkpoint", run_ids=f"run-{RUN_COUNT // 2}"))
        earlier_result = story.replay()
        kill_leader(client, cluster["nodes"])
        for agent in agents:
            agent.result()
        return check_story(story, earlier_result)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", nargs="?", default="storylog", help="path of the storylog program")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the cluster is stopped then too.
    try:
        with run_local_cluster(arguments.binary) as cluster:
            sys.exit(0 if run_demo(cluster) else 1)
    except subprocess.CalledProcessError as error:
        sys.exit(f"{error}\n{error.output.decode()}")


if __name__ == "__main__":
    main()
