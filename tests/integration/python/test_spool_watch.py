"""`storylog spool flush --watch`, and the systemd unit and Slurm epilog that send a killed job's last events."""

import fcntl
import getpass
import json
import os
import shutil
import signal
import struct
import subprocess
import sys
from pathlib import Path

import pytest

import storylog
from support.cli import BUILD_DIRECTORY
from support.waiting import wait_until

DEPLOY_DIRECTORY = Path(__file__).parents[3] / "deploy"
PROGRAM = BUILD_DIRECTORY / "bin/storylog"
JOB = """
import os, signal, sys, storylog
writer = storylog.connect(sys.argv[1]).story(sys.argv[2]).writer(spool_directory=sys.argv[3])
writer.append(sys.argv[4], kind="crash")
os.kill(os.getpid(), signal.SIGKILL)
"""


@pytest.fixture
def run_killed_job(unreachable_endpoint):
    """A function that runs a job which reaches no cluster, so that its event stays in the spool."""

    def run_job(story, directory, payload):
        environment = os.environ | {"PYTHONPATH": str(Path(storylog.__file__).parents[1])}
        command = [sys.executable, "-c", JOB, unreachable_endpoint, story.path, directory, payload]
        assert subprocess.call(command, env=environment) == -signal.SIGKILL

    return run_job


def test_watcher_sends_the_events_of_each_killed_job(run_killed_job, spool_endpoint, story, tmp_path):
    unit = (DEPLOY_DIRECTORY / "systemd/storylog-spool@.service").read_text()
    (arguments,) = [line.split()[1:] for line in unit.splitlines() if line.startswith("ExecStart=")]
    directory = tmp_path / "created-by-the-job"
    environment = {"STORYLOG_ENDPOINT": spool_endpoint, "STORYLOG_SPOOL_DIRECTORY": str(directory)}
    with subprocess.Popen([PROGRAM, *arguments], env=environment, stdout=subprocess.PIPE) as watcher:
        try:
            for payload in ("first", "second"):
                run_killed_job(story, directory, payload)
                assert json.loads(watcher.stdout.readline())["stored_count"] == 1
        finally:
            watcher.terminate()
    assert [event.payload for event in story.replay().events] == [b"first", b"second"]


def test_watcher_does_not_wait_for_another_story(run_killed_job, spool_endpoint, client, story, tmp_path):
    run_killed_job(client.story(f"{story.path}-locked"), tmp_path, "waits")
    (header_path,) = tmp_path.glob("*.spool")
    command = [PROGRAM, "spool", "flush", "--watch", "--directory", tmp_path, "--timeout", "1h"]
    with header_path.open("r+b") as header:
        fcntl.fcntl(header, fcntl.F_OFD_SETLK, struct.pack("hhqqq", fcntl.F_WRLCK, os.SEEK_SET, 1, 1, 0))
        with subprocess.Popen(command, env={"STORYLOG_ENDPOINT": spool_endpoint}) as watcher:
            try:
                for payload in ("first", "second"):
                    run_killed_job(story, tmp_path, payload)
                    wait_until(lambda: list(tmp_path.glob("*.spool")) == [header_path])
            finally:
                watcher.terminate()
    assert [event.payload for event in story.replay().events] == [b"first", b"second"]


@pytest.mark.skipif(os.geteuid() != 0 or not shutil.which("setpriv"), reason="an epilog runs as root, with setpriv")
def test_epilog_sends_the_events_and_always_succeeds(run_killed_job, spool_endpoint, story, tmp_path):
    script = (DEPLOY_DIRECTORY / "slurm/storylog-epilog").read_text()
    script = script.replace("/var/tmp/", f"{tmp_path}/").replace("/etc/storylog/", f"{tmp_path}/")
    user = getpass.getuser()
    environment = {"SLURM_JOB_USER": user, "SLURM_JOB_UID": "0", "SLURM_JOB_GID": "0"}
    environment["PATH"] = f"{PROGRAM.parent}:/usr/bin:/bin"
    run_killed_job(story, tmp_path / f"storylog-spool-{user}", "crash")
    (tmp_path / "spool.env").write_text("STORYLOG_ENDPOINT=\n")
    subprocess.run(["sh", "-c", script], env=environment, check=True)
    (tmp_path / f"spool-{user}.env").write_text(f"STORYLOG_ENDPOINT={spool_endpoint}\n")
    subprocess.run(["sh", "-c", script], env=environment, check=True)
    assert [event.payload for event in story.replay().events] == [b"crash"]
