"""One exception class per error code.

For an append, every error except OutcomeUnknownError guarantees that the call added no event and never will.
"""

import builtins
import contextlib
import sys
from collections.abc import Iterator, Sequence
from typing import TYPE_CHECKING, ClassVar

if TYPE_CHECKING:
    from .results import FailedEvent, LostRange


class StorylogError(Exception):
    """The base class of all storylog errors."""

    code: ClassVar[str]
    operation_id: str | None = None
    """The id of the failed append or claim."""
    timestamp: int | None = None
    """For a conflict, the timestamp of the original event."""
    failed_events: Sequence["FailedEvent"] = ()
    """For an error from a buffered writer, every event that failed."""


class OutsideAcceptanceWindowError(StorylogError):
    """The supplied timestamp was outside the acceptance window."""

    code = "OUTSIDE_ACCEPTANCE_WINDOW"


class OperationIdConflictError(StorylogError):
    """The operation id belongs to an event with different content, stored at `timestamp`."""

    code = "OPERATION_ID_CONFLICT"


class OutcomeUnknownError(StorylogError):
    """The event may be stored. Append it again with `operation_id` to store it exactly once."""

    code = "OUTCOME_UNKNOWN"


class OverloadedError(StorylogError):
    """The cluster had no capacity for the request before its timeout."""

    code = "OVERLOADED"


class UnavailableError(StorylogError):
    """A needed node was unreachable until the timeout, or the client is closed."""

    code = "UNAVAILABLE"


class NotFoundError(StorylogError):
    """The story, chronicle or node does not exist."""

    code = "NOT_FOUND"


class ExpiredError(StorylogError):
    """A part of the range was deleted or is past its retention."""

    code = "EXPIRED"


class DataLossError(StorylogError):
    """A part of the range has no intact copy."""

    code = "DATA_LOSS"
    lost_ranges: Sequence["LostRange"] = ()
    """For a read, the ranges that `skip_lost` would read across."""


class InvalidArgumentError(StorylogError, ValueError):
    """An argument is malformed or exceeds a limit."""

    code = "INVALID_ARGUMENT"


class UnauthenticatedError(StorylogError):
    """The client's credentials are missing or invalid."""

    code = "UNAUTHENTICATED"


class PermissionDeniedError(StorylogError):
    """The client's credentials do not allow the request."""

    code = "PERMISSION_DENIED"


class LeaseLostError(StorylogError):
    """The caller does not hold the claim: it was taken over, released or finished."""

    code = "LEASE_LOST"


class QuotaExceededError(StorylogError):
    """The chronicle has reached its quota of stored bytes or stories."""

    code = "QUOTA_EXCEEDED"


class IncompatibleVersionError(StorylogError):
    """The client is too old or too new for the cluster."""

    code = "INCOMPATIBLE_VERSION"


ERROR_CLASSES = {error_class.code: error_class for error_class in StorylogError.__subclasses__()}


def _list_failed_events(exception: BaseException | None) -> list["FailedEvent"]:
    if sys.version_info >= (3, 11) and isinstance(exception, builtins.BaseExceptionGroup):
        return [event for member in exception.exceptions for event in _list_failed_events(member)]
    return list(exception.failed_events) if isinstance(exception, StorylogError) else []


@contextlib.contextmanager
def merge_failed_events(exception: BaseException | None) -> Iterator[None]:
    """Give an error of the block, which replaces `exception`, the failed events of both."""
    try:
        yield
    except StorylogError as error:
        if not (earlier_events := _list_failed_events(exception)):
            raise
        events = [*earlier_events, *error.failed_events]
        errors = [event.error for event in events]
        cause = next((error for error in errors if isinstance(error, OutcomeUnknownError)), errors[0])
        merged_error = type(cause)(f"{len(events)} events failed, including: {cause}")
        merged_error.failed_events = events
        raise merged_error from exception
