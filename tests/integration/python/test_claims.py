"""Leases and conditional claims through Python, the command line and HTTP."""

import asyncio
import json
import pickle
from concurrent.futures import ThreadPoolExecutor

import pytest

import storylog
from support.http_client import HttpClient, make_story_url
from support.waiting import wait_until


@pytest.fixture
def other_story(shared_cluster, story):
    with storylog.connect(shared_cluster.endpoint) as client:
        yield client.story(story.path)


@pytest.fixture(params=[1, 3])
def each_shard_count(request, client, story):
    client.admin().create_story(story.path)
    client.admin().reshard_story(story.path, request.param)


def test_replaced_owner_cannot_renew_release_or_finish(each_shard_count, story, other_story):
    first = story.claim("launch", "first", lease=0.05, run_id="run-1", payload={"rate": 1})
    second = wait_until(lambda: other_story.claim("launch", "second", lease=600, run_id="run-2"))
    assert (first.won, first.generation, second.generation) == (True, 1, 2)
    assert second.timestamp >= first.expires_at == first.timestamp + 50_000_000
    loser = story.claim("launch", "third", lease=1)
    assert (loser.won, loser.stale, loser.owner) == (False, False, "second")
    for call in (first.finish, first.renew, first.release, loser.finish):
        with pytest.raises(storylog.LeaseLostError, match='"second" has won it with generation 2'):
            call()

    assert second.renew(lease="1ms").expires_at < second.expires_at
    assert second.finish({"score": 0.93}) == second.finish({"score": 0.93})
    late = story.claim("launch", "third")
    assert (late.won, late.state, late.result) == (False, "finished", b'{"score":0.93}')
    assert [(event.kind, event.run_id, event.json().get("payload")) for event in story.replay().events] == [
        ("claim", "run-1", {"rate": 1}),
        ("claim", "run-2", None),
        ("claim-renewal", "run-2", None),
        ("claim", "run-2", {"score": 0.93}),
    ]


def test_former_owner_cannot_update_a_claim_that_started_again_under_its_name(client, story, other_story):
    client.admin().create_story(story.path, retention=4)
    first = story.claim("launch", "agent")
    second = wait_until(lambda: other_story.claim("launch", "agent"))
    assert second.generation > first.generation == 1
    for call in (first.finish, first.renew, first.release, lambda: story.finish_claim("launch", "agent", 1)):
        with pytest.raises(storylog.LeaseLostError):
            call()


def test_other_client_renews_and_finishes_a_claim(story, other_story):
    claim = pickle.loads(pickle.dumps(story.claim("launch", "agent", lease="1ms", payload="configuration")))
    with pytest.raises(storylog.InvalidArgumentError, match="renew_claim"):
        claim.renew()
    for index in range(50):
        status = (story, other_story)[index % 2].renew_claim(claim.operation_id, claim.owner, claim.generation)
        assert (status.state, status.payload, status.timestamp) == ("held", b"configuration", claim.timestamp)
    assert other_story.finish_claim("launch", "agent", 1).state == "finished"


def test_lists_each_state(story, other_story):
    assert [status.state for status in story.list_claims(["new"])] == ["free"]
    assert story.list_claims() == []
    story.claim("released", "agent").release()
    story.claim("held", "agent")
    story.claim("expired", "agent", lease="1ns")
    finished = story.claim("finished", "agent", lease=1)
    for _ in range(40):
        finished.renew()
    finished.finish()
    ids = ["held", "expired", "finished", "released", *(f"new-{index}" for index in range(3000))]
    statuses = other_story.list_claims(ids)
    assert [status.operation_id for status in statuses] == ids
    assert [(status.state, status.owner, status.generation) for status in statuses[:5]] == [
        ("held", "agent", 1),
        ("expired", "agent", 1),
        ("finished", "agent", 1),
        ("free", None, 1),
        ("free", None, 0),
    ]
    assert story.list_claims() == sorted(statuses[:4], key=lambda status: status.operation_id)
    assert story.list_claims([]) == []
    assert other_story.claim("released", "other").generation == 2


def test_stale_claim_leaves_the_id_free(each_shard_count, story, other_story):
    since = story.replay().complete_through
    other_story.append("", kind="probe")
    for kinds in (None, ["other", "probe"]):
        claim = story.claim("launch", "agent", unchanged_since=since, kinds=kinds)
        assert (claim.won, claim.stale, claim.state, claim.owner) == (False, True, "free", None)
    claim = story.claim("launch", "agent", unchanged_since=since, kinds=["other"])
    assert (claim.won, claim.stale, claim.generation) == (True, False, 1)
    assert other_story.claim("launch", "other").owner == "agent"


def test_no_conditional_claim_wins_after_a_concurrent_event(each_shard_count, story, other_story):
    claims = []
    with ThreadPoolExecutor() as executor:
        for index in range(40):
            since = story.replay().complete_through
            future = executor.submit(story.claim, f"launch-{index}", "agent", unchanged_since=since, kinds="probe")
            for _ in range(index % 4):
                other_story.append("", kind="other")
            probe = other_story.append("", kind="probe")
            claims.append(future.result())
            assert claims[-1].stale or claims[-1].timestamp <= probe.timestamp
    assert [other_story.claim(claim.operation_id, "other").won for claim in claims] == [claim.stale for claim in claims]


@pytest.mark.parametrize(
    "payload",
    [b"", b"\xff\0", b'"text"', b" 1", b"null", b'1,"owner":"forged"', b"1.10000000000000000001", b"\0" * (128 << 10)],
    ids=lambda payload: repr(payload[:20]),
)
def test_payload_and_result_keep_their_bytes(story, other_story, payload):
    story.claim("é" * 64, "agent", payload=payload).finish(payload)
    (status,) = other_story.list_claims("é" * 64)
    assert (status.owner, status.payload, status.result) == ("agent", payload, payload)


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"lease": 0}, "must be positive"),
        ({"kinds": ["probe"]}, "unchanged_since, which is not set"),
        ({"unchanged_since": "2200-01-01T00:00:00Z"}, "after the cluster's time"),
        ({"payload": bytes((128 << 10) + 1)}, "the limit is 131072"),
        ({"run_ids": ["run-1"]}, "unchanged_since, which is not set"),
        ({"pool": "gpus", "lease": 1}, "must be set together"),
        ({"pool": "gpus", "limit": 1}, "needs a lease"),
        ({"pool": "gpus", "limit": -1, "lease": 1}, "limit=-1"),
        ({"run_id": "x" * 129}, "run_id has 129 bytes"),
    ],
)
def test_invalid_claim_stores_nothing(story, options, message):
    story.append("")
    with pytest.raises(storylog.InvalidArgumentError, match=message):
        story.claim("launch", "agent", **options)
    assert story.list_claims() == []


def test_asyncio_claim(shared_cluster, story):
    async def use_claims():
        async with storylog.aio.connect(shared_cluster.endpoint) as client:
            async_story = client.story(story.path)
            first = await async_story.claim("launch", "first", lease=600, unchanged_since=0)
            assert (await first.renew()).expires_at > first.expires_at
            await first.release()
            second = await async_story.claim("launch", "second", lease=600)
            with pytest.raises(storylog.LeaseLostError):
                await first.finish(1)
            assert [await second.finish(2)] == await async_story.list_claims()

    asyncio.run(use_claims())


def test_command_line_claim(shared_cluster, story):
    run_command = shared_cluster.run_client_command
    since = story.append("", kind="probe").timestamp
    claim = ("claim", story.path, "launch", "--owner=agent", "--lease=10m", f"--unchanged-since={since}")
    assert run_command(*claim, "--kind=other", "--kind=probe", expected_status=4).record["stale"]
    assert run_command(*claim, "--kind=other", "--run-id=run-1", "--payload=text").record["generation"] == 1
    holder = (story.path, "launch", "--owner=agent")
    assert run_command("claims", "renew", *holder, "--generation=1", "--lease=1h").record["payload"] == "text"
    assert run_command("claims", "release", *holder, "--generation=1").record["state"] == "free"
    assert run_command("claim", *holder).record["generation"] == 2
    assert run_command("claims", "finish", *holder, "--generation=1", expected_status=4).record["error"] == "LEASE_LOST"
    finished = run_command("claims", "finish", *holder, "--generation=2", "--result=0.93").record
    assert (finished["state"], finished["result"]) == ("finished", "0.93")
    assert run_command("claims", "list", story.path).records == [finished]
    assert run_command("claims", "list", story.path, "new", "launch").records[1] == finished


def test_http_claim(shared_cluster, story, chronicle_name):
    send_request = HttpClient(shared_cluster).send_request
    url = make_story_url(chronicle_name, "claims")
    since = story.append("", kind="probe").timestamp
    claim = {"operation_id": "launch/9", "owner": "agent"}
    assert send_request(url, claim | {"unchanged_since": since, "kinds": ["probe"]}, 409).record["stale"]
    assert "unknown field" in send_request(url, claim | {"leese": "1s"}, 400).record["message"]
    won = send_request(url, claim | {"lease": 600, "run_id": None, "payload": {"rate": 1}}).record
    assert json.loads(won["payload"]) == {"rate": 1}
    assert '"generation" is missing' in send_request(f"{url}/renew", claim, 400).record["message"]
    holder = claim | {"generation": 1}
    assert send_request(f"{url}/renew", holder | {"lease": "1h"}).record["expires_at"] > won["expires_at"]
    finished = send_request(f"{url}/finish", holder | {"result_base64": "/w=="}).record
    assert finished["result_base64"] == "/w=="
    assert send_request(f"{url}/release", holder, 409).record["error"] == "LEASE_LOST"
    for query in ("", "?operation_id=launch%2F9"):
        listing = send_request(url + query).record
        assert (listing["items"], listing["complete"]) == ([finished], True)
        assert listing["complete_through"] > finished["timestamp"]


def test_condition_counts_only_the_named_runs(each_shard_count, story):
    since = story.append("", kind="result", run_id="run-1").timestamp
    assert story.claim("launch", "agent", unchanged_since=since, run_ids=["run-1", "run-2"]).stale
    assert story.claim("launch", "agent", unchanged_since=since, run_ids="run-2").won


def test_finish_stores_one_result_event(each_shard_count, story):
    first = story.claim("launch", "first", lease="1ms", run_id="run-1")
    second = wait_until(lambda: story.claim("launch", "second", lease=600, run_id="run-1"))
    for _ in range(2):
        second.finish({"score": 0.5}, kind="result")
    with pytest.raises(storylog.LeaseLostError):
        first.finish({"score": 0.99}, kind="result")
    with pytest.raises(storylog.InvalidArgumentError, match="reserved"):
        story.claim("other", "agent").finish(kind="claim")
    assert [(event.run_id, event.json()) for event in story.replay(kinds="result").events] == [
        ("run-1", {"score": 0.5})
    ]


def test_pool_admits_its_limit(each_shard_count, story):
    def claim_slot(index):
        return story.claim(f"launch-{index}", "agent", lease=600, pool="gpus", limit=4)

    with ThreadPoolExecutor(16) as executor:
        claims = list(executor.map(claim_slot, range(40)))
    assert (sum(claim.won for claim in claims), sum(claim.pool_full for claim in claims)) == (4, 36)
    next(filter(None, claims)).release()
    assert [claim_slot(index).won for index in (40, 41)] == [True, False]


def test_lists_by_state_with_a_verdict(story):
    for index in range(3):
        last = story.claim(f"held-{index}", "agent", lease=600)
    story.claim("finished", "agent").finish(1)
    held = story.list_claims(states="held")
    assert (len(held), held.complete) == (3, True)
    assert held.complete_through > last.timestamp
    first_page = story.list_claims(states=["held", "expired"], limit=2)
    last_page = story.list_claims(states="held", limit=2, after=first_page[-1].operation_id)
    assert (first_page + last_page, first_page.complete, last_page.complete) == (held, False, True)
    assert [status.result for status in story.list_claims(states="finished")] == [b"1"]
    assert pickle.loads(pickle.dumps(held)).complete_through == held.complete_through
    for options in ({"states": "running"}, {"limit": 0}):
        with pytest.raises(storylog.InvalidArgumentError):
            story.list_claims(**options)


def test_waits_for_a_claimable_claim(story):
    story.claim("finished", "agent").finish()
    story.claim("launch", "agent", lease=0.3)
    assert [status.state for status in story.wait_for_claimable(["finished", "launch"])] == ["expired"]
    assert story.wait_for_claimable("finished") == []


def test_command_line_pools_run_conditions_and_listings(shared_cluster, story):
    run_command = shared_cluster.run_client_command
    since = story.append("", run_id="run-1").timestamp
    options = ("--owner=agent", "--lease=10m", "--pool=gpus", "--limit=1")
    claim = ("claim", story.path, "launch", *options, f"--unchanged-since={since}")
    assert run_command(*claim, "--unchanged-run-id=run-1", expected_status=4).record["stale"]
    assert run_command(*claim, "--unchanged-run-id=run-2").record["won"]
    assert run_command("claim", story.path, "other", *options, expected_status=4).record["pool_full"]
    run_command(
        "claims", "finish", story.path, "launch", "--owner=agent", "--generation=1", "--result=1", "--kind=result"
    )
    assert [event.payload for event in story.replay(kinds="result").events] == [b"1"]
    run_command("claim", story.path, "other", *options)
    status, verdict = run_command("claims", "list", story.path, "--state=held").records
    assert (status["operation_id"], verdict["complete"]) == ("other", True)
    assert not run_command("claims", "list", story.path, "--limit=1", expected_status=3).records[-1]["complete"]


def test_http_pools_run_conditions_and_listings(shared_cluster, story, chronicle_name):
    send_request = HttpClient(shared_cluster).send_request
    url = make_story_url(chronicle_name, "claims")
    since = story.append("", run_id="run-1").timestamp
    holder = {"operation_id": "launch", "owner": "agent"}
    claim = holder | {"lease": 600, "pool": "gpus", "limit": 1}
    assert send_request(url, claim | {"unchanged_since": since, "run_ids": ["run-1"]}, 409).record["stale"]
    assert send_request(url, claim | {"unchanged_since": since, "run_ids": ["run-2"]}).record["won"]
    assert send_request(url, claim | {"operation_id": "other"}, 409).record["pool_full"]
    send_request(f"{url}/finish", holder | {"generation": 1, "result": 1, "kind": "result"})
    assert [event.payload for event in story.replay(kinds="result").events] == [b"1"]
    send_request(url, claim | {"operation_id": "other"})
    for query, claim_id, is_complete in [
        ("state=held", "other", True),
        ("limit=1", "launch", False),
        ("after=launch", "other", True),
    ]:
        listing = send_request(f"{url}?{query}").record
        assert ([item["operation_id"] for item in listing["items"]], listing["complete"]) == ([claim_id], is_complete)
    assert "unknown state" in send_request(f"{url}?state=running", None, 400).record["message"]
