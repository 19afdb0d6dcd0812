"""Writers without a spool during an outage."""

import signal
import socket
import time

import pytest

import storylog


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
