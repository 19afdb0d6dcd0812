"""Standard input and output for the MCP server. The library drops a line that its parser refuses, without a reply."""

import contextlib
import io
import json
import re
import sys
from collections.abc import AsyncIterator, Callable
from typing import Any, cast

import anyio
from mcp.server.stdio import stdio_server
from mcp.shared.message import SessionMessage
from mcp.types import INVALID_REQUEST, CancelledNotificationParams, ErrorData, JSONRPCError, JSONRPCMessage
from pydantic import ValidationError

# Matches an escaped backslash and a whole pair too, so that neither is taken for an unpaired surrogate.
_ESCAPE = re.compile(r"\\\\|\\u[dD][89abAB]\w\w\\u[dD][c-fC-F]\w\w|(\\u[dD][89a-fA-F][0-9a-fA-F]{2})")
_STRING_OR_BRACKET = re.compile(r"""("(?:[^"\\]|\\.)*"?|[][{}])""")
_MAX_ID_DIGIT_COUNT = 100


def _replace_unpaired_surrogates(line: str) -> str:
    return _ESCAPE.sub(lambda match: r"\ufffd" if match[1] else match[0], line)


def _parse_request_id(line: str) -> Any:
    """Skip nested values and long integers, which can exceed the limits of the json module."""
    outer_tokens = []
    depth = 0
    for token in _STRING_OR_BRACKET.split(line):
        depth -= token in ("]", "}")
        if depth <= 1:
            outer_tokens.append(token)
        depth += token in ("[", "{")
    return json.loads(
        "".join(outer_tokens),
        strict=False,
        parse_int=lambda digits: int(digits) if len(digits) <= _MAX_ID_DIGIT_COUNT else None,
    )["id"]


def _make_refusal(line: str) -> JSONRPCError | None:
    """Return the reply to a request that has an id, but that the library cannot parse."""
    try:
        JSONRPCMessage.model_validate_json(line)
    except ValidationError as error:
        refusal = ErrorData(code=INVALID_REQUEST, message=error.errors()[0]["msg"])
        with contextlib.suppress(ValueError, LookupError, TypeError):
            return JSONRPCError(jsonrpc="2.0", id=_parse_request_id(line), error=refusal)
    return None


def _parse_cancelled_id(line: str) -> int | str | None:
    with contextlib.suppress(ValueError, LookupError, TypeError, RecursionError):
        message = json.loads(line)
        if message["method"] == "notifications/cancelled" and "id" not in message:
            return CancelledNotificationParams.model_validate(message["params"]).requestId
    return None


@contextlib.asynccontextmanager
async def open_standard_streams(cancel_call: Callable[[int | str], None]) -> AsyncIterator[tuple[Any, Any]]:
    """Yield the streams of requests and of replies.

    Cancellations go to `cancel_call`, because the MCP library ends the server if one coincides with a reply.
    """

    async def read_lines() -> AsyncIterator[str]:
        async for raw_line in anyio.wrap_file(io.TextIOWrapper(sys.stdin.buffer, encoding="utf-8", errors="replace")):
            line = _replace_unpaired_surrogates(raw_line)
            if refusal := _make_refusal(line):
                await replies.send(SessionMessage(JSONRPCMessage(refusal)))
            elif (request_id := _parse_cancelled_id(line)) is not None:
                cancel_call(request_id)
            else:
                yield line

    async with stdio_server(cast(Any, read_lines())) as (requests, replies):
        yield requests, replies
