"""An agent that steers a learning-rate search: it replays the story, decides, and claims a launch.

Start any number of agents on one story. Each run is launched by exactly one of them.
"""

import argparse
import math
import os
import time
from collections.abc import Sequence

import storylog

RUN_COUNT = 12
STEP_COUNT = 10


def choose_run_index(events: Sequence[storylog.Event]) -> int | None:
    """Return the first run that no agent has claimed."""
    claimed_ids = {event.operation_id for event in events if event.kind == "claim"}
    return next((index for index in range(RUN_COUNT) if f"launch/run-{index}" not in claimed_ids), None)


def choose_learning_rate(events: Sequence[storylog.Event], run_index: int) -> float:
    """Search on alternate sides of the best finished run, in shrinking steps."""
    results = [event.json() for event in events if event.kind == "result"]
    best_result = min(results, key=lambda result: result["loss"], default={"learning_rate": 1e-2})
    return float(best_result["learning_rate"] * 10 ** (-0.8) ** (run_index + 1))


def train_model(story: storylog.Story, run_id: str, learning_rate: float) -> None:
    """Simulate a job that logs its checkpoints and its result."""
    final_loss = abs(math.log10(learning_rate / 3e-4))
    with story.writer() as writer:
        for step in range(1, STEP_COUNT + 1):
            time.sleep(0.02)
            writer.append({"step": step, "loss": final_loss + 1 / step}, kind="checkpoint", run_id=run_id)
        writer.append({"learning_rate": learning_rate, "loss": final_loss}, kind="result", run_id=run_id)


def steer_search(story: storylog.Story, agent_name: str) -> None:
    """Launch runs until all of them are claimed."""

    def print_status(message: str) -> None:
        print(f"{agent_name}: {message}\n", end="", flush=True)

    story.append({"agent": agent_name}, kind="agent-start")  # Also creates the story.
    while True:
        history = story.replay(kinds=["claim", "result"])
        complete_through = storylog.format_timestamp(history.complete_through)
        if not history.complete:
            print_status(f"incomplete after {complete_through}; not deciding yet")
            time.sleep(0.1)
            continue
        run_index = choose_run_index(history.events)
        if run_index is None:
            return
        run_id = f"run-{run_index}"
        claim = story.claim(f"launch/{run_id}", owner=agent_name)
        decision = f"launching {run_id}" if claim.won else f"lost {run_id} to {claim.owner}"
        print_status(f"{len(history.events):2} events, complete through {complete_through}; {decision}")
        if claim.won:
            train_model(story, run_id, choose_learning_rate(history.events, run_index))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--endpoint", help="HOST:PORT of a coordinator (default: STORYLOG_ENDPOINT)")
    parser.add_argument("--story", default="examples/learning-rate-search")
    parser.add_argument("--name", default=f"agent-{os.getpid()}")
    arguments = parser.parse_args()
    with storylog.connect(arguments.endpoint) as client:
        steer_search(client.story(arguments.story), arguments.name)


if __name__ == "__main__":
    main()
