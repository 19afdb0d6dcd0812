"""examples/successive_halving.py, with a killed agent and job, and an outage that is longer than a lease."""

import contextlib
import os
import signal
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

import storylog
from support.cli import BUILD_DIRECTORY
from support.waiting import wait_until

EXAMPLE_PATH = Path(__file__).parents[2] / "examples/successive_halving.py"
STORY = "lab/halving"
LEASE_SECONDS = 4


def list_children(process_id):
    return [int(text) for text in Path(f"/proc/{process_id}/task/{process_id}/children").read_text().split()]


def kill_launcher(agent):
    """Kills the agent's `storylog run` once it has a watchdog and a job. Returns whether it did."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for launcher_id in list_children(agent.pid):
            if any(list_children(watchdog_id) for watchdog_id in list_children(launcher_id)):
                os.kill(launcher_id, signal.SIGKILL)
                return True
    return False


def test_campaign_survives_kills_and_an_outage(cluster):
    environment = os.environ | {
        "PYTHONPATH": str(Path(storylog.__file__).parents[1]),
        "PATH": f"{BUILD_DIRECTORY / 'bin'}:{os.environ['PATH']}",
        "STORYLOG_ENDPOINT": cluster.endpoint,
    }
    command = [sys.executable, EXAMPLE_PATH, f"--story={STORY}", f"--lease={LEASE_SECONDS}s"]
    options = {"env": environment, "stdout": subprocess.PIPE, "text": True, "start_new_session": True}
    agents = [subprocess.Popen(command, **options) for _ in range(3)]
    try:
        with storylog.connect(cluster.endpoint) as client:
            story = client.story(STORY)
            wait_until(lambda: kill_launcher(agents[0]))
            agents[0].kill()
            wait_until(lambda: story.list_claims(states="finished"))
            cluster.stop_nodes()
            time.sleep(LEASE_SECONDS + 1)
            cluster.run_local_command("start")
            assert len({agent.communicate()[0].splitlines()[-1] for agent in agents[1:]}) == 1
            assert [agent.returncode for agent in agents[1:]] == [0, 0]
            events = story.replay(timeout=60).events
    finally:
        for agent in agents:
            agent.kill()
            agent.wait()
            agent.stdout.close()
    results = Counter(event.run_id for event in events if event.kind == "result")
    assert set(results.values()) == {1}
    assert Counter(run_id.partition("/")[0] for run_id in results) == {"epochs-1": 9, "epochs-3": 3, "epochs-9": 1}
    take_count = sum(event.kind == "claim" and event.json()["action"] == "take" for event in events)
    assert take_count <= len(results) + 2  # For the killed job, and a take that the killed agent had started.
