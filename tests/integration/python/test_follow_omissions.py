"""A follow lists the stories that it skips."""

import itertools
import json

import storylog
from support.streaming import stream_command


def test_follow_lists_a_deleted_story_before_any_later_event(shared_cluster, client, chronicle_name):
    deleted_path = f"{chronicle_name}/deleted"
    client.story(deleted_path).append("omitted")
    story = client.story(f"{chronicle_name}/kept")
    for _ in range(3):
        story.append("kept")
    events = story.replay(wait=60).events
    client.admin().delete_story(deleted_path)
    chronicle = client.chronicle(chronicle_name)

    with chronicle.follow(0, skip_expired=True, progress=True) as stream:
        marks = list(itertools.takewhile(lambda item: isinstance(item, storylog.ProgressMark), stream))
    assert [path for mark in marks for path in mark.skipped_stories] == [deleted_path]
    assert stream.skipped_stories == {deleted_path}
    assert marks[-1].complete_through <= events[0].timestamp
    with chronicle.follow(cursor=marks[-1].cursor, skip_expired=True) as stream:
        assert list(itertools.islice(stream, len(events))) == events

    with stream_command(shared_cluster, "follow", chronicle_name, "--start=0", "--skip-expired") as process:
        marks = list(itertools.takewhile(lambda record: "cursor" in record, map(json.loads, process.stdout)))
    assert [path for mark in marks for path in mark.get("skipped_stories", [])] == [deleted_path]
