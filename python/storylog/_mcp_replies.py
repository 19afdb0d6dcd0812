"""The limits and errors that the replies of all MCP tools share."""

import contextlib
from collections.abc import Iterable, Iterator
from typing import Any

from mcp.server.fastmcp.exceptions import ToolError

from ._native import format_timestamp
from ._payloads import encode_json
from .errors import DataLossError, StorylogError
from .results import LostRange

MAX_REPLY_BYTES = 64 << 10  # Of the JSON of one reply's events or claims.
PREVIEW_CHARACTER_COUNT = 4096  # A multiple of 4, so that it also cuts base64 correctly.


def encode_lost_ranges(ranges: Iterable[LostRange]) -> dict[str, Any]:
    items = [
        {"story": path, "start": format_timestamp(start), "end": format_timestamp(end)} for path, start, end in ranges
    ]
    return {"lost_ranges": items} if items else {}


@contextlib.contextmanager
def convert_errors() -> Iterator[None]:
    try:
        yield
    except StorylogError as error:
        fields: dict[str, Any] = {"error": error.code, "message": str(error), "operation_id": error.operation_id}
        if isinstance(error, DataLossError):
            fields |= encode_lost_ranges(error.lost_ranges)
        raise ToolError(encode_json(fields)) from error
