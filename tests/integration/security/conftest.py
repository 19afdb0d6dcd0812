import uuid

import pytest

from support.cluster import run_cluster
from support.secure_cluster import SecureCluster


@pytest.fixture(scope="session")
def secure_cluster(tmp_path_factory):
    """Shared by the tests that inject no faults. Each test must use its own chronicle."""
    with run_cluster(tmp_path_factory.mktemp("secure_cluster"), is_secure=True) as cluster:
        yield SecureCluster(cluster)


@pytest.fixture
def chronicle(secure_cluster):
    """The name of a new chronicle whose story "story" has one event."""
    name = str(uuid.uuid4())
    secure_cluster.run_admin_command("append", f"{name}/story", "first")
    return name
