"""Converts the arguments of public calls to the forms that the C++ client takes."""

import operator
from collections.abc import Iterable
from datetime import datetime, timedelta, timezone
from typing import SupportsIndex, TypeAlias

from . import _native
from ._payloads import encode_payload
from .errors import InvalidArgumentError

Time: TypeAlias = int | str | datetime
"""Integer nanoseconds, an aware datetime, RFC 3339 text or, for a read, "now" or "now-5m"."""
Duration: TypeAlias = float | str | timedelta
"""Seconds, a timedelta, or text with a unit, such as "15ms"."""
EventFields: TypeAlias = tuple[bytes, str | None, str | None, str | None, str | None, str | None]

DEFAULT_TIMEOUT_SECONDS = 10.0
DEFAULT_WRITER_TIMEOUT_SECONDS = 120.0
DEFAULT_MAX_BUFFERED_BYTES = 32 << 20
DEFAULT_MAX_SPOOL_BYTES = 1 << 30

_MAX_DURATION_SECONDS = 100 * 365 * 86400
_TIER_NUMBERS = {None: None, "keeper": 1, "merged": 2, "archive": 3}
_UNIX_EPOCH = datetime(1970, 1, 1, tzinfo=timezone.utc)


def convert_time(parameter: str, time: Time) -> str:
    if isinstance(time, str):
        return time
    if isinstance(time, datetime):
        if time.utcoffset() is None:
            raise InvalidArgumentError(f"{parameter}={time.isoformat()} has no time zone")
        # The subclass pandas.Timestamp has nanoseconds.
        return str((time - _UNIX_EPOCH) // timedelta(microseconds=1) * 1000 + getattr(time, "nanosecond", 0))
    if isinstance(time, bool) or not isinstance(time, SupportsIndex):
        raise InvalidArgumentError(f"{parameter}={time!r} is not integer nanoseconds, text or a datetime")
    return str(operator.index(time))


def convert_duration(parameter: str, duration: Duration) -> int:
    if isinstance(duration, str):
        return _native.parse_duration(duration)
    seconds = duration.total_seconds() if isinstance(duration, timedelta) else duration
    if seconds is None or not 0 <= seconds <= _MAX_DURATION_SECONDS:
        raise InvalidArgumentError(f"{parameter}={duration!r} is not between 0 seconds and 100 years")
    return round(seconds * 1e9)


def convert_optional_duration(parameter: str, duration: Duration | None) -> int | None:
    return None if duration is None else convert_duration(parameter, duration)


def convert_count(parameter: str, count: int | None, description: str) -> int | None:
    if count is not None and (isinstance(count, bool) or not 0 <= operator.index(count) < 2**64):
        raise InvalidArgumentError(f"{parameter}={count!r} is not {description}")
    return count


def convert_tier(tier: str | None) -> int | None:
    if tier not in _TIER_NUMBERS:
        raise InvalidArgumentError(f"tier={tier!r} is not 'keeper', 'merged' or 'archive'")
    return _TIER_NUMBERS[tier]


def convert_text_list(values: str | Iterable[str] | None) -> list[str]:
    if values is None:
        return []
    return [values] if isinstance(values, str) else list(values)


def convert_event(
    payload: object,
    kind: str | None,
    run_id: str | None,
    operation_id: str | None,
    timestamp: Time | None,
    occurred_at: Time | None,
) -> EventFields:
    if not isinstance(payload, bytes):
        payload = encode_payload(payload)
    timestamp_text = None if timestamp is None else convert_time("timestamp", timestamp)
    occurred_at_text = None if occurred_at is None else convert_time("occurred_at", occurred_at)
    return payload, kind, run_id, operation_id, timestamp_text, occurred_at_text
