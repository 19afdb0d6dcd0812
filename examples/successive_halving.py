"""An agent that runs successive halving: it trains 9 configurations briefly, the best 3 longer, and the best one fully.

Start any number of agents on one story, and kill any agent, job or server. Each trial gets exactly one result.
docs/user/campaign.md explains the program.
"""

import argparse
import json
import math
import os
import random
import subprocess
import sys

import storylog

LEARNING_RATES = [3.0**exponent for exponent in range(-6, 3)]
EPOCH_COUNTS = [1, 3, 9]
REDUCTION_FACTOR = 3
TIMEOUT = "5m"  # A call waits this long for a cluster that is down.


def make_examples(count: int, seed: int) -> list[tuple[list[float], int]]:
    generator = random.Random(seed)
    points = [[generator.gauss(0, 1) for _ in range(8)] for _ in range(count)]
    return [(point, 1 if sum(point) + generator.gauss(0, 1) > 0 else -1) for point in points]


def compute_margin(weights: list[float], point: list[float], label: int) -> float:
    return max(-50.0, min(50.0, label * sum(weight * value for weight, value in zip(weights, point, strict=True))))


def run_job(client: storylog.Client, learning_rate: float, epoch_count: int) -> None:
    """Fit a logistic regression under the claim that `storylog run` has won, and store its validation loss."""
    story = client.story(os.environ["STORYLOG_CLAIM_STORY"])
    claim_id = os.environ["STORYLOG_CLAIM_ID"]
    holder = claim_id, os.environ["STORYLOG_CLAIM_OWNER"], int(os.environ["STORYLOG_CLAIM_GENERATION"])
    training_set, validation_set = make_examples(5000, seed=1), make_examples(1000, seed=2)
    weights = [0.0] * 8
    with story.writer(claim=holder, timeout=TIMEOUT) as writer:
        for epoch in range(epoch_count):
            for point, label in training_set:
                step = learning_rate * label / (1 + math.exp(compute_margin(weights, point, label)))
                weights = [weight + step * value for weight, value in zip(weights, point, strict=True)]
            losses = [math.log1p(math.exp(-compute_margin(weights, *example))) for example in validation_set]
            loss = sum(losses) / len(losses)
            writer.append({"epoch": epoch, "loss": loss}, kind="probe", run_id=claim_id)
    story.finish_claim(*holder, {"learning_rate": learning_rate, "loss": loss}, kind="result", timeout=TIMEOUT)


def run_campaign(story: storylog.Story, run_command: list[str]) -> float:
    """Return the best learning rate. Every agent derives the same trials, because a result never changes."""
    learning_rates = LEARNING_RATES
    for epoch_count in EPOCH_COUNTS:
        trials = {f"epochs-{epoch_count}/rate-{rate:.3g}": rate for rate in learning_rates}
        while claimable := story.wait_for_claimable(trials):
            claim_id = random.choice(claimable).operation_id
            job = [sys.executable, __file__, "--job", str(trials[claim_id]), str(epoch_count)]
            exit_status = subprocess.call([*run_command, claim_id, f"--run-id={claim_id}", "--", *job])
            if exit_status in (1, 2, 127):  # Otherwise the job has finished, lost its claim or been killed.
                raise RuntimeError(f"trial {claim_id} failed with exit status {exit_status}")
        results = [json.loads(status.result or "") for status in story.list_claims(trials, timeout=TIMEOUT)]
        results.sort(key=lambda result: result["loss"])
        learning_rates = [result["learning_rate"] for result in results[: max(1, len(results) // REDUCTION_FACTOR)]]
    return learning_rates[0]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--story", default="examples/successive-halving")
    parser.add_argument("--lease", default="10s")
    parser.add_argument("--job", nargs=2, metavar=("LEARNING_RATE", "EPOCH_COUNT"), help="run one trial")
    arguments = parser.parse_args()
    with storylog.connect() as client:  # The job and `storylog run` read STORYLOG_ENDPOINT too.
        if arguments.job:
            run_job(client, float(arguments.job[0]), int(arguments.job[1]))
        else:
            run_command = ["storylog", "run", f"--lease={arguments.lease}", f"--timeout={TIMEOUT}", arguments.story]
            print(f"best learning rate: {run_campaign(client.story(arguments.story), run_command):.3g}")


if __name__ == "__main__":
    main()
