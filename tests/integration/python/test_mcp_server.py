import asyncio
import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import storylog
from support.waiting import wait_until

mcp = pytest.importorskip("mcp", reason="`make test-extras` provides the MCP library")

from mcp.server.fastmcp.exceptions import ToolError  # noqa: E402

from storylog._mcp_replies import convert_errors, get_list_page  # noqa: E402


@pytest.fixture
def run_session(shared_cluster):
    """A function that starts a server, and returns the result of `use_session(session)`."""
    parameters = mcp.StdioServerParameters(
        command=sys.executable,
        args=["-m", "storylog.mcp_server", "--endpoint", shared_cluster.endpoint],
        cwd=Path(storylog.__file__).parents[1],
    )

    async def run_session(use_session):
        async with mcp.stdio_client(parameters, sys.__stderr__) as streams, mcp.ClientSession(*streams) as session:
            await session.initialize()
            return await use_session(session)

    return lambda use_session: asyncio.run(run_session(use_session))


async def call_tool(session, name, **arguments):
    result = await session.call_tool(name, arguments)
    assert not result.isError, result
    assert len(result.content[0].text.encode()) <= 64 << 10
    return json.loads(result.content[0].text)


async def read_pages(session, name="replay", **arguments):
    pages = [await call_tool(session, name, **arguments)]
    while "next_page" in pages[-1]:
        pages.append(await call_tool(session, name, **arguments | pages[-1]["next_page"]))
    return pages


def test_appends_lists_and_replays(run_session, story, chronicle_name):
    payload = '{"score": 0.930, "seed": 12345678901234567890}'

    async def use_session(session):
        names = {tool.name for tool in (await session.list_tools()).tools}
        claim_names = {"claim", "renew_claim", "release_claim", "finish_claim", "list_claims"}
        assert names == {"list_stories", "get_list_page", "get_usage", "append", "replay", "summarize"} | claim_names
        for is_duplicate in [False, True]:
            ack = await call_tool(session, "append", story=story.path, payload=payload, operation_id="null")
            assert (ack["duplicate"], ack["operation_id"]) == (is_duplicate, "null")
        assert (await call_tool(session, "get_usage", source=chronicle_name))["story_count"] == 1
        assert (await call_tool(session, "get_usage", source=story.path))["lost_ranges"] == []
        listing = await call_tool(session, "list_stories", chronicle=chronicle_name)
        assert listing == {"truncated": False, "stories": [story.path]}
        reply = await call_tool(session, "replay", path=chronicle_name)
        assert (reply["verdict"], reply["truncated"]) == ("complete", False)
        assert [(event["timestamp"], event["payload"]) for event in reply["events"]] == [(ack["timestamp"], payload)]
        error = await session.call_tool("replay", {"path": f"{chronicle_name}/absent"})
        assert error.isError
        assert "NOT_FOUND" in error.content[0].text

    run_session(use_session)


def test_summarizes_in_pages_of_the_same_range(run_session, story):
    with story.writer() as writer:
        for index in range(1000):
            writer.append({"score": index / 2, "text": "x"}, run_id=f"run-{index}")
    arguments = {"path": story.path, "fields": ["score"], "group_by": ["run_id"], "order_by": "-score.max"}

    async def use_session(session):
        best = await call_tool(session, "summarize", limit=1, **arguments)
        assert (best["verdict"], best["row_count"], best["truncated"]) == ("complete", 1000, False)
        [row] = best["rows"]
        assert (row["run_id"], row["count"], row["fields"]["score"]["sum"]) == ("run-999", 1, 499.5)
        pages = [await call_tool(session, "summarize", silent_since="now", **arguments)]
        while pages[-1]["truncated"]:
            story.append({"score": 1000}, run_id="run-0")
            pages.append(await call_tool(session, "summarize", **arguments | pages[-1]["next_page"]))
        assert len(pages) > 2
        assert [row["run_id"] for page in pages for row in page["rows"]] == [f"run-{999 - i}" for i in range(1000)]
        reply = await call_tool(session, "replay", path=story.path, run_ids=["run-3"], fields=["score"])
        assert [event["payload"] for event in reply["events"]] == ['{"score":1.5}']

    run_session(use_session)


def test_summary_page_fails_if_earlier_rows_have_expired(run_session, client, story):
    def append_runs(indexes):
        with story.writer() as writer:
            return [writer.append({"score": index}, run_id=f"run-{index:04}") for index in indexes][-1].result()

    last_expired = append_runs(range(100))
    append_runs(range(100, 1000))
    arguments = {"path": story.path, "fields": ["score"], "group_by": ["run_id"]}

    async def use_session(session):
        next_page = (await call_tool(session, "summarize", **arguments))["next_page"]
        await call_tool(session, "summarize", **arguments | next_page)
        client.admin().set_retention(story.path, 1)
        wait_until(lambda: client.admin().describe_story(story.path).retained_from > last_expired.timestamp)
        result = await session.call_tool("summarize", arguments | next_page)
        assert result.isError and "EXPIRED" in result.content[0].text

    run_session(use_session)


def test_pages_through_selected_events(run_session, story):
    for index in range(9):
        story.append(str(index), operation_id=str(index), run_id=str(index % 5))

    async def use_session(session):
        for selection in [{"last": 5}, {"latest": True}, {"operation_ids": list("45678")}]:
            pages = await read_pages(session, path=story.path, max_events=2, **selection)
            assert [event["payload"] for page in pages for event in page["events"]] == list("45678")
            assert [page["verdict"] for page in pages] == ["incomplete", "incomplete", "complete"]

    run_session(use_session)


def test_pages_through_events_with_one_timestamp(run_session, client, story):
    client.admin().create_story(story.path, acceptance_window="4s")
    timestamp = story.append("first").timestamp + 3_000_000_000
    for index in range(5):
        story.append(str(index), operation_id=str(index), timestamp=timestamp)
    assert story.replay(end=timestamp + 1, wait=60).complete

    pages = run_session(lambda session: read_pages(session, path=story.path, end=str(timestamp + 1), max_events=2))

    assert [event["payload"] for page in pages for event in page["events"]] == ["first", *"01234"]
    assert [(page["verdict"], page["truncated"]) for page in pages] == [("incomplete", True)] * 2 + [
        ("complete", False)
    ]
    assert pages[0]["complete_through"] == storylog.format_timestamp(timestamp)


def test_bounds_replies_and_never_calls_a_cut_payload_complete(run_session, story):
    for payload in ["a" * 40_000, "b" * 40_000, "\0" * 1_000_000, b"\xff" * 1_000_000]:
        story.append(payload)

    *pages, last_page = run_session(lambda session: read_pages(session, path=story.path))

    assert [page["verdict"] for page in pages] == ["incomplete"] * 4
    assert ["payload_truncated" in event for page in pages for event in page["events"]] == [False, False, True, True]
    assert last_page["events"] == []


def test_offers_no_page_after_a_provisional_event(run_session, client, story):
    client.admin().create_story(story.path, acceptance_window="1h")
    for _ in range(3):
        story.append("recent")

    (page,) = run_session(lambda session: read_pages(session, path=story.path, max_events=1))

    assert (page["verdict"], page["truncated"]) == ("incomplete", True)
    assert page["complete_through"] <= page["events"][0]["timestamp"] < page["closes_at"]


def test_refuses_unknown_arguments_and_times_in_seconds(run_session, story):
    seconds = story.append("stored").timestamp // 10**9

    async def use_session(session):
        assert all(tool.inputSchema["additionalProperties"] is False for tool in (await session.list_tools()).tools)
        for name, arguments, expected_message in [
            ("replay", {"path": story.path, "run_id": "run-42"}, "unknown argument 'run_id'; replay takes path"),
            ("append", {"story": story.path, "payload": "", "operationId": "a"}, "unknown argument 'operationId'"),
            ("list_stories", {"prefix": "a"}, "unknown argument 'prefix'"),
            ("replay", {"path": story.path, "end": str(seconds)}, "Unix seconds"),
        ]:
            result = await session.call_tool(name, arguments)
            assert result.isError
            assert "INVALID_ARGUMENT" in result.content[0].text and expected_message in result.content[0].text

    run_session(use_session)
    assert len(story.replay().events) == 1


def test_claims_renews_finishes_and_lists(run_session, story):
    since = storylog.format_timestamp(story.append("", kind="probe").timestamp)
    other_ids = [f"other-{index:02}" for index in range(20)]
    for operation_id in other_ids:
        story.claim(operation_id, "other", payload="x" * 5000)
    call = {"story": story.path, "operation_id": "launch", "owner": "agent"}

    async def use_session(session):
        assert (await call_tool(session, "claim", **call, unchanged_since=since, kinds=["probe"]))["stale"]
        first = await call_tool(session, "claim", **call, lease=600, payload='{"rate": 1}')
        assert (first["won"], first["payload"]) == (True, '{"rate": 1}')
        renewed = await call_tool(session, "renew_claim", **call, generation=1, lease="1h")
        assert renewed["expires_at"] > first["expires_at"]
        await call_tool(session, "release_claim", **call, generation=1)
        assert (await call_tool(session, "claim", **call))["generation"] == 2
        assert "LEASE_LOST" in (await session.call_tool("finish_claim", call | {"generation": 1})).content[0].text
        finished = await call_tool(session, "finish_claim", **call, generation=2, result="0.93")
        page = await call_tool(session, "list_claims", story=story.path)
        rest = await call_tool(session, "list_claims", story=story.path, after=page["claims"][-1]["operation_id"])
        assert (page["claims"][0], page["truncated"], rest["truncated"]) == (finished, True, False)
        assert [claim["operation_id"] for claim in page["claims"] + rest["claims"]] == ["launch", *other_ids]

    run_session(use_session)


def test_claims_in_a_pool_and_keeps_the_lease_alive(run_session, story):
    since = storylog.format_timestamp(story.append("", run_id="run-1").timestamp)
    call = {"story": story.path, "owner": "agent"}
    options = call | {"lease": 3, "pool": "gpus", "limit": 1}

    async def use_session(session):
        condition = {"unchanged_since": since, "run_ids": ["run-2"]}
        assert (await call_tool(session, "claim", **options, **condition, operation_id="launch", keep_alive=True))[
            "won"
        ]
        assert (await call_tool(session, "claim", **options, operation_id="other"))["pool_full"]
        await asyncio.sleep(4)
        listing = await call_tool(session, "list_claims", story=story.path, states=["held"], limit=1)
        assert (len(listing["claims"]), listing["complete"], listing["truncated"]) == (1, True, False)
        await call_tool(session, "finish_claim", **call, operation_id="launch", generation=1, result="1", kind="result")

    run_session(use_session)
    assert [event.payload for event in story.replay(kinds="result").events] == [b"1"]


def test_conditional_claim_waits_for_a_long_acceptance_window(run_session, client, story):
    client.admin().create_story(story.path, acceptance_window=11)
    since = storylog.format_timestamp(story.append("").timestamp + 1)
    call = {"story": story.path, "operation_id": "launch", "owner": "agent", "unchanged_since": since}
    error = run_session(lambda session: session.call_tool("claim", call | {"timeout": 5}))
    assert error.isError and "UNAVAILABLE" in error.content[0].text
    assert run_session(lambda session: call_tool(session, "claim", **call))["won"]


def test_repeated_claim_keeps_the_lease_of_an_earlier_win_alive(run_session, story):
    story.claim("launch", "agent", lease=600)

    async def use_session(session):
        call = {"story": story.path, "operation_id": "launch", "owner": "agent", "lease": 600, "keep_alive": True}
        assert not (await call_tool(session, "claim", **call))["won"]
        await asyncio.to_thread(wait_until, lambda: story.replay(kinds="claim-renewal").events)

    run_session(use_session)


@pytest.mark.parametrize("generation", [-1, 2**64])
def test_generation_out_of_range_is_an_invalid_argument(run_session, story, generation):
    arguments = {"story": story.path, "operation_id": "launch", "owner": "agent", "generation": generation}
    error = run_session(lambda session: session.call_tool("release_claim", arguments))
    assert error.isError and "INVALID_ARGUMENT" in error.content[0].text
    with pytest.raises(storylog.InvalidArgumentError, match=f"generation={generation}"):
        story.release_claim("launch", "agent", generation)


def test_answers_calls_that_the_parser_of_the_library_refuses(shared_cluster, story):
    command = [sys.executable, "-m", "storylog.mcp_server", "--endpoint", shared_cluster.endpoint]
    pipes = dict.fromkeys(("stdin", "stdout"), subprocess.PIPE)
    with subprocess.Popen(command, cwd=Path(storylog.__file__).parents[1], text=True, **pipes) as server:

        def send_request(method, **parameters):
            request = {"jsonrpc": "2.0", "id": 1, "method": method, "params": parameters}
            print(json.dumps(request), file=server.stdin, flush=True)
            return json.loads(server.stdout.readline())

        def append_payload(payload):
            return send_request("tools/call", name="append", arguments={"story": story.path, "payload": payload})

        client_information = {"name": "test", "version": "1"}
        send_request("initialize", protocolVersion="2025-03-26", capabilities={}, clientInfo=client_information)
        print(json.dumps({"jsonrpc": "2.0", "method": "notifications/initialized"}), file=server.stdin)
        assert not append_payload("\ude00 \\ud83d \U0001f600 \ud83d")["result"]["isError"]
        assert "recursion limit" in append_payload(json.loads("[" * 300 + "]" * 300))["error"]["message"]
        for value in ["[" * 100_000 + "]" * 100_000, "9" * 5000]:
            request = f'{{"jsonrpc":"2.0","method":"ping","params":{{"id":"]\\"}}","value":{value}}},"id":2}}'
            print(request, file=server.stdin)
            reply = send_request("ping")
            assert reply["id"] == 2 and "error" in reply
            assert json.loads(server.stdout.readline())["id"] == 1
    assert [event.payload.decode() for event in story.replay().events] == ["\ufffd \\ud83d \U0001f600 \ufffd"]


@pytest.mark.parametrize("arguments", [{}, {"start": "now-1h", "skip_expired": True}])
def test_pages_of_a_chronicle_list_its_deleted_story(run_session, client, story, chronicle_name, arguments):
    for payload in "abc":
        story.append(payload)
    deleted_path = f"{chronicle_name}/deleted"
    client.story(deleted_path).append("x")
    client.admin().delete_story(deleted_path)

    pages = run_session(lambda session: read_pages(session, path=chronicle_name, max_events=1, **arguments))

    assert [event["payload"] for page in pages for event in page["events"]] == list("abc")
    assert [page["skipped_stories"] for page in pages] == [[deleted_path]] * len(pages)


def test_size_limit_includes_skipped_stories(run_session, client, story, chronicle_name):
    payloads = [f"{index:0500}" for index in range(300)]
    with story.writer() as writer:
        for index, payload in enumerate(payloads):
            writer.append(payload, run_id=f"{index:0128}")
    admin = client.admin(timeout=120)
    paths = [f"{chronicle_name}/{index:0128}" for index in range(550)]
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(admin.create_story, paths))
        list(executor.map(admin.delete_story, paths))

    async def use_session(session):
        last_page = await call_tool(session, "replay", path=chronicle_name, last=1)
        event_pages = await read_pages(session, path=chronicle_name)
        row_pages = await read_pages(session, "summarize", path=chronicle_name, group_by=["story", "run_id", "kind"])
        assert [event["payload"] for page in event_pages for event in page["events"]] == payloads
        assert sum(len(page["rows"]) for page in row_pages) == len(payloads) and len(row_pages) > 1
        for page in [last_page, event_pages[0], *row_pages]:
            assert page["skipped_stories_truncated"]["item_count"] == len(paths)
            pages = await read_pages(session, "get_list_page", **page["skipped_stories_truncated"]["get_list_page"])
            assert sorted(page["skipped_stories"] + [path for rest in pages for path in rest["items"]]) == paths
        assert "NOT_FOUND" in (await session.call_tool("get_list_page", {"list_id": "unknown"})).content[0].text

    run_session(use_session)


def test_size_limit_includes_the_lost_ranges_of_an_error():
    ranges = [storylog.LostRange(f"lab/story-{index}", index, index + 1) for index in range(3000)]
    error = storylog.DataLossError("x" * 100_000)
    error.lost_ranges = ranges

    with pytest.raises(ToolError) as raised, convert_errors():
        raise error

    texts = [str(raised.value)]
    reply = json.loads(texts[0])
    items, arguments = reply["lost_ranges"], reply["lost_ranges_truncated"]["get_list_page"]
    while arguments:
        texts.append(asyncio.run(get_list_page(**arguments)))
        page = json.loads(texts[-1])
        items, arguments = items + page["items"], page.get("next_page")
    assert [item["story"] for item in items] == [lost_range.story for lost_range in ranges]
    assert max(len(text.encode()) for text in texts) <= 64 << 10


def test_size_limit_includes_the_verdict(run_session, story):
    """One of these events fits a reply without the verdict, but not with it."""
    for size_bytes in range(64_900, 65_500, 50):
        story.append("a" * size_bytes)

    pages = run_session(lambda session: read_pages(session, path=story.path))

    events = [event for page in pages for event in page["events"]]
    assert len(events) == 12 and {"payload_truncated" in event for event in events} == {False, True}


def exchange_lines(endpoint, lines):
    """Sends `lines` to an initialized server, ends its input, and returns the lines of its later output."""
    parameters = {"protocolVersion": "2025-03-26", "capabilities": {}, "clientInfo": {"name": "test", "version": "1"}}
    first_lines = [
        "\ufeff" + json.dumps({"jsonrpc": "2.0", "id": "first", "method": "initialize", "params": parameters}),
        json.dumps({"jsonrpc": "2.0", "method": "notifications/initialized"}),
    ]
    server = subprocess.run(
        [sys.executable, "-m", "storylog.mcp_server", "--endpoint", endpoint],
        cwd=Path(storylog.__file__).parents[1],
        input="\r\n".join(first_lines + lines).encode(),
        stdout=subprocess.PIPE,
        check=True,
    )
    responses = [json.loads(line) for line in server.stdout.splitlines()]
    [initialization] = [item for item in responses if isinstance(item, dict) and item["id"] == "first"]
    assert "result" in initialization
    return [item for item in responses if item is not initialization]


def summarize_response(response):
    """Returns the id and the error code of a response, or of each one in a batch, as JSON text."""
    if isinstance(response, list):
        return f"[{', '.join(sorted(map(summarize_response, response)))}]"
    return f"{json.dumps(response['id'])} {response['error']['code'] if 'error' in response else 'ok'}"


def test_answers_every_request_once(shared_cluster):
    def encode_ping(id_text):
        return f'{{"jsonrpc":"2.0","id":{id_text},"method":"ping"}}'

    notification = '{"jsonrpc":"2.0","method":"notifications/cancelled"}'
    expected_responses = {
        encode_ping("3.0"): "3.0 ok",
        encode_ping("1.5"): "1.5 ok",
        encode_ping('"3"'): '"3" ok',
        encode_ping("null"): "null -32600",
        encode_ping("true"): "null -32600",
        encode_ping("1e999"): "null -32600",
        '{"jsonrpc":"2.0",\r"id":4,"method":"ping"}': "4 ok",
        '{"jsonrpc":"2.0","id":5}': "5 -32600",
        '{"id":6,"method":"ping"}': "6 -32600",
        '{"jsonrpc":"2.0","id":7,"method":"ping","params":[]}': "7 -32600",
        '{"jsonrpc":"2.0","id":8,"method":"unknown"}': "8 -32602",
        f"[{encode_ping(9)},{notification},1,{encode_ping(9)}]": "[9 ok, 9 ok, null -32600]",
        f"[{notification}]": None,
        '{"jsonrpc":"2.0","id":10,"result":{}}': None,
        " ": None,
        "[]": "null -32600",
        "null": "null -32600",
        '{"jsonrpc":': "null -32700",
    }

    responses = exchange_lines(shared_cluster.endpoint, list(expected_responses))

    assert sorted(map(summarize_response, responses)) == sorted(filter(None, expected_responses.values()))


def encode_append(request_id, story_path):
    call = {"name": "append", "arguments": {"story": story_path, "payload": "payload"}}
    return json.dumps({"jsonrpc": "2.0", "id": request_id, "method": "tools/call", "params": call})


def test_finishes_running_calls_at_the_end_of_the_input(shared_cluster, story):
    responses = exchange_lines(shared_cluster.endpoint, [encode_append(index, story.path) for index in range(50)])

    assert sorted(response["id"] for response in responses if not response["result"]["isError"]) == list(range(50))
    assert len(story.replay().events) == 50


def test_cancelled_append_has_an_unknown_outcome(start_cluster):
    cluster = start_cluster()
    for index in range(3):
        cluster.kill_node(f"keeper-{index}")
    # A cancellation that precedes the start of its call has no effect, so it is repeated.
    cancellation = json.dumps({"jsonrpc": "2.0", "method": "notifications/cancelled", "params": {"requestId": 1}})

    [response] = exchange_lines(cluster.endpoint, [encode_append(1, "lab/story"), *[cancellation] * 100])

    text = response["result"]["content"][0]["text"]
    assert response["result"]["isError"] and "OUTCOME_UNKNOWN" in text and "cancelled" in text


def test_survives_cancellation_of_finishing_calls(shared_cluster, story):
    """Cancellations follow their calls after 0 to 31 further calls, so that many coincide with a result."""
    story.append("first")
    parameters = {"protocolVersion": "2025-03-26", "capabilities": {}, "clientInfo": {"name": "test", "version": "1"}}
    messages = [{"id": "first", "method": "initialize", "params": parameters}, {"method": "notifications/initialized"}]
    call = {"name": "append", "arguments": {"story": story.path, "payload": "payload"}}
    for request_id in range(1600):
        messages.append({"id": request_id, "method": "tools/call", "params": call})
        cancelled_id = request_id - request_id // 50 % 32
        messages.append({"method": "notifications/cancelled", "params": {"requestId": cancelled_id}})

    server = subprocess.run(
        [sys.executable, "-m", "storylog.mcp_server", "--endpoint", shared_cluster.endpoint],
        cwd=Path(storylog.__file__).parents[1],
        input="".join(json.dumps({"jsonrpc": "2.0"} | message) + "\n" for message in messages),
        capture_output=True,
        text=True,
        check=False,
    )

    assert "Request already responded to" not in server.stderr, f"after {len(server.stdout.splitlines())} replies"
    server.check_returncode()
