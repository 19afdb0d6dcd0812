#!/usr/bin/env python3
"""Measures the start of a cluster that has very many deleted stories, while no node's mirror has them.

It writes their keys directly into etcd: those of one real story under other names, or with --retired, the tables that
replace them. The exit status is 1 if the first append takes over 120 s, or with --retired, over 30 s or 200 MiB.
"""

import argparse
import base64
import contextlib
import json
import random
import re
import signal
import ssl
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from support.cluster import LocalCluster, run_cluster
from support.waiting import wait_until

KEY_PREFIX = b"/storylog/"
LIVE_STORY = "project/live"
TEMPLATE_NAME = b"campaign-0000000"
TABLE_KEY_COUNT = 4096
TIMEOUT_SECONDS = 600
Entries = dict[bytes, bytes]


class EtcdClient:
    def __init__(self, cluster: LocalCluster) -> None:
        certificates = cluster.directory / "certificates"
        self.context = ssl.create_default_context(cafile=certificates / "ca.crt")
        self.context.load_cert_chain(certificates / "node.crt", certificates / "node.key")
        self.url = f"https://{cluster.get_node('etcd-0')['address']}/v3/kv/"

    def send_request(self, operation: str, request: dict[str, Any]) -> Any:
        body = json.dumps(request, default=lambda data: base64.b64encode(data).decode()).encode()
        with urllib.request.urlopen(self.url + operation, body, context=self.context) as response:
            return json.load(response)

    def list_entries(self) -> Entries:
        reply = self.send_request("range", {"key": KEY_PREFIX, "range_end": KEY_PREFIX[:-1] + b"0"})
        return {base64.b64decode(entry["key"]): base64.b64decode(entry.get("value", "")) for entry in reply["kvs"]}

    def put_batches(self, batches: Iterable[Entries]) -> None:
        """Also compacts the history, so that no mirror can continue from its revision."""

        def put_batch(entries: Entries) -> int:
            operations = [{"request_put": {"key": key, "value": value}} for key, value in entries.items()]
            return int(self.send_request("txn", {"success": operations})["header"]["revision"])

        with ThreadPoolExecutor(4) as executor:
            revision = max(executor.map(put_batch, batches))
        self.send_request("compaction", {"revision": revision})


def encode_varint(value: int) -> bytes:
    shifts = range(0, max(value.bit_length(), 1), 7)
    return bytes(value >> shift & 127 | (128 if shift != shifts[-1] else 0) for shift in shifts)


def encode_field(number: int, value: int | bytes) -> bytes:
    if isinstance(value, int):
        return encode_varint(number << 3) + encode_varint(value)
    return encode_varint(number << 3 | 2) + encode_varint(len(value)) + value


def make_story_keys(entries: Entries, story_count: int) -> Iterator[Entries]:
    template_id = next(
        key[-16:] for key, value in entries.items() if b"/story_paths/" in key and TEMPLATE_NAME in value
    )
    template = {key: value for key, value in entries.items() if template_id in key or TEMPLATE_NAME in key}
    encoded_id = encode_varint(int(template_id, 16))
    batch: Entries = {}
    for index in range(1, story_count + 1):
        # The size of the encoded id must not change.
        story_id, name = int(template_id, 16) ^ random.getrandbits(48), b"campaign-%07d" % index
        for key, value in template.items():
            new_key = key.replace(template_id, b"%016x" % story_id).replace(TEMPLATE_NAME, name)
            batch[new_key] = value.replace(encoded_id, encode_varint(story_id)).replace(TEMPLATE_NAME, name)
        if len(batch) > 120 or index == story_count:
            yield batch
            batch = {}


def make_retired_tables(story_count: int) -> Iterator[Entries]:
    for table_index in range(TABLE_KEY_COUNT):
        entry_count = len(range(table_index, story_count, TABLE_KEY_COUNT))
        numbers = [random.getrandbits(52) << 12 | table_index for _ in range(2 * entry_count)]
        ids = b"".join(encode_field(1, number) for number in sorted(numbers[:entry_count]))
        paths = b""
        for high, low in sorted((random.getrandbits(64), number) for number in numbers[entry_count:]):
            deleted_at = time.time_ns() - random.getrandbits(55)
            path_hash = encode_field(1, high) + encode_field(2, low)
            paths += encode_field(1, encode_field(1, path_hash) + encode_field(2, 2 * deleted_at) + encode_field(3, 2))
        yield {
            KEY_PREFIX + b"deleted_ids/%03x" % table_index: b"\1" + ids,
            KEY_PREFIX + b"deleted_paths/%03x" % table_index: b"\1" + paths,
        }


def read_peak_mib(pid: int) -> int:
    return int(re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) >> 10


def read_cpu_seconds(pid: int) -> float:
    return sum(map(int, Path(f"/proc/{pid}/stat").read_text().split()[13:15])) / 100


def create_template(cluster: LocalCluster) -> None:
    """Returns once the catalog has the deletion of the template story."""
    path = f"project/{TEMPLATE_NAME.decode()}"
    (ack,) = cluster.append_events(path, [{"payload": "x"}])
    cluster.append_events(LIVE_STORY, [{"payload": "x"}])
    cluster.wait_for_watermark_above(path, "merged_through", ack["timestamp"])
    cluster.run_client_command("story", "delete", path)
    time.sleep(5)


def kill_servers(cluster: LocalCluster) -> dict[str, list[str]]:
    """Returns their commands by name. etcd keeps running."""
    commands = {}
    for node in cluster.list_nodes():
        if node["role"] != "etcd":
            commands[node["name"]] = Path(f"/proc/{node['pid']}/cmdline").read_text().split("\0")[:-1]
            cluster.kill_node(node["name"])
    return commands


def measure_start(cluster: LocalCluster, commands: dict[str, list[str]]) -> dict[str, float]:
    def wait_for_success(*command: str) -> float:
        wait_until(lambda: cluster.run_client_command(*command, expected_status=None).exit_status == 0, TIMEOUT_SECONDS)
        return time.monotonic() - start_time

    pids = {"etcd": cluster.get_node("etcd-0")["pid"]}
    start_time, start_cpu_seconds = time.monotonic(), read_cpu_seconds(pids["etcd"])
    with contextlib.ExitStack() as stack:
        for name, command in commands.items():
            log = stack.enter_context((cluster.directory / "logs" / f"{name}.log").open("a"))
            process = stack.enter_context(subprocess.Popen([*command, "--set=tiers.collect_interval=1m"], stderr=log))
            stack.callback(process.kill)
            pids[name] = process.pid
        figures = {"append_seconds": wait_for_success("append", LIVE_STORY, "x", "--timeout=2s")}
        figures["etcd_cpu_seconds"] = read_cpu_seconds(pids["etcd"]) - start_cpu_seconds
        figures["healthy_seconds"] = wait_for_success("status", "--wait=2s")
        for name, pid in pids.items():
            figure = f"{name.partition('-')[0]}_peak_mib"
            figures[figure] = max(figures.get(figure, 0), read_peak_mib(pid))
    return figures


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--stories", type=int, default=1_000_000, help="default: 1000000")
    parser.add_argument("--retired", action="store_true", help="the stories were deleted more than a day ago")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    settings = {"tiers.merge_after": "200ms", "tiers.collect_interval": "1s"}
    with (
        tempfile.TemporaryDirectory(prefix="storylog-stories-") as directory,
        run_cluster(Path(directory), settings, keepers=3, mergers=3, coordinators=3) as cluster,
    ):
        create_template(cluster)
        commands = kill_servers(cluster)
        etcd = EtcdClient(cluster)
        etcd.put_batches(
            make_retired_tables(arguments.stories)
            if arguments.retired
            else make_story_keys(etcd.list_entries(), arguments.stories)
        )
        figures = measure_start(cluster, commands)
    print(json.dumps({key: round(value, 1) for key, value in figures.items()}))
    if arguments.retired:
        return int(figures["append_seconds"] > 30 or figures["coordinator_peak_mib"] > 200)
    return int(figures["append_seconds"] > 120)


if __name__ == "__main__":
    sys.exit(main())
