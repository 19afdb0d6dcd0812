"""The values that the client returns. Every timestamp is integer nanoseconds since the Unix epoch."""

# native/conversion.cc constructs these classes and depends on the order of their fields.

import functools
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from . import _native
from ._payloads import decode_json
from .errors import StorylogError


@dataclass(frozen=True)
class Acknowledgement:
    """Confirms that an event is fsynced on two machines."""

    timestamp: int
    operation_id: str
    duplicate: bool
    """The id was already stored, possibly by an earlier attempt of the same call. Use `claim` to decide a launch."""


@dataclass(frozen=True)
class FailedEvent:
    """An event that a writer could not confirm, with everything needed to append it again."""

    error: StorylogError
    payload: bytes
    kind: str | None
    run_id: str | None
    timestamp: int | None
    id_horizon: int | None = None
    """Set if an attempt may have stored the event: the lowest timestamp that it can have. `resend` needs it."""
    occurred_at: int | None = None

    @property
    def operation_id(self) -> str | None:
        """The id to retry with. None if the event failed before it was given one."""
        return self.error.operation_id


class SpoolFlushReport(NamedTuple):
    """What `Client.flush_spool` did with the events of ended writers. Running writers send their own."""

    stored_count: int
    duplicate_count: int
    refused_count: int
    running_writer_count: int


class Event(NamedTuple):
    """A stored event. Events compare in the global order."""

    timestamp: int
    story: str
    operation_id: str
    kind: str | None
    run_id: str | None
    payload: bytes
    provisional: bool
    """The event is at or above `complete_through`, so other events may still be stored before it."""
    occurred_at: int | None = None
    """When it happened, according to its writer. None in the events of claims, and of releases before 0.5.0."""

    @property
    def cursor(self) -> str | None:
        """Makes `follow` resume directly after this event. None for a provisional event."""
        return None if self.provisional else _native.make_cursor(self.timestamp, self.story, self.operation_id, 0, 0)

    def json(self) -> Any:
        """Return the payload, parsed as JSON."""
        return decode_json(self.payload)


@functools.lru_cache(maxsize=1024)
def _get_event_class(deleted_through: int, running_time_end: int) -> type[Event]:
    """Return the class of the events whose cursors have these times, which must not be fields of the tuple."""
    if not deleted_through:
        return Event

    class FollowedEvent(Event):
        __slots__ = ()

        @property
        def cursor(self) -> str:
            return _native.make_cursor(self.timestamp, self.story, self.operation_id, deleted_through, running_time_end)

        def __reduce__(self) -> tuple[Any, ...]:
            return functools.partial(_unpickle_event, running_time_end=running_time_end), (deleted_through, *self)

    FollowedEvent.__name__ = Event.__name__  # For repr.
    return FollowedEvent


def _unpickle_event(deleted_through: int, *fields: Any, running_time_end: int = 0) -> Event:
    return _get_event_class(deleted_through, running_time_end)(*fields)


class LostRange(NamedTuple):
    """A half-open range [start, end) that may lack events which were stored."""

    story: str
    """The story's path, or a chronicle's name if whole stories of it may be missing."""
    start: int
    end: int


@dataclass(frozen=True)
class ProgressMark:
    """Reports that a follow has yielded every event below `complete_through`."""

    complete_through: int
    cursor: str
    lost_ranges: list[LostRange] = field(default_factory=list, hash=False)
    """With `skip_lost`, those that the follow has found since the previous mark."""
    skipped_stories: list[str] = field(default_factory=list, hash=False)
    """The stories of which the follow has omitted expired or deleted events since the previous mark."""


@dataclass(frozen=True)
class Verdict:
    """Says how much of the half-open range [start, end) is final."""

    complete: bool
    """Every later read of the range returns exactly the same events."""
    start: int
    end: int
    complete_through: int
    """The events below it are final. Never exceeds `end`."""
    closes_at: int | None
    """If incomplete, when the range is expected to close."""
    overdue_keepers: list[str]
    skipped_stories: list[str]
    """The expired or deleted stories that `skip_expired` or the default start omitted."""
    lost_ranges: list[LostRange]
    """The ranges that `skip_lost` has read across. With any, `complete` is false."""


@dataclass(frozen=True)
class ReplayResult(Verdict):
    """The events of a range, and its verdict."""

    events: list[Event] = field(repr=False)
    """The final events: those below `complete_through`."""
    provisional_events: list[Event] = field(repr=False)


@dataclass(frozen=True)
class EventBatch:
    """The unit in which the C++ client delivers a read."""

    events: list[Event]
    complete_through: int
    cursor: str
    verdict: Verdict | None
    lost_ranges: list[LostRange]
    skipped_stories: list[str]
