"""The claims of the asyncio client. Their calls have the arguments, results and errors of those in storylog.claims."""

import asyncio
import contextlib
import inspect
from collections.abc import AsyncIterator, Callable, Iterable

from . import _native
from ._arguments import DEFAULT_TIMEOUT_SECONDS, Duration, Time
from ._dispatcher import Dispatcher
from .claims import (
    FINISH,
    POLL_INTERVAL_SECONDS,
    RELEASE,
    RENEW,
    BaseClaim,
    ClaimList,
    ClaimStatus,
    HolderFields,
    UpdateFields,
    convert_claim,
    convert_ids,
    convert_listing,
    convert_update,
    select_claimable,
    validate_holder,
)
from .errors import OverloadedError, StorylogError, UnavailableError


class Claim(BaseClaim["StoryClaims"]):
    """The result of a claim. Its truth value is `won`. Its methods raise LeaseLostError unless the caller holds it."""

    async def renew(self, lease: Duration | None = None, *, timeout: Duration = DEFAULT_TIMEOUT_SECONDS) -> ClaimStatus:
        """Start the lease again, optionally with another duration."""
        story, holder = self._get_caller()
        return await story._update_claim(holder, convert_update(RENEW, timeout, lease=lease))

    async def release(self, *, timeout: Duration = DEFAULT_TIMEOUT_SECONDS) -> ClaimStatus:
        """Make the claim free."""
        story, holder = self._get_caller()
        return await story._update_claim(holder, convert_update(RELEASE, timeout))

    async def finish(
        self, result: object = None, *, kind: str | None = None, timeout: Duration = DEFAULT_TIMEOUT_SECONDS
    ) -> ClaimStatus:
        """Store `result`, encoded like a payload. The claim is never won again.

        With `kind`, the result is atomically also stored as an event of that kind, with the claim's run id.
        """
        story, holder = self._get_caller()
        return await story._update_claim(holder, convert_update(FINISH, timeout, result=result, kind=kind))

    def keep_alive(self, on_lost: Callable[[], object] | None = None) -> contextlib.AbstractAsyncContextManager[None]:
        """Renew the lease during an `async with` block, also through outages, until the claim is released or finished.

        If the lease is lost, `on_lost` is called once, on the event loop. Without it, leaving the block raises.
        """
        story, holder = self._get_holding_caller()
        return story._keep_alive(holder, on_lost)


class StoryClaims:
    """The calls of a story that concern claims."""

    _story: _native.Story
    _dispatcher: Dispatcher

    async def claim(
        self,
        operation_id: str,
        owner: str,
        *,
        lease: Duration | None = None,
        unchanged_since: Time | None = None,
        kinds: str | Iterable[str] | None = None,
        run_ids: str | Iterable[str] | None = None,
        pool: str | None = None,
        limit: int | None = None,
        run_id: str | None = None,
        payload: object = None,
        timeout: Duration = DEFAULT_TIMEOUT_SECONDS,
    ) -> Claim:
        """Win the claim if it is free or its lease has expired. Of concurrent calls, one wins."""
        fields = convert_claim(lease, unchanged_since, kinds, run_ids, pool, limit, run_id, payload, timeout)
        result = await self._dispatcher.start_operation(_native.start_claim, self._story, operation_id, owner, fields)
        return Claim(*result)._bind_caller(self, owner)

    async def renew_claim(
        self,
        operation_id: str,
        owner: str,
        generation: int,
        lease: Duration | None = None,
        *,
        timeout: Duration = DEFAULT_TIMEOUT_SECONDS,
    ) -> ClaimStatus:
        """Like `Claim.renew`, for a claim that any process has won."""
        return await self._update_claim(
            (operation_id, owner, generation, None), convert_update(RENEW, timeout, lease=lease)
        )

    async def release_claim(
        self, operation_id: str, owner: str, generation: int, *, timeout: Duration = DEFAULT_TIMEOUT_SECONDS
    ) -> ClaimStatus:
        """Like `Claim.release`, for a claim that any process has won."""
        return await self._update_claim((operation_id, owner, generation, None), convert_update(RELEASE, timeout))

    async def finish_claim(
        self,
        operation_id: str,
        owner: str,
        generation: int,
        result: object = None,
        *,
        kind: str | None = None,
        timeout: Duration = DEFAULT_TIMEOUT_SECONDS,
    ) -> ClaimStatus:
        """Like `Claim.finish`, for a claim that any process has won."""
        return await self._update_claim(
            (operation_id, owner, generation, None), convert_update(FINISH, timeout, result=result, kind=kind)
        )

    def keep_alive(
        self, operation_id: str, owner: str, generation: int, on_lost: Callable[[], object] | None = None
    ) -> contextlib.AbstractAsyncContextManager[None]:
        """Like `Claim.keep_alive`, for a claim that any process has won."""
        return self._keep_alive((operation_id, owner, generation, None), on_lost)

    async def list_claims(
        self,
        operation_ids: str | Iterable[str] | None = None,
        *,
        states: str | Iterable[str] | None = None,
        limit: int | None = None,
        after: str = "",
        timeout: Duration = DEFAULT_TIMEOUT_SECONDS,
    ) -> ClaimList:
        """Look up the claims with `operation_ids`, in that order. Without them, list all claims by id.

        Only the first `limit` claims are returned that are in one of `states` and have an id above `after`.
        """
        fields = convert_listing(states, limit, after, timeout)
        statuses: ClaimList = await self._dispatcher.start_operation(
            _native.start_claim_listing, self._story, convert_ids(operation_ids), fields
        )
        return statuses

    async def wait_for_claimable(self, operation_ids: str | Iterable[str]) -> list[ClaimStatus]:
        """Wait, also through outages, until some of these claims are free or expired, and return those.

        The result is empty once all are finished.
        """
        claim_ids = convert_ids(operation_ids)
        while True:
            with contextlib.suppress(UnavailableError, OverloadedError):
                if (claimable := select_claimable(await self.list_claims(claim_ids))) is not None:
                    return claimable
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def _update_claim(self, holder: HolderFields, fields: UpdateFields) -> ClaimStatus:
        *status, _won, _stale, _pool_full = await self._dispatcher.start_operation(
            _native.start_claim_update, self._story, validate_holder(holder), fields
        )
        return ClaimStatus(*status)

    async def _wait_for_renewals(self, holder: HolderFields) -> None:
        """Renew the lease until the claim is released, finished or lost."""
        renewals = _native.KeepAlive(self._story, holder)
        try:
            await self._dispatcher.start_operation(_native.start_keep_alive_wait, renewals)
        finally:
            renewals.stop()

    @contextlib.asynccontextmanager
    async def _keep_alive(self, holder: HolderFields, on_lost: Callable[[], object] | None) -> AsyncIterator[None]:
        async def watch_renewals() -> StorylogError | None:
            try:
                await self._dispatcher.start_operation(_native.start_keep_alive_wait, renewals)
            except StorylogError as error:
                if on_lost is None:
                    return error
                if inspect.isawaitable(result := on_lost()):
                    await result
            return None

        renewals = _native.KeepAlive(self._story, validate_holder(holder))
        watcher = asyncio.ensure_future(watch_renewals())
        try:
            yield
        finally:
            renewals.stop()
            error = await watcher
        if error is not None:
            raise error
