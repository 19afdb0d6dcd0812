"""The spools that releases have written are sent whole."""

import json
import tarfile

import pytest

import storylog
from support.recovery import SETTINGS, wait_until_archived
from support.waiting import wait_until
from upgrade.write_spools import PAYLOADS, SPOOL_DIRECTORY, STORY


@pytest.fixture(params=sorted(SPOOL_DIRECTORY.iterdir()), ids=lambda path: path.name)
def spool(request, tmp_path):
    with tarfile.open(request.param) as archive:
        for member in archive:
            (tmp_path / member.name).write_bytes(archive.extractfile(member).read())
    return tmp_path


def read_payloads(cluster):
    return [event["payload"].encode() for event in cluster.replay_events(STORY)]


def test_a_released_spool_is_sent_whole(cluster, spool):
    assert cluster.run_client_command("spool", "flush", "--directory", spool).record["stored_count"] == len(PAYLOADS)
    assert read_payloads(cluster) == PAYLOADS
    assert {path.suffix for path in spool.iterdir()} == {".done"}


def test_a_released_spool_with_damaged_story_paths_is_sent_whole(cluster, spool):
    for header in spool.glob("*.spool"):
        header.write_bytes(header.read_bytes()[:-1] + b"?")
    records = cluster.run_client_command("spool", "flush", "--directory", spool, expected_status=1).records
    assert [record["error"] for record in records[:-1]] == ["DATA_LOSS"] * 2
    assert read_payloads(cluster) == PAYLOADS


def test_an_emptied_header_of_a_released_spool_is_reported(cluster, spool):
    for header in spool.glob("*.spool"):
        header.write_bytes(b"")
    records = cluster.run_client_command("spool", "flush", "--directory", spool, expected_status=1).records
    assert [record["error"] for record in records[:-1]] == ["DATA_LOSS"] * 2


def test_a_released_spool_keeps_the_events_that_it_may_have_stored_before_their_expiry(start_cluster, spool):
    cluster = start_cluster(settings=SETTINGS | {"tiers.archive_grace": "1s"})
    files = {path: path.read_bytes() for path in spool.iterdir()}
    cluster.run_client_command("spool", "flush", "--directory", spool)
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        story = client.story(STORY)
        last_event = story.replay(wait=60).events[-1]
        wait_until_archived(client, STORY, [(last_event.timestamp, last_event.operation_id)])
        client.admin().set_retention(STORY, 1)

        def is_id_dropped():
            try:
                story.append(last_event.payload, operation_id=last_event.operation_id, timeout=60)
            except storylog.ExpiredError:
                return True

        wait_until(is_id_dropped)
    # Those releases leave the same files if they are killed before the first reply.
    for path, content in files.items():
        path.write_bytes(content)
    report = cluster.run_client_command("spool", "flush", "--directory", spool, expected_status=1).records[-1]
    assert (report["stored_count"], report["refused_count"]) == (0, len(PAYLOADS))
    (refusal_path,) = spool.glob("*.refused.jsonl")
    assert [json.loads(line)["event"]["payload"].encode() for line in refusal_path.open()] == PAYLOADS
