"""The claim tools of the MCP server. Their docstrings are the tool descriptions."""

import asyncio
import contextlib
import dataclasses
from typing import Any

from . import aio
from ._arguments import DEFAULT_TIMEOUT_SECONDS
from ._mcp_replies import MAX_REPLY_BYTES, PREVIEW_CHARACTER_COUNT, convert_errors, count_fitting_items, take_items
from ._native import format_timestamp
from ._payloads import encode_json
from .claims import ClaimStatus, HolderFields
from .errors import StorylogError

_MAX_LISTED_COUNT = MAX_REPLY_BYTES // 32
_CONDITIONAL_TIMEOUT_SECONDS = 60


def _convert_status(status: ClaimStatus) -> dict[str, Any]:
    fields = {name: value for name, value in dataclasses.asdict(status).items() if value is not None}
    for name in fields.keys() & {"timestamp", "expires_at"}:
        fields[name] = format_timestamp(fields[name])
    for name in fields.keys() & {"payload", "result"}:
        text = fields[name].decode(errors="backslashreplace")
        fields[name] = text[:PREVIEW_CHARACTER_COUNT]
        if len(text) > PREVIEW_CHARACTER_COUNT:
            fields[f"{name}_truncated"] = True
    return fields


class ClaimTools:
    def __init__(self, client: aio.Client) -> None:
        self._client = client
        self._renewal_tasks: dict[tuple[str, HolderFields], asyncio.Task[None]] = {}

    async def _renew_until_ended(self, story: str, holder: HolderFields) -> None:
        try:
            with contextlib.suppress(StorylogError):  # The holder's next call reports it.
                await self._client.story(story)._wait_for_renewals(holder)
        finally:
            del self._renewal_tasks[story, holder]

    async def claim(
        self,
        story: str,
        operation_id: str,
        owner: str,
        lease: float | str | None = None,
        unchanged_since: str = "",
        kinds: list[str] | None = None,
        run_id: str = "",
        payload: str = "",
        run_ids: list[str] | None = None,
        pool: str = "",
        limit: int | None = None,
        keep_alive: bool = False,
        timeout: float | str | None = None,
    ) -> str:
        """Claim a piece of work, such as a launch, in the story CHRONICLE/STORY. Do the work only if `won` is true.

        With `lease` (seconds, or text such as "5m"), another call can take the claim over unless it is renewed in time.
        With `keep_alive`, this server renews it until it is released or finished, or the server exits.
        With `unchanged_since` (a replay's `complete_through`), the call loses as `stale` if an event of `kinds` and
        `run_ids` came first: replay, and decide again. With `pool`, it loses as `pool_full` while `limit` other claims
        of that pool are held. After OUTCOME_UNKNOWN or a restart, repeat the call: if `state` is "held" and `owner` is
        yours, your earlier call has won, and `keep_alive` applies. With `unchanged_since`, `timeout` must exceed the
        story's acceptance window, and defaults to 60 s instead of 10 s.
        """
        if timeout is None:
            timeout = _CONDITIONAL_TIMEOUT_SECONDS if unchanged_since else DEFAULT_TIMEOUT_SECONDS
        with convert_errors():
            claim = await self._client.story(story).claim(
                operation_id,
                owner,
                lease=lease,
                unchanged_since=unchanged_since or None,
                kinds=kinds,
                run_id=run_id,
                payload=payload or None,
                run_ids=run_ids,
                pool=pool,
                limit=limit,
                timeout=timeout,
            )
        holder = claim._get_caller()[1]
        is_holder = claim.won or (claim.state, claim.owner) == ("held", owner)
        if keep_alive and is_holder and (story, holder) not in self._renewal_tasks:
            self._renewal_tasks[story, holder] = asyncio.create_task(self._renew_until_ended(story, holder))
        return encode_json(_convert_status(claim))

    async def renew_claim(
        self, story: str, operation_id: str, owner: str, generation: int, lease: float | str | None = None
    ) -> str:
        """Start the lease of a won claim again. LEASE_LOST means that it was taken over, so stop the work."""
        with convert_errors():
            status = await self._client.story(story).renew_claim(operation_id, owner, generation, lease)
        return encode_json(_convert_status(status))

    async def release_claim(self, story: str, operation_id: str, owner: str, generation: int) -> str:
        """Make a won claim free, so that another call can win it."""
        with convert_errors():
            status = await self._client.story(story).release_claim(operation_id, owner, generation)
        return encode_json(_convert_status(status))

    async def finish_claim(
        self, story: str, operation_id: str, owner: str, generation: int, result: str = "", kind: str = ""
    ) -> str:
        """Store the one result of a won claim, which is never won again. Fails with LEASE_LOST after a takeover.

        With `kind`, the result is also stored as an event of that kind.
        """
        with convert_errors():
            status = await self._client.story(story).finish_claim(
                operation_id, owner, generation, result or None, kind=kind or None
            )
        return encode_json(_convert_status(status))

    async def list_claims(
        self,
        story: str,
        operation_ids: list[str] | None = None,
        after: str = "",
        states: list[str] | None = None,
        limit: int | None = None,
    ) -> str:
        """Tell which claims are free, held, expired or finished: those with `operation_ids`, or else all of the story.

        `states` selects among them. If `truncated` is true, call again with `after` set to the last `operation_id`.
        """
        with convert_errors():
            # A reply holds fewer claims than the maximum, and one more than `limit` shows whether others follow.
            read_limit = _MAX_LISTED_COUNT if limit is None else min(limit + (limit > 0), _MAX_LISTED_COUNT)
            statuses = await self._client.story(story).list_claims(
                operation_ids and sorted(operation_ids), states=states, limit=read_limit, after=after
            )
        claims = take_items(map(_convert_status, statuses[:limit]))

        def encode_reply(claim_count: int) -> str:
            is_truncated = claim_count < len(statuses)
            return encode_json(
                {
                    "truncated": is_truncated,
                    "complete": statuses.complete and not is_truncated,
                    "complete_through": format_timestamp(statuses.complete_through),
                    "claims": claims[:claim_count],
                }
            )

        return encode_reply(count_fitting_items(len(claims), encode_reply))
