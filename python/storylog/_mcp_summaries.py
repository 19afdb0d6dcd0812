"""The MCP tool `summarize`."""

import hashlib
import json
import math
import time
from collections.abc import Sequence
from typing import Annotated, Any, Literal

from pydantic import Field

from . import aio
from ._mcp_replies import MAX_REPLY_BYTES, convert_errors, count_fitting_items, cut_verdict_lists, take_items
from ._native import format_timestamp, format_verdict_json, resolve_time
from ._payloads import encode_json
from .errors import ExpiredError
from .summaries import Summary, SummaryRow

_MAX_EXACT_INTEGER = 2**53


def _encode_number(value: float | None) -> float | None:
    if value is None or not math.isfinite(value):
        return None
    return int(value) if abs(value) <= _MAX_EXACT_INTEGER and value == int(value) else value


def _encode_row(row: SummaryRow, group_names: list[str]) -> dict[str, Any]:
    members: dict[str, Any] = {name: getattr(row, name) for name in ("story", "run_id", "kind") if name in group_names}
    if row.bucket_start is not None:
        members["bucket_start"] = format_timestamp(row.bucket_start)
    return members | {
        "count": row.count,
        "first_timestamp": format_timestamp(row.first_timestamp),
        "last_timestamp": format_timestamp(row.last_timestamp),
        "fields": {
            path: {name: _encode_number(value) for name, value in values._asdict().items()}
            for path, values in row.fields.items()
        },
    }


def _hash_groups(rows: Sequence[SummaryRow]) -> str:
    groups = sorted(repr((row.story, row.run_id, row.kind, row.bucket_start)) for row in rows)
    return hashlib.sha256("".join(groups).encode()).hexdigest()[:16]


def _pin_times(summary: Summary, start: str, end: str, silent_since: str) -> dict[str, str]:
    """Return the arguments that make a later call summarize the same events, and select the same groups."""
    now_ns = summary.end - resolve_time(end, 0) if end.startswith("now") else time.time_ns()
    times = {"end": max(summary.start, summary.complete_through)}
    times |= {"start": summary.start} if start else {}
    times |= {"silent_since": resolve_time(silent_since, now_ns)} if silent_since else {}
    return {name: format_timestamp(value) for name, value in times.items()}


# The docstring is the tool description. See mcp_server for the defaults.
class SummaryTools:
    def __init__(self, client: aio.Client) -> None:
        self._client = client

    async def summarize(
        self,
        path: str,
        fields: list[str] | None = None,
        group_by: list[Literal["story", "run_id", "kind"]] | None = None,
        kinds: list[str] | None = None,
        run_ids: list[str] | None = None,
        start: str = "",
        end: str = "now",
        bucket: str = "",
        silent_since: str = "",
        order_by: str = "",
        limit: Annotated[int, Field(ge=1)] | None = None,
        offset: Annotated[int, Field(ge=0)] = 0,
        offset_hash: str = "",
        skip_expired: bool = False,
        skip_lost: bool = False,
    ) -> str:
        """Count the events of CHRONICLE/STORY, or of a whole CHRONICLE, in [start, end) by group, without reading them.

        Each row also has the count, first, last, min, max and sum of each of `fields`: numeric members of JSON
        payloads, such as "score" or "eval.loss". Times are RFC 3339, "now" or "now-5m".
        `bucket`, such as "1h", also groups by time. `silent_since` keeps the groups whose last event precedes it.
        `order_by` is "count", "last_timestamp", or a field and a statistic; "-score.max" puts the best score first.
        The best 5 runs: fields=["score"], group_by=["run_id"], order_by="-score.max", limit=5.
        Only the verdict "complete" proves that the rows will never change. They count the events below
        `complete_through`. `row_count` is the number of rows before `limit` and `offset`.
        If `truncated` is true, the reply reached its size limit: repeat the call with the arguments in `next_page`.
        Its `offset_hash` makes that call fail if an expiry has changed which rows precede `offset`.
        """
        # A row has over 100 bytes, so a reply never has this many.
        max_row_count = offset + MAX_REPLY_BYTES // 100
        with convert_errors():
            summary = await self._client.stories([path]).summarize(
                fields,
                group_by=group_by,
                kinds=kinds,
                run_ids=run_ids,
                start=start or None,
                end=end,
                bucket=bucket or None,
                silent_since=silent_since or None,
                order_by=order_by or None,
                limit=min(limit or max_row_count, max_row_count),
                skip_expired=skip_expired,
                skip_lost=skip_lost,
            )
            if offset_hash and offset_hash != _hash_groups(summary.rows[:offset]):
                raise ExpiredError(
                    "events have expired or been lost since the previous page, so this one would skip or repeat rows; "
                    "begin again without `offset`, with a `start` that stays retained until the last page"
                )
        rows = take_items(_encode_row(row, list(group_by or [])) for row in summary.rows[offset:])
        verdict = cut_verdict_lists(json.loads(format_verdict_json(summary))) | {"row_count": summary.row_count}

        def encode_reply(row_count: int) -> str:
            reply = verdict | {"truncated": offset + row_count < len(summary.rows)}
            if reply["truncated"]:
                position = {
                    "offset": offset + row_count,
                    "offset_hash": _hash_groups(summary.rows[: offset + row_count]),
                }
                reply["next_page"] = position | _pin_times(summary, start, end, silent_since)
            return encode_json(reply | {"rows": rows[:row_count]})

        return encode_reply(count_fitting_items(len(rows), encode_reply) or min(len(rows), 1))
