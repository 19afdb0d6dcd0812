import asyncio
import itertools
import signal

import pytest

import storylog
from support.waiting import wait_until


@pytest.fixture
def run_with_story(shared_cluster, chronicle_name):
    async def connect_and_run(scenario):
        async with storylog.aio.connect(shared_cluster.endpoint) as client:
            await scenario(client.story(f"{chronicle_name}/story"))

    return lambda scenario: asyncio.run(connect_and_run(scenario))


def test_concurrent_calls_get_their_own_results(run_with_story):
    async def run_scenario(story):
        acks = await asyncio.gather(*(story.append(index) for index in range(100)))
        result = await story.replay()
        assert result.complete
        assert {event.json(): event.timestamp for event in result.events} == dict(
            enumerate(ack.timestamp for ack in acks)
        )
        claims = await asyncio.gather(*(story.claim("launch", "agent") for _ in range(5)))
        assert sum(claim.won for claim in claims) == 1
        await story.append("", operation_id="event")
        with pytest.raises(storylog.OperationIdConflictError, match="not a claim"):
            await story.claim("event", "agent")
        with pytest.raises(storylog.InvalidArgumentError, match="cannot name a new claim"):
            await story.claim(acks[0].operation_id, "agent")

    run_with_story(run_scenario)


def test_writer_waits_for_capacity_and_raises_on_exit(run_with_story):
    async def run_scenario(story):
        with pytest.raises(storylog.OutsideAcceptanceWindowError):
            async with story.writer(max_buffered_bytes=10_000) as writer:
                futures = [await writer.append(index) for index in range(500)]
                assert futures[0].done()
                assert (await futures[-1]).timestamp > (await futures[0]).timestamp
                await writer.append("late", timestamp=1)
        assert [event.json() async for event in story.scan()] == list(range(500))

    run_with_story(run_scenario)


def test_cancelled_follow_steps_lose_no_event(run_with_story):
    async def run_scenario(story):
        await story.append("before")
        async with story.follow(start="now") as stream:
            for index in range(5):
                with pytest.raises(asyncio.TimeoutError):
                    await asyncio.wait_for(anext(stream), 0.01)
                await story.append(index)
                assert (await anext(stream)).json() == index

    run_with_story(run_scenario)


def test_admin_call_does_not_block_the_event_loop(cluster):
    async def create_story():
        async with storylog.aio.connect(cluster.endpoint) as client:
            cluster.signal_node("coordinator-0", signal.SIGSTOP)
            asyncio.get_running_loop().call_soon(cluster.signal_node, "coordinator-0", signal.SIGCONT)
            return await client.admin(timeout=60).create_story("c/s", retention="1h")

    assert asyncio.run(create_story()).retention == 3600


def test_error_of_a_with_block_lists_every_failed_event(shared_cluster, story):
    async def run_writers():
        async with storylog.aio.connect(shared_cluster.endpoint) as client, client.story(story.path).writer() as writer:
            try:
                await writer.append("block", timestamp=1)
                await writer.flush()
            finally:
                await writer.append("writer", timestamp=1)
                await client.story(story.path).writer().append("client", timestamp=1)

    with pytest.raises(storylog.OutsideAcceptanceWindowError) as caught:
        asyncio.run(run_writers())
    assert [event.payload for event in caught.value.failed_events] == [b"block", b"writer", b"client"]


def test_tasks_that_share_a_stream_get_each_event_once(run_with_story):
    async def run_scenario(story):
        await asyncio.gather(*(story.append(index) for index in range(100)))
        stream = story.scan()

        async def read_values():
            return [event.json() async for event in stream]

        values = await asyncio.gather(*(read_values() for _ in range(4)))
        assert sorted(itertools.chain(*values)) == list(range(100))

    run_with_story(run_scenario)


def test_appends_that_wait_for_capacity_keep_their_order_and_are_flushed(run_with_story):
    async def run_scenario(story):
        writer = story.writer(max_buffered_bytes=1)
        first_future = await writer.append(0)
        tasks = [asyncio.create_task(writer.append(index)) for index in range(1, 5)]
        await asyncio.sleep(0)
        wait_until(first_future.done)  # There is capacity now, but the loop has not woken the tasks.
        tasks.append(asyncio.create_task(writer.append(5)))
        await asyncio.sleep(0)
        await writer.flush()
        assert [event.json() for event in (await story.replay()).events] == list(range(6))

    run_with_story(run_scenario)


@pytest.mark.parametrize("is_closing", [False, True])
def test_a_cancellation_withdraws_no_buffered_event(cluster, is_closing):
    async def run_writer(is_buffered):
        async with storylog.aio.connect(cluster.endpoint) as client:
            await client.story("lab/run").append(0)
            await asyncio.to_thread(cluster.stop_nodes)
            await client.story("lab/run").writer().append(1)
            is_buffered.set()
            if not is_closing:
                await asyncio.Future()

    async def cancel_writer():
        is_buffered = asyncio.Event()
        task = asyncio.create_task(run_writer(is_buffered))
        await is_buffered.wait()
        task.cancel()
        await asyncio.wait([task], timeout=2)  # Ctrl-C ends a flush after 1 s.
        await asyncio.to_thread(cluster.run_local_command, "start")
        with pytest.raises(asyncio.CancelledError):
            await task

    asyncio.run(cancel_writer())
    with storylog.connect(cluster.endpoint) as client:
        wait_until(lambda: len(client.story("lab/run").replay(wait=60, timeout=60).events) == 2)


def test_claim_calls_are_coroutine_functions_that_raise_when_awaited(run_with_story):
    async def run_scenario(story):
        claim = await story.claim("job", "agent")
        methods = [story.claim, story.renew_claim, story.release_claim, story.finish_claim, story.list_claims]
        assert all(map(asyncio.iscoroutinefunction, [*methods, claim.renew, claim.release, claim.finish]))
        errors = await asyncio.gather(story.list_claims(limit=0), claim.renew("soon"), return_exceptions=True)
        assert [type(error) for error in errors] == [storylog.InvalidArgumentError] * 2

    run_with_story(run_scenario)


def test_a_cancelled_append_that_waits_for_buffer_space_is_stored(cluster, signal_keepers):
    async def append_events():
        async with storylog.aio.connect(cluster.endpoint) as client:
            story = client.story("lab/run")
            async with story.writer(max_buffered_bytes=1) as writer:
                signal_keepers(signal.SIGSTOP)
                await writer.append(0)
                for index in range(1, 5):
                    task = asyncio.create_task(writer.append(index))
                    await asyncio.sleep(0)
                    assert task.cancel()
                signal_keepers(signal.SIGCONT)
            return await story.replay(wait=60, timeout=60)

    assert [event.json() for event in asyncio.run(append_events()).events] == list(range(5))


def test_cancelled_appends_do_not_fill_the_memory(cluster, signal_keepers):
    async def append_events():
        async with storylog.aio.connect(cluster.endpoint) as client:
            writer = client.story("lab/run").writer(max_buffered_bytes=1)
            signal_keepers(signal.SIGSTOP)
            tasks = []
            for _ in range(20):
                tasks.append(asyncio.create_task(writer.append(bytes(1 << 20))))
                await asyncio.sleep(0)
                tasks[-1].cancel()
            signal_keepers(signal.SIGCONT)
            return await asyncio.gather(*tasks, return_exceptions=True)

    assert isinstance(asyncio.run(append_events())[-1], storylog.OverloadedError)
