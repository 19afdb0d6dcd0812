"""The client of storylog, a time-ordered log that tells each reader whether its answer is complete.

>>> with storylog.connect("127.0.0.1:7400") as client:
...     story = client.story("alignment/sweep-7")
...     ack = story.append({"score": 0.93}, kind="probe", run_id="run-42")
...     story.replay(start=ack.timestamp).complete
True
"""

from . import admin, aio
from ._arguments import Duration, Time
from ._native import AppendFuture, __version__, format_timestamp
from ._reading import FollowOptions, ReplayOptions
from .claims import Claim, ClaimList, ClaimStatus
from .client import Client, EventSource, EventStream, Story, Writer, connect
from .errors import (
    DataLossError,
    ExpiredError,
    IncompatibleVersionError,
    InvalidArgumentError,
    LeaseLostError,
    NotFoundError,
    OperationIdConflictError,
    OutcomeUnknownError,
    OutsideAcceptanceWindowError,
    OverloadedError,
    PermissionDeniedError,
    QuotaExceededError,
    StorylogError,
    UnauthenticatedError,
    UnavailableError,
)
from .logging_handler import LoggingHandler
from .results import (
    Acknowledgement,
    Event,
    FailedEvent,
    LostRange,
    ProgressMark,
    ReplayResult,
    SpoolFlushReport,
    Verdict,
)
from .summaries import FieldSummary, Summary, SummaryOptions, SummaryRow

__all__ = [
    "Acknowledgement",
    "AppendFuture",
    "Claim",
    "ClaimList",
    "ClaimStatus",
    "Client",
    "DataLossError",
    "Duration",
    "Event",
    "EventSource",
    "EventStream",
    "ExpiredError",
    "FailedEvent",
    "FieldSummary",
    "FollowOptions",
    "IncompatibleVersionError",
    "InvalidArgumentError",
    "LeaseLostError",
    "LoggingHandler",
    "LostRange",
    "NotFoundError",
    "OperationIdConflictError",
    "OutcomeUnknownError",
    "OutsideAcceptanceWindowError",
    "OverloadedError",
    "PermissionDeniedError",
    "ProgressMark",
    "QuotaExceededError",
    "ReplayOptions",
    "ReplayResult",
    "SpoolFlushReport",
    "Story",
    "StorylogError",
    "Summary",
    "SummaryOptions",
    "SummaryRow",
    "Time",
    "UnauthenticatedError",
    "UnavailableError",
    "Verdict",
    "Writer",
    "__version__",
    "admin",
    "aio",
    "connect",
    "format_timestamp",
]
