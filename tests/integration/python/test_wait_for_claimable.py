"""`wait_for_claimable` lists few claims at each poll, and misses no change."""

import asyncio
from concurrent.futures import ThreadPoolExecutor

import pytest

import storylog.aio
from support.waiting import wait_until

CLAIM_IDS = [f"trial-{index}" for index in range(200)]


def take_claims(story, claim_ids):
    with ThreadPoolExecutor(16) as executor:
        return list(executor.map(lambda claim_id: story.claim(claim_id, "agent", lease=600), claim_ids))


def wait_with_change(story, monkeypatch, change_claims):
    """Runs `change_claims` after the fifth listing. Returns the claimable ids, and the sizes of the listings."""
    listing_sizes = []
    list_claims = type(story)._poll_claims

    def record_listing(self, *arguments, **options):
        statuses = list_claims(self, *arguments, **options)
        listing_sizes.append(len(statuses))
        if len(listing_sizes) == 5:
            change_claims()
        return statuses

    monkeypatch.setattr(type(story), "_poll_claims", record_listing)
    return [status.operation_id for status in story.wait_for_claimable(CLAIM_IDS)], listing_sizes


@pytest.mark.parametrize("held_count", [2, 200])
def test_polls_are_small_and_find_a_release_at_once(story, monkeypatch, held_count):
    claims = take_claims(story, CLAIM_IDS)
    for claim in claims[:-held_count]:
        claim.finish()
    claim_ids, listing_sizes = wait_with_change(story, monkeypatch, claims[-1].release)
    assert claim_ids == CLAIM_IDS[-1:]
    assert max(listing_sizes[1:]) < 40 and len(listing_sizes) <= 7


def test_finds_a_release_among_many_other_free_claims(story, monkeypatch):
    for claim in take_claims(story, [f"other-{index}" for index in range(150)]):
        claim.release()
    claims = take_claims(story, CLAIM_IDS)
    assert wait_with_change(story, monkeypatch, claims[-1].release)[0] == CLAIM_IDS[-1:]


def test_result_is_empty_once_all_are_finished(story, monkeypatch):
    claims = take_claims(story, CLAIM_IDS)
    assert wait_with_change(story, monkeypatch, lambda: [claim.finish() for claim in claims])[0] == []


@pytest.mark.parametrize("is_async", [False, True])
def test_search_reads_no_event(shared_cluster, story, is_async):
    """Payloads come from events. After an eviction, an exact listing of the free claims would replay the story."""
    story.claim("trial", "agent", lease=0.001, payload="configuration")
    wait_until(lambda: [status.payload for status in story.list_claims(states="expired")] == [b"configuration"])

    async def search_claims():
        async with storylog.aio.connect(shared_cluster.endpoint) as client:
            return await client.story(story.path)._poll_claims(states=["free", "expired"])

    statuses = asyncio.run(search_claims()) if is_async else story._poll_claims(states=["free", "expired"])
    assert [(status.operation_id, status.payload) for status in statuses] == [("trial", None)]
