"""A merger's memory does not grow with the events of one timestamp. See docs/internals/tiers.md."""

import random
import re
from pathlib import Path

import pytest

import storylog
from support.recovery import SETTINGS
from support.waiting import wait_until

EVENT_COUNT = 200
PAYLOAD_BYTES = 1_000_000


def read_peak_bytes(node):
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{node['pid']}/status").read_text())[1]) * 1024


@pytest.mark.parametrize("uses_s3", [False, True], ids=["directory", "s3"])
def test_mergers_archive_one_timestamp_without_holding_its_events(request, start_cluster, uses_s3):
    settings = SETTINGS | (request.getfixturevalue("minio").get_settings() if uses_s3 else {})
    cluster = start_cluster(mergers=2, settings=settings)
    generator = random.Random(1)
    payloads = [generator.randbytes(PAYLOAD_BYTES) for _ in range(EVENT_COUNT)]
    with storylog.connect(cluster.endpoint, timeout=120) as client:
        admin = client.admin(timeout=120)
        admin.create_story("lab/tied", acceptance_window=10)
        story = client.story("lab/tied")
        timestamp = story.append("first").timestamp + 5 * 10**9
        try:
            with story.writer(timeout=120) as writer:
                for index, payload in enumerate(payloads):
                    writer.append(payload, operation_id=f"id-{index:03}", timestamp=timestamp)
        except storylog.OutsideAcceptanceWindowError:
            pytest.skip("this machine did not store the events within their acceptance window")
        wait_until(lambda: (admin.describe_story("lab/tied").archived_through or 0) > timestamp, 120)
        peak_bytes = max(map(read_peak_bytes, cluster.list_nodes("merger")))
        assert [event.payload for event in story.replay(timestamp, timestamp + 1, tier="archive").events] == payloads
    assert peak_bytes < EVENT_COUNT * PAYLOAD_BYTES
