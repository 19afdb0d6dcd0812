"""Serves a storylog cluster to an agent over the Model Context Protocol, on standard input and output."""

import argparse
import asyncio
import dataclasses
import json
import sys
from typing import Annotated, Any

from anyio import CancelScope
from mcp.server.fastmcp import FastMCP
from mcp.server.fastmcp.exceptions import ToolError
from mcp.types import RequestId, Tool, ToolAnnotations
from pydantic import Field

from . import aio
from ._mcp_claims import ClaimTools
from ._mcp_replies import (
    MAX_REPLY_BYTES,
    PREVIEW_CHARACTER_COUNT,
    convert_errors,
    count_fitting_items,
    cut_verdict_lists,
    encode_lost_ranges,
    get_list_page,
)
from ._mcp_summaries import SummaryTools
from ._mcp_transport import open_standard_streams
from ._native import format_event_json, format_timestamp, format_verdict_json, resolve_time
from ._payloads import encode_json
from ._reading import ReplayOptions
from .errors import InvalidArgumentError, OutcomeUnknownError, StorylogError
from .results import Event

_MAX_STORY_COUNT = 200


class _EventPage:
    """Collects events until they exceed one reply, and encodes those that fit beside the verdict."""

    def __init__(self, max_event_count: int) -> None:
        self._max_event_count = max_event_count
        self._events: list[dict[str, Any]] = []
        self._size_bytes = 0

    @property
    def is_overfull(self) -> bool:
        return self._size_bytes > MAX_REPLY_BYTES or len(self._events) > self._max_event_count

    def add_event(self, event: Event) -> None:
        if self.is_overfull:
            return
        fields = {name: value for name, value in json.loads(format_event_json(event)).items() if value is not None}
        self._size_bytes += len(encode_json(fields).encode()) + 1
        self._events.append(fields)

    def encode_reply(self, verdict: dict[str, Any], pins_end: bool = False) -> str:
        verdict = cut_verdict_lists(verdict)

        def encode_events(whole_count: int) -> str:
            reply = verdict | {"truncated": whole_count < len(self._events)}
            events = self._events[:whole_count]
            if reply["truncated"]:
                truncated_event = self._events[whole_count]  # The first that is omitted or cut.
                events = events or [_cut_payload(truncated_event)]
                reply["verdict"] = "incomplete"
                if "provisional" not in truncated_event:
                    reply["complete_through"] = truncated_event["timestamp"]
                last = events[-1]
                if "provisional" not in last:
                    reply["next_page"] = {"start": last["timestamp"], "after": [last["story"], last["operation_id"]]}
                    # Which events are the last ones depends on the end.
                    reply["next_page"] |= {"end": verdict["end"]} if pins_end else {}
                    reply["next_page"] |= {"skip_expired": True} if verdict.get("skipped_stories") else {}
            return encode_json(reply | {"events": events})

        return encode_events(count_fitting_items(min(len(self._events), self._max_event_count), encode_events))


def _cut_payload(event: dict[str, Any]) -> dict[str, Any]:
    name = "payload" if "payload" in event else "payload_base64"
    return event | {name: event[name][:PREVIEW_CHARACTER_COUNT], "payload_truncated": True}


# The docstrings are the tool descriptions. Optional text defaults to "", because the MCP library parses an argument
# as JSON unless its type is exactly str.
class _Tools:
    def __init__(self, client: aio.Client) -> None:
        self._client = client

    async def list_stories(self, chronicle: str = "", after: str = "") -> str:
        """List the paths (CHRONICLE/STORY) of the stories, optionally of one chronicle.

        If `truncated` is true, call again with `after` set to the last path.
        """
        with convert_errors():
            stories = await self._client.admin().list_stories(chronicle or None)
        paths = [story.path for story in stories if story.path > after]
        return encode_json({"truncated": len(paths) > _MAX_STORY_COUNT, "stories": paths[:_MAX_STORY_COUNT]})

    async def get_usage(self, source: str) -> str:
        """Return the event count, bytes and lost ranges of CHRONICLE/STORY, or the usage and quota of CHRONICLE."""
        admin = self._client.admin()
        with convert_errors():
            if "/" not in source:
                return encode_json(dataclasses.asdict(await admin.describe_chronicle(source)))
            story = await admin.describe_story(source)
        usage = {"story": source, "event_count": story.event_count, "stored_bytes": story.stored_bytes}
        usage |= {"lost_ranges": story.lost_ranges} | encode_lost_ranges(story.lost_ranges or [])
        return encode_json(cut_verdict_lists(usage))

    async def append(
        self, story: str, payload: str, kind: str = "", run_id: str = "", operation_id: str = "", occurred_at: str = ""
    ) -> str:
        """Append one event durably to the story CHRONICLE/STORY, which is created if needed.

        A repeated `operation_id` stores nothing new. After OUTCOME_UNKNOWN, retry with the id in the error.
        `occurred_at` is the RFC 3339 time at which the event happened, by default now. It affects no order.
        """
        with convert_errors():
            ack = await self._client.story(story).append(
                payload, kind=kind, run_id=run_id, operation_id=operation_id or None, occurred_at=occurred_at or None
            )
        return encode_json(vars(ack) | {"timestamp": format_timestamp(ack.timestamp)})

    async def replay(
        self,
        path: str,
        start: str = "",
        end: str = "now",
        kinds: list[str] | None = None,
        run_ids: list[str] | None = None,
        last: Annotated[int, Field(ge=1)] | None = None,
        latest: bool = False,
        operation_ids: list[str] | None = None,
        fields: list[str] | None = None,
        skip_expired: bool = False,
        skip_lost: bool = False,
        after: Annotated[list[str], Field(min_length=2, max_length=2)] | None = None,
        max_events: Annotated[int, Field(ge=1, le=1000)] = 100,
    ) -> str:
        """Read the events of CHRONICLE/STORY, or of a whole CHRONICLE, in [start, end) and in time order.

        Times are RFC 3339, "now" or "now-5m"; `start` defaults to the oldest retained time.
        Use at most one of `last` (the last N events), `latest` (the last event of each run_id and kind, which is the
        current state of every run) and `operation_ids`. They are fast on long stories too.
        `fields` reduces JSON payloads to these members, such as "eval.loss". For statistics, use `summarize`.
        `skip_expired` reads across EXPIRED, and lists the `skipped_stories`.
        `skip_lost` reads across DATA_LOSS, and lists the `lost_ranges`.
        Only the verdict "complete" proves that the reply has every matching event and that none will be added.
        With "incomplete", that holds only below `complete_through`.
        If `truncated` is true, the reply reached its size limit: repeat the call with the arguments in `next_page`,
        or, if there are none, after `closes_at`.
        """
        if after and not start:
            raise ToolError("`after` needs the `start` of the same next_page")
        page = _EventPage(max_events)
        with convert_errors():
            source = self._client.stories([path])
            options = ReplayOptions(
                kinds=kinds,
                run_ids=run_ids,
                last=last,
                latest=latest,
                operation_ids=operation_ids,
                fields=fields,
                skip_expired=skip_expired,
                skip_lost=skip_lost,
            )
            async with source.scan(start or None, end, **options) as stream:
                async for event in stream:
                    if after and [event.timestamp, event.story, event.operation_id] <= [resolve_time(start, 0), *after]:
                        continue
                    page.add_event(event)
                    # After a provisional event, only the scan's verdict has complete_through.
                    if page.is_overfull and not (event.provisional or last or latest):
                        verdict = encode_lost_ranges(stream.lost_ranges)
                        if skip_expired or not start:
                            # Only a verdict lists them, and a replay that selects no event gets one cheaply.
                            result = await source.replay(
                                start or None, end, operation_ids=[], wait=0, skip_expired=True, skip_lost=True
                            )
                            verdict |= {"skipped_stories": result.skipped_stories} if result.skipped_stories else {}
                        return page.encode_reply(verdict)
                return page.encode_reply(json.loads(format_verdict_json(stream.verdict)), pins_end=bool(last or latest))


class _StrictServer(FastMCP):
    """Refuses unknown arguments, which FastMCP ignores."""

    def __init__(self) -> None:
        super().__init__("storylog", log_level="WARNING")
        self._cancel_scopes: dict[RequestId, CancelScope] = {}

    async def list_tools(self) -> list[Tool]:
        tools = await super().list_tools()
        for tool in tools:
            tool.inputSchema["additionalProperties"] = False
        return tools

    async def call_tool(self, name: str, arguments: dict[str, Any]) -> Any:
        for tool in await self.list_tools():
            parameters = tool.inputSchema["properties"]
            if tool.name == name and (unknown_names := sorted(arguments.keys() - parameters.keys())):
                with convert_errors():
                    raise InvalidArgumentError(
                        f"unknown argument {unknown_names[0]!r}; {name} takes {', '.join(parameters)}"
                    )
        request_id = self._mcp_server.request_context.request_id
        with CancelScope() as self._cancel_scopes[request_id]:
            try:
                return await super().call_tool(name, arguments)
            finally:
                self._cancel_scopes.pop(request_id, None)
        with convert_errors():
            raise OutcomeUnknownError("the request was cancelled, but a change that it has sent may still be stored")

    def _cancel_call(self, request_id: RequestId) -> None:
        if scope := self._cancel_scopes.get(request_id):
            scope.cancel()

    async def run_stdio_async(self) -> None:
        async with open_standard_streams(self._cancel_call) as (requests, replies):
            await self._mcp_server.run(requests, replies, self._mcp_server.create_initialization_options())


async def _serve_tools(endpoint: str | None) -> None:
    async with aio.connect(endpoint, timeout=10) as client:
        tools = _Tools(client)
        server = _StrictServer()
        read_only = ToolAnnotations(readOnlyHint=True)
        server.add_tool(tools.list_stories, annotations=read_only, structured_output=False)
        server.add_tool(tools.get_usage, annotations=read_only, structured_output=False)
        server.add_tool(get_list_page, annotations=read_only, structured_output=False)
        server.add_tool(tools.append, annotations=ToolAnnotations(destructiveHint=False), structured_output=False)
        server.add_tool(tools.replay, annotations=read_only, structured_output=False)
        server.add_tool(SummaryTools(client).summarize, annotations=read_only, structured_output=False)
        claims = ClaimTools(client)
        for tool in (claims.claim, claims.renew_claim, claims.release_claim, claims.finish_claim):
            server.add_tool(tool, annotations=ToolAnnotations(destructiveHint=False), structured_output=False)
        server.add_tool(claims.list_claims, annotations=read_only, structured_output=False)
        await server.run_stdio_async()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--endpoint", help="HOST:PORT[,...] of the coordinators; by default STORYLOG_ENDPOINT")
    try:
        asyncio.run(_serve_tools(parser.parse_args().endpoint))
    except StorylogError as error:
        sys.exit(f"{error.code}: {error}")


if __name__ == "__main__":
    main()
