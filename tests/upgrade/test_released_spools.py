"""The spools that releases have written are sent whole."""

import tarfile

import pytest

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
