"""What the blocking and the asyncio writers share."""

import os
from collections.abc import Iterable

from . import _native
from ._arguments import Duration, convert_duration, convert_event
from ._connection import FilePath
from .errors import InvalidArgumentError, OutcomeUnknownError
from .results import FailedEvent, SpoolFlushReport


def open_writer(
    story: _native.Story,
    ordered: bool,
    timeout: Duration,
    max_buffered_bytes: int,
    spool_directory: FilePath | None,
    max_spool_bytes: int,
) -> _native.Writer:
    if not 0 <= max_spool_bytes < 1 << 63:
        raise InvalidArgumentError(f"max_spool_bytes={max_spool_bytes!r} is not between 0 and 2**63")
    directory = None if spool_directory is None else os.fsencode(spool_directory)
    timeout_ns = convert_duration("timeout", timeout)
    writer = story.writer(ordered, timeout_ns, max_buffered_bytes, directory, int(max_spool_bytes))
    writer.check_spool()
    return writer


def resend_events(writer: _native.Writer, failed_events: Iterable[FailedEvent]) -> None:
    writer.resend(
        [
            (
                convert_event(event.payload, event.kind, event.run_id, event.operation_id, event.timestamp),
                str(event.error),
                isinstance(event.error, OutcomeUnknownError),
            )
            for event in failed_events
        ]
    )


def flush_spool(client: _native.Client, directory: FilePath, timeout: Duration, force: bool) -> SpoolFlushReport:
    *counts, errors = client.flush_spool(os.fsencode(directory), convert_duration("timeout", timeout), bool(force))
    if errors:
        raise type(errors[0])("\n".join(map(str, errors)))
    return SpoolFlushReport(*counts)
