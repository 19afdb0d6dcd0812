"""Writers contend for a few ids of a story whose events expire, which the recorder's checker cannot model."""

import collections
import contextlib
import itertools
import random
import secrets
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import storylog
from fault.fault_cluster import run_fault_cluster
from support.waiting import wait_until

STORY = "fault/expiring"
RETENTION_SECONDS = 3
ID_COUNT = 500
CLIENT_COUNT = 4


def append_contended_ids(endpoint, stop, replies):
    """Adds (operation id, timestamp, whether the call's own payload is stored) to `replies`."""
    with storylog.connect(endpoint) as client:
        while not stop.wait(0.01):
            with contextlib.suppress(storylog.StorylogError), client.story(STORY).writer(timeout=5) as writer:
                futures = {}
                for operation_id in map(str, random.sample(range(ID_COUNT), 4)):
                    futures[operation_id] = writer.append(secrets.token_hex(), operation_id=operation_id)
            for operation_id, future in futures.items():
                try:
                    replies.append((operation_id, future.result().timestamp, True))
                except storylog.OperationIdConflictError as error:
                    replies.append((operation_id, error.timestamp, False))
                except (storylog.OutcomeUnknownError, storylog.UnavailableError, storylog.OverloadedError):
                    pass


def test_id_is_stored_again_only_after_its_event_has_expired(tmp_path):
    replies, stop = [], threading.Event()
    with run_fault_cluster(tmp_path, keepers=4) as cluster, ThreadPoolExecutor(CLIENT_COUNT) as executor:
        cluster.run_client_command("story", "create", STORY, f"--retention={RETENTION_SECONDS}s")
        clients = [executor.submit(append_contended_ids, cluster.endpoint, stop, replies) for _ in range(CLIENT_COUNT)]
        faults = [cluster.keep_killed, cluster.keep_paused, cluster.keep_powered_off]
        try:
            for keep_fault, shard_count in itertools.product(faults, [4, 1, 7]):
                cluster.start_change("story", "reshard", STORY, f"--shards={shard_count}")
                with keep_fault(cluster.wait_for_leader(STORY), f"merger-{shard_count % 2}"):
                    time.sleep(RETENTION_SECONDS / 2)
                cluster.wait_until_healthy()
            wait_until(lambda: sum(is_stored for *_, is_stored in replies) > 3 * ID_COUNT, 120)
        finally:
            stop.set()
        for client in clients:
            client.result()
    acknowledgement_counts = collections.Counter(reply for reply in replies if reply[2])
    assert max(acknowledgement_counts.values()) == 1
    events = sorted({reply[:2] for reply in replies})
    for (operation_id, timestamp), (next_id, next_timestamp) in itertools.pairwise(events):
        assert operation_id != next_id or next_timestamp - timestamp >= RETENTION_SECONDS * 10**9
    print(f"{len(replies)} replies name {len(events)} events")
