"""`summarize` and `fields` through each interface."""

import asyncio
import json
import math
import os
from urllib.parse import urlencode

import pytest

import storylog
import storylog.aio
from support.http_client import HttpClient
from support.recovery import replay_archive, wait_until_archived, wait_until_chronicle_archived

FAST_TIERS = {"tiers.merge_after": "100ms", "tiers.archive_after": "100ms", "tiers.archive_grace": "300ms"}
SCORES = {"a": [0.1] * 10, 'b "é"': [1e100, 3, -1e100], "c": []}
OPTIONS = {"fields": ["score", "eval.loss"], "group_by": ["run_id"], "order_by": "-score.max", "limit": 3}
PARAMETERS = [
    ("field", "score"),
    ("field", "eval.loss"),
    ("group_by", "run_id"),
    ("order_by", "-score.max"),
    ("limit", "3"),
]
NO_VALUES = storylog.FieldSummary(0, None, None, None, None, 0)


def append_runs(story):
    with story.writer() as writer:
        for run_id, scores in SCORES.items():
            for score in scores:
                writer.append({"score": score, "text": "x"}, run_id=run_id)
            for payload in [b"\xff", "[1]", '{"score": "1", "eval": {"loss": 2}}', '{"score": NaN, "eval.loss": -1}']:
                writer.append(payload, run_id=run_id)
        writer.append("without a run")


def encode_row(row):
    return {
        "run_id": row.run_id,
        "count": row.count,
        "first_timestamp": storylog.format_timestamp(row.first_timestamp),
        "last_timestamp": storylog.format_timestamp(row.last_timestamp),
        "fields": {path: values._asdict() for path, values in row.fields.items()},
    }


async def summarize_with_asyncio(cluster, path, **options):
    async with storylog.aio.connect(cluster.endpoint) as client:
        return await client.stories([path]).summarize(**options)


def test_run_that_has_diverged_has_no_last_value_in_any_tier(start_cluster):
    losses = {"diverged": [0.1, math.nan], "infinite": [0.1, -math.inf], "recovered": [math.nan, 0.7], "steady": [0.5]}
    cluster = start_cluster(settings=FAST_TIERS)
    with storylog.connect(cluster.endpoint) as client:
        story = client.story("lab/story")
        for step in range(2):
            with story.writer() as writer:
                for run_id, values in losses.items():
                    for loss in values[step : step + 1]:  # The packs are large enough to have statistics.
                        writer.append({"loss": loss, "text": os.urandom(100_000).hex()}, run_id=run_id)
        end = story.replay(last=1).end
        for tier in [None, "archive"]:
            if tier:
                cluster.wait_for_watermark_above(story.path, "archived_through", storylog.format_timestamp(end))
            rows = story.summarize(["loss"], group_by=["run_id"], order_by="loss.last", end=end, tier=tier).rows
            expected_values = [("steady", 0.5), ("recovered", 0.7), ("diverged", None), ("infinite", None)]
            assert [(row.run_id, row.fields["loss"].last) for row in rows] == expected_values
            assert [row.fields["loss"].count for row in rows] == [1] * 4


def test_every_interface_and_tier_gives_the_same_rows(start_cluster):
    cluster = start_cluster(settings=FAST_TIERS)
    with storylog.connect(cluster.endpoint) as client:
        story = client.story("lab/story")
        append_runs(story)
        for tier in [None, "archive"]:
            result = story.summarize(tier=tier, **OPTIONS)
            assert (result.complete, result.complete_through, result.row_count) == (True, result.end, 4)
            assert [(row.run_id, row.count) for row in result.rows] == [('b "é"', 7), ("a", 14), (None, 1)]
            for row in result.rows[:2]:
                scores = SCORES[row.run_id]
                expected = (len(scores), scores[0], None, min(scores), max(scores), math.fsum(scores))
                assert row.fields == {"score": expected, "eval.loss": (2, 2, -1, -1, 2, 1)}
            assert result.rows[2].fields == {"score": NO_VALUES, "eval.loss": NO_VALUES}
            assert asyncio.run(summarize_with_asyncio(cluster, "lab", **OPTIONS)).rows == result.rows
            arguments = [f"--{name.replace('_', '-')}={value}" for name, value in PARAMETERS]
            for *rows, verdict in [
                cluster.run_client_command("summarize", story.path, *arguments).records,
                HttpClient(cluster).send_request("/v1/chronicles/lab/summary?" + urlencode(PARAMETERS)).records,
            ]:
                assert rows == [encode_row(row) for row in result.rows]
                assert (verdict["verdict"], verdict["row_count"]) == ("complete", 4)
            wait_until_archived(client, story.path, story.replay().events)


def test_every_interface_reduces_payloads_to_fields(start_cluster):
    cluster = start_cluster(settings=FAST_TIERS)
    expected = ['{"step":12345678901234567890,"eval":{"loss":0.50}}', "{}"]
    with storylog.connect(cluster.endpoint) as client:
        story = client.story("lab/story")
        story.append('{"step": 12345678901234567890, "text": "x", "eval": {"loss": 0.50, "f1": 1}}', run_id="a")
        end = story.append(b"\xff").timestamp + 1
        events = story.replay(fields=iter(["eval.loss", "step"])).events
        assert [event.payload.decode() for event in events] == expected
        assert [event._replace(payload=b"") for event in story.replay().events] == [
            event._replace(payload=b"") for event in events
        ]
        with story.follow(fields="step") as stream:
            assert next(stream).json() == {"step": 12345678901234567890}
    wait_until_chronicle_archived(cluster, "lab", end)
    arguments = ["lab", "--field=step", "--field=eval.loss", f"--end={end}"]
    for *events, _ in [
        cluster.run_client_command("replay", *arguments).records,
        replay_archive(cluster.directory / "archive", *arguments).records,
        HttpClient(cluster).send_request("/v1/chronicles/lab/events?field=step&field=eval.loss").records,
    ]:
        assert [event["payload"] for event in events] == expected


def test_finds_silent_runs_and_groups_by_story_kind_and_time(client, chronicle_name):
    stories = [client.story(f"{chronicle_name}/{name}") for name in "ab"]
    first = stories[0].append("", run_id="silent", kind="step")
    stories[0].append("", run_id="alive", kind="step")
    last = stories[1].append("", run_id="alive")
    chronicle = client.chronicle(chronicle_name)
    for silent_since, expected in [(last.timestamp, ["silent"]), ("now", ["alive", "silent"]), ("now-1h", [])]:
        result = chronicle.summarize(group_by="run_id", silent_since=silent_since)
        assert ([row.run_id for row in result.rows], result.complete) == (expected, True)
    rows = chronicle.summarize(group_by=["kind", "story"]).rows
    assert [(row.story, row.kind, row.count) for row in rows] == [
        (stories[0].path, "step", 2),
        (stories[1].path, None, 1),
    ]
    [row] = chronicle.summarize(bucket="1s", run_ids="silent").rows
    assert (row.bucket_start, row.last_timestamp) == (first.timestamp // 10**9 * 10**9, first.timestamp)


def test_an_open_range_is_incomplete_and_counts_only_final_events(client, shared_cluster, chronicle_name):
    path = f"{chronicle_name}/slow"
    client.admin().create_story(path, acceptance_window="1h")
    client.story(path).append({"score": 1})
    result = client.story(path).summarize("score")
    assert (result.complete, result.rows, result.closes_at is None) == (False, [], False)
    [verdict] = shared_cluster.run_client_command("summarize", path, expected_status=3).records
    assert verdict["verdict"] == "incomplete"


def test_http_streams_many_rows(story, shared_cluster, chronicle_name):
    with story.writer() as writer:
        for index in range(5000):
            writer.append(json.dumps({"step": index}), run_id=f"run-{index:04}")
    url = f"/v1/chronicles/{chronicle_name}/stories/story/summary?group_by=run_id&field=step"
    *rows, verdict = HttpClient(shared_cluster).send_request(url).records
    assert ([row["fields"]["step"]["sum"] for row in rows], verdict["row_count"]) == (list(range(5000)), 5000)


@pytest.mark.parametrize(
    ("name", "value"),
    [("fields", ""), ("group_by", "run"), ("bucket", "0s"), ("order_by", "x.max"), ("limit", 0), ("silent_since", 1)],
)
def test_refuses_an_invalid_option(story, shared_cluster, chronicle_name, name, value):
    with pytest.raises(storylog.InvalidArgumentError, match=name):
        story.summarize(**{name: value})
    query = urlencode({name.replace("fields", "field"): value})
    response = HttpClient(shared_cluster).send_request(
        f"/v1/chronicles/{chronicle_name}/summary?{query}", expected_status=400
    )
    assert name in response.record["message"]


def test_a_missing_story_is_not_found(story):
    with pytest.raises(storylog.NotFoundError):
        story.summarize()
