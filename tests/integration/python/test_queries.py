"""`last`, `latest`, `operation_ids` and `skip_lost` through each interface."""

import asyncio
from urllib.parse import urlencode

import pytest

import storylog
import storylog.aio
from support.http_client import HttpClient
from support.recovery import replay_archive, wait_until_archived, wait_until_chronicle_archived
from support.waiting import wait_until

FAST_TIERS = {"tiers.merge_after": "100ms", "tiers.archive_after": "100ms", "tiers.archive_grace": "300ms"}
ALL_IDS = [str(index) for index in range(12)]


def append_events(story, indexes):
    return [
        story.append({"step": index}, operation_id=str(index), run_id=f"run-{index % 3}", kind=f"kind-{index % 2}")
        for index in indexes
    ]


def list_ids(events):
    return [event["operation_id"] if isinstance(event, dict) else event.operation_id for event in events]


def list_parameters(options):
    """Returns the names and values of the HTTP parameters for Python's `options`."""
    parameters = []
    for name, value in options.items():
        parameters += [(name[:-1], item) for item in value] if isinstance(value, list) else [(name, str(value).lower())]
    return parameters


def list_arguments(options):
    return [f"--{name.replace('_', '-')}={value}".removesuffix("=true") for name, value in list_parameters(options)]


async def replay_with_asyncio(cluster, path, options):
    async with storylog.aio.connect(cluster.endpoint) as client:
        return await client.stories([path]).replay(**options)


SELECTIONS = [
    ({"last": 2}, ["10", "11"]),
    ({"last": 100}, ALL_IDS),
    ({"last": 2, "run_ids": ["run-0"]}, ["6", "9"]),
    ({"latest": True}, ALL_IDS[6:]),
    ({"latest": True, "kinds": ["kind-1"]}, ["7", "9", "11"]),
    ({"operation_ids": ["11", "absent", "2", "2"]}, ["2", "11"]),
    ({"operation_ids": ["11", "2"], "kinds": ["kind-0"]}, ["2"]),
]


def test_every_interface_and_tier_selects_the_same_events(start_cluster):
    cluster = start_cluster(settings=FAST_TIERS)
    with storylog.connect(cluster.endpoint) as client:
        story = client.story("lab/story")
        acknowledgements = append_events(story, range(12))
        for tier in [None, "archive"]:
            for options, expected_ids in SELECTIONS:
                result = story.replay(tier=tier, **options)
                assert (list_ids(result.events), result.complete) == (expected_ids, True)
                assert asyncio.run(replay_with_asyncio(cluster, "lab", options)).events == result.events
                assert list_ids(cluster.replay_events(story.path, *list_arguments(options))) == expected_ids
                url = "/v1/chronicles/lab/stories/story/events?" + urlencode(list_parameters(options))
                *events, verdict = HttpClient(cluster).send_request(url).records
                assert (list_ids(events), verdict["verdict"]) == (expected_ids, "complete")
            wait_until_archived(client, story.path, story.replay().events)
        start, end = acknowledgements[2].timestamp, acknowledgements[5].timestamp
        for options in [{"last": 9}, {"latest": True}, {"operation_ids": ALL_IDS}]:
            assert list_ids(story.replay(start, end, **options).events) == ["2", "3", "4"]
    end = acknowledgements[-1].timestamp + 1
    wait_until_chronicle_archived(cluster, "lab", end)
    for options, expected_ids in SELECTIONS:
        arguments = ["lab", f"--end={end}", *list_arguments(options)]
        *events, verdict = replay_archive(cluster.directory / "archive", *arguments).records
        assert (list_ids(events), verdict["verdict"]) == (expected_ids, "complete")


def test_a_chronicle_has_the_latest_events_of_each_story_and_the_last_of_all(client, chronicle_name):
    for name in ["a", "b"]:
        append_events(client.story(f"{chronicle_name}/{name}"), [0, 6])
    chronicle = client.chronicle(chronicle_name)
    assert list_ids(chronicle.replay(latest=True).events) == ["6", "6"]
    assert list_ids(chronicle.replay(last=3).events) == ["6", "0", "6"]
    assert list_ids(chronicle.replay(operation_ids="0").events) == ["0", "0"]
    assert chronicle.replay(operation_ids=[]).events == []


@pytest.mark.parametrize(
    "options",
    [
        {"last": 0},
        {"last": -1},
        {"last": True},
        {"last": 10**9},
        {"last": 1, "latest": True},
        {"latest": True, "operation_ids": ["a"]},
        {"operation_ids": [""]},
        {"operation_ids": [str(index) for index in range(10_001)]},
    ],
)
def test_refuses_an_invalid_selection(story, options):
    with pytest.raises(storylog.InvalidArgumentError, match=next(iter(options)).removesuffix("s")):
        story.replay(**options)


@pytest.fixture
def damaged_cluster(start_cluster):
    """A cluster in which lab/story has lost the second of its three events."""
    cluster = start_cluster(settings=FAST_TIERS)
    object_sets = []
    with storylog.connect(cluster.endpoint) as client:
        for index in range(3):
            [acknowledgement] = append_events(client.story("lab/story"), [index])
            wait_until_chronicle_archived(cluster, "lab", acknowledgement.timestamp + 1)
            object_sets.append(set(cluster.directory.glob("archive/packs/*/*/*.pack")))
    wait_until(lambda: not list(cluster.directory.glob("merger-*/segments/*")))
    cluster.stop_nodes()
    for path in object_sets[1] - object_sets[0]:
        path.unlink()
    cluster.start_nodes()
    return cluster


def test_skip_lost_returns_the_surviving_events_and_the_ranges_of_the_error(damaged_cluster):
    cluster = damaged_cluster
    with storylog.connect(cluster.endpoint) as client:
        story = client.story("lab/story")
        with pytest.raises(storylog.DataLossError) as raised:
            story.replay()
        result = story.replay(skip_lost=True)
        assert (list_ids(result.events), result.complete) == (["0", "2"], False)
        [lost_range] = result.lost_ranges
        assert raised.value.lost_ranges == [lost_range]
        assert result.events[0].timestamp < lost_range.start < lost_range.end <= result.events[1].timestamp
        assert asyncio.run(replay_with_asyncio(cluster, "lab", {"skip_lost": True})).lost_ranges == [lost_range]
        with story.follow(skip_lost=True) as stream:
            assert [next(stream), next(stream)] == result.events
            assert stream.lost_ranges == [lost_range]

    error = cluster.run_client_command("replay", "lab", expected_status=1).records[-1]
    assert [item["story"] for item in error["lost_ranges"]] == ["lab/story"]
    for *events, verdict in [
        cluster.run_client_command("replay", "lab", "--skip-lost", expected_status=3).records,
        HttpClient(cluster).send_request("/v1/chronicles/lab/events?skip_lost=true").records,
        replay_archive(cluster.directory / "archive", "lab", "--skip-lost").records,
    ]:
        assert (list_ids(events), verdict["verdict"]) == (["0", "2"], "incomplete")
        assert verdict["lost_ranges"] == error["lost_ranges"]


def test_a_backup_advances_past_a_lost_range(damaged_cluster, tmp_path):
    export = pytest.importorskip("storylog.export", reason="`make test-extras` provides pyarrow")
    with storylog.connect(damaged_cluster.endpoint) as client:
        with pytest.raises(storylog.DataLossError):
            export.write_backup(client, "lab", tmp_path, skip_lost=False)
        verdict = export.write_backup(client, "lab", tmp_path)
        assert (verdict.complete, len(verdict.lost_ranges)) == (False, 1)
        assert export.write_backup(client, "lab", tmp_path).complete
    assert export.pyarrow.parquet.read_table(tmp_path)["operation_id"].to_pylist() == ["0", "2"]
    source = export.ArchiveSource("lab", settings={"archive.directory": damaged_cluster.directory / "archive"})
    assert export.write_arrow(source, tmp_path / "events.arrow", skip_lost=True).lost_ranges == verdict.lost_ranges
