"""The blocking client. Its calls release the GIL while they wait, and Ctrl-C interrupts them."""

from __future__ import annotations

import select
import sys
from collections.abc import Iterable
from typing import TYPE_CHECKING, Any, Generic, TypeVar

from . import _native, _writing
from ._arguments import (
    DEFAULT_MAX_BUFFERED_BYTES,
    DEFAULT_MAX_SPOOL_BYTES,
    DEFAULT_TIMEOUT_SECONDS,
    DEFAULT_WRITER_TIMEOUT_SECONDS,
    Duration,
    Time,
    convert_duration,
    convert_event,
    convert_text_list,
)
from ._connection import FLUSH_TIMEOUT_AFTER_INTERRUPT_SECONDS, Connection, Credentials, FilePath
from ._interrupts import is_interrupt
from ._reading import (
    BaseEventSource,
    BufferedStream,
    ReplayOptions,
    convert_filters_to_lists,
    make_replay_result,
)
from .admin import Admin
from .claims import StoryClaims, WriterClaim
from .errors import ExpiredError, merge_failed_events
from .results import Acknowledgement, Event, FailedEvent, ProgressMark, ReplayResult, SpoolFlushReport
from .summaries import Summary, SummaryOptions, convert_summary_options

if TYPE_CHECKING:
    from typing_extensions import Self, Unpack

_Item = TypeVar("_Item")


class EventStream(BufferedStream, Generic[_Item]):
    """Iterates over a scan or a follow in bounded memory. One thread at a time may iterate."""

    def __init__(self, connection: Connection, reader: _native.Reader, yields_progress: bool) -> None:
        super().__init__(reader, yields_progress)
        self._connection = connection
        try:
            if reader.wait_for_start():  # Resolves "now" before the caller's next action.
                self._read_batch()
        except BaseException:
            self.close()
            raise

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> _Item:
        while not self._items:
            if self._verdict is not None:
                raise StopIteration
            self._read_batch()
        item: _Item = self._items.popleft()
        return item

    def _read_batch(self) -> None:
        try:
            self._add_batch(self._reader.read_batch())
        except BaseException:
            self.close()  # A signal handler's exception may have discarded a batch, so the read must not resume.
            raise


class EventSource(BaseEventSource[EventStream[Event], EventStream[Event | ProgressMark]]):
    """One or more stories or chronicles, read in the global order with one verdict."""

    def __init__(self, connection: Connection, source: _native.EventSource) -> None:
        super().__init__(source)
        self._connection = connection

    def replay(self, start: Time | None = None, end: Time = "now", **options: Unpack[ReplayOptions]) -> ReplayResult:
        """Return the events in [start, end) and the verdict. `start` defaults to the oldest retained time.

        The options are `kinds`, `run_ids`, `last`, `latest`, `operation_ids`, `fields`, `wait`, `tier`,
        `skip_expired`, `skip_lost` and `timeout`.
        """
        options = convert_filters_to_lists(options)
        stream = self.scan(start, end, **options)
        try:
            events = list(stream)
        except ExpiredError:
            if start is not None and not options.get("skip_expired"):
                raise
            # Events have expired during the replay, which can start again after them.
            stream = self.scan(start, end, **options)
            events = list(stream)
        return make_replay_result(events, stream.verdict)

    def summarize(self, fields: str | Iterable[str] | None = None, **options: Unpack[SummaryOptions]) -> Summary:
        """Count the final events by group, with statistics of the numeric members of JSON payloads at `fields`.

        The options are `group_by`, `bucket`, `silent_since`, `order_by` and `limit`, and from `replay`: `start`, `end`,
        `kinds`, `run_ids`, `wait`, `tier`, `skip_expired`, `skip_lost` and `timeout`.
        """
        return _native.summarize(self._source, convert_summary_options(fields, **options))

    def _create_stream(self, reader: _native.Reader, yields_progress: bool) -> EventStream[Any]:
        return EventStream(self._connection, reader, yields_progress)


class Writer:
    """Appends to one story in pipelined batches. Leaving its `with` block flushes it."""

    def __init__(self, connection: Connection, writer: _native.Writer, has_spool: bool) -> None:
        self._connection = connection
        self._writer = writer
        self._has_spool = has_spool

    def append(
        self,
        payload: object,
        *,
        kind: str | None = None,
        run_id: str | None = None,
        operation_id: str | None = None,
        timestamp: Time | None = None,
        occurred_at: Time | None = None,
    ) -> _native.AppendFuture:
        """Buffer an event, first blocking while the buffer is full. The arguments are those of `Story.append`.

        If earlier events have failed, raise an error that has them as `failed_events`, and do not buffer this one.
        With a spool, only `flush` raises for earlier events.
        """
        event = convert_event(payload, kind, run_id, operation_id, timestamp, occurred_at)
        return self._writer.append(event, self._has_spool)

    def resend(self, failed_events: Iterable[FailedEvent]) -> None:
        """Buffer an error's `failed_events` again, with their operation ids. Call it before the next `append`."""
        _writing.resend_events(self._writer, failed_events)

    def flush(self) -> None:
        """Wait for the results of the buffered events. If any failed, raise an error with `failed_events`.

        During an outage, a writer with a spool returns within 3 s, once the events are synced to its disk.
        """
        self._writer.flush()

    def close(self) -> None:
        """Flush. After Ctrl-C, wait for at most 1 s, and then raise OutcomeUnknownError unless there is a spool."""
        if not is_interrupt(sys.exc_info()[1]):
            return self.flush()
        queue = _native.CompletionQueue()
        self._writer.start_flush(queue, 0)
        poller = select.poll()
        poller.register(queue, select.POLLIN)
        if poller.poll(FLUSH_TIMEOUT_AFTER_INTERRUPT_SECONDS * 1000):
            return self._writer.raise_failures()
        return _writing.report_close_timeout(self._writer, self._has_spool)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: object, exception: BaseException | None, traceback: object) -> None:
        # After Ctrl-C, closing the client flushes, with a short timeout.
        if not isinstance(exception, KeyboardInterrupt):
            with merge_failed_events(exception):
                self.close()


class Story(EventSource, StoryClaims):
    """One story. The first append creates it and its chronicle."""

    def __init__(self, connection: Connection, path: str) -> None:
        self.path = path
        self._story = connection.client.story(path)
        super().__init__(connection, self._story)

    def __repr__(self) -> str:
        return f"Story({self.path!r})"

    def append(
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
        """Store an event exactly once, retrying for up to `timeout`, and return once it is durable.

        A bytes-like `payload` is stored as it is, a str as UTF-8, and any other value as JSON.
        `operation_id` is generated if omitted, and `timestamp` is assigned by the keeper.
        `occurred_at` is the time of this call by default, and affects no order, verdict or duplicate check.
        """
        event = convert_event(payload, kind, run_id, operation_id, timestamp, occurred_at)
        return self._story.append(event, convert_duration("timeout", timeout))

    def writer(
        self,
        *,
        ordered: bool = True,
        timeout: Duration = DEFAULT_WRITER_TIMEOUT_SECONDS,
        max_buffered_bytes: int = DEFAULT_MAX_BUFFERED_BYTES,
        spool_directory: FilePath | None = None,
        max_spool_bytes: int = DEFAULT_MAX_SPOOL_BYTES,
        claim: WriterClaim | None = None,
    ) -> Writer:
        """Return a buffered writer. With `ordered`, each run id's keeper-stamped events keep their call order.

        With `spool_directory` (default: STORYLOG_SPOOL_DIRECTORY; "" for none), up to `max_spool_bytes` of events stay
        on disk until they are stored, and so survive an outage and the end of the process.

        With `claim`, a won Claim or (operation_id, owner, generation), no event is stored after a takeover.
        """
        writer = _writing.open_writer(
            self._story, ordered, timeout, max_buffered_bytes, spool_directory, max_spool_bytes, claim
        )
        return Writer(self._connection, writer, _writing.has_spool(spool_directory))


class Client:
    """A thread-safe connection to a cluster. Leaving its `with` block closes it. A forked child must connect anew."""

    def __init__(self, connection: Connection) -> None:
        self._connection = connection

    def story(self, path: str) -> Story:
        """Return the story "CHRONICLE/STORY", which need not exist yet."""
        return Story(self._connection, path)

    def chronicle(self, name: str) -> EventSource:
        """Return all stories of a chronicle, including those created later, as one source."""
        return self.stories([name])

    def stories(self, paths: Iterable[str]) -> EventSource:
        """Return several stories and chronicles as one source."""
        return EventSource(self._connection, self._connection.client.stories(convert_text_list(paths)))

    def admin(self, *, timeout: Duration = DEFAULT_TIMEOUT_SECONDS) -> Admin:
        """Return the calls that administer stories, chronicles and nodes."""
        return Admin(self._connection, timeout)

    def flush_spool(
        self, directory: FilePath, *, timeout: Duration = DEFAULT_TIMEOUT_SECONDS, force: bool = False
    ) -> SpoolFlushReport:
        """Do what `storylog spool flush` does, and raise unless every event of the ended writers is then stored."""
        return _writing.flush_spool(self._connection.client, directory, timeout, force)

    def close(self, timeout: Duration | None = None) -> None:
        """Wait for pending appends, failing those that outlast `timeout`, and raise any unreported writer failure."""
        if timeout is None and is_interrupt(sys.exc_info()[1]):
            timeout = FLUSH_TIMEOUT_AFTER_INTERRUPT_SECONDS
        self._connection.close(timeout)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: object, exception: BaseException | None, traceback: object) -> None:
        if is_interrupt(exception) and not isinstance(exception, Exception):
            self._connection.close_after_interrupt()
        else:
            with merge_failed_events(exception):
                self.close()


def connect(
    endpoint: str | None = None,
    *,
    timeout: Duration | None = None,
    ca_file: FilePath | None = None,
    token: str | None = None,
    token_file: FilePath | None = None,
    flush_on_signal: bool = True,
) -> Client:
    """Connect to the coordinators "HOST:PORT[,HOST:PORT...]", by default those in STORYLOG_ENDPOINT.

    If no coordinator replies within 1 s, return anyway, so that a writer with a spool can start during an outage.
    With `timeout`, raise UnavailableError after that time instead, unless STORYLOG_SPOOL_DIRECTORY is set.

    A cluster with TLS needs `ca_file` (default: STORYLOG_CA_FILE), and `token` or `token_file`
    (default: STORYLOG_TOKEN, or else STORYLOG_TOKEN_FILE). The client reads the file again when it changes.
    With `flush_on_signal=False`, the client installs no signal handlers.
    """
    return Client(Connection(endpoint, timeout, Credentials(ca_file, token, token_file), flush_on_signal))
