"""A dictionary holds the events of other writers, so only a writer that may read them gets one."""

import random
import re

import pytest

from support.http_client import HttpClient

SHARED_BYTES = random.Random(1).randbytes(1000)


def count_append_bytes(cluster):
    byte_count = 0
    for keeper in cluster.local.list_nodes("keeper"):
        api = HttpClient(cluster.local, keeper["name"], cluster.ca_file, cluster.admin_token)
        metrics = api.send_request("/metrics").body.decode()
        byte_count += sum(
            map(float, re.findall(r'storylog_rpc_request_bytes_total{.*method="Append".*} (.*)', metrics))
        )
    return byte_count


@pytest.mark.parametrize("rights", [["write"], ["write", "read"]])
def test_small_appends_to_a_busy_story_shrink_only_with_the_read_right(secure_cluster, chronicle, rights):
    token = secure_cluster.create_token(*(f"--{right}={chronicle}" for right in rights))["token"]
    payloads = [SHARED_BYTES + b"%d" % index for index in range(6000)]
    with secure_cluster.connect_client(token) as client, client.story(f"{chronicle}/story").writer() as writer:
        for index, payload in enumerate(payloads):
            if index % 10 == 0:
                writer.flush()
            if index == 5000:
                initial_bytes = count_append_bytes(secure_cluster)
            future = writer.append(payload)
            if index >= 5800:
                future.result()
    # Without a dictionary, each of the last 200 events takes 1,000 bytes.
    assert (count_append_bytes(secure_cluster) - initial_bytes < 200_000) == ("read" in rights)
    with secure_cluster.connect_client(secure_cluster.admin_token) as client:
        assert [event.payload for event in client.story(f"{chronicle}/story").replay(wait=60).events[1:]] == payloads
