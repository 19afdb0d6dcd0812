"""The parts of reading that the blocking and the asyncio client share."""

from __future__ import annotations

import bisect
import operator
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Iterable
from typing import TYPE_CHECKING, Any, Generic, Literal, TypedDict, TypeVar, overload

from . import _native
from ._arguments import (
    DEFAULT_TIMEOUT_SECONDS,
    Duration,
    Time,
    convert_count,
    convert_duration,
    convert_text_list,
    convert_tier,
    convert_time,
)
from .results import Event, EventBatch, LostRange, ProgressMark, ReplayResult, Verdict

if TYPE_CHECKING:
    from typing_extensions import Self, Unpack

_EventStream = TypeVar("_EventStream")
_ProgressStream = TypeVar("_ProgressStream")


class ReadOptions(TypedDict, total=False):
    """The keyword arguments of every read."""

    kinds: str | Iterable[str] | None
    """Selects the events with one of these kinds. None or an empty list selects all."""
    run_ids: str | Iterable[str] | None
    skip_expired: bool
    """Omits the expired or deleted stories of a chronicle instead of raising ExpiredError."""
    skip_lost: bool
    """Returns the surviving events of lost ranges, and lists the `lost_ranges`, instead of raising DataLossError."""
    timeout: Duration
    """How long a needed node may be unreachable. The default is 10 s, or 60 s for a follow."""


class ReplayOptions(ReadOptions, total=False):
    """The keyword arguments of `replay` and `scan`."""

    wait: Duration
    """Waits for the range to close, if it is due to within this time. The default is 5 s."""
    tier: Literal["keeper", "merged", "archive"] | None
    """Reads that tier alone, and fails unless it holds the whole range."""
    last: int | None
    """Selects the last this many events. `last`, `latest` and `operation_ids` exclude each other."""
    latest: bool
    """Selects the last event of each story, run id and kind."""
    operation_ids: str | Iterable[str] | None
    """Selects the events with these ids. An empty list selects none."""
    fields: str | Iterable[str] | None
    """Reduces each payload to a JSON object with the members at these paths, such as "eval.loss"."""


class FollowOptions(ReadOptions, total=False):
    """The keyword arguments of `follow`."""

    cursor: str | None
    """Resumes after the event or progress mark that it came from."""
    fields: str | Iterable[str] | None
    """Reduces each payload to a JSON object with the members at these paths, such as "eval.loss"."""


def convert_filters_to_lists(options: ReplayOptions) -> ReplayOptions:
    """Return a copy of `options` that several scans can use. The first scan would exhaust an iterator."""
    converted_options = options.copy()
    for name in ("kinds", "run_ids", "operation_ids", "fields"):
        if options.get(name) is not None:
            converted_options[name] = convert_text_list(options[name])
    return converted_options


def start_scan(
    source: _native.EventSource,
    start: Time | None,
    end: Time,
    *,
    kinds: str | Iterable[str] | None = None,
    run_ids: str | Iterable[str] | None = None,
    wait: Duration = 5.0,
    tier: str | None = None,
    skip_expired: bool = False,
    skip_lost: bool = False,
    timeout: Duration = DEFAULT_TIMEOUT_SECONDS,
    last: int | None = None,
    latest: bool = False,
    operation_ids: str | Iterable[str] | None = None,
    fields: str | Iterable[str] | None = None,
) -> _native.Reader:
    return source.scan(
        None if start is None else convert_time("start", start),
        convert_time("end", end),
        convert_text_list(kinds),
        convert_text_list(run_ids),
        convert_duration("wait", wait),
        convert_tier(tier),
        skip_expired,
        convert_duration("timeout", timeout),
        skip_lost,
        convert_count("last", last, "an event count"),
        latest,
        None if operation_ids is None else convert_text_list(operation_ids),
        convert_text_list(fields),
    )


def start_follow(
    source: _native.EventSource,
    start: Time | None,
    *,
    cursor: str | None = None,
    kinds: str | Iterable[str] | None = None,
    run_ids: str | Iterable[str] | None = None,
    skip_expired: bool = False,
    skip_lost: bool = False,
    timeout: Duration = 60.0,
    fields: str | Iterable[str] | None = None,
) -> _native.Reader:
    return source.follow(
        None if start is None else convert_time("start", start),
        cursor,
        convert_text_list(kinds),
        convert_text_list(run_ids),
        skip_expired,
        convert_duration("timeout", timeout),
        skip_lost,
        convert_text_list(fields),
    )


def make_replay_result(events: list[Event], verdict: Verdict) -> ReplayResult:
    final_count = bisect.bisect_left(events, True, key=operator.attrgetter("provisional"))
    return ReplayResult(**vars(verdict), events=events[:final_count], provisional_events=events[final_count:])


class BufferedStream:
    """Holds the current batch of a scan or a follow."""

    def __init__(self, reader: _native.Reader, yields_progress: bool) -> None:
        self._reader = reader
        self._yields_progress = yields_progress
        self._items: deque[Any] = deque()
        self._verdict: Verdict | None = None
        self.lost_ranges: list[LostRange] = []
        """With `skip_lost`, those that the read has found so far."""
        self.skipped_stories: set[str] = set()
        """The stories of which the read has omitted expired or deleted events so far."""

    @property
    def verdict(self) -> Verdict:
        """The verdict of a scan. Raises RuntimeError until all of its events have been consumed."""
        if self._verdict is None or self._items:
            raise RuntimeError("the verdict is available only after the last event of a scan")
        return self._verdict

    def close(self) -> None:
        """End the read. An unfinished iteration, in any thread, raises UnavailableError after the current batch."""
        self._reader.cancel()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def _add_batch(self, batch: EventBatch) -> None:
        self._items.extend(batch.events)
        if self._yields_progress:
            self._items.append(
                ProgressMark(batch.complete_through, batch.cursor, batch.lost_ranges, batch.skipped_stories)
            )
        self.lost_ranges += batch.lost_ranges
        self.skipped_stories.update(batch.skipped_stories)
        self._verdict = batch.verdict


class BaseEventSource(ABC, Generic[_EventStream, _ProgressStream]):
    """Starts reads. The type parameters are the subclass's streams, without and with progress marks."""

    def __init__(self, source: _native.EventSource) -> None:
        self._source = source

    def scan(self, start: Time | None = None, end: Time = "now", **options: Unpack[ReplayOptions]) -> _EventStream:
        """Like `replay`, but yield the events, provisional ones last. Afterwards the stream has the `verdict`."""
        stream: _EventStream = self._create_stream(start_scan(self._source, start, end, **options), False)
        return stream

    @overload
    def follow(
        self, start: Time | None = None, *, progress: Literal[False] = False, **options: Unpack[FollowOptions]
    ) -> _EventStream: ...
    @overload
    def follow(
        self, start: Time | None = None, *, progress: bool, **options: Unpack[FollowOptions]
    ) -> _ProgressStream: ...
    def follow(self, start: Time | None = None, *, progress: bool = False, **options: Unpack[FollowOptions]) -> Any:
        """Yield events as they become final, without end. With `progress`, also yield a ProgressMark every 100 ms.

        The options are `cursor`, `kinds`, `run_ids`, `fields`, `skip_expired`, `skip_lost` and `timeout`.
        """
        return self._create_stream(start_follow(self._source, start, **options), progress)

    @abstractmethod
    def _create_stream(self, reader: _native.Reader, yields_progress: bool) -> Any: ...
