"""An agent that steers a learning-rate search: it reads each run's state, decides, and claims a launch.

Start any number of agents on one story, and kill any of them. Each run is finished exactly once.
"""

import argparse
import json
import math
import os
import time
from collections.abc import Sequence

import storylog

RUN_COUNT = 12
STEP_COUNT = 10
LEASE_SECONDS = 2
TIMEOUT_SECONDS = 300  # The agent waits this long for a cluster that is down.
CLAIM_IDS = [f"launch/run-{index}" for index in range(RUN_COUNT)]


def choose_learning_rate(events: Sequence[storylog.Event], run_index: int) -> float:
    """Search on alternate sides of the best evaluated run, in shrinking steps."""
    evaluations = [event.json() for event in events if event.kind == "evaluation"]
    best = min(evaluations, key=lambda evaluation: evaluation["loss"], default={"learning_rate": 1e-2})
    return float(best["learning_rate"] * 10 ** (-0.8) ** (run_index + 1))


def find_last_step(events: Sequence[storylog.Event], run_id: str) -> int:
    return next((event.json()["step"] for event in events if (event.run_id, event.kind) == (run_id, "checkpoint")), 0)


def train_model(story: storylog.Story, claim: storylog.Claim, learning_rate: float, first_step: int) -> None:
    """Simulate a job that logs checkpoints, and finishes the claim with its result."""
    loss = abs(math.log10(learning_rate / 3e-4))
    with claim.keep_alive(), story.writer(timeout=TIMEOUT_SECONDS) as writer:
        for step in range(first_step, STEP_COUNT + 1):
            time.sleep(0.02)
            checkpoint = {"step": step, "loss": loss + 1 / step}
            writer.append(checkpoint, kind="checkpoint", run_id=claim.run_id, operation_id=f"{claim.run_id}/{step}")
        evaluation = {"learning_rate": learning_rate, "loss": loss}
        writer.append(evaluation, kind="evaluation", run_id=claim.run_id, operation_id=f"{claim.run_id}/evaluation")
    claim.finish({"loss": loss}, timeout=TIMEOUT_SECONDS)


def steer_search(story: storylog.Story, agent_name: str) -> None:
    """Launch runs, and take over those of dead agents, until all are finished."""

    def print_status(message: str) -> None:
        print(f"{agent_name}: {message}\n", end="", flush=True)

    story.append({"agent": agent_name}, kind="agent-start", timeout=TIMEOUT_SECONDS)  # Also creates the story.
    while candidates := story.wait_for_claimable(CLAIM_IDS):
        candidate = candidates[0]
        run_index = CLAIM_IDS.index(candidate.operation_id)
        run_id = f"run-{run_index}"
        # After a restore from a backup, the search repeats the steps whose events are lost.
        view = story.replay(latest=True, kinds=["checkpoint", "evaluation"], skip_lost=True, timeout=TIMEOUT_SECONDS)
        evaluations = [event.json() for event in view.events if (event.run_id, event.kind) == (run_id, "evaluation")]
        if evaluations:  # An agent with an outdated listing may have given the claim another learning rate.
            learning_rate = evaluations[0]["learning_rate"]
        elif candidate.payload:  # The run of an expired claim continues with its own configuration.
            learning_rate = json.loads(candidate.payload)["learning_rate"]
        else:
            learning_rate = choose_learning_rate(view.events, run_index)
        claim = story.claim(
            candidate.operation_id,
            agent_name,
            lease=LEASE_SECONDS,
            unchanged_since=view.complete_through,
            kinds=["evaluation"],
            run_id=run_id,
            payload={"learning_rate": learning_rate},
            timeout=TIMEOUT_SECONDS,
        )
        if not claim.won:
            print_status("a new evaluation came first" if claim.stale else f"lost {run_id} to {claim.owner}")
            continue
        first_step = find_last_step(view.events, run_id) + 1
        action = "launching" if candidate.state == "free" else "taking over"
        print_status(f"{action} {run_id} at step {first_step}, with learning rate {learning_rate:.2g}")
        try:
            train_model(story, claim, learning_rate, first_step)
        except storylog.LeaseLostError:
            print_status(f"another agent has taken over {run_id}")
        except storylog.OperationIdConflictError:  # The lease expires, and the next owner reads those events.
            print_status(f"another agent has logged {run_id} with a different learning rate")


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
