"""Exports a range to Arrow or Parquet, with its verdict. Needs pyarrow and tqdm."""

import contextlib
import json
import os
import time
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Unpack

import pyarrow
import pyarrow.parquet
from tqdm.auto import tqdm

from . import _native
from ._arguments import Time, convert_time
from ._json_forms import encode_verdict
from ._reading import ReplayOptions, start_scan
from .client import EventSource
from .results import Verdict

__all__ = ["SCHEMA", "VERDICT_KEY", "read_table", "write_arrow", "write_parquet"]

# native/event_columns.cc depends on the order of the fields.
SCHEMA = pyarrow.schema(
    [
        pyarrow.field("timestamp", pyarrow.timestamp("ns", "UTC"), nullable=False),
        pyarrow.field("story", pyarrow.string(), nullable=False),
        pyarrow.field("operation_id", pyarrow.string(), nullable=False),
        pyarrow.field("kind", pyarrow.string()),
        pyarrow.field("run_id", pyarrow.string()),
        pyarrow.field("payload", pyarrow.binary(), nullable=False),
        pyarrow.field("provisional", pyarrow.bool_(), nullable=False),
    ]
)
VERDICT_KEY = b"storylog.verdict"
"""The metadata key of the verdict. Its value is the JSON object that `storylog replay` prints last."""


def read_table(
    source: EventSource,
    start: Time | None = None,
    end: Time = "now",
    *,
    progress: bool | None = None,
    **options: Unpack[ReplayOptions],
) -> pyarrow.Table:
    """Return the events in [start, end) as a table in memory. The schema's metadata has the verdict."""
    batches: list[pyarrow.RecordBatch] = []
    verdict = _copy_batches(source, start, end, options, progress, batches.append)
    return pyarrow.Table.from_batches(batches, SCHEMA).replace_schema_metadata(_make_metadata(verdict))


def write_parquet(
    source: EventSource,
    path: str | os.PathLike[str],
    start: Time | None = None,
    end: Time = "now",
    *,
    progress: bool | None = None,
    **options: Unpack[ReplayOptions],
) -> Verdict:
    """Write the events in [start, end) in constant memory. The file's metadata has the verdict.

    `path` is replaced only on success. By default, a progress bar is shown if standard error is a terminal.
    """
    with (
        _replace_on_success(Path(path)) as sink,
        pyarrow.parquet.ParquetWriter(
            sink,
            SCHEMA,
            compression="zstd",
            use_dictionary=["story", "kind", "run_id"],
            write_statistics=["timestamp", "story", "kind", "run_id"],
            store_schema=False,  # Readers would prefer the stored schema, which cannot have the verdict.
        ) as writer,
    ):
        verdict = _copy_batches(source, start, end, options, progress, writer.write_batch)
        writer.add_key_value_metadata(_make_metadata(verdict))
    return verdict


def write_arrow(
    source: EventSource,
    path: str | os.PathLike[str],
    start: Time | None = None,
    end: Time = "now",
    *,
    progress: bool | None = None,
    **options: Unpack[ReplayOptions],
) -> Verdict:
    """Like `write_parquet`, but write an Arrow IPC file. Its last batch is empty, and has the verdict as metadata."""
    with _replace_on_success(Path(path)) as sink, pyarrow.ipc.new_file(sink, SCHEMA) as writer:
        verdict = _copy_batches(source, start, end, options, progress, writer.write_batch)
        writer.write_batch(pyarrow.RecordBatch.from_pylist([], SCHEMA), custom_metadata=_make_metadata(verdict))
    return verdict


def _make_metadata(verdict: Verdict) -> dict[bytes, bytes]:
    return {VERDICT_KEY: json.dumps(encode_verdict(verdict)).encode()}


@contextlib.contextmanager
def _replace_on_success(path: Path) -> Iterator[pyarrow.NativeFile]:
    path = path.expanduser().resolve()
    if path.exists() and not path.is_file():
        raise FileExistsError(f"path={str(path)!r} exists and is not a regular file")
    # Readers of a directory of Parquet files skip names that start with a dot.
    temporary_path = path.with_name(f".storylog-export-{uuid.uuid4().hex}.tmp")
    try:
        with pyarrow.OSFile(str(temporary_path), "wb") as sink:
            yield sink
            os.fsync(sink.fileno())
        temporary_path.replace(path)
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
    source: EventSource,
    start: Time | None,
    end: Time,
    options: ReplayOptions,
    progress: bool | None,
    write_batch: Callable[[pyarrow.RecordBatch], None],
) -> Verdict:
    """Call `write_batch` with each batch, in order, on a second thread while this one reads the next."""
    reader = start_scan(source._source, start, end, **options)
    verdict = None
    pending_write: Future[None] = Future()
    pending_write.set_result(None)
    try:
        with _ProgressBar(end, progress) as progress_bar, ThreadPoolExecutor(max_workers=1) as executor:
            while verdict is None:
                batch, verdict = _read_batch(reader)
                if batch.num_rows > 0:
                    pending_write.result()
                    pending_write = executor.submit(write_batch, batch)
                    progress_bar.add_batch(batch)
            pending_write.result()
    finally:
        reader.cancel()
    return verdict


def _read_batch(reader: _native.Reader) -> tuple[pyarrow.RecordBatch, Verdict | None]:
    row_count, columns, verdict = _native.read_columns(reader)
    arrays = []
    for field, column in zip(SCHEMA, columns, strict=True):
        buffers = [None if content is None else pyarrow.py_buffer(content) for content in column]
        arrays.append(pyarrow.Array.from_buffers(field.type, row_count, buffers))
    return pyarrow.RecordBatch.from_arrays(arrays, schema=SCHEMA), verdict
