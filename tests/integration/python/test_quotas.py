import asyncio
import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import storylog
from support.http_client import HttpClient, make_story_url
from support.waiting import wait_until

SETTINGS = {
    "tiers.merge_after": "50ms",
    "tiers.archive_after": "100ms",
    "tiers.archive_grace": "300ms",
    "tiers.collect_interval": "500ms",
}


def try_append(story):
    """Returns the message of a QuotaExceededError, or None."""
    try:
        story.append("x" * 1000)
    except storylog.QuotaExceededError as error:
        return str(error)
    return None


def test_counts_every_event_once_across_tiers_and_handoffs(start_cluster):
    cluster = start_cluster(settings=SETTINGS)
    with storylog.connect(cluster.endpoint) as client:
        admin = client.admin(timeout=60)
        client.story("c/other").append("x" * 1000)
        event_bytes = admin.describe_story("c/other").stored_bytes
        assert 1000 < event_bytes < 1100
        for event_count in range(1, 301):
            client.story("c/s").append("x" * 1000)
            if event_count % 50 == 0:
                admin.reshard_story("c/s", 1 + event_count % 3)
            story = wait_until(lambda: (story := admin.describe_story("c/s")).event_count is not None and story)
            assert (story.event_count, story.stored_bytes) == (event_count, event_count * event_bytes)
        cluster.restart_node("coordinator-0")
        http = HttpClient(cluster)
        wait_until(lambda: http.send_request("/v1/chronicles/c").record["event_count"] == 301)
        metrics = http.send_request("/metrics").body.decode().splitlines()
        assert f'storylog_chronicle_stored_bytes{{chronicle="c"}} {301 * event_bytes}' in metrics
        assert 'storylog_story_events{story="c/s"} 300' in metrics
        admin.set_retention("c/s", 1)
        wait_until(lambda: admin.describe_story("c/s").event_count == 0)
        wait_until(lambda: admin.describe_chronicle("c").event_count == 1)


def test_stored_bytes_quota_refuses_new_events_until_a_story_is_deleted(start_cluster):
    cluster = start_cluster(settings=SETTINGS)
    cluster.run_client_command("chronicle", "set-quota", "c", "--stored-bytes=10kB")
    with storylog.connect(cluster.endpoint) as client:
        story = client.story("c/story")
        story.append("payload", operation_id="first")
        assert "quota stored_bytes=10000" in wait_until(lambda: try_append(client.story("c/large")))
        wait_until(lambda: try_append(story))
        assert story.append("payload", operation_id="first").duplicate
        lines = "".join(f'{{"operation_id":"{name}","payload":"payload"}}\n' for name in ("new", "first", "newer"))
        results = cluster.run_client_command(
            "append", "c/story", "--file=-", stdin=lines.encode(), expected_status=1
        ).records
        assert [result.get("error") for result in results] == ["QUOTA_EXCEEDED", None, "QUOTA_EXCEEDED"]
        response = HttpClient(cluster).send_request(make_story_url("c"), {"payload": "x"}, expected_status=403)
        assert response.record["error"] == "QUOTA_EXCEEDED"
        client.story("other/story").append("payload")
        client.admin().delete_story("c/large")
        wait_until(lambda: try_append(story) is None)


def test_story_count_quota_holds_for_concurrent_creations(client, chronicle_name):
    admin = client.admin()
    admin.set_quota(chronicle_name, story_count=5)
    with ThreadPoolExecutor(20) as pool:
        errors = list(pool.map(try_append, [client.story(f"{chronicle_name}/{index}") for index in range(20)]))
    assert sum("quota story_count=5" in (error or "") for error in errors) == 15
    with pytest.raises(storylog.QuotaExceededError):
        admin.create_story(f"{chronicle_name}/new")
    existing_path = f"{chronicle_name}/{errors.index(None)}"
    admin.create_story(existing_path)
    admin.delete_story(existing_path)
    admin.create_story(f"{chronicle_name}/new")


def test_rate_quota_slows_writers_down_and_names_itself_at_their_timeout(client, chronicle_name):
    admin = client.admin()
    stories = [client.story(f"{chronicle_name}/{index}") for index in range(6)]
    admin.set_quota(chronicle_name, events_per_second=1)
    with pytest.raises(storylog.OverloadedError, match="quota events_per_second=1"):
        wait_until(lambda: append_to_stories(stories, 100, timeout=2))
    admin.set_quota(chronicle_name, events_per_second=2000)
    start_time = time.monotonic()
    for _ in range(20):
        append_to_stories(stories, 50, timeout=60)
    assert time.monotonic() - start_time > 1.5  # The buckets start with the events of one second.


def append_to_stories(stories, event_count, timeout):
    with contextlib.ExitStack() as stack:
        for story in stories:
            writer = stack.enter_context(story.writer(timeout=timeout))
            for _ in range(event_count):
                writer.append("x")


def test_sets_and_shows_quotas_through_every_interface(shared_cluster, client, chronicle_name):
    async def set_story_count():
        async with storylog.aio.connect(shared_cluster.endpoint) as async_client:
            await async_client.admin().set_quota(chronicle_name, story_count=7)

    admin, http, url = client.admin(), HttpClient(shared_cluster), f"/v1/chronicles/{chronicle_name}"
    http.send_request(url, expected_status=404)
    asyncio.run(set_story_count())
    shared_cluster.run_client_command("chronicle", "set-quota", chronicle_name, "--stored-bytes=2PB")
    record = http.send_request(f"{url}/quota?events_per_second=900", method="POST").record
    assert record == shared_cluster.run_client_command("chronicle", "describe", chronicle_name).record
    assert admin.describe_chronicle(chronicle_name).quota == storylog.admin.ChronicleQuota(900, 2 * 10**15, 7)
    http.send_request(f"{url}/quota", {"story_count": 1}, expected_status=400)
    for limits in [{}, {"events_per_second": 0}, {"story_count": -1}, {"stored_bytes": "1GB"}]:
        with pytest.raises(storylog.InvalidArgumentError):
            admin.set_quota(chronicle_name, **limits)


def test_deletion_does_not_wait_for_an_event_in_the_future(client, story):
    client.admin().create_story(story.path, acceptance_window=3600)
    timestamp = story.append("payload", timestamp=time.time_ns() + 9_900 * 10**6).timestamp
    client.admin().delete_story(story.path)
    assert time.time_ns() < timestamp
    with pytest.raises(storylog.ExpiredError):
        story.replay()
    with pytest.raises(storylog.NotFoundError):
        story.append("payload")
    assert client.admin().get_status(wait=60).is_healthy
