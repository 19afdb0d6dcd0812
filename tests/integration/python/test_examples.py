import json
import os
import runpy
import subprocess
import sys
from pathlib import Path
from unittest.mock import MagicMock, Mock

import pytest

import storylog
from support.cli import BUILD_DIRECTORY

EXAMPLES_DIRECTORY = Path(__file__).parents[3] / "examples"


def run_example(*command):
    environment = os.environ | {"PYTHONPATH": str(Path(storylog.__file__).parents[1])}
    return subprocess.check_output(command, env=environment, text=True)


def test_restarted_steering_agent_launches_nothing_twice(shared_cluster, story):
    arguments = [EXAMPLES_DIRECTORY / "steering_agent.py", "--endpoint", shared_cluster.endpoint, "--story", story.path]
    assert [run_example(sys.executable, *arguments).count("launching") for _ in range(2)] == [12, 0]


def test_successor_of_a_steering_agent_repeats_no_evaluation(story):
    agent = runpy.run_path(EXAMPLES_DIRECTORY / "steering_agent.py")
    assert story.claim("launch/run-0", "killed", lease=1, payload={"learning_rate": 0.01}).won
    agent["train_model"](story, MagicMock(run_id="run-0"), 0.01, 1)  # Stores everything except the finish.
    agent["steer_search"](story, "successor")
    assert len(story.replay(kinds=["evaluation"], run_ids=["run-0"]).events) == 1


@pytest.mark.parametrize("is_evaluation_late", [False, True])
def test_steering_agent_adopts_an_evaluation_with_another_learning_rate(story, is_evaluation_late):
    agent = runpy.run_path(EXAMPLES_DIRECTORY / "steering_agent.py")
    assert story.claim("launch/run-0", "killed", lease=1, payload={"learning_rate": 0.01}).won

    def open_writer_after_evaluation(**options):
        evaluation = {"learning_rate": 3e-4, "loss": 0.0}
        story.append(evaluation, kind="evaluation", run_id="run-0", operation_id="run-0/evaluation")
        return story.writer(**options)

    if not is_evaluation_late:
        open_writer_after_evaluation()
    del agent["CLAIM_IDS"][1:]
    agent["steer_search"](Mock(wraps=story, writer=open_writer_after_evaluation), "successor")
    assert json.loads(story.list_claims(["launch/run-0"])[0].result) == {"loss": 0}


def test_cpp_example_appends_its_checkpoints_once(shared_cluster):
    outputs = [run_example(BUILD_DIRECTORY / "examples/append_and_replay", shared_cluster.endpoint) for _ in range(2)]
    assert outputs[0] == outputs[1]
    assert outputs[0].endswith('{"step":3}\ncomplete\n')


def test_demo_passes_its_checks():
    output = run_example(sys.executable, EXAMPLES_DIRECTORY / "demo.py", BUILD_DIRECTORY / "bin/storylog")
    assert output.count("ok: ") == 4
