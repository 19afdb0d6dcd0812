"""Starts a local cluster, lets agents steer a search while one of them and a keeper are killed, and checks it."""

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from typing import Any

import steering_agent
from steering_agent import CLAIM_IDS, RUN_COUNT, STEP_COUNT

import storylog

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


@contextmanager
def run_agent(endpoint: str, name: str) -> Iterator[subprocess.Popen[bytes]]:
    options = [f"--endpoint={endpoint}", f"--story={STORY_PATH}", f"--name={name}"]
    with subprocess.Popen([sys.executable, steering_agent.__file__, *options]) as process:
        try:
            yield process
        finally:
            process.kill()


def kill_leader(client: storylog.Client, nodes: list[dict[str, Any]]) -> None:
    leader = client.admin().describe_story(STORY_PATH).shards[0].leader
    print(f"*** Killing {leader}, the story's leader")
    os.kill(next(node["pid"] for node in nodes if node["name"] == leader), signal.SIGKILL)
    kill_time = time.monotonic()
    verdict = "complete" if client.story(STORY_PATH).replay().complete else "incomplete"
    print(f"*** A replay up to now returned {verdict} {1000 * (time.monotonic() - kill_time):.0f} ms after the kill")


def check_story(story: storylog.Story, earlier_result: storylog.ReplayResult) -> bool:
    result = story.replay()
    claim_steps = [event.json() for event in result.events if event.kind == "claim"]
    finished_ids = [step["id"] for step in claim_steps if step.get("action") == "finish"]
    checkpoint_count = sum(event.kind == "checkpoint" for event in result.events)
    repeated_result = story.replay(earlier_result.start, earlier_result.end)
    checks = {
        "the whole story reads as complete": result.complete,
        f"all {RUN_COUNT * STEP_COUNT} checkpoints are stored once": checkpoint_count == RUN_COUNT * STEP_COUNT,
        f"each of {RUN_COUNT} runs has exactly one result": sorted(finished_ids) == sorted(CLAIM_IDS),
        "the range that was complete before the kill is unchanged": repeated_result == earlier_result,
    }
    for description, has_passed in checks.items():
        print(f"{'ok' if has_passed else 'FAILED'}: {description}")
    return all(checks.values())


def run_demo(cluster: dict[str, Any]) -> bool:
    print(f"Started {', '.join(node['name'] for node in cluster['nodes'])} at {cluster['endpoint']}")
    with ExitStack() as stack, storylog.connect(cluster["endpoint"]) as client:
        client.admin().create_story(STORY_PATH)
        story = client.story(STORY_PATH)
        first_agent = stack.enter_context(run_agent(cluster["endpoint"], "agent-1"))
        next(story.follow(kinds="checkpoint", run_ids="run-1"))
        first_agent.kill()
        print("*** Killed agent-1 during its run", flush=True)
        agents = [stack.enter_context(run_agent(cluster["endpoint"], name)) for name in ("agent-2", "agent-3")]
        next(story.follow(kinds="checkpoint", run_ids=f"run-{RUN_COUNT // 2}"))
        earlier_result = story.replay()
        kill_leader(client, cluster["nodes"])
        return all(agent.wait() == 0 for agent in agents) and check_story(story, earlier_result)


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
