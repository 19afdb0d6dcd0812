"""One exception class per error code.

For an append, every error except OutcomeUnknownError guarantees that the call added no event and never will.
"""

from collections.abc import Sequence
from typing import TYPE_CHECKING, ClassVar

if TYPE_CHECKING:
    from .results import FailedEvent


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
    """The event's timestamp was outside the acceptance window, or its deadline had passed."""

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


class InvalidArgumentError(StorylogError, ValueError):
    """An argument is malformed or exceeds a limit."""

    code = "INVALID_ARGUMENT"


class UnauthenticatedError(StorylogError):
    """The client's credentials are missing or invalid."""

    code = "UNAUTHENTICATED"


class PermissionDeniedError(StorylogError):
    """The client's credentials do not allow the request."""

    code = "PERMISSION_DENIED"


ERROR_CLASSES = {error_class.code: error_class for error_class in StorylogError.__subclasses__()}
