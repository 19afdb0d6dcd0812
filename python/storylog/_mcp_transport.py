"""JSON-RPC on standard input and output for the MCP server, with exactly one response for each request.

The MCP library's own transport silently drops batches, fractional ids and whatever its parser refuses, and abandons
the running calls at the end of the input.
"""

import contextlib
import io
import itertools
import json
import math
import re
import sys
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass, field
from typing import Any

import anyio
from anyio.abc import ObjectReceiveStream, ObjectSendStream
from mcp.shared.message import SessionMessage
from mcp.types import INVALID_REQUEST, PARSE_ERROR, JSONRPCMessage, JSONRPCNotification, JSONRPCRequest
from pydantic import ValidationError

# Matches an escaped backslash and a whole pair too, so that neither is taken for an unpaired surrogate.
_ESCAPE = re.compile(r"\\\\|\\u[dD][89abAB]\w\w\\u[dD][c-fC-F]\w\w|(\\u[dD][89a-fA-F][0-9a-fA-F]{2})")
_STRING_OR_BRACKET = re.compile(r"""("(?:[^"\\]|\\.)*"?|[][{}])""")
_MAX_ID_DIGIT_COUNT = 100


def _replace_unpaired_surrogates(line: str) -> str:
    return _ESCAPE.sub(lambda match: r"\ufffd" if match[1] else match[0], line)


def _get_request_id(message: Any) -> str | float | None:
    """Return None unless `message` has a valid id."""
    request_id = message.get("id") if isinstance(message, dict) else None
    is_valid = type(request_id) in (str, int) or (type(request_id) is float and math.isfinite(request_id))
    return request_id if is_valid else None


def _parse_outer_members(line: str) -> Any:
    """Skip nested values and long integers, which can exceed the limits of the json module. None means invalid."""
    outer_tokens = []
    depth = 0
    for token in _STRING_OR_BRACKET.split(line):
        depth -= token in ("]", "}")
        if depth <= 1:
            outer_tokens.append(token)
        depth += token in ("[", "{")
    with contextlib.suppress(ValueError):
        return json.loads(
            "".join(outer_tokens),
            strict=False,
            parse_int=lambda digits: int(digits) if len(digits) <= _MAX_ID_DIGIT_COUNT else None,
        )
    return None


def _make_error(request: Any, code: int, message: str) -> dict[str, Any]:
    return {"jsonrpc": "2.0", "id": _get_request_id(request), "error": {"code": code, "message": message}}


@dataclass
class _Exchange:
    """The responses to one line, which are written together."""

    is_batch: bool
    responses: list[dict[str, Any]] = field(default_factory=list)
    pending_count: int = 1  # Of the unanswered requests, plus one until the whole line is dispatched.


class _Transport:
    """Gives the library each request with a serial number as its id, so that equal ids stay apart."""

    def __init__(self, requests: ObjectSendStream[SessionMessage], cancel_call: Callable[[int], None]) -> None:
        self._requests = requests
        self._cancel_call = cancel_call
        self._serial_numbers = itertools.count()
        self._pending_calls: dict[int, tuple[str | float, _Exchange]] = {}  # The client's id, by serial number.
        self._response_event = anyio.Event()
        self._output = anyio.wrap_file(sys.stdout.buffer)
        self._output_lock = anyio.Lock()

    async def read_requests(self) -> None:
        """Close the stream of requests once the input has ended and every request has its response."""
        lines = io.TextIOWrapper(sys.stdin.buffer, encoding="utf-8-sig", errors="replace", newline="\n")
        async with self._requests:
            async for line in anyio.wrap_file(lines):
                if line.strip():
                    await self._dispatch_line(_replace_unpaired_surrogates(line))
            while self._pending_calls:
                self._response_event = anyio.Event()
                await self._response_event.wait()

    async def write_responses(self, messages: ObjectReceiveStream[SessionMessage]) -> None:
        async for message in messages:
            members = message.message.model_dump(mode="json", by_alias=True, exclude_none=True)
            if "method" in members:
                await self._write_line(members)
                continue
            request_id, exchange = self._pending_calls.pop(members["id"])
            exchange.responses.append(members | {"id": request_id})
            await self._finish_part(exchange)
            self._response_event.set()

    async def _dispatch_line(self, line: str) -> None:
        try:
            value = json.loads(line)
        except (ValueError, RecursionError) as error:
            await self._write_line(_make_error(_parse_outer_members(line), PARSE_ERROR, str(error)))
            return
        exchange = _Exchange(is_batch=isinstance(value, list) and bool(value))
        for message in value if exchange.is_batch else [value]:
            if cause := await self._dispatch_message(message, exchange):
                exchange.responses.append(_make_error(message, INVALID_REQUEST, cause))
        await self._finish_part(exchange)

    async def _dispatch_message(self, message: Any, exchange: _Exchange) -> str | None:
        """Return the cause if `message` is invalid."""
        if not isinstance(message, dict):
            return "expected a JSON-RPC object, or a non-empty array of them"
        if "method" not in message and message.keys() & {"result", "error"}:
            return None  # A response, although the server sends no request.
        request_id = _get_request_id(message)
        if request_id is None and "id" in message:
            return "id must be a string or a number"
        serial_number = next(self._serial_numbers)
        parsed: JSONRPCRequest | JSONRPCNotification
        try:
            # Unlike model_validate, the JSON parser refuses a depth that the library could not process.
            if request_id is None:
                parsed = JSONRPCNotification.model_validate_json(json.dumps(message))
            else:
                parsed = JSONRPCRequest.model_validate_json(json.dumps(message | {"id": serial_number}))
        except ValidationError as error:
            details = error.errors()[0]
            return ": ".join([*map(str, details["loc"]), details["msg"]])
        except RecursionError as error:
            return str(error)
        if request_id is not None:
            self._pending_calls[serial_number] = (request_id, exchange)
            exchange.pending_count += 1
        elif parsed.method == "notifications/cancelled":
            self._cancel_calls((parsed.params or {}).get("requestId"))
            return None
        await self._requests.send(SessionMessage(JSONRPCMessage(parsed)))
        return None

    def _cancel_calls(self, cancelled_id: object) -> None:
        for serial_number, (request_id, _) in self._pending_calls.items():
            if request_id == cancelled_id:
                self._cancel_call(serial_number)

    async def _finish_part(self, exchange: _Exchange) -> None:
        exchange.pending_count -= 1
        if exchange.pending_count == 0 and exchange.responses:
            await self._write_line(exchange.responses if exchange.is_batch else exchange.responses[0])

    async def _write_line(self, value: object) -> None:
        async with self._output_lock:
            await self._output.write(json.dumps(value, ensure_ascii=False, separators=(",", ":")).encode() + b"\n")
            await self._output.flush()


@contextlib.asynccontextmanager
async def open_standard_streams(cancel_call: Callable[[int], None]) -> AsyncIterator[tuple[Any, Any]]:
    """Yield the streams of requests and of responses.

    Cancellations go to `cancel_call`, because the MCP library ends the server if one coincides with a response.
    """
    request_sender, requests = anyio.create_memory_object_stream[SessionMessage]()
    responses, response_receiver = anyio.create_memory_object_stream[SessionMessage]()
    transport = _Transport(request_sender, cancel_call)
    async with anyio.create_task_group() as tasks:
        tasks.start_soon(transport.read_requests)
        tasks.start_soon(transport.write_responses, response_receiver)
        yield requests, responses
