"""Caller-chosen ids on a story whose writers store them in different shards."""

import random
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest

import storylog
from support.waiting import wait_until

STORY = "ids/split"
WRITER_COUNT = 8


def write_until_stopped(endpoint, writer_index, shared_ids, round_counts, stop):
    """Appends new UUIDs, and all writers' ids of all ages again. Returns the results and its ordered ids."""
    generator = random.Random(writer_index)
    results, ordered_ids = [], []
    with storylog.connect(endpoint) as client, client.story(STORY).writer() as writer:
        while not stop.is_set():
            shared_ids.append(str(uuid.uuid4()))
            run_ids = dict.fromkeys([*shared_ids[-3:], generator.choice(shared_ids)], "shared")
            for _ in range(10):
                ordered_ids.append(str(uuid.uuid4()))
                run_ids[ordered_ids[-1]] = f"run-{writer_index}"
            futures = {key: writer.append(key, operation_id=key, run_id=run_id) for key, run_id in run_ids.items()}
            results += [(operation_id, future.result()) for operation_id, future in futures.items()]
            round_counts[writer_index] += 1
    return results, ordered_ids


def test_uuids_are_stored_once_and_in_order_through_splits_joins_and_failovers(start_cluster):
    cluster = start_cluster(keepers=4, settings={"tiers.merge_after": "200ms"})
    shared_ids, round_counts, stop = [], [0] * WRITER_COUNT, threading.Event()

    def wait_for_progress():
        expected_counts = [count + 20 for count in round_counts]
        wait_until(lambda: all(map(int.__ge__, round_counts, expected_counts)))

    with storylog.connect(cluster.endpoint) as client, ThreadPoolExecutor(WRITER_COUNT) as executor:
        admin = client.admin(timeout=120)
        admin.create_story(STORY)
        writers = [
            executor.submit(write_until_stopped, cluster.endpoint, index, shared_ids, round_counts, stop)
            for index in range(WRITER_COUNT)
        ]
        try:
            # The first shard is the id owner.
            for shard_count, killed_shard_index in [(4, 0), (7, -1), (2, None), (1, None), (5, 0)]:
                wait_for_progress()
                admin.reshard_story(STORY, shard_count)
                wait_for_progress()
                if killed_shard_index is not None:
                    leader = admin.describe_story(STORY).shards[killed_shard_index].leader
                    cluster.kill_node(leader)
                    wait_for_progress()
                    cluster.restart_node(leader)
                    wait_until(lambda: cluster.run_client_command("status", expected_status=None).exit_status == 0)
        finally:
            stop.set()
            outcomes = [writer.result() for writer in writers]
        story = client.story(STORY)
        events = story.replay().events

        results = [result for writer_results, _ in outcomes for result in writer_results]
        assert sorted((event.operation_id, event.timestamp) for event in events) == sorted(
            {(operation_id, result.timestamp) for operation_id, result in results}
        )
        assert len({event.operation_id for event in events}) == len(events) < len(results)
        for index, (_, ordered_ids) in enumerate(outcomes):
            assert [event.operation_id for event in events if event.run_id == f"run-{index}"] == ordered_ids
        for event in events[:: len(events) // 20]:
            with pytest.raises(storylog.OperationIdConflictError):
                story.append("other content", operation_id=event.operation_id)


def test_new_leader_of_the_id_owner_needs_no_merger_for_new_ids(start_cluster):
    cluster = start_cluster(settings={"tiers.merge_after": "100ms"})
    cluster.run_client_command("story", "create", STORY)
    cluster.run_client_command("story", "reshard", STORY, "--shards=16")

    def append_new_ids():
        events = [{"payload": "", "operation_id": str(uuid.uuid4())} for _ in range(10)]
        results = cluster.append_events(STORY, events)
        assert [result["duplicate"] for result in results] == [False] * len(events)
        return results[-1]["timestamp"]

    # Each command has another writer, so nearly all of them register their ids.
    timestamps = [append_new_ids() for _ in range(8)]
    first_event_on_keepers = ("replay", STORY, "--tier", "keeper", "--start", timestamps[0])
    wait_until(lambda: cluster.run_client_command(*first_event_on_keepers, expected_status=None).exit_status == 1)
    for _ in range(3):
        cluster.wait_for_watermark_above(STORY, "merged_through", append_new_ids())
    leader = cluster.run_client_command("story", "describe", STORY).record["shards"][0]["leader"]
    for name in [*(merger["name"] for merger in cluster.list_nodes("merger")), leader]:
        cluster.kill_node(name)
    append_new_ids()


def test_one_of_many_clients_wins_each_claim_on_a_split_story(shared_cluster):
    path = "split-claims/story"
    with storylog.connect(shared_cluster.endpoint) as client:
        client.admin().create_story(path)
        client.admin().reshard_story(path, 6)
    barrier = threading.Barrier(WRITER_COUNT, timeout=60)

    def claim_tasks(owner):
        with storylog.connect(shared_cluster.endpoint) as client:
            barrier.wait()
            return [client.story(path).claim(f"task-{index}-lock", owner) for index in range(30)]

    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        for claims in zip(*executor.map(claim_tasks, map(str, range(WRITER_COUNT))), strict=True):
            (winner,) = [str(index) for index, claim in enumerate(claims) if claim.won]
            assert {(claim.owner, claim.timestamp) for claim in claims} == {(winner, claims[0].timestamp)}
