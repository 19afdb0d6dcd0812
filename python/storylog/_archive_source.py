"""Reads an archive through `storylog archive replay`, so that this package needs no S3 client. Needs pyarrow."""

import base64
import json
import os
import shutil
import subprocess
from collections.abc import Generator, Iterable, Mapping
from typing import Any

import pyarrow
import pyarrow.compute
import pyarrow.json

from ._arguments import Time, convert_text_list, convert_time
from ._native import resolve_time
from .errors import ERROR_CLASSES, DataLossError, InvalidArgumentError, UnavailableError
from .results import LostRange, Verdict

_CHUNK_BYTES = 16 << 20
_READ_OPTIONS = pyarrow.json.ReadOptions(block_size=8 << 20)  # A block must hold the longest line, about 6 MiB.
_TEXT_FIELDS = ["timestamp", "story", "operation_id", "kind", "run_id", "payload", "payload_base64", "occurred_at"]
_PARSE_OPTIONS = pyarrow.json.ParseOptions(
    explicit_schema=pyarrow.schema(dict.fromkeys(_TEXT_FIELDS, pyarrow.string()) | {"provisional": pyarrow.bool_()})
)


class ArchiveSource:
    """Stories and chronicles in an archive, which the functions of storylog.export read without a cluster.

    `config` is a merger's TOML file, and `settings`, such as {"archive.directory": DIRECTORY}, override it.
    `program` is the storylog program.
    """

    def __init__(
        self,
        paths: str | Iterable[str],
        *,
        config: str | os.PathLike[str] | None = None,
        settings: Mapping[str, object] | None = None,
        insecure: bool = False,
        program: str | os.PathLike[str] = "storylog",
    ) -> None:
        if shutil.which(program) is None:
            raise FileNotFoundError(f"program={os.fspath(program)!r} was not found; reading an archive needs it")
        self._paths = convert_text_list(paths)
        self._command = [os.fspath(program), "archive", "replay"]
        self._command += [] if config is None else [f"--config={os.fspath(config)}"]
        self._command += [f"--set={key}={value}" for key, value in (settings or {}).items()]
        self._command += ["--insecure"] if insecure else []

    def _read_columns(
        self,
        start: Time | None,
        end: Time | None,
        *,
        kinds: str | Iterable[str] | None = None,
        run_ids: str | Iterable[str] | None = None,
        skip_expired: bool = False,
        skip_lost: bool = False,
        last: int | None = None,
        latest: bool = False,
        operation_ids: str | Iterable[str] | None = None,
        fields: str | Iterable[str] | None = None,
    ) -> Generator[list[Any] | Verdict, None, None]:
        """Yield the columns of each batch, and then the verdict."""
        command = list(self._command)
        command += [] if end is None else [f"--end={convert_time('end', end)}"]
        command += [] if start is None else [f"--start={convert_time('start', start)}"]
        command += [f"--kind={kind}" for kind in convert_text_list(kinds)]
        command += [f"--run-id={run_id}" for run_id in convert_text_list(run_ids)]
        command += ["--skip-expired"] if skip_expired else []
        command += ["--skip-lost"] if skip_lost else []
        command += [] if last is None else [f"--last={last}"]
        command += ["--latest"] if latest else []
        command += [f"--field={path}" for path in convert_text_list(fields)]
        id_options = [f"--operation-id={operation_id}" for operation_id in convert_text_list(operation_ids)]
        if operation_ids is not None and not id_options:
            raise InvalidArgumentError("operation_ids is empty")
        command += id_options
        with subprocess.Popen([*command, "--", *self._paths], stdout=subprocess.PIPE) as process:
            assert process.stdout is not None
            try:
                while (lines := process.stdout.read(_CHUNK_BYTES) + process.stdout.readline()).endswith(b"\n"):
                    last_line_start = lines.rfind(b"\n", 0, -1) + 1
                    last_record = json.loads(lines[last_line_start:])
                    if "error" in last_record:
                        error = ERROR_CLASSES[last_record["error"]](last_record["message"])
                        if isinstance(error, DataLossError):
                            error.lost_ranges = _decode_lost_ranges(last_record)
                        raise error
                    if event_lines := memoryview(lines)[: last_line_start if "verdict" in last_record else None]:
                        yield _parse_events(event_lines)
                    if "verdict" in last_record:
                        yield _decode_verdict(last_record)
                        return
                raise UnavailableError(f"'storylog archive replay' ended with status {process.wait()} and no verdict")
            finally:
                process.kill()


def _parse_events(lines: memoryview) -> list[Any]:
    table = pyarrow.json.read_json(pyarrow.BufferReader(lines), _READ_OPTIONS, _PARSE_OPTIONS)
    timestamps, *text_columns, payloads, encoded_payloads, occurred_at, provisional = (
        column.combine_chunks() for column in table.columns
    )
    timestamps = timestamps.cast(pyarrow.timestamp("ns", "UTC"))
    payloads = payloads.cast(pyarrow.binary())
    if payloads.null_count > 0:
        decoded = [None if text is None else base64.b64decode(text) for text in encoded_payloads.to_pylist()]
        payloads = pyarrow.compute.coalesce(payloads, pyarrow.array(decoded, pyarrow.binary()))
    time_columns = [timestamps.cast(pyarrow.int64()), occurred_at.cast(timestamps.type)]
    return [timestamps, *text_columns, payloads, provisional.fill_null(False), *time_columns]


def _decode_lost_ranges(fields: dict[str, Any]) -> list[LostRange]:
    return [
        LostRange(item["story"], resolve_time(item["start"], 0), resolve_time(item["end"], 0))
        for item in fields.get("lost_ranges", [])
    ]


def _decode_verdict(fields: dict[str, Any]) -> Verdict:
    return Verdict(
        complete=fields["verdict"] == "complete",
        start=resolve_time(fields["start"], 0),
        end=resolve_time(fields["end"], 0),
        complete_through=resolve_time(fields["complete_through"], 0),
        closes_at=None if fields["closes_at"] is None else resolve_time(fields["closes_at"], 0),
        overdue_keepers=fields.get("overdue_keepers", []),
        skipped_stories=fields.get("skipped_stories", []),
        lost_ranges=_decode_lost_ranges(fields),
    )
