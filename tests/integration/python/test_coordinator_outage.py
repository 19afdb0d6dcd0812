"""Connected clients while all coordinators are down."""

import pytest

import storylog


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-successor-route-needs-coordinator.md")
def test_a_connected_client_appends_to_a_story_that_was_split_before_the_outage(cluster):
    with storylog.connect(cluster.endpoint) as client:
        story = client.story("lab/run")
        story.append("first")
        with storylog.connect(cluster.endpoint) as other_client:
            other_client.admin().reshard_story(story.path, 4)
        for node in cluster.list_nodes("coordinator"):
            cluster.kill_node(node["name"])
        try:
            # Each writer's random id selects its shard.
            for index in range(128):
                with story.writer(timeout=5) as writer:
                    writer.append(index)
        except storylog.StorylogError as error:
            raise AssertionError(f"append {index} failed without a coordinator: {error}") from error
