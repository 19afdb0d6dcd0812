"""Writers without a spool during an outage."""

import asyncio
import json
import re
import signal
import socket
import subprocess
import sys
import time
from unittest import mock

import pytest

import storylog
import storylog.aio
from support.cli import REPOSITORY_ROOT
from support.retention import drop_operation_ids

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
try:
    writer.flush()
except storylog.ExpiredError as error:
    print("expired:", *(event.operation_id for event in error.failed_events))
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


def test_handler_of_the_manual_resends_the_events_of_every_error():
    page = (REPOSITORY_ROOT / "docs/user/outages.md").read_text()
    handler = re.search(r"## Without a spool.*?```python\n(.*?)```", page, re.S)[1]
    errors = [storylog.UnavailableError("timeout") for _ in range(3)]
    for index, error in enumerate(errors):
        error.failed_events = [index]
    writer = mock.Mock()
    writer.append.side_effect = [errors[0], errors[2], None]
    resent_lists = []

    def resend_events(failed_events):
        resent_lists.append(failed_events)
        if failed_events == [0]:
            raise errors[1]

    writer.resend = resend_events
    exec(handler, {"storylog": storylog, "time": mock.Mock(), "writer": writer, "payload": "next"})
    assert [events for events in resent_lists if events] == [[0], [1], [2]]
    assert writer.append.call_args_list == [mock.call("next")] * 3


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
                drop_operation_ids(client, "lab/run")
                process.send_signal(signal.SIGCONT)
                output = process.communicate("\n", timeout=120)[0].split()
            finally:
                process.kill()
        assert [event.json() for event in story.replay(kinds="step", wait=60, timeout=60).events] == [1, 2, 3]
        assert output == [*(f"step-{step}" for step in range(4)), "expired:", "step-0"]


def resend_blocking(endpoint, failed_events, **options):
    with storylog.connect(endpoint, timeout=60) as client, client.story("lab/run").writer(**options) as writer:
        writer.resend(failed_events)
        writer.append(2, kind="step")


def resend_with_asyncio(endpoint, failed_events):
    async def resend_events():
        async with await storylog.aio.connect(endpoint) as client, client.story("lab/run").writer() as writer:
            await writer.resend(failed_events)
            await writer.append(2, kind="step")

    asyncio.run(resend_events())


@pytest.mark.parametrize(
    ("expires_first_event", "interface"), [(False, "blocking"), (True, "blocking"), (True, "asyncio"), (True, "spool")]
)
def test_resend_stores_no_event_again_after_a_later_one(
    cluster, signal_keepers, tmp_path, expires_first_event, interface
):
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        client.admin().create_story("lab/run", retention=3600)
        story = client.story("lab/run")
        story.append("opens the connection")
        writer = story.writer(timeout=2)
        signal_keepers(signal.SIGSTOP)
        for step in range(2):
            writer.append(step, kind="step", operation_id=f"step-{step}")
        with pytest.raises(storylog.OutcomeUnknownError) as failure:
            writer.flush()
        signal_keepers(signal.SIGCONT)

        # The direct appends leave the story as if the unanswered attempts had stored both events.
        story.append(0, kind="step", operation_id="step-0", timeout=60)
        if expires_first_event:
            drop_operation_ids(client, "lab/run")
        story.append(1, kind="step", operation_id="step-1")

        expired_events = []
        try:
            if interface == "asyncio":
                resend_with_asyncio(cluster.endpoint, failure.value.failed_events)
            else:
                spool = tmp_path / "spool" if interface == "spool" else None
                resend_blocking(cluster.endpoint, failure.value.failed_events, spool_directory=spool)
        except storylog.ExpiredError as error:
            expired_events = error.failed_events
        assert [event.operation_id for event in expired_events] == ["step-0"] * expires_first_event
        if expires_first_event:
            with pytest.raises(storylog.ExpiredError, match="earlier attempt may have stored"), writer:
                writer.resend(expired_events)
        steps = [event.json() for event in story.replay(kinds="step", wait=60, timeout=60).events]
        assert steps == ([1, 2] if expires_first_event else [0, 1, 2])


@pytest.mark.parametrize("has_spool", [False, True])
def test_the_append_command_refuses_a_generated_id_that_was_dropped(cluster, tmp_path, has_spool):
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        original = client.story("lab/run").append("first")
        drop_operation_ids(client, "lab/run")
    # The first id is still found. The second is as old and has no event, like one whose event the mergers have deleted.
    operation_ids = [original.operation_id, original.operation_id[:-1] + "f"]
    events = [
        *({"payload": "first", "operation_id": operation_id} for operation_id in operation_ids),
        {"payload": "next"},
    ]
    lines = [json.dumps(event) for event in events]
    arguments = ["append", "lab/run", "--file=-"] + [f"--spool-directory={tmp_path / 'spool'}"] * has_spool
    result = cluster.run_client_command(*arguments, stdin="\n".join(lines).encode(), expected_status=1)
    assert [record.get("error") for record in result.records] == [None, "EXPIRED", None]
    assert result.records[0]["duplicate"]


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
