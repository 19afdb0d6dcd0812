import array
import asyncio
import itertools
import pickle
import signal
import socket
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta, timezone

import pytest

import storylog
from support.cli import run_storylog
from support.waiting import wait_until


def test_replay_returns_the_appended_event(story):
    ack = story.append({"score": 0.93}, kind="probe", run_id="run-42", operation_id="{run-42}/probe/7")
    result = story.replay(start=ack.timestamp, end="now")
    assert result.complete and result.closes_at is None and result.complete_through == result.end > ack.timestamp
    fields = (ack.timestamp, story.path, ack.operation_id, "probe", "run-42", b'{"score":0.93}', False)
    assert result.events == [(*fields, result.events[0].occurred_at)]
    assert result.events[0].json() == {"score": 0.93}
    assert pickle.loads(pickle.dumps(result)) == result


def test_payloads_are_returned_exactly(story):
    largest_payload = bytes(range(256)) * 4096
    for payload in (b"", largest_payload, bytearray(b"\xff"), memoryview(b"\0"), "é", ["é", None]):
        story.append(payload)
    expected_payloads = [b"", largest_payload, b"\xff", b"\0", "é".encode(), '["é",null]'.encode()]
    assert [event.payload for event in story.replay().events] == expected_payloads


def test_arrays_in_a_payload_are_stored_as_lists(story):
    story.append({"losses": array.array("f", [0.5, 0.25])})
    assert story.replay().events[0].json() == {"losses": [0.5, 0.25]}


def test_retry_and_conflict_report_the_original_timestamp(story):
    original = story.append("a", operation_id="id")
    assert story.append("a", operation_id="id") == storylog.Acknowledgement(original.timestamp, "id", True)
    with pytest.raises(storylog.OperationIdConflictError) as caught:
        story.append("b", operation_id="id")
    error = pickle.loads(pickle.dumps(caught.value))
    assert (error.code, error.operation_id, error.timestamp) == ("OPERATION_ID_CONFLICT", "id", original.timestamp)


def test_time_arguments_take_every_form(client, story):
    client.admin().create_story(story.path, acceptance_window="30s")
    time = datetime.now(timezone(timedelta(hours=9))) + timedelta(seconds=10)
    ack = story.append("supplied", timestamp=time)
    assert storylog.format_timestamp(ack.timestamp) == f"{time.astimezone(timezone.utc):%Y-%m-%dT%H:%M:%S.%f}000Z"
    for start in (ack.timestamp, time, time.isoformat(), "now-5m"):
        result = story.replay(start, ack.timestamp + 1, wait=0)
        assert not result.complete and result.closes_at > ack.timestamp
        assert result.events == []
        assert [(event.payload, event.cursor) for event in result.provisional_events] == [(b"supplied", None)]


@pytest.mark.parametrize(
    ("call", "expected_message"),
    [
        (lambda story: story.append(bytes(2**20 + 1)), "payload has 1048577 bytes"),
        (lambda story: story.append("", operation_id=""), "operation_id is empty"),
        (lambda story: story.append("", timeout="1h"), "timeout"),
        (lambda story: story.append("", timeout=None), "timeout=None"),
        (lambda story: story.writer().append("", kind="k" * 300), "kind has 300 bytes"),
        (lambda story: story.replay(datetime(2027, 1, 1)), "no time zone"),
        (lambda story: story.replay(1.7e9), "integer nanoseconds"),
        (lambda story: story.replay(wait=float("nan")), "wait"),
        (lambda story: story.replay(tier="tape"), "tier"),
        (lambda story: story.follow(cursor="?"), "cursor"),
    ],
)
def test_invalid_arguments_name_the_cause(story, call, expected_message):
    with pytest.raises(storylog.InvalidArgumentError, match=expected_message):
        call(story)


@pytest.mark.parametrize("parameter", ["kind", "run_id", "operation_id"])
def test_type_error_names_the_parameter(story, parameter):
    with pytest.raises(TypeError, match=f"{parameter} must be str, not int"):
        story.append("", **{parameter: 42})


def test_version_is_that_of_the_program():
    assert run_storylog("--version").stdout.decode() == f"storylog {storylog.__version__}\n"


def test_missing_story_is_not_found(story):
    with pytest.raises(storylog.NotFoundError):
        story.replay()


def test_connect_reports_a_bad_endpoint():
    with pytest.raises(storylog.InvalidArgumentError):
        storylog.connect("127.0.0.1")
    with socket.socket() as closed_socket:
        closed_socket.bind(("127.0.0.1", 0))
        with pytest.raises(storylog.UnavailableError, match="cannot connect"):
            storylog.connect(f"127.0.0.1:{closed_socket.getsockname()[1]}", timeout=0.1)


def test_concurrent_claims_have_one_winner(story):
    with ThreadPoolExecutor(16) as executor:
        claims = list(executor.map(lambda index: story.claim("launch", f'agent "{index}"'), range(16)))
    (winner,) = filter(None, claims)
    assert {(claim.owner, claim.timestamp) for claim in claims} == {(winner.owner, winner.timestamp)}
    assert [event.json()["owner"] for event in story.replay().events] == [winner.owner]


def test_writer_keeps_run_order_across_resharding(client, story):
    client.admin().create_story(story.path)
    futures = []
    with story.writer(max_buffered_bytes=100_000) as writer:
        for shard_count in (3, 1, 2):
            for index in range(len(futures), len(futures) + 1000):
                futures.append(writer.append(index, run_id=f"run-{index % 50}", operation_id=f"event-{index}"))
            client.admin().reshard_story(story.path, shard_count)
    events = story.replay().events
    assert sorted((event.json(), event.timestamp) for event in events) == [
        (index, future.result().timestamp) for index, future in enumerate(futures)
    ]
    for run in range(50):
        assert [event.json() for event in events if event.run_id == f"run-{run}"] == list(range(run, 3000, 50))


def test_writer_raises_an_earlier_failure_once(story):
    writer = story.writer()
    with pytest.raises(storylog.OutsideAcceptanceWindowError):
        writer.append("late", kind="probe", operation_id="late", timestamp=1).result()
    with pytest.raises(storylog.OutsideAcceptanceWindowError) as caught:
        writer.append("not buffered")
    (event,) = caught.value.failed_events
    assert (event.payload, event.kind, event.operation_id, event.timestamp) == (b"late", "probe", "late", 1)
    writer.append("stored").result()
    assert [event.payload for event in story.replay().events] == [b"stored"]


def test_close_flushes_and_reports_failures(client, story):
    story.writer().append("late", timestamp=1)
    future = story.writer().append("stored")
    with pytest.raises(storylog.OutsideAcceptanceWindowError):
        client.close()
    assert not future.result(timeout=0).duplicate
    for call in (story.replay, lambda: story.append(""), lambda: story.claim("id", "owner")):
        with pytest.raises(storylog.UnavailableError, match="closed"):
            call()


def test_close_with_a_timeout_returns_events_that_can_be_retried(cluster, signal_keepers):
    client = storylog.connect(cluster.endpoint)
    writer = client.story("chronicle/story").writer()
    writer.append("first").result()
    signal_keepers(signal.SIGSTOP)
    with pytest.raises(TimeoutError):
        writer.append("second").result(timeout=0.1)
    with pytest.raises(storylog.OutcomeUnknownError) as caught:
        client.close(timeout=0)
    signal_keepers(signal.SIGCONT)
    (event,) = caught.value.failed_events
    story = storylog.connect(cluster.endpoint).story("chronicle/story")
    story.append(event.payload, operation_id=event.operation_id)
    assert [event.payload for event in story.replay().events] == [b"first", b"second"]


def test_scan_has_its_verdict_only_at_the_end(story):
    for kind in ("launch", "probe", "launch"):
        story.append("", kind=kind)
    stream = story.scan(kinds="launch")
    with pytest.raises(RuntimeError):
        _ = stream.verdict
    assert [event.kind for event in stream] == ["launch", "launch"]
    assert stream.verdict.complete


def test_follow_resumes_from_cursors(story):
    story.append("before")
    stream = story.follow(start="now")
    for index in range(3):
        story.append(index)
    events = list(itertools.islice(stream, 3))
    assert [event.json() for event in events] == [0, 1, 2]
    assert next(story.follow(cursor=events[0].cursor)) == events[1]
    mark = next(story.follow(cursor=events[2].cursor, progress=True))
    assert isinstance(mark, storylog.ProgressMark)
    story.append(3)
    assert next(story.follow(cursor=mark.cursor)).json() == 3


@pytest.mark.parametrize("closes_client", [False, True])
def test_closing_ends_a_follow_in_another_thread(client, story, closes_client):
    story.append("")
    stream = story.follow(start="now")
    with ThreadPoolExecutor() as executor:
        iteration = executor.submit(next, stream)
        story.replay()
        (client if closes_client else stream).close()
        assert isinstance(iteration.exception(), storylog.UnavailableError)


def test_several_stories_read_in_the_global_order(client, chronicle_name):
    paths = [f"{chronicle_name}/{name}" for name in "abcab"]
    for path in paths:
        client.story(path).append("")
    assert [event.story for event in client.chronicle(chronicle_name).replay().events] == paths
    assert [event.story for event in client.stories(paths[:2]).replay().events] == 2 * paths[:2]


def test_admin_accepts_no_loss_that_did_not_happen(client, story):
    admin = client.admin()
    admin.create_story(story.path)
    admin.accept_story_loss(story.path)
    with pytest.raises(storylog.InvalidArgumentError, match="reports no lost data"):
        admin.reopen_partition(1)
    with pytest.raises(storylog.NotFoundError):
        admin.reopen_partition(999)


def test_admin_results_have_python_types(client, story, chronicle_name):
    admin = client.admin()
    assert admin.create_story(story.path, acceptance_window="20ms").acceptance_window == 0.02
    assert admin.set_retention(story.path, timedelta(days=1)).retention == 86400
    (shard,) = admin.describe_story(story.path).shards
    assert shard.leader in [node.name for node in admin.list_nodes() if node.role == "keeper"]
    assert [summary.path for summary in admin.list_stories(chronicle_name)] == [story.path]
    assert storylog.admin.ChronicleSummary(chronicle_name, 1) in admin.list_chronicles()
    assert admin.get_status().keepers.live_count == 3
    story.append("stored")
    assert admin.delete_chronicle(chronicle_name) == 1
    with pytest.raises(storylog.NotFoundError):
        story.append("refused")


@pytest.mark.parametrize(("unit", "factor"), [("seconds", 1), ("milliseconds", 10**3), ("microseconds", 10**6)])
def test_unix_time_in_another_unit_is_refused(story, unit, factor):
    time = story.append("").timestamp // 10**9 * factor
    for parameter, call in [
        ("end", lambda: story.replay(end=time)),
        ("start", lambda: story.scan(start=str(time))),
        ("start", lambda: story.follow(start=time)),
        ("timestamp", lambda: story.append("", timestamp=time)),
        ("timestamp", lambda: story.writer().append("", timestamp=time)),
    ]:
        with pytest.raises(storylog.InvalidArgumentError, match=f"{parameter}={time} looks like Unix {unit}"):
            call()
    assert len(story.replay(start=0).events) == 1


@pytest.mark.parametrize("end", [300, 2027, "20270108"])
def test_duration_year_or_date_as_an_integer_end_is_refused(story, end):
    story.append("")
    with pytest.raises(storylog.InvalidArgumentError, match=f"end={end} precedes every event.* nanoseconds"):
        story.replay(end=end)


def test_unknown_keywords_are_refused(story):
    for call in (story.replay, story.scan, story.follow, story.writer, lambda **options: story.append("", **options)):
        with pytest.raises(TypeError, match="runid"):
            call(runid="run-42")


def test_error_of_a_with_block_lists_every_failed_event(client, story):
    with (
        pytest.raises(storylog.OutsideAcceptanceWindowError, match="3 events failed") as caught,
        client,
        story.writer() as writer,
    ):
        try:
            writer.append("raised in the block", timestamp=1)
            writer.flush()
        finally:
            writer.append("raised by the writer", timestamp=1)
            story.writer().append("raised by the client", timestamp=1)
    payloads = [event.payload for event in caught.value.failed_events]
    assert payloads == [b"raised in the block", b"raised by the writer", b"raised by the client"]


@pytest.mark.parametrize(("source", "start"), [("lab/runs", "now"), ("lab", "now-1ns")])
def test_follow_from_now_returns_before_the_acceptance_window_has_passed(cluster, source, start):
    # Closing the client ends the blocked call.
    with ThreadPoolExecutor() as executor, storylog.connect(cluster.endpoint, timeout=60) as client:
        client.admin().create_story("lab/runs", acceptance_window=3600)
        pending_stream = executor.submit(client.stories([source]).follow, start=start)
        wait_until(pending_stream.done, timeout_seconds=30)
        pending_stream.result().close()


@pytest.mark.parametrize(
    ("source", "start"), [("lab/runs", "now"), ("lab/runs", "now-1s"), ("lab", "now"), ("lab", "now-1ns")]
)
def test_an_asyncio_follow_starts_before_the_acceptance_window_has_passed(cluster, source, start):
    async def enter_stream():
        async with storylog.aio.connect(cluster.endpoint, timeout=60) as client:
            await client.admin().create_story("lab/runs", acceptance_window=3600)
            async with client.stories([source]).follow(start=start) as stream:
                pass
            with pytest.raises(storylog.UnavailableError):
                await anext(stream)

    asyncio.run(asyncio.wait_for(enter_stream(), 90))


def test_a_follow_that_returns_before_its_first_batch_misses_no_event(client, story):
    client.admin().create_story(story.path, acceptance_window=3)
    story.append("earlier")
    with story.follow(start="now") as stream:
        story.append("later")
        assert next(stream).payload == b"later"
