"""The asyncio client. Its calls have the arguments, results and errors of those in storylog.client.

A client belongs to the event loop that connected it. Cancelling an append or a claim does not withdraw it.
"""

from __future__ import annotations

import asyncio
import contextlib
import sys
from collections.abc import Awaitable, Generator, Iterable
from typing import TYPE_CHECKING, Any, Generic, TypeVar

from . import _arguments, _native, _writing, admin
from ._arguments import (
    DEFAULT_TIMEOUT_SECONDS,
    Duration,
    Time,
    convert_duration,
    convert_event,
    convert_optional_duration,
)
from ._async_admin import Admin
from ._async_claims import Claim, StoryClaims
from ._connection import FLUSH_TIMEOUT_AFTER_INTERRUPT_SECONDS, Connection, Credentials, FilePath
from ._dispatcher import Dispatcher
from ._reading import (
    BaseEventSource,
    BufferedStream,
    ReplayOptions,
    convert_filters_to_lists,
    make_replay_result,
)
from .claims import WriterClaim
from .errors import ExpiredError, OverloadedError, merge_failed_events
from .results import Acknowledgement, Event, EventBatch, FailedEvent, ProgressMark, ReplayResult, SpoolFlushReport
from .summaries import Summary, SummaryOptions, convert_summary_options

__all__ = ["Admin", "AppendFuture", "Claim", "Client", "EventSource", "EventStream", "Story", "Writer", "connect"]
if TYPE_CHECKING:
    from typing_extensions import Self, Unpack


_Item = TypeVar("_Item")
_MAX_CANCELLED_BYTES = 16 << 20
_EVENT_OVERHEAD_BYTES = 512


class EventStream(BufferedStream, Generic[_Item]):
    """Iterates over a scan or a follow with `async for`. A cancelled step loses no event.

    Of tasks that share the stream, one gets each event.
    """

    def __init__(self, dispatcher: Dispatcher, reader: _native.Reader, yields_progress: bool) -> None:
        super().__init__(reader, yields_progress)
        self._dispatcher = dispatcher
        self._pending_batch: asyncio.Future[EventBatch] | None = None

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> _Item:
        while not self._items:
            if self._verdict is not None:
                raise StopAsyncIteration
            await self._read_batch()
        item: _Item = self._items.popleft()
        return item

    async def __aenter__(self) -> Self:
        """Start the read, which resolves "now". Otherwise the first step of the iteration does."""
        pending_batch = self._request_batch()
        await self._dispatcher.start_operation(self._reader.notify_when_started)
        if pending_batch.done() and self._pending_batch is pending_batch:
            await self._read_batch()
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        self.close()

    def _request_batch(self) -> asyncio.Future[EventBatch]:
        if self._pending_batch is None:
            self._pending_batch = self._dispatcher.start_operation(self._reader.start_read)
            # asyncio would log the error of a batch that no task awaits any more.
            self._pending_batch.add_done_callback(lambda future: future.cancelled() or future.exception())
        return self._pending_batch

    async def _read_batch(self) -> None:
        pending_batch = self._request_batch()
        batch = await asyncio.shield(pending_batch)
        if self._pending_batch is pending_batch:  # Otherwise another task has added it.
            self._add_batch(batch)
            self._pending_batch = None


class EventSource(BaseEventSource[EventStream[Event], EventStream[Event | ProgressMark]]):
    """One or more stories or chronicles, read in the global order with one verdict."""

    def __init__(self, dispatcher: Dispatcher, source: _native.EventSource) -> None:
        super().__init__(source)
        self._dispatcher = dispatcher

    async def replay(
        self, start: Time | None = None, end: Time = "now", **options: Unpack[ReplayOptions]
    ) -> ReplayResult:
        """Return the events in [start, end) and the verdict."""
        options = convert_filters_to_lists(options)
        stream = self.scan(start, end, **options)
        try:
            events = [event async for event in stream]
        except ExpiredError:
            if start is not None and not options.get("skip_expired"):
                raise
            # Events have expired during the replay, which can start again after them.
            stream = self.scan(start, end, **options)
            events = [event async for event in stream]
        return make_replay_result(events, stream.verdict)

    async def summarize(self, fields: str | Iterable[str] | None = None, **options: Unpack[SummaryOptions]) -> Summary:
        """Count the final events by group, with statistics of the numeric members of JSON payloads at `fields`."""
        arguments = convert_summary_options(fields, **options)
        summary: Summary = await self._dispatcher.start_operation(_native.start_summary, self._source, arguments)
        return summary

    def _create_stream(self, reader: _native.Reader, yields_progress: bool) -> EventStream[Any]:
        return EventStream(self._dispatcher, reader, yields_progress)


class AppendFuture:
    """The eventual result of a buffered append. Awaiting it is optional, since the writer reports failures too."""

    __slots__ = ("_dispatcher", "_future")

    def __init__(self, dispatcher: Dispatcher, future: _native.AppendFuture) -> None:
        self._dispatcher = dispatcher
        self._future = future

    def done(self) -> bool:
        """Return whether the result is known."""
        return self._future.done()

    def __await__(self) -> Generator[Any, None, Acknowledgement]:
        if not self.done():
            yield from self._dispatcher.start_operation(_native.start_wait, self._future)
        return self._future.result()


class Writer:
    """Appends to one story in pipelined batches. Leaving its `async with` block flushes it."""

    def __init__(self, dispatcher: Dispatcher, writer: _native.Writer, has_spool: bool) -> None:
        self._dispatcher = dispatcher
        self._writer = writer
        self._has_spool = has_spool
        self._cancelled_bytes = 0  # Since the buffer last had space. No caller waits for these events.

    async def append(
        self,
        payload: object,
        *,
        kind: str | None = None,
        run_id: str | None = None,
        operation_id: str | None = None,
        timestamp: Time | None = None,
        occurred_at: Time | None = None,
    ) -> AppendFuture:
        """Buffer an event, and wait for space if the buffer was full. Raise instead if earlier events have failed."""
        event = convert_event(payload, kind, run_id, operation_id, timestamp, occurred_at)
        is_full = not self._writer.has_capacity()
        if not is_full:
            self._cancelled_bytes = 0
        elif self._cancelled_bytes > _MAX_CANCELLED_BYTES:
            raise OverloadedError(
                f"the writer is full, and cancelled appends have added more than {_MAX_CANCELLED_BYTES} bytes to it"
            )
        capacity = self._dispatcher.start_operation(self._writer.start_capacity_wait) if is_full else None
        # The event is buffered before the wait, which keeps the order of the calls and survives a cancellation.
        future = AppendFuture(self._dispatcher, self._writer.append_without_waiting(event, self._has_spool))
        try:
            if capacity is not None:
                await capacity
        except asyncio.CancelledError:
            self._cancelled_bytes += len(event[0]) + _EVENT_OVERHEAD_BYTES
            raise
        return future

    async def resend(self, failed_events: Iterable[FailedEvent]) -> None:
        """Buffer an error's `failed_events` again, with their operation ids. Call it before the next `append`."""
        _writing.resend_events(self._writer, failed_events)

    async def flush(self) -> None:
        """Wait for the results of the buffered events. If any failed, raise an error with `failed_events`."""
        await self._wait_until_flushed()
        self._writer.raise_failures()

    async def _wait_until_flushed(self) -> None:
        await self._dispatcher.start_operation(self._writer.start_flush)

    async def close(self) -> None:
        """Flush. After Ctrl-C, wait for at most 1 s, and then raise OutcomeUnknownError unless there is a spool.

        If Ctrl-C has cancelled the task, its CancelledError propagates in place of that error.
        """
        exception = sys.exc_info()[1]
        if not self._dispatcher.is_interrupt(exception):
            return await self.flush()
        with contextlib.suppress(asyncio.TimeoutError):
            await asyncio.wait_for(self._wait_until_flushed(), FLUSH_TIMEOUT_AFTER_INTERRUPT_SECONDS)
            return self._writer.raise_failures()
        if isinstance(exception, asyncio.CancelledError) and not self._has_spool:
            raise exception  # After any other exception, asyncio.run would raise no KeyboardInterrupt.
        return _writing.report_close_timeout(self._writer, self._has_spool)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, exception_type: object, exception: BaseException | None, traceback: object) -> None:
        if not isinstance(exception, KeyboardInterrupt | asyncio.CancelledError):
            with merge_failed_events(exception):
                await self.close()


class Story(EventSource, StoryClaims):
    """One story. The first append creates it and its chronicle."""

    def __init__(self, dispatcher: Dispatcher, path: str) -> None:
        self.path = path
        self._story = dispatcher.connection.client.story(path)
        super().__init__(dispatcher, self._story)

    def __repr__(self) -> str:
        return f"Story({self.path!r})"

    async def append(
        self,
        payload: object,
        *,
        kind: str | None = None,
        run_id: str | None = None,
        operation_id: str | None = None,
        timestamp: Time | None = None,
        occurred_at: Time | None = None,
        timeout: Duration = DEFAULT_TIMEOUT_SECONDS,
    ) -> Acknowledgement:
        """Store an event exactly once, and return once it is durable. Concurrent ones without ids share requests."""
        event = convert_event(payload, kind, run_id, operation_id, timestamp, occurred_at)
        result: Awaitable[Acknowledgement] = self._dispatcher.start_operation(
            self._story.start_append, event, convert_duration("timeout", timeout)
        )
        return await result

    def writer(
        self,
        *,
        ordered: bool = True,
        timeout: Duration = _arguments.DEFAULT_WRITER_TIMEOUT_SECONDS,
        max_buffered_bytes: int = _arguments.DEFAULT_MAX_BUFFERED_BYTES,
        spool_directory: FilePath | None = None,
        max_spool_bytes: int = _arguments.DEFAULT_MAX_SPOOL_BYTES,
        claim: WriterClaim | None = None,
    ) -> Writer:
        """Return a buffered writer."""
        writer = _writing.open_writer(
            self._story, ordered, timeout, max_buffered_bytes, spool_directory, max_spool_bytes, claim
        )
        return Writer(self._dispatcher, writer, _writing.has_spool(spool_directory))


class Client:
    """A connection to a cluster. Leaving its `async with` block closes it."""

    def __init__(self, connection: Connection) -> None:
        self._connection = connection
        self._dispatcher = Dispatcher(connection)

    def story(self, path: str) -> Story:
        """Return the story "CHRONICLE/STORY", which need not exist yet."""
        return Story(self._dispatcher, path)

    def chronicle(self, name: str) -> EventSource:
        """Return all stories of a chronicle as one source."""
        return self.stories([name])

    def stories(self, paths: Iterable[str]) -> EventSource:
        """Return several stories and chronicles as one source."""
        return EventSource(self._dispatcher, self._connection.client.stories(_arguments.convert_text_list(paths)))

    def admin(self, *, timeout: Duration = DEFAULT_TIMEOUT_SECONDS) -> Admin:
        """Return the calls that administer stories, chronicles and nodes."""
        return Admin(admin.Admin(self._connection, timeout))

    async def flush_spool(
        self, directory: FilePath, *, timeout: Duration = DEFAULT_TIMEOUT_SECONDS, force: bool = False
    ) -> SpoolFlushReport:
        """Do what `storylog spool flush` does, and raise unless every event of the ended writers is then stored."""
        return await asyncio.to_thread(_writing.flush_spool, self._connection.client, directory, timeout, force)

    async def close(self, timeout: Duration | None = None) -> None:
        """Wait for pending appends, failing those that outlast `timeout`, and raise any unreported writer failure."""
        if timeout is None and self._dispatcher.is_interrupt(sys.exc_info()[1]):
            timeout = FLUSH_TIMEOUT_AFTER_INTERRUPT_SECONDS
        await self._wait_for_close(timeout)
        self._connection.close(timeout)

    async def _wait_for_close(self, timeout: Duration | None) -> None:
        timeout_ns = convert_optional_duration("timeout", timeout)
        closed = self._dispatcher.start_operation(self._connection.client.start_close, timeout_ns)
        try:
            await asyncio.shield(closed)
        except asyncio.CancelledError as cancellation:
            if self._dispatcher.is_interrupt(cancellation):
                await asyncio.to_thread(self._connection.close_after_interrupt)
            else:
                asyncio.get_running_loop().call_soon(self._close_if_interrupted)
                closed.add_done_callback(lambda _: self._connection.close_and_print_failures())
            raise

    def _close_if_interrupted(self) -> None:
        """Detect Ctrl-C after a cancellation that has no context, like that of a task that was runnable.

        This must be a callback of the event loop, where the current exception is the one that asyncio.run is handling.
        """
        if self._dispatcher.is_interrupt(sys.exc_info()[1]):
            asyncio.get_running_loop().run_in_executor(None, self._connection.close_after_interrupt)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, exception_type: object, exception: BaseException | None, traceback: object) -> None:
        if self._dispatcher.is_interrupt(exception) and not isinstance(exception, Exception):
            await asyncio.to_thread(self._connection.close_after_interrupt)
        elif isinstance(exception, asyncio.CancelledError):
            asyncio.get_running_loop().call_soon(self._close_if_interrupted)
            await self._wait_for_close(None)
            self._connection.close_and_print_failures()  # Raising them would undo the cancellation.
        else:
            with merge_failed_events(exception):
                await self.close()


class _PendingClient:
    def __init__(
        self, endpoint: str | None, timeout: Duration | None, credentials: Credentials, flush_on_signal: bool
    ) -> None:
        self._arguments = (endpoint, timeout, credentials, flush_on_signal)

    def __await__(self) -> Generator[Any, None, Client]:
        return self.__aenter__().__await__()

    async def __aenter__(self) -> Client:
        self._client = Client(await asyncio.to_thread(Connection, *self._arguments))
        return self._client

    async def __aexit__(self, exception_type: object, exception: BaseException | None, traceback: object) -> None:
        await self._client.__aexit__(exception_type, exception, traceback)


def connect(
    endpoint: str | None = None,
    *,
    timeout: Duration | None = None,
    ca_file: FilePath | None = None,
    token: str | None = None,
    token_file: FilePath | None = None,
    flush_on_signal: bool = True,
) -> _PendingClient:
    """Connect to a cluster. Use it as `async with connect(...) as client` or `client = await connect(...)`."""
    return _PendingClient(endpoint, timeout, Credentials(ca_file, token, token_file), flush_on_signal)
