"""What the blocking and the asyncio writers share."""

import os
from collections.abc import Iterable

from . import _native
from ._arguments import Duration, convert_duration, convert_event
from ._connection import FLUSH_TIMEOUT_AFTER_INTERRUPT_SECONDS, FilePath
from .claims import WriterClaim, convert_holder
from .errors import InvalidArgumentError, OutcomeUnknownError
from .results import FailedEvent, SpoolFlushReport


def open_writer(
    story: _native.Story,
    ordered: bool,
    timeout: Duration,
    max_buffered_bytes: int,
    spool_directory: FilePath | None,
    max_spool_bytes: int,
    claim: WriterClaim | None,
) -> _native.Writer:
    if not 0 <= max_spool_bytes < 1 << 63:
        raise InvalidArgumentError(f"max_spool_bytes={max_spool_bytes!r} is not between 0 and 2**63")
    directory = None if spool_directory is None else os.fsencode(spool_directory)
    timeout_ns = convert_duration("timeout", timeout)
    writer = story.writer(
        ordered, timeout_ns, max_buffered_bytes, directory, int(max_spool_bytes), convert_holder(claim)
    )
    writer.check_spool()
    return writer


def has_spool(spool_directory: FilePath | None) -> bool:
    return _native.has_spool(None if spool_directory is None else os.fsencode(spool_directory))


def report_close_timeout(writer: _native.Writer, has_spool: bool) -> None:
    """End a close whose wait Ctrl-C has shortened. The writer continues to send its events."""
    writer.raise_failures()
    if not has_spool:
        raise OutcomeUnknownError(
            f"close waits only {FLUSH_TIMEOUT_AFTER_INTERRUPT_SECONDS} s after Ctrl-C, and some events have no result "
            "yet; they stay buffered until the client closes, and flush waits for them"
        )


def resend_events(writer: _native.Writer, failed_events: Iterable[FailedEvent]) -> None:
    writer.resend(
        [
            (
                convert_event(
                    event.payload, event.kind, event.run_id, event.operation_id, event.timestamp, event.occurred_at
                ),
                str(event.error),
                isinstance(event.error, OutcomeUnknownError),
                event.id_horizon,
            )
            for event in failed_events
        ]
    )


def flush_spool(client: _native.Client, directory: FilePath, timeout: Duration, force: bool) -> SpoolFlushReport:
    *counts, errors = client.flush_spool(os.fsencode(directory), convert_duration("timeout", timeout), bool(force))
    if errors:
        raise type(errors[0])("\n".join(map(str, errors)))
    return SpoolFlushReport(*counts)
