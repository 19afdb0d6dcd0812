"""Exports a range to Arrow or Parquet, with its verdict. Needs pyarrow and tqdm."""

from __future__ import annotations

import contextlib
import fcntl
import io
import json
import logging
import os
import shutil
import threading
import time
import uuid
from collections.abc import Callable, Generator, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypeAlias

import pyarrow
import pyarrow.compute
import pyarrow.parquet
from tqdm.auto import tqdm

from . import _native
from ._archive_source import ArchiveSource
from ._arguments import Time, convert_time
from ._native import format_verdict_json
from ._reading import ReplayOptions, start_scan
from .client import Client, EventSource
from .errors import InvalidArgumentError
from .results import Verdict

if TYPE_CHECKING:
    from typing_extensions import Unpack

__all__ = [
    "SCHEMA",
    "VERDICT_KEY",
    "ArchiveSource",
    "ExportOptions",
    "read_table",
    "write_arrow",
    "write_backup",
    "write_parquet",
]

Source: TypeAlias = EventSource | ArchiveSource

# native/event_columns.cc and _archive_source.py depend on the order of the fields.
SCHEMA = pyarrow.schema(
    [
        pyarrow.field("timestamp", pyarrow.timestamp("ns", "UTC"), nullable=False),
        pyarrow.field("story", pyarrow.string(), nullable=False),
        pyarrow.field("operation_id", pyarrow.string(), nullable=False),
        pyarrow.field("kind", pyarrow.string()),
        pyarrow.field("run_id", pyarrow.string()),
        # JSON functions need text. A payload that is not UTF-8 is in `payload_binary` instead.
        pyarrow.field("payload", pyarrow.string()),
        pyarrow.field("provisional", pyarrow.bool_(), nullable=False),
        # DuckDB, Spark and others cut the column `timestamp` to microseconds.
        pyarrow.field("timestamp_ns", pyarrow.int64(), nullable=False),
        pyarrow.field("payload_binary", pyarrow.binary()),
        pyarrow.field("occurred_at", pyarrow.timestamp("ns", "UTC")),
    ]
)
VERDICT_KEY = b"storylog.verdict"
"""The metadata key of the verdict. Its value is the JSON object that `storylog replay` prints last."""
_SOURCE_KEY = b"storylog.source"
_PAYLOAD_INDEX = SCHEMA.get_field_index("payload")
_INPUT_FIELDS = [field for field in SCHEMA if field.name != "payload_binary"]


class ExportOptions(ReplayOptions, total=False):
    """The keyword arguments of an export."""

    include_provisional: bool
    """Adds the events at or above `complete_through`, which an export that starts there returns again.

    The default is true only for an ArchiveSource, for which no later export may come.
    """
    progress: bool | None
    """Shows a progress bar. By default, it is shown if standard error is a terminal."""


def read_table(
    source: Source,
    start: Time | None = None,
    end: Time | None = None,
    **options: Unpack[ExportOptions],
) -> pyarrow.Table:
    """Return the final events in [start, end) as a table in memory. The schema's metadata has the verdict.

    The default `end` is now or, for an ArchiveSource, the time through which its stories are archived.
    """
    batches: list[pyarrow.RecordBatch] = []
    verdict = _copy_batches(source, start, end, batches.append, **options)
    return pyarrow.Table.from_batches(batches, SCHEMA).replace_schema_metadata(_make_metadata(verdict))


def write_parquet(
    source: Source,
    path: str | os.PathLike[str],
    start: Time | None = None,
    end: Time | None = None,
    **options: Unpack[ExportOptions],
) -> Verdict:
    """Write the final events in [start, end) in constant memory. The file's metadata has the verdict.

    `path` is replaced only on success.
    """
    return _write_parquet(source, Path(path), start, end, options, {})


def write_backup(client: Client, source: str, directory: str | os.PathLike[str], *, skip_lost: bool = True) -> Verdict:
    """Add a Parquet file to `directory` with the final events of `source` that its other files lack.

    `source` is "CHRONICLE" or "CHRONICLE/STORY". The verdict's `skipped_stories` lists the stories that were deleted
    since the previous call, or whose events have expired before they were saved. Its `lost_ranges` are also logged as
    a warning. With `skip_lost=False`, they raise DataLossError instead, and the backup does not advance.
    """
    directory = Path(directory).expanduser()
    directory.mkdir(parents=True, exist_ok=True)
    with _lock_directory(directory):
        start_ns = 0
        # A file's name is the start of its range.
        if paths := sorted(directory.glob("[0-9]" * 19 + ".parquet")):
            last_path = paths[-1]
            metadata = pyarrow.parquet.read_metadata(last_path).metadata or {}
            if metadata.get(_SOURCE_KEY) != source.encode():
                raise InvalidArgumentError(f"{last_path} is not a backup of source={source!r}")
            # The last file is converted last, so an interrupted conversion continues in the next call.
            if _has_old_schema(last_path):
                for old_path in filter(_has_old_schema, paths):
                    _convert_backup_file(old_path)
            complete_through = json.loads(metadata[VERDICT_KEY])["complete_through"]
            start_ns = max(int(last_path.stem), _native.resolve_time(complete_through, 0))
        path = directory / f"{start_ns:019}.parquet"
        options = ExportOptions(skip_expired=True, skip_lost=skip_lost)
        verdict = _write_parquet(
            client.stories([source]), path, start_ns, "now", options, {_SOURCE_KEY: source.encode()}
        )
    if verdict.lost_ranges:
        logging.getLogger(__name__).warning("%s may lack events in %s", path, verdict.lost_ranges)
    return verdict


_lock_files: set[io.FileIO] = set()
_lock_files_mutex = threading.RLock()


def _close_inherited_lock_files() -> None:
    """Run in a forked child, which would otherwise keep the locks of a killed parent."""
    _lock_files_mutex.release()
    while _lock_files:
        _lock_files.pop().close()


os.register_at_fork(
    before=_lock_files_mutex.acquire,
    after_in_parent=_lock_files_mutex.release,
    after_in_child=_close_inherited_lock_files,
)


@contextlib.contextmanager
def _lock_directory(directory: Path) -> Iterator[None]:
    with _lock_files_mutex:
        lock_file = io.FileIO(directory / ".lock", "w")
        _lock_files.add(lock_file)
    with lock_file:
        try:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            yield
        finally:
            _lock_files.discard(lock_file)
            # Closing the file would leave the lock to a child that native code has forked meanwhile.
            if not lock_file.closed:
                fcntl.flock(lock_file, fcntl.LOCK_UN)


def _has_old_schema(path: Path) -> bool:
    return "occurred_at" not in pyarrow.parquet.read_schema(path).names


def _convert_backup_file(path: Path) -> None:
    """Rewrite a file of a release before 0.5.0 with SCHEMA, so that its directory remains one table."""
    with pyarrow.parquet.ParquetFile(path) as old_file, _open_parquet_writer(path) as writer:
        for index in range(old_file.num_row_groups):
            for batch in old_file.read_row_group(index).to_batches():
                columns = [*batch.columns, pyarrow.nulls(batch.num_rows, SCHEMA.field("occurred_at").type)]
                if "payload_binary" in batch.schema.names:
                    writer.write_batch(pyarrow.RecordBatch.from_arrays(columns, schema=SCHEMA))
                else:
                    writer.write_batch(_make_batch(columns))
        writer.add_key_value_metadata({key: old_file.metadata.metadata[key] for key in (_SOURCE_KEY, VERDICT_KEY)})


def _write_parquet(
    source: Source,
    path: Path,
    start: Time | None,
    end: Time | None,
    options: ExportOptions,
    metadata: dict[bytes, bytes],
) -> Verdict:
    with _open_parquet_writer(path) as writer:
        verdict = _copy_batches(source, start, end, writer.write_batch, **options)
        writer.add_key_value_metadata(metadata | _make_metadata(verdict))
    return verdict


@contextlib.contextmanager
def _open_parquet_writer(path: Path) -> Iterator[pyarrow.parquet.ParquetWriter]:
    with (
        _replace_on_success(path) as sink,
        pyarrow.parquet.ParquetWriter(
            sink,
            SCHEMA,
            compression="zstd",
            use_dictionary=["story", "kind", "run_id"],
            write_statistics=["timestamp", "timestamp_ns", "story", "kind", "run_id", "occurred_at"],
            store_schema=False,  # Readers would prefer the stored schema, which cannot have the verdict.
        ) as writer,
    ):
        yield writer


def write_arrow(
    source: Source,
    path: str | os.PathLike[str],
    start: Time | None = None,
    end: Time | None = None,
    **options: Unpack[ExportOptions],
) -> Verdict:
    """Like `write_parquet`, but write an Arrow IPC file. Its last batch is empty, and has the verdict as metadata."""
    with _replace_on_success(Path(path)) as sink, pyarrow.ipc.new_file(sink, SCHEMA) as writer:
        verdict = _copy_batches(source, start, end, writer.write_batch, **options)
        writer.write_batch(pyarrow.RecordBatch.from_pylist([], SCHEMA), custom_metadata=_make_metadata(verdict))
    return verdict


def _make_metadata(verdict: Verdict) -> dict[bytes, bytes]:
    return {VERDICT_KEY: format_verdict_json(verdict).encode()}


@contextlib.contextmanager
def _replace_on_success(path: Path) -> Iterator[pyarrow.NativeFile]:
    path = path.expanduser().resolve()
    if path.exists() and not path.is_file():
        raise FileExistsError(f"path={str(path)!r} exists and is not a regular file")
    # Readers of a directory of Parquet files skip names that start with a dot.
    temporary_path = path.with_name(f".storylog-export-{uuid.uuid4().hex}.tmp")
    try:
        # OSFile.fileno fails in pyarrow 17 to 24.
        with temporary_path.open("xb") as file, pyarrow.OSFile(str(temporary_path), "wb") as sink:
            if path.exists():
                shutil.copymode(path, temporary_path)
            yield sink
            os.fsync(file.fileno())
        temporary_path.replace(path)
        directory_descriptor = os.open(path.parent, os.O_RDONLY)
        try:
            os.fsync(directory_descriptor)
        finally:
            os.close(directory_descriptor)
    finally:
        temporary_path.unlink(missing_ok=True)


class _ProgressBar(contextlib.AbstractContextManager["_ProgressBar"]):
    """Shows the exported part of the time from the first event to `end`, since the event count is unknown."""

    def __init__(self, end: Time, is_enabled: bool | None) -> None:
        self._end_ns = _native.resolve_time(convert_time("end", end), time.time_ns())
        self._first_ns: int | None = None
        self._event_count = 0
        self._bar = tqdm(
            total=100,
            disable=None if is_enabled is None else not is_enabled,
            bar_format="{percentage:3.0f}%|{bar}| [{elapsed}<{remaining}{postfix}]",
        )

    def add_batch(self, batch: pyarrow.RecordBatch) -> None:
        timestamps = batch.column("timestamp")
        if self._first_ns is None:
            self._first_ns = timestamps[0].value
        self._event_count += batch.num_rows
        self._bar.n = min(99, 100 * (timestamps[-1].value - self._first_ns) / max(1, self._end_ns - self._first_ns))
        self._bar.set_postfix_str(f"{self._event_count:,} events")

    def __exit__(self, exception_type: object, exception: object, traceback: object) -> None:
        if exception is None:
            self._bar.n = 100
        self._bar.close()


def _copy_batches(
    source: Source,
    start: Time | None,
    end: Time | None,
    write_batch: Callable[[pyarrow.RecordBatch], None],
    include_provisional: bool | None = None,
    progress: bool | None = None,
    **options: Any,
) -> Verdict:
    """Call `write_batch` with each batch, in order, on a second thread while this one reads the next."""
    end_or_now = "now" if end is None else end
    if isinstance(source, ArchiveSource):
        items = source._read_columns(start, end, **options)
    else:
        items = _read_columns(start_scan(source._source, start, end_or_now, **options))
    if include_provisional is None:
        include_provisional = isinstance(source, ArchiveSource)
    pending_write: Future[None] = Future()
    pending_write.set_result(None)
    with (
        contextlib.closing(items),
        _ProgressBar(end_or_now, progress) as progress_bar,
        ThreadPoolExecutor(1) as executor,
    ):
        while not isinstance(item := next(items), Verdict):
            batch = _make_batch(item)
            if not include_provisional:
                batch = batch.slice(0, batch.column("provisional").false_count)  # Provisional rows come last.
            if batch.num_rows > 0:
                pending_write.result()
                pending_write = executor.submit(write_batch, batch)
                progress_bar.add_batch(batch)
        pending_write.result()
    return item


def _make_batch(columns: list[Any]) -> pyarrow.RecordBatch:
    """Make a batch from the columns of _INPUT_FIELDS, of which `payload` has every payload as bytes."""
    payloads = columns[_PAYLOAD_INDEX]
    try:
        text, binary = payloads.cast(pyarrow.string()), pyarrow.nulls(len(payloads), pyarrow.binary())
    except pyarrow.ArrowInvalid:
        is_text = pyarrow.array(map(_native.is_valid_utf8, payloads.to_pylist()), pyarrow.bool_())
        text = pyarrow.compute.if_else(is_text, payloads, None).cast(pyarrow.string())
        binary = pyarrow.compute.if_else(is_text, None, payloads)
    arrays = [*columns[:_PAYLOAD_INDEX], text, *columns[_PAYLOAD_INDEX + 1 : -1], binary, columns[-1]]
    return pyarrow.RecordBatch.from_arrays(arrays, schema=SCHEMA)


def _read_columns(reader: _native.Reader) -> Generator[list[Any] | Verdict, None, None]:
    """Yield the columns of each batch, and then the verdict."""
    verdict = None
    try:
        while verdict is None:
            row_count, columns, verdict = _native.read_columns(reader)
            arrays = []
            for field, column in zip(_INPUT_FIELDS, columns, strict=True):
                buffers = [None if content is None else pyarrow.py_buffer(content) for content in column]
                column_type = pyarrow.binary() if field.name == "payload" else field.type
                arrays.append(pyarrow.Array.from_buffers(column_type, row_count, buffers))
            yield arrays
        yield verdict
    finally:
        reader.cancel()
