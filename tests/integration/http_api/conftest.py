import pytest

from support.http_client import HttpClient


@pytest.fixture
def api(shared_cluster):
    return HttpClient(shared_cluster)
