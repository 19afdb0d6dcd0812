"""Connected clients while all coordinators are down."""

import pytest

import storylog


@pytest.fixture
def split_story(cluster):
    """Yields a story that was split after its client's last request. All coordinators are down."""
    with storylog.connect(cluster.endpoint) as client:
        story = client.story("lab/run")
        story.append(-1)
        assert story.replay().complete
        with storylog.connect(cluster.endpoint) as other_client:
            other_client.admin().reshard_story(story.path, 4)
        for node in cluster.list_nodes("coordinator"):
            cluster.kill_node(node["name"])
        yield story


def test_a_connected_client_appends_to_a_story_that_was_split_before_the_outage(split_story):
    # Each writer's random id selects its shard.
    for index in range(128):
        with split_story.writer(timeout=5) as writer:
            writer.append(index)
    assert [event.json() for event in split_story.replay().events] == [-1, *range(128)]


def test_a_connected_client_reads_a_story_that_was_split_before_the_outage(split_story):
    replay = split_story.replay(wait=30)
    assert replay.complete
    assert [event.json() for event in replay.events] == [-1]


def test_a_connected_client_claims_in_a_story_that_was_split_before_the_outage(split_story):
    for index in range(16):
        assert split_story.claim(f"task-{index}", owner="first").won
        assert not split_story.claim(f"task-{index}", owner="second").won
