"""Claims, which decide who does a piece of work: the calls that both clients share, and the blocking client's I/O."""

import contextlib
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from typing import Any, Generic, Literal, TypeAlias, TypeVar

from . import _native
from ._arguments import (
    DEFAULT_TIMEOUT_SECONDS,
    Duration,
    Time,
    convert_duration,
    convert_event,
    convert_optional_duration,
    convert_text_list,
    convert_time,
)
from ._claim_polling import ClaimPoller
from ._connection import Connection
from .errors import InvalidArgumentError, LeaseLostError, OverloadedError, StorylogError, UnavailableError

ClaimFields: TypeAlias = tuple[int | None, str | None, list[str], str, bytes | None, int, list[str], str, int]
HolderFields: TypeAlias = tuple[str, str, int, int | None]
UpdateFields: TypeAlias = tuple[int, int | None, bytes | None, int, str | None]
ListFields: TypeAlias = tuple[list[str], int | None, str, int]
ClaimState: TypeAlias = Literal["free", "held", "expired", "finished"]

RENEW, RELEASE, FINISH = 1, 2, 3  # The values of the C++ ClaimAction.

_Claim = TypeVar("_Claim", bound="BaseClaim[Any, Any]")
# What the calls return. In the asyncio client, these are coroutines and an asynchronous context manager.
_ClaimResult = TypeVar("_ClaimResult")
_StatusResult = TypeVar("_StatusResult")
_ListResult = TypeVar("_ListResult")
_KeepAlive = TypeVar("_KeepAlive")


@dataclass(frozen=True)
class ClaimStatus:
    """The state of a claim. The fields that describe the winning call are None while it is free."""

    operation_id: str
    state: ClaimState
    """The next `claim` call wins a free or expired claim."""
    owner: str | None
    """Also None while a released claim is held for its fenced writer."""
    generation: int
    """Rises with each win, and never repeats."""
    timestamp: int | None
    """Of the winning call's event."""
    expires_at: int | None
    """A lower bound, because a lease pauses while it cannot be renewed."""
    run_id: str | None
    payload: bytes | None
    result: bytes | None
    complete: bool
    """False if a lost range of the story may hide a later change, if the payload or result cannot be read, or if a take
    with `unchanged_since` is pending."""


class ClaimList(list[ClaimStatus]):
    """The result of `list_claims`."""

    complete: bool
    """False if a claim may be missing or a status is incomplete, or if more claims than `limit` match."""
    complete_through: int
    """The list reflects every claim call before this time."""

    def __init__(self, statuses: Iterable[ClaimStatus], complete: bool, complete_through: int) -> None:
        super().__init__(statuses)
        self.complete = complete
        self.complete_through = complete_through


@dataclass(frozen=True)
class BaseClaim(ClaimStatus, Generic[_StatusResult, _KeepAlive]):
    won: bool
    """True for at most one call per generation, even among calls with the same owner."""
    stale: bool
    """The call lost only because of `unchanged_since`, and the claim can still be won."""
    pool_full: bool = False
    """The call lost only because its pool has no free slot."""

    def __bool__(self) -> bool:
        return self.won

    def __getstate__(self) -> dict[str, Any]:
        return {name: value for name, value in vars(self).items() if name != "_caller"}

    def _bind_caller(self: _Claim, story: object, owner: str) -> _Claim:
        vars(self)["_caller"] = story, owner  # Not a field, so that it is neither compared nor serialized.
        return self

    def _get_caller(self) -> "tuple[BaseStoryClaims[Any, _StatusResult, Any, _KeepAlive], HolderFields]":
        if "_caller" not in vars(self):
            raise InvalidArgumentError(
                "a copied claim has no client; pass its operation_id, owner and generation to "
                "story.renew_claim, release_claim or finish_claim"
            )
        story, owner = vars(self)["_caller"]
        return story, (self.operation_id, owner, self.generation, self.timestamp)

    def _get_holding_caller(self) -> "tuple[BaseStoryClaims[Any, _StatusResult, Any, _KeepAlive], HolderFields]":
        story, holder = self._get_caller()
        if holder[1] != self.owner:
            raise LeaseLostError(f"{holder[1]!r} has not won claim {self.operation_id!r}")
        return story, holder

    def renew(self, lease: Duration | None = None, *, timeout: Duration = DEFAULT_TIMEOUT_SECONDS) -> _StatusResult:
        """Start the lease again, optionally with another duration."""
        story, holder = self._get_caller()
        return story._update_claim(holder, _convert_update(RENEW, timeout, lease=lease))

    def release(self, *, timeout: Duration = DEFAULT_TIMEOUT_SECONDS) -> _StatusResult:
        """Make the claim free."""
        story, holder = self._get_caller()
        return story._update_claim(holder, _convert_update(RELEASE, timeout))

    def finish(
        self, result: object = None, *, kind: str | None = None, timeout: Duration = DEFAULT_TIMEOUT_SECONDS
    ) -> _StatusResult:
        """Store `result`, encoded like a payload. The claim is never won again.

        With `kind`, the result is atomically also stored as an event of that kind, with the claim's run id.
        """
        story, holder = self._get_caller()
        return story._update_claim(holder, _convert_update(FINISH, timeout, result=result, kind=kind))

    def keep_alive(self, on_lost: Callable[[], object] | None = None) -> _KeepAlive:
        """Renew the lease during a `with` block, also through outages, until the claim is released or finished.

        If the lease is lost, `on_lost` is called once: on another thread, or on the asyncio client's event loop.
        Without it, leaving the block raises. A claim that was released or finished before the block counts as lost.
        """
        story, holder = self._get_holding_caller()
        return story._keep_alive(holder, on_lost)


class Claim(BaseClaim[ClaimStatus, contextlib.AbstractContextManager[None]]):
    """The result of a claim. Its truth value is `won`. Its methods raise LeaseLostError unless the caller holds it."""


def _convert_payload(payload: object) -> bytes | None:
    return None if payload is None else convert_event(payload, None, None, None, None, None)[0]


def _convert_claim(
    lease: Duration | None,
    unchanged_since: Time | None,
    kinds: str | Iterable[str] | None,
    run_ids: str | Iterable[str] | None,
    pool: str | None,
    limit: int | None,
    run_id: str | None,
    payload: object,
    timeout: Duration,
) -> ClaimFields:
    return (
        convert_optional_duration("lease", lease),
        None if unchanged_since is None else convert_time("unchanged_since", unchanged_since),
        convert_text_list(kinds),
        "" if run_id is None else run_id,
        _convert_payload(payload),
        convert_duration("timeout", timeout),
        convert_text_list(run_ids),
        "" if pool is None else pool,
        0 if limit is None else _validate_count("limit", limit, minimum=1),
    )


def _convert_update(
    action: int, timeout: Duration, lease: Duration | None = None, result: object = None, kind: str | None = None
) -> UpdateFields:
    lease_ns = convert_optional_duration("lease", lease)
    return action, lease_ns, _convert_payload(result), convert_duration("timeout", timeout), kind


def _convert_listing(
    states: str | Iterable[str] | None, limit: int | None, after: str, timeout: Duration
) -> ListFields:
    valid_limit = None if limit is None else _validate_count("limit", limit, minimum=1)
    return convert_text_list(states), valid_limit, after, convert_duration("timeout", timeout)


def _validate_count(name: str, count: int, minimum: int) -> int:
    if not minimum <= count < 1 << 64:
        raise InvalidArgumentError(f"{name}={count} is not between {minimum} and 2**64 - 1")
    return count


def _make_holder(operation_id: str, owner: str, generation: int) -> HolderFields:
    return operation_id, owner, _validate_count("generation", generation, minimum=0), None


def make_status(result: tuple[Any, ...]) -> ClaimStatus:
    *status, _won, _stale, _pool_full = result
    return ClaimStatus(*status)


WriterClaim: TypeAlias = BaseClaim[Any, Any] | tuple[str, str, int]


def convert_holder(claim: WriterClaim | None) -> HolderFields | None:
    if claim is None:
        return None
    if isinstance(claim, BaseClaim):
        return claim._get_holding_caller()[1]
    if not isinstance(claim, tuple) or len(claim) != 3:
        raise InvalidArgumentError(f"claim={claim!r} is neither a Claim nor (operation_id, owner, generation)")
    return _make_holder(*claim)


def convert_ids(operation_ids: str | Iterable[str] | None) -> list[str] | None:
    return None if operation_ids is None else convert_text_list(operation_ids)


class BaseStoryClaims(Generic[_ClaimResult, _StatusResult, _ListResult, _KeepAlive]):
    """The calls of a story that concern claims. Each client adds the I/O."""

    path: str
    _story: _native.Story

    def claim(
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
    ) -> _ClaimResult:
        """Win the claim if it is free or its lease has expired. Of concurrent calls, one wins.

        Without `lease`, the claim never expires. With `unchanged_since`, the call wins only if the story has no event
        of `kinds` and `run_ids` from that time up to the claim's own event. With `pool`, it wins only if fewer than
        `limit` other claims of that pool are held.
        """
        fields = _convert_claim(lease, unchanged_since, kinds, run_ids, pool, limit, run_id, payload, timeout)
        return self._take_claim(operation_id, owner, fields)

    def renew_claim(
        self,
        operation_id: str,
        owner: str,
        generation: int,
        lease: Duration | None = None,
        *,
        timeout: Duration = DEFAULT_TIMEOUT_SECONDS,
    ) -> _StatusResult:
        """Like `Claim.renew`, for a claim that any process has won."""
        return self._update_claim(
            _make_holder(operation_id, owner, generation), _convert_update(RENEW, timeout, lease=lease)
        )

    def release_claim(
        self, operation_id: str, owner: str, generation: int, *, timeout: Duration = DEFAULT_TIMEOUT_SECONDS
    ) -> _StatusResult:
        """Like `Claim.release`, for a claim that any process has won."""
        return self._update_claim(_make_holder(operation_id, owner, generation), _convert_update(RELEASE, timeout))

    def finish_claim(
        self,
        operation_id: str,
        owner: str,
        generation: int,
        result: object = None,
        *,
        kind: str | None = None,
        timeout: Duration = DEFAULT_TIMEOUT_SECONDS,
    ) -> _StatusResult:
        """Like `Claim.finish`, for a claim that any process has won."""
        return self._update_claim(
            _make_holder(operation_id, owner, generation), _convert_update(FINISH, timeout, result=result, kind=kind)
        )

    def keep_alive(
        self, operation_id: str, owner: str, generation: int, on_lost: Callable[[], object] | None = None
    ) -> _KeepAlive:
        """Like `Claim.keep_alive`, for a claim that any process has won."""
        return self._keep_alive(_make_holder(operation_id, owner, generation), on_lost)

    def list_claims(
        self,
        operation_ids: str | Iterable[str] | None = None,
        *,
        states: str | Iterable[str] | None = None,
        limit: int | None = None,
        after: str = "",
        timeout: Duration = DEFAULT_TIMEOUT_SECONDS,
    ) -> _ListResult:
        """Look up the claims with `operation_ids`, in that order. Without them, list all claims by id.

        Only the first `limit` claims are returned that are in one of `states` and have an id above `after`.
        """
        return self._list_claims(convert_ids(operation_ids), _convert_listing(states, limit, after, timeout))

    def _poll_claims(
        self, operation_ids: list[str] | None = None, states: Iterable[str] | None = None, limit: int | None = None
    ) -> _ListResult:
        """Run a listing of `ClaimPoller`. Its searches need not be exact, because its batches find every claim."""
        fields = _convert_listing(states, limit, "", DEFAULT_TIMEOUT_SECONDS)
        return self._list_claims(operation_ids, fields) if states is None else self._search_claims(fields)

    def _search_claims(self, fields: ListFields) -> _ListResult:
        raise NotImplementedError

    def _take_claim(self, operation_id: str, owner: str, fields: ClaimFields) -> _ClaimResult:
        raise NotImplementedError

    def _update_claim(self, holder: HolderFields, fields: UpdateFields) -> _StatusResult:
        raise NotImplementedError

    def _list_claims(self, operation_ids: list[str] | None, fields: ListFields) -> _ListResult:
        raise NotImplementedError

    def _keep_alive(self, holder: HolderFields, on_lost: Callable[[], object] | None) -> _KeepAlive:
        raise NotImplementedError


class StoryClaims(BaseStoryClaims[Claim, ClaimStatus, ClaimList, contextlib.AbstractContextManager[None]]):
    _connection: Connection

    def wait_for_claimable(self, operation_ids: str | Iterable[str]) -> list[ClaimStatus]:
        """Wait, also through outages, until some of these claims are free or expired, and return those.

        The result is empty once all are finished.
        """
        poller = ClaimPoller(convert_ids(operation_ids))
        while True:
            try:
                if (claimable := poller.handle_listing(self._poll_claims(**poller.arguments))) is not None:
                    return claimable
            except (UnavailableError, OverloadedError):
                poller.handle_outage()
            time.sleep(poller.delay_seconds)

    def _take_claim(self, operation_id: str, owner: str, fields: ClaimFields) -> Claim:
        return Claim(*_native.claim(self._story, operation_id, owner, fields))._bind_caller(self, owner)

    def _update_claim(self, holder: HolderFields, fields: UpdateFields) -> ClaimStatus:
        return make_status(_native.update_claim(self._story, holder, fields))

    def _list_claims(self, operation_ids: list[str] | None, fields: ListFields) -> ClaimList:
        return _native.list_claims(self._story, operation_ids, fields)

    def _search_claims(self, fields: ListFields) -> ClaimList:
        return _native.search_claims(self._connection.client, self.path, fields)

    @contextlib.contextmanager
    def _keep_alive(self, holder: HolderFields, on_lost: Callable[[], object] | None) -> Iterator[None]:
        def watch_renewals(callback: Callable[[], object]) -> None:
            try:
                renewals.wait()
            except StorylogError:
                callback()

        renewals = _native.KeepAlive(self._story, holder)
        watcher = threading.Thread(target=watch_renewals, args=(on_lost,), name="storylog-keep-alive", daemon=True)
        try:
            if on_lost is not None:
                watcher.start()
            yield
        finally:
            renewals.stop()
            if watcher.is_alive():
                watcher.join()
        if on_lost is None:
            renewals.wait()
