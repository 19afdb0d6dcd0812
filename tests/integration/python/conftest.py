import signal
import socket
import uuid

import pytest

import storylog


@pytest.fixture
def client(shared_cluster):
    with storylog.connect(shared_cluster.endpoint) as client:
        yield client


@pytest.fixture
def unreachable_endpoint():
    with socket.socket() as closed_socket:
        closed_socket.bind(("127.0.0.1", 0))
        yield f"127.0.0.1:{closed_socket.getsockname()[1]}"


@pytest.fixture
def spool_endpoint(shared_cluster, unreachable_endpoint):
    """An endpoint of the shared cluster whose clients send the spools that were written for `unreachable_endpoint`."""
    return f"{shared_cluster.endpoint},{unreachable_endpoint}"


@pytest.fixture
def chronicle_name():
    return str(uuid.uuid4())


@pytest.fixture
def story(client, chronicle_name):
    return client.story(f"{chronicle_name}/story")


@pytest.fixture
def signal_keepers(cluster):
    """A function that sends a signal to every keeper of `cluster`."""

    def send_signal(signal_number):
        for keeper in cluster.list_nodes("keeper"):
            cluster.signal_node(keeper["name"], signal_number)

    yield send_signal
    send_signal(signal.SIGCONT)
