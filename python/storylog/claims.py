"""Claims, which decide who does a piece of work, and their calls in the blocking client."""

from collections.abc import Iterable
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
from .errors import InvalidArgumentError

ClaimFields: TypeAlias = tuple[int | None, str | None, list[str], str, bytes | None, int]
HolderFields: TypeAlias = tuple[str, str, int, int | None]
UpdateFields: TypeAlias = tuple[int, int | None, bytes | None, int]

RENEW, RELEASE, FINISH = 1, 2, 3  # The values of the C++ ClaimAction.

_Story = TypeVar("_Story")
_Claim = TypeVar("_Claim", bound="BaseClaim[Any]")


@dataclass(frozen=True)
class ClaimStatus:
    """The state of a claim. The fields that describe the winning call are None while it is free."""

    operation_id: str
    state: Literal["free", "held", "expired", "finished"]
    """The next `claim` call wins a free or expired claim."""
    owner: str | None
    generation: int
    """Rises with each win, and never repeats."""
    timestamp: int | None
    """Of the winning call's event."""
    expires_at: int | None
    run_id: str | None
    payload: bytes | None
    result: bytes | None
    complete: bool
    """False if a lost range of the story may hide a later change or the payload, or if the outcome of a take with
    `unchanged_since` is pending or can no longer be read."""


@dataclass(frozen=True)
class BaseClaim(ClaimStatus, Generic[_Story]):
    won: bool
    """True for at most one call per generation, even among calls with the same owner."""
    stale: bool
    """The call lost only because of `unchanged_since`, and the claim can still be won."""

    def __bool__(self) -> bool:
        return self.won

    def __getstate__(self) -> dict[str, Any]:
        return {name: value for name, value in vars(self).items() if name != "_caller"}

    def _bind_caller(self: _Claim, story: _Story, owner: str) -> _Claim:
        vars(self)["_caller"] = story, owner  # Not a field, so that it is neither compared nor serialized.
        return self

    def _get_caller(self) -> tuple[_Story, HolderFields]:
        if "_caller" not in vars(self):
            raise InvalidArgumentError(
                "a copied claim has no client; pass its operation_id, owner and generation to "
                "story.renew_claim, release_claim or finish_claim"
            )
        story, owner = vars(self)["_caller"]
        return story, (self.operation_id, owner, self.generation, self.timestamp)


class Claim(BaseClaim["StoryClaims"]):
    """The result of a claim. Its truth value is `won`. Its methods raise LeaseLostError unless the caller holds it."""

    def renew(self, lease: Duration | None = None, *, timeout: Duration = DEFAULT_TIMEOUT_SECONDS) -> ClaimStatus:
        """Start the lease again, optionally with another duration."""
        story, holder = self._get_caller()
        return story._update_claim(holder, convert_update(RENEW, timeout, lease=lease))

    def release(self, *, timeout: Duration = DEFAULT_TIMEOUT_SECONDS) -> ClaimStatus:
        """Make the claim free."""
        story, holder = self._get_caller()
        return story._update_claim(holder, convert_update(RELEASE, timeout))

    def finish(self, result: object = None, *, timeout: Duration = DEFAULT_TIMEOUT_SECONDS) -> ClaimStatus:
        """Store `result`, encoded like a payload. The claim is never won again."""
        story, holder = self._get_caller()
        return story._update_claim(holder, convert_update(FINISH, timeout, result=result))


def _convert_payload(payload: object) -> bytes | None:
    return None if payload is None else convert_event(payload, None, None, None, None)[0]


def convert_claim(
    lease: Duration | None,
    unchanged_since: Time | None,
    kinds: str | Iterable[str] | None,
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
    )


def convert_update(
    action: int, timeout: Duration, lease: Duration | None = None, result: object = None
) -> UpdateFields:
    lease_ns = convert_optional_duration("lease", lease)
    return action, lease_ns, _convert_payload(result), convert_duration("timeout", timeout)


def validate_holder(holder: HolderFields) -> HolderFields:
    _operation_id, _owner, generation, _timestamp = holder
    if not 0 <= generation < 1 << 64:
        raise InvalidArgumentError(f"generation={generation} is not between 0 and 2**64 - 1")
    return holder


def convert_ids(operation_ids: str | Iterable[str] | None) -> list[str] | None:
    return None if operation_ids is None else convert_text_list(operation_ids)


class StoryClaims:
    """The calls of a story that concern claims."""

    _story: _native.Story

    def claim(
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
        """Win the claim if it is free or its lease has expired. Of concurrent calls, one wins.

        Without `lease`, the claim never expires. With `unchanged_since`, the call wins only if the story has no event
        of `kinds` (by default, of any kind) from that time up to the claim's own event.
        """
        fields = convert_claim(lease, unchanged_since, kinds, run_id, payload, timeout)
        return Claim(*_native.claim(self._story, operation_id, owner, fields))._bind_caller(self, owner)

    def renew_claim(
        self,
        operation_id: str,
        owner: str,
        generation: int,
        lease: Duration | None = None,
        *,
        timeout: Duration = DEFAULT_TIMEOUT_SECONDS,
    ) -> ClaimStatus:
        """Like `Claim.renew`, for a claim that any process has won."""
        return self._update_claim((operation_id, owner, generation, None), convert_update(RENEW, timeout, lease=lease))

    def release_claim(
        self, operation_id: str, owner: str, generation: int, *, timeout: Duration = DEFAULT_TIMEOUT_SECONDS
    ) -> ClaimStatus:
        """Like `Claim.release`, for a claim that any process has won."""
        return self._update_claim((operation_id, owner, generation, None), convert_update(RELEASE, timeout))

    def finish_claim(
        self,
        operation_id: str,
        owner: str,
        generation: int,
        result: object = None,
        *,
        timeout: Duration = DEFAULT_TIMEOUT_SECONDS,
    ) -> ClaimStatus:
        """Like `Claim.finish`, for a claim that any process has won."""
        return self._update_claim(
            (operation_id, owner, generation, None), convert_update(FINISH, timeout, result=result)
        )

    def list_claims(
        self, operation_ids: str | Iterable[str] | None = None, *, timeout: Duration = DEFAULT_TIMEOUT_SECONDS
    ) -> list[ClaimStatus]:
        """Look up the claims with `operation_ids`, in that order. Without them, scan the story for all claims."""
        return _native.list_claims(self._story, convert_ids(operation_ids), convert_duration("timeout", timeout))

    def _update_claim(self, holder: HolderFields, fields: UpdateFields) -> ClaimStatus:
        *status, _won, _stale = _native.update_claim(self._story, validate_holder(holder), fields)
        return ClaimStatus(*status)
