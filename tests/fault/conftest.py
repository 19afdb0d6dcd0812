import contextlib
import shutil

import pytest

from fault.fault_cluster import run_fault_cluster
from fault.network import PrivateNetwork, can_filter_packets
from fault.recorded_load import run_checked_load


@pytest.fixture
def run_under_load(tmp_path):
    """A context manager that yields a cluster and its load, and checks recovery and every promise on exit."""

    @contextlib.contextmanager
    def run_cluster_under_load(network=None, checker_options=(), recorder_options=(), **cluster_options):
        with run_fault_cluster(tmp_path, **cluster_options) as cluster:
            if network:
                network.attach_cluster(cluster)
            with run_checked_load(cluster, checker_options=checker_options, recorder_options=recorder_options) as load:
                yield cluster, load
        shutil.rmtree(tmp_path / "archive")

    return run_cluster_under_load


@pytest.fixture
def network():
    if not can_filter_packets():
        pytest.skip("network faults need root and nftables")
    with PrivateNetwork() as private_network:
        yield private_network
