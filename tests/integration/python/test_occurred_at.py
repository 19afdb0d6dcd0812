"""The time at which an event happened, through each interface and tier."""

import asyncio
import json
import time
import urllib.request

import pytest

import storylog

SUPPLIED_NS = 1_500_000_000_123_456_789
SUPPLIED_TEXT = "2017-07-14T02:40:00.123456789Z"


def get_time_floor():
    return time.time_ns() // 1000 * 1000


def list_times(story, **options):
    return [event.occurred_at for event in story.replay(**options).events]


def test_default_is_the_time_of_the_call(shared_cluster, story):
    async def append_asynchronously():
        async with storylog.aio.connect(shared_cluster.endpoint) as client:
            await client.story(story.path).append("asyncio")

    bounds = [get_time_floor()]
    for append in (
        lambda: story.append("blocking"),
        lambda: story.writer().append("buffered").result(),
        lambda: asyncio.run(append_asynchronously()),
        lambda: shared_cluster.append_events(story.path, [{"payload": "command"}]),
    ):
        append()
        bounds.append(get_time_floor())
    times = list_times(story)
    assert len(times) == 4
    assert all(bounds[index] <= value <= bounds[index + 1] for index, value in enumerate(times))


def test_affects_no_order_or_duplicate_check(story):
    original = story.append("first", operation_id="id", occurred_at=2 * SUPPLIED_NS)
    story.append("second", occurred_at=SUPPLIED_TEXT)
    for occurred_at in (None, SUPPLIED_NS):
        retry = story.append("first", operation_id="id", occurred_at=occurred_at)
        assert (retry.duplicate, retry.timestamp) == (True, original.timestamp)
    assert list_times(story) == [2 * SUPPLIED_NS, SUPPLIED_NS]
    assert list_times(story, last=1) == list_times(story, latest=True) == [SUPPLIED_NS]


@pytest.mark.parametrize(("value", "message"), [(1_500_000_000, "looks like Unix seconds"), (1.5, "not integer")])
def test_invalid_time_is_refused(story, value, message):
    with pytest.raises(storylog.InvalidArgumentError, match=f"occurred_at=.*{message}"):
        story.append("payload", occurred_at=value)


def test_command_line_and_http(shared_cluster, story):
    shared_cluster.run_client_command("append", story.path, "option", "--occurred-at", SUPPLIED_TEXT)
    shared_cluster.append_events(story.path, [{"payload": "line", "occurred_at": SUPPLIED_NS}])
    chronicle, name = story.path.split("/")
    http_endpoint = shared_cluster.run_local_command("status").record["http_endpoint"]
    url = f"{http_endpoint}/v1/chronicles/{chronicle}/stories/{name}/events"
    for event in ({"payload": "http", "occurred_at": SUPPLIED_TEXT}, {"payload": "default"}):
        request = urllib.request.Request(url, json.dumps(event).encode(), {"Content-Type": "application/json"})
        urllib.request.urlopen(request).close()
    *supplied_times, default_time = [event["occurred_at"] for event in shared_cluster.replay_events(story.path)]
    assert supplied_times == [SUPPLIED_TEXT] * 3 and default_time > "2020"


def test_spool_and_resend_keep_the_time_of_the_call(unreachable_endpoint, spool_endpoint, story, tmp_path):
    start = get_time_floor()
    offline_client = storylog.connect(unreachable_endpoint)
    writer = offline_client.story(story.path).writer(timeout=0.05)
    writer.append("resent")
    with pytest.raises(storylog.StorylogError) as caught:
        writer.flush()
    offline_client.story(story.path).writer(spool_directory=tmp_path).append("spooled")
    offline_client.close(timeout=0)
    end = time.time_ns()
    with story.writer() as writer:
        writer.resend(caught.value.failed_events)
    with storylog.connect(spool_endpoint) as client:
        client.flush_spool(tmp_path)
    times = list_times(story)
    assert len(times) == 2 and start <= times[0] <= times[1] <= end


def test_every_tier_and_export_has_the_same_times(start_cluster):
    export = pytest.importorskip("storylog.export")
    cluster = start_cluster(
        settings={"tiers.merge_after": "200ms", "tiers.archive_after": "300ms", "tiers.archive_grace": "300ms"}
    )
    with storylog.connect(cluster.endpoint) as client:
        story = client.story("chronicle/story")
        with story.writer() as writer:
            for index in range(300):
                writer.append("x" * 100, run_id=f"run-{index % 3}", occurred_at=SUPPLIED_NS if index % 7 else None)
        story.claim("job", owner="agent")
        times = list_times(story)
        assert len(times) == 301 and times[-1] is None and None not in times[:-1]
        archive = export.ArchiveSource(story.path, settings={"archive.directory": cluster.directory / "archive"})
        cluster.wait_for_watermark_above(story.path, "archived_through", storylog.format_timestamp(time.time_ns()))
        for source in (story, archive):
            assert export.read_table(source)["occurred_at"].cast("int64").to_pylist() == times
