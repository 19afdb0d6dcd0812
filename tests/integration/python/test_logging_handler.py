import logging
import subprocess
import sys
from pathlib import Path

import pytest

import storylog

FORKING_PROGRAM = """
import logging, multiprocessing, sys, storylog
logging.getLogger().addHandler(storylog.LoggingHandler(storylog.connect(sys.argv[1]).story(sys.argv[2])))
child = multiprocessing.get_context("fork").Process(target=logging.warning, args=["child"])
child.start()
child.join()
logging.warning("parent")
"""


@pytest.fixture
def logger(story):
    logger = logging.Logger("training")
    logger.addHandler(storylog.LoggingHandler(story, run_id="run-43"))
    return logger


def replay_records(logger, story):
    logger.handlers[0].flush()
    events = story.replay().events
    assert {(event.kind, event.run_id) for event in events} == {("log", "run-43")}
    return [event.json() for event in events]


def test_stores_messages_extra_values_and_tracebacks_in_order(logger, story):
    model = object()
    logger.info("step %d", 7, extra={"path": Path("a"), "model": model, "level": 3})
    logger.error("failed", exc_info=ValueError("no memory"))

    first, second = replay_records(logger, story)
    assert (first["level"], first["logger"], first["message"]) == ("INFO", "training", "step 7")
    assert (first["path"], first["model"], first["extra_level"]) == ("a", repr(model), 3)
    assert second["message"] == "failed\nValueError: no memory"


def test_failed_record_is_reported_and_does_not_affect_later_ones(logger, story, capsys):
    logger.info("x" * 2**21)
    logger.info("later")
    assert [record["message"] for record in replay_records(logger, story)] == ["later"]
    assert "1048576" in capsys.readouterr().err


def test_records_of_a_forked_child_and_of_an_exiting_program_are_stored(shared_cluster, story):
    command = [sys.executable, "-c", FORKING_PROGRAM, shared_cluster.endpoint, story.path]
    subprocess.run(command, check=True, cwd=Path(storylog.__file__).parents[1])
    assert [event.json()["message"] for event in story.replay().events] == ["child", "parent"]
