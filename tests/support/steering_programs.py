"""The agents and training jobs of test_steering_campaign.py.

`agent NAME` prints a line for each claim that it wins, and the test starts `job LINE DIRECTORY` as a scheduler would.
"""

import json
import random
import sys
import time

import storylog

STORY = "steering/campaign"
CLAIM_IDS = [f"launch/config-{index}" for index in range(36)]
MAX_HELD_COUNT = 6
STEP_COUNT = 20
LEASE_SECONDS = 2
LEASE_LOST_STATUS = 4


def retry_call(function, *arguments, **options):
    while True:
        try:
            return function(*arguments, **options)
        except (storylog.UnavailableError, storylog.OverloadedError, storylog.OutcomeUnknownError):
            time.sleep(0.1)


def run_agent(name):
    with storylog.connect() as client:
        story = client.story(STORY)
        while True:
            statuses = retry_call(story.list_claims, CLAIM_IDS)
            states = [status.state for status in statuses]
            if states.count("finished") == len(CLAIM_IDS):
                return
            candidates = [status.operation_id for status in statuses if status.state in ("free", "expired")]
            if not candidates or states.count("held") >= MAX_HELD_COUNT:
                time.sleep(0.05)
                continue
            view = retry_call(story.replay, latest=True, kinds=["probe"])
            claim = retry_call(
                story.claim,
                candidates[0],
                name,
                lease=LEASE_SECONDS,
                unchanged_since=view.complete_through,
                kinds=["probe"],
                payload={"view": view.complete_through},
            )
            if claim.won:
                time.sleep(random.uniform(0, 0.1))  # An agent that is killed here has dropped the run.
                sys.stdout.write(json.dumps([claim.operation_id, name, claim.generation]) + "\n")
                sys.stdout.flush()


def make_run_id(claim_id, generation):
    return f"{claim_id}/{generation}"


def open_writer(story, job_directory):
    """`job_directory` belongs to this job alone, and outlasts it."""
    return story.writer(spool_directory=job_directory)


def run_job(holder_text, job_directory):
    holder = claim_id, _, generation = json.loads(holder_text)
    run_id = make_run_id(claim_id, generation)
    with storylog.connect() as client:
        story = client.story(STORY)
        try:
            with open_writer(story, job_directory) as writer:
                for step in range(STEP_COUNT):
                    writer.append({"step": step}, kind="step", run_id=run_id)
                    print(step, flush=True)
                    retry_call(story.renew_claim, *holder)
                    time.sleep(0.02)
                writer.append({}, kind="probe", run_id=run_id)
            retry_call(story.finish_claim, *holder, {"run_id": run_id})
        except storylog.LeaseLostError:
            sys.exit(LEASE_LOST_STATUS)


if __name__ == "__main__":
    {"agent": run_agent, "job": run_job}[sys.argv[1]](*sys.argv[2:])
