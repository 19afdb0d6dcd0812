"""The I/O of the asyncio client's claims. storylog.claims has the calls."""

import asyncio
import contextlib
import functools
import inspect
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterable
from typing import Any, TypeAlias, TypeVar

from . import _native
from ._claim_polling import ClaimPoller
from ._dispatcher import Dispatcher
from .claims import (
    BaseClaim,
    BaseStoryClaims,
    ClaimFields,
    ClaimList,
    ClaimStatus,
    HolderFields,
    ListFields,
    UpdateFields,
    convert_ids,
    make_status,
)
from .errors import OverloadedError, StorylogError, UnavailableError

_Result = TypeVar("_Result")
_Class = TypeVar("_Class", bound=type)
_Call: TypeAlias = Coroutine[Any, Any, _Result]
_KeepAlive: TypeAlias = contextlib.AbstractAsyncContextManager[None]


def _declare_coroutines(*method_names: str) -> Callable[[_Class], _Class]:
    """Make inherited methods coroutine functions, so that they are recognized as such and raise only when awaited."""

    def wrap_method(method: Callable[..., Awaitable[object]]) -> object:
        @functools.wraps(method)
        async def call_method(*arguments: object, **options: object) -> object:
            return await method(*arguments, **options)

        return call_method

    def wrap_methods(subclass: _Class) -> _Class:
        for name in method_names:
            setattr(subclass, name, wrap_method(getattr(subclass, name)))
        return subclass

    return wrap_methods


@_declare_coroutines("renew", "release", "finish")
class Claim(BaseClaim[_Call[ClaimStatus], _KeepAlive]):
    """The result of a claim. Its truth value is `won`. Its methods raise LeaseLostError unless the caller holds it."""


@_declare_coroutines("claim", "renew_claim", "release_claim", "finish_claim", "list_claims")
class StoryClaims(BaseStoryClaims[_Call[Claim], _Call[ClaimStatus], _Call[ClaimList], _KeepAlive]):
    _dispatcher: Dispatcher

    async def wait_for_claimable(self, operation_ids: str | Iterable[str]) -> list[ClaimStatus]:
        """Wait, also through outages, until some of these claims are free or expired, and return those.

        The result is empty once all are finished.
        """
        poller = ClaimPoller(convert_ids(operation_ids))
        while True:
            try:
                if (claimable := poller.handle_listing(await self._poll_claims(**poller.arguments))) is not None:
                    return claimable
            except (UnavailableError, OverloadedError):
                poller.handle_outage()
            await asyncio.sleep(poller.delay_seconds)

    async def _take_claim(self, operation_id: str, owner: str, fields: ClaimFields) -> Claim:
        result = await self._dispatcher.start_operation(_native.start_claim, self._story, operation_id, owner, fields)
        return Claim(*result)._bind_caller(self, owner)

    async def _update_claim(self, holder: HolderFields, fields: UpdateFields) -> ClaimStatus:
        result = await self._dispatcher.start_operation(_native.start_claim_update, self._story, holder, fields)
        return make_status(result)

    async def _list_claims(self, operation_ids: list[str] | None, fields: ListFields) -> ClaimList:
        statuses: ClaimList = await self._dispatcher.start_operation(
            _native.start_claim_listing, self._story, operation_ids, fields
        )
        return statuses

    async def _search_claims(self, fields: ListFields) -> ClaimList:
        statuses: ClaimList = await self._dispatcher.start_operation(
            _native.start_claim_search, self._dispatcher.connection.client, self.path, fields
        )
        return statuses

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

        renewals = _native.KeepAlive(self._story, holder)
        watcher = asyncio.ensure_future(watch_renewals())
        try:
            yield
        finally:
            renewals.stop()
            error = await watcher
        if error is not None:
            raise error
