"""Appends the records of the standard logging module to a story."""

import logging
import os
import sys
import threading
from datetime import datetime, timezone
from typing import Any

from . import aio
from ._connection import make_absolute
from ._payloads import encode_json, encode_payload
from .client import Story, Writer
from .errors import StorylogError

_STANDARD_ATTRIBUTES = {*vars(logging.makeLogRecord({})), "message", "asctime"}


class LoggingHandler(logging.Handler):
    """Stores each record as a JSON event with `time`, `level`, `logger`, `message` and the members of `extra`.

    The message is the formatter's output, which by default includes any traceback. `writer_options` are those of
    `Story.writer`. A failure is printed to standard error, and is never raised. A forked child connects anew.
    """

    def __init__(
        self,
        story: Story | aio.Story,
        run_id: str | None = None,
        *,
        kind: str = "log",
        level: int | str = logging.NOTSET,
        **writer_options: Any,
    ) -> None:
        connection = story._connection if isinstance(story, Story) else story._dispatcher.connection
        self._story = Story(connection, story.path)
        if (spool_directory := writer_options.get("spool_directory")) is None:
            spool_directory = os.environ.get("STORYLOG_SPOOL_DIRECTORY", "")
        # A forked child may have another working directory.
        self._writer_options = writer_options | {"spool_directory": make_absolute(spool_directory)}
        self._writer = self._story.writer(**writer_options)
        self._run_id = run_id
        self._kind = kind
        super().__init__(level)

    def emit(self, record: logging.LogRecord) -> None:
        try:
            payload = encode_payload(self._make_payload(record))
            # A QueueListener calls this method later than the program has logged the record.
            occurred_at = round(record.created * 1e6) * 1000
            self._append_record(payload, occurred_at)
        except Exception:
            self.handleError(record)

    def flush(self) -> None:
        """Wait until the records are durable."""
        # At exit the client flushes, with a timeout that respects Ctrl-C.
        if self._story._connection.is_inherited() or not threading.main_thread().is_alive():
            return
        try:
            self._writer.flush()
        except StorylogError as error:
            _print_failure(error, len(error.failed_events))

    def _append_record(self, payload: bytes, occurred_at: int) -> None:
        writer = self._get_writer()
        while True:
            try:
                writer.append(payload, kind=self._kind, run_id=self._run_id, occurred_at=occurred_at)
                return
            except StorylogError as error:
                _print_failure(error, len(error.failed_events) or 1)
                if not error.failed_events:  # Otherwise the failures are those of earlier records, and occur once.
                    return

    def _get_writer(self) -> Writer:
        if self._story._connection.is_inherited():
            story = Story(self._story._connection.reconnect(), self._story.path)
            self._writer, self._story = story.writer(**self._writer_options), story
        return self._writer

    def _make_payload(self, record: logging.LogRecord) -> dict[str, object]:
        payload: dict[str, object] = {
            "time": datetime.fromtimestamp(record.created, timezone.utc).isoformat(),
            "level": record.levelname,
            "logger": record.name,
            "message": self.format(record),
        }
        for name, value in vars(record).items():
            if name not in _STANDARD_ATTRIBUTES:
                payload[f"extra_{name}" if name in payload else name] = _make_encodable(value)
        return payload


def _make_encodable(value: object) -> object:
    try:
        encode_json(value)
    except (TypeError, ValueError, RecursionError):
        return repr(value)
    return value


def _print_failure(error: StorylogError, record_count: int) -> None:
    print(f"storylog: {record_count} log records failed: {error.code}: {error}", file=sys.stderr)
