"""What a load balancer or a reverse proxy in front of the coordinators needs."""

import http.client
import signal
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cli import run_storylog
from support.http_client import HttpClient, make_story_url
from support.waiting import wait_until


def test_follow_whose_start_is_not_final_sends_heartbeats(api):
    chronicle = uuid.uuid4()
    api.send_request(make_story_url(chronicle), {"payload": "first"})
    with api.open_response(make_story_url(chronicle, f"follow?start={time.time_ns() + 3600 * 10**9}")) as response:
        assert response.status == 200
        assert response.readline() == b": heartbeat\n"


def test_allowed_hosts_may_have_a_port_or_a_wildcard(start_cluster):
    api = HttpClient(start_cluster(settings={"http.allowed_hosts": "log.example:8080,*.svc.example"}))
    for host in ["log.example:8080", "LOG.example", "log.svc.example", "a.b.svc.example:80"]:
        api.send_request("/readyz", headers={"Host": host})
    for host in ["svc.example", "evilsvc.example", "log.svc.example.evil", "log.example.evil:8080"]:
        api.send_request("/readyz", headers={"Host": host}, expected_status=403)


@pytest.mark.parametrize("entry", ["*", "log.*", "http://log.example", "log.example/path", "*.:80"])
def test_allowed_host_that_cannot_match_is_refused(tmp_path, entry):
    result = run_storylog(
        "local", "start", "--directory", tmp_path, f"--set=http.allowed_hosts={entry}", expected_status=2
    )
    assert b"http.allowed_hosts" in result.stdout + result.stderr


def test_stopping_coordinator_finishes_its_requests_and_ends_its_follows(cluster):
    api = HttpClient(cluster)
    url = make_story_url("lab")
    line = b'{"payload":"event"}\n'
    api.send_request(url, line)
    pid = cluster.get_node("coordinator-0")["pid"]

    def generate_body():
        yield line
        wait_until(lambda: len(api.send_request(url).records) == 3)
        cluster.signal_node("coordinator-0", signal.SIGTERM)
        with pytest.raises((http.client.HTTPException, ConnectionError)):
            follow_result.result()
        assert cluster.get_node("coordinator-0")["pid"] == pid
        yield line

    with api.open_response(make_story_url("lab", "follow")) as follow, ThreadPoolExecutor() as executor:
        follow_result = executor.submit(follow.read)
        assert [bool(record["timestamp"]) for record in api.send_request(url, generate_body()).records] == [True, True]
    wait_until(lambda: cluster.get_node("coordinator-0")["pid"] is None)
    assert "shutdown took over" not in cluster.read_log("coordinator-0")
