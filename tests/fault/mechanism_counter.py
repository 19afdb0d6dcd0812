"""Counts the uses of mechanisms that a history cannot show, as evidence that a campaign has exercised them."""

import collections
import contextlib
import re

from fault.file_damage import list_wal_files

COUNTER_PATTERNS = {
    "ticked_requests": r"^storylog_keeper_tick_offset_seconds_count\S* (.*)",
    **{
        f"requests.{method}": rf'^storylog_rpc_requests_total{{.*method="{method}".*}} (.*)'
        for method in ["RegisterIds", "ResolveIds", "FindIds", "ReadIds"]
    },
}
# zstd's magic number, and a frame header descriptor with a dictionary id.
DICTIONARY_FRAME_PATTERN = re.compile(b"\\(\xb5/\xfd[%s]" % re.escape(bytes(byte for byte in range(256) if byte & 3)))


def count_dictionary_frames(wal_path):
    return len(DICTIONARY_FRAME_PATTERN.findall(wal_path.read_bytes()))


class MechanismCounter:
    """It misses what a process counted between the last sample and its exit, and WAL files that lived between two."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.counts_by_source = collections.defaultdict(dict)

    def sample_nodes(self):
        for node in self.cluster.list_nodes("keeper") + self.cluster.list_nodes("merger"):
            with contextlib.suppress(OSError):  # The node may be restarting, or deleting the file.
                metrics = self.cluster.create_http_client(node["name"]).send_request("/metrics").body.decode()
                for name, pattern in COUNTER_PATTERNS.items():
                    self.counts_by_source[name][node["pid"]] = sum(map(float, re.findall(pattern, metrics, re.M)))
                for path in list_wal_files(self.cluster.get_data_directory(node["name"]))[-4:]:
                    self.counts_by_source["dictionary_frame_copies"][path] = count_dictionary_frames(path)

    def get_counts(self):
        return {name: int(sum(counts.values())) for name, counts in self.counts_by_source.items()}
