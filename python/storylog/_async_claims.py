"""The claims of the asyncio client. Their calls have the arguments, results and errors of those in storylog.claims."""

from collections.abc import Iterable

from . import _native
from ._arguments import DEFAULT_TIMEOUT_SECONDS, Duration, Time, convert_duration
from ._dispatcher import Dispatcher
from .claims import (
    FINISH,
    RELEASE,
    RENEW,
    BaseClaim,
    ClaimStatus,
    HolderFields,
    UpdateFields,
    convert_claim,
    convert_ids,
    convert_update,
    validate_holder,
)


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

    async def finish(self, result: object = None, *, timeout: Duration = DEFAULT_TIMEOUT_SECONDS) -> ClaimStatus:
        """Store `result`, encoded like a payload. The claim is never won again."""
        story, holder = self._get_caller()
        return await story._update_claim(holder, convert_update(FINISH, timeout, result=result))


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
        run_id: str | None = None,
        payload: object = None,
        timeout: Duration = DEFAULT_TIMEOUT_SECONDS,
    ) -> Claim:
        """Win the claim if it is free or its lease has expired. Of concurrent calls, one wins."""
        fields = convert_claim(lease, unchanged_since, kinds, run_id, payload, timeout)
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
        timeout: Duration = DEFAULT_TIMEOUT_SECONDS,
    ) -> ClaimStatus:
        """Like `Claim.finish`, for a claim that any process has won."""
        return await self._update_claim(
            (operation_id, owner, generation, None), convert_update(FINISH, timeout, result=result)
        )

    async def list_claims(
        self, operation_ids: str | Iterable[str] | None = None, *, timeout: Duration = DEFAULT_TIMEOUT_SECONDS
    ) -> list[ClaimStatus]:
        """Look up the claims with `operation_ids`, in that order. Without them, scan the story for all claims."""
        statuses: list[ClaimStatus] = await self._dispatcher.start_operation(
            _native.start_claim_listing, self._story, convert_ids(operation_ids), convert_duration("timeout", timeout)
        )
        return statuses

    async def _update_claim(self, holder: HolderFields, fields: UpdateFields) -> ClaimStatus:
        *status, _won, _stale = await self._dispatcher.start_operation(
            _native.start_claim_update, self._story, validate_holder(holder), fields
        )
        return ClaimStatus(*status)
