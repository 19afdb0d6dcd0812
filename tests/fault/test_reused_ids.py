"""A replay whose layout is older than the story's retention, and than the reuse of an operation id."""

import json
import os
import subprocess
import sys

import storylog
from fault.fault_cluster import run_fault_cluster
from fault.network import CLIENT_GROUP_ID, get_port
from support.waiting import wait_until

READER_SOURCE = """
import json, sys, storylog
story = storylog.connect(sys.argv[1], timeout=60).story("lab/runs")
story.replay()
print("connected", flush=True)
input()
result = story.replay(wait=60, timeout=120)
print(json.dumps([result.complete, [event.payload.decode() for event in result.events]]))
"""


def test_replay_has_no_id_twice_if_it_is_reused_while_the_keepers_are_unreachable(tmp_path, network):
    with run_fault_cluster(tmp_path) as cluster, storylog.connect(cluster.endpoint, timeout=60) as client:
        story = client.story("lab/runs")
        timestamp = story.append("first", operation_id="launch-1").timestamp
        command = [sys.executable, "-c", READER_SOURCE, cluster.endpoint]
        environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
        with subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=environment, group=CLIENT_GROUP_ID
        ) as reader:
            assert reader.stdout.readline() == "connected\n"
            ports = [get_port(cluster, name) for name in cluster.list_node_names("keeper")]
            matches = [f"meta skgid {CLIENT_GROUP_ID} tcp dport {port}" for port in ports]
            with network.keep_packets_dropped(matches) as has_dropped_packet:
                print(file=reader.stdin, flush=True)
                wait_until(has_dropped_packet)
                client.admin().set_retention("lab/runs", 3)
                wait_until(lambda: client.admin().describe_story("lab/runs").retained_from > timestamp)
                client.admin().set_retention("lab/runs", 3600)
                story.append("second", operation_id="launch-1")
            assert json.loads(reader.stdout.readline()) == [True, ["second"]]
