"""Writers without a spool during an outage."""

import contextlib
import signal
import socket
import subprocess
import sys
import time

import pytest

import storylog
from support.waiting import wait_until

# Only event 0 has an unanswered attempt, because the keepers are killed before the others are appended.
INTERRUPTED_WRITER = """
import contextlib, sys, storylog
story = storylog.connect(sys.argv[1]).story("lab/run")
writer = story.writer(timeout=300)
writer.append("opens the connection").result()
for steps in (range(1), range(1, 4)):
    input("waiting\\n")
    for step in steps:
        writer.append(step, kind="step", operation_id=f"step-{step}")
    with contextlib.suppress(storylog.StorylogError):
        story.append("times out after the writer has attempted its events", timeout=0.3)
input("waiting\\n")
try:
    writer.flush()
except storylog.OutcomeUnknownError as error:
    print(*(event.operation_id for event in error.failed_events))
    writer.resend(error.failed_events)
    writer.flush()
"""


@pytest.mark.parametrize("stops_cluster", [False, True])
def test_resent_events_keep_their_order(cluster, signal_keepers, stops_cluster):
    with storylog.connect(cluster.endpoint) as client:
        story = client.story("lab/run")
        writer = story.writer(timeout=1)
        resent_count = 0

        def retry_call(function, *arguments):
            nonlocal resent_count
            failed_events = []
            while True:
                try:
                    writer.resend(failed_events)
                    return function(*arguments)
                except storylog.StorylogError as error:
                    failed_events = error.failed_events
                    resent_count += len(failed_events)

        for step in range(800):
            if step == 100:
                cluster.stop_nodes() if stops_cluster else signal_keepers(signal.SIGSTOP)
            if step == 600:
                cluster.run_local_command("start") if stops_cluster else signal_keepers(signal.SIGCONT)
            retry_call(writer.append, step)
            time.sleep(0.004)
        retry_call(writer.flush)
        assert resent_count > 0
        assert [event.json() for event in story.replay(wait=60, timeout=60).events] == list(range(800))


def test_later_events_fail_with_one_whose_id_horizon_has_expired(cluster):
    keepers = [keeper["name"] for keeper in cluster.list_nodes("keeper")]
    command = [sys.executable, "-c", INTERRUPTED_WRITER, cluster.endpoint]
    with storylog.connect(cluster.endpoint) as client:
        client.admin().create_story("lab/run", retention=1)
        story = client.story("lab/run")
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
            try:
                for inject_fault in (lambda name: cluster.signal_node(name, signal.SIGSTOP), cluster.kill_node):
                    assert process.stdout.readline() == "waiting\n"
                    for keeper in keepers:
                        inject_fault(keeper)
                    print(file=process.stdin, flush=True)
                assert process.stdout.readline() == "waiting\n"
                process.send_signal(signal.SIGSTOP)
                cluster.run_local_command("start")
                original = story.append("", operation_id="probe", timeout=60)
                # The leader knows of the expiry once it stores the id again.
                wait_until(lambda: story.append("", operation_id="probe", timeout=60).timestamp > original.timestamp)
                client.admin().set_retention("lab/run", 3600)
                process.send_signal(signal.SIGCONT)
                failed_ids = process.communicate("\n", timeout=120)[0].split()
            finally:
                process.kill()
        assert [event.json() for event in story.replay(kinds="step", wait=60, timeout=60).events] == list(range(4))
        assert failed_ids == [f"step-{step}" for step in range(4)]


EXPIRED_ID_MARK = pytest.mark.xfail(reason="an id expires with its event", raises=AssertionError, strict=True)


@pytest.mark.parametrize("expires_first_event", [False, pytest.param(True, marks=EXPIRED_ID_MARK)])
def test_resend_stores_no_event_again_after_a_later_one(cluster, signal_keepers, expires_first_event):
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        client.admin().create_story("lab/run", retention=3600)
        story = client.story("lab/run")
        story.append("opens the connection")
        writer = story.writer(timeout=5)
        signal_keepers(signal.SIGSTOP)
        for step in range(2):
            writer.append(step, kind="step", operation_id=f"step-{step}")
        with pytest.raises(storylog.OutcomeUnknownError) as failure:
            writer.flush()
        signal_keepers(signal.SIGCONT)

        # The direct appends leave the story as if the unanswered attempts had stored both events.
        story.append(0, kind="step", operation_id="step-0")
        if expires_first_event:
            original = story.append("", operation_id="probe")
            client.admin().set_retention("lab/run", 1)
            wait_until(lambda: story.append("", operation_id="probe").timestamp > original.timestamp)
            client.admin().set_retention("lab/run", 3600)
        story.append(1, kind="step", operation_id="step-1")

        writer = story.writer(timeout=60)
        writer.resend(failure.value.failed_events)
        with contextlib.suppress(storylog.OutcomeUnknownError):  # A valid result for the expired event.
            writer.flush()
        steps = [event.json() for event in story.replay(kinds="step", wait=60, timeout=60).events]
        assert steps == ([1] if expires_first_event else [0, 1])


def test_a_wait_names_its_events(cluster, signal_keepers, capfd):
    client = storylog.connect(cluster.endpoint)
    writer = client.story("lab/run").writer()
    writer.append(0).result()
    signal_keepers(signal.SIGSTOP)
    for step in range(5):
        writer.append(step)
    with pytest.raises(storylog.OutcomeUnknownError):
        client.close(timeout=2)
    assert 'for the cluster to acknowledge 5 events of story "lab/run"' in capfd.readouterr().err


def test_a_resent_event_that_may_be_stored_keeps_its_unknown_outcome(cluster, signal_keepers):
    with storylog.connect(cluster.endpoint) as client:
        story = client.story("lab/run")
        story.append(0)
        signal_keepers(signal.SIGSTOP)
        with pytest.raises(storylog.OutcomeUnknownError) as caught, story.writer(timeout=2) as writer:
            writer.append(1)
    with socket.socket() as closed_socket:
        closed_socket.bind(("127.0.0.1", 0))
        with storylog.connect(f"127.0.0.1:{closed_socket.getsockname()[1]}") as client:
            writer = client.story("lab/run").writer(timeout=0.1)
            for _ in range(2):
                writer.resend(caught.value.failed_events)
                with pytest.raises(storylog.OutcomeUnknownError) as caught:
                    writer.flush()
