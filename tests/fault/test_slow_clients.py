"""A client's transfer that makes progress is not silent."""

import json
import random
import time

from fault.network import CLIENT_GROUP_ID


def test_an_event_whose_upload_takes_seconds_is_sent_once(network, start_cluster):
    cluster = start_cluster()
    cluster.append_events("lab/run", [{"payload": "creates the story"}])
    line = json.dumps({"payload": random.randbytes(500_000).hex()})  # Its 500 kB of entropy take 4 s.
    start_time = time.monotonic()
    with network.keep_group_slow(CLIENT_GROUP_ID, "1mbit"):
        arguments = ["append", "lab/run", "--file=-", "--timeout=60s"]
        result = cluster.run_client_command(*arguments, stdin=line.encode(), group=CLIENT_GROUP_ID)
    assert time.monotonic() - start_time > 3, "the link was not slow"
    assert not result.record["duplicate"]
