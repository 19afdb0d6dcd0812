"""After a restore, no client answers from state that the restore has undone."""

import itertools

import pytest

import storylog
from support.recovery import SETTINGS, append_events, copy_objects, restore_archive, wait_until_chronicle_archived


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(settings=SETTINGS | {"tiers.archive_grace": "2s"})


@pytest.fixture
def client(cluster):
    with storylog.connect(cluster.endpoint, timeout=60) as client:
        yield client


@pytest.fixture
def backup(cluster, client, tmp_path):
    """Has the stories c/a and c/b."""
    append_events(client, "c/a", 1)
    wait_until_chronicle_archived(cluster, "c", append_events(client, "c/b", 1)[0][0] + 1)
    for name in ("metadata", "empty-tails", "."):
        while copy_objects(cluster.directory / "archive" / name, tmp_path / "backup" / name) and name != ".":
            pass
    return tmp_path / "backup"


def test_chronicle_reads_include_a_story_whose_deletion_was_undone(cluster, client, backup):
    chronicle = client.chronicle("c")
    start = client.story("c/a").append("before").timestamp
    with chronicle.follow(start=start, skip_lost=True, timeout=300) as stream:
        assert next(stream).payload == b"before"
        client.admin().delete_story("c/a")
        start = client.story("c/b").append("lost").timestamp
        assert next(stream).payload == b"lost"
        assert chronicle.replay(start=start, wait=60).complete
        restore_archive(cluster, backup)

        with storylog.connect(cluster.endpoint, timeout=60) as writer:
            # The stories' lost ranges end at different times, and each stamp exceeds the earlier ones.
            first_timestamp = writer.story("c/b").append("restored").timestamp
            acks = [writer.story(path).append("restored") for path in ("c/a", "c/b", "c/b")]
        expected_timestamps = [ack.timestamp for ack in acks]
        result = chronicle.replay(start=acks[0].timestamp, end=acks[-1].timestamp + 1, wait=60)
        assert result.complete
        assert [event.timestamp for event in result.events] == expected_timestamps
        assert [event.timestamp for event in itertools.islice(stream, 3)] == [first_timestamp, *expected_timestamps[:2]]


def test_owner_of_a_lost_claim_does_not_evict_the_new_owner(cluster, client, backup):
    lost_claim = client.story("c/a").claim("launch", "first", lease=600)
    assert lost_claim.won
    restore_archive(cluster, backup)

    with storylog.connect(cluster.endpoint, timeout=60) as new_client:
        new_client.admin().accept_story_loss("*")
        claim = new_client.story("c/a").claim("launch", "second", lease=600)
        assert claim.won
        with pytest.raises(storylog.LeaseLostError):
            lost_claim.renew()
        claim.renew()


def test_claim_of_a_lost_story_is_incomplete(cluster, client, backup):
    assert client.story("c/lost").claim("launch", "first").won
    restore_archive(cluster, backup)

    with storylog.connect(cluster.endpoint, timeout=60) as new_client:
        story = new_client.story("c/lost")
        # The story is missing at first, and the append creates it again.
        for _ in range(2):
            assert not story.list_claims("launch")[0].complete
            with pytest.raises(storylog.DataLossError):
                story.finish_claim("launch", owner="first", generation=1, result="done")
            story.append("payload")

        new_client.admin().accept_story_loss("*")
        story = new_client.story("c/new")
        for _ in range(2):
            assert story.list_claims("launch")[0].complete
            story.append("payload")
