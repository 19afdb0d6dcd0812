"""The listings by which `wait_for_claimable` polls. It performs no I/O."""

import itertools
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from .claims import ClaimStatus

POLL_INTERVAL_SECONDS = 0.1
_CLAIMABLE_STATES = ("free", "expired")
_MIN_BATCH_SIZE = 32
_MAX_SEARCH_COUNT = 128


class ClaimPoller:
    """Keeps the cost of a poll independent of the number of claims.

    The first listing has all ids. Each later one has a batch of the unfinished ones, in rotation. If those exceed a
    batch, a search for the story's claimable claims alternates with it, and the next listing adds the found ids.
    """

    def __init__(self, claim_ids: list[str] | None) -> None:
        self.arguments: dict[str, Any] = {"operation_ids": claim_ids}
        """Those of the next `_poll_claims` call."""
        self.delay_seconds = 0.0
        """To wait before that call."""
        self._unfinished_indexes: dict[str, int] = {}  # The caller's order, by id. The next batch comes first.
        self._searched_states: tuple[str, ...] = _CLAIMABLE_STATES

    def handle_listing(self, statuses: "list[ClaimStatus]") -> "list[ClaimStatus] | None":
        """Return the result of the wait, or None if it continues."""
        if "states" in self.arguments:
            if len(statuses) == _MAX_SEARCH_COUNT:  # Other released claims fill the page.
                self._searched_states = ("expired",)
            self._request_batch(_MIN_BATCH_SIZE, [status.operation_id for status in statuses], delay_seconds=0)
            return None
        if claimable := [status for status in statuses if status.state in _CLAIMABLE_STATES]:
            return claimable
        for index, status in enumerate(statuses):
            first_index = self._unfinished_indexes.pop(status.operation_id, index)
            if status.state != "finished":
                self._unfinished_indexes[status.operation_id] = first_index
        if not self._unfinished_indexes:
            return []
        if 2 * sum(status.state == "finished" for status in statuses) > len(statuses):  # All may have finished.
            self._request_batch(2 * len(statuses), [], delay_seconds=0)
        elif len(self._unfinished_indexes) <= _MIN_BATCH_SIZE:
            self._request_batch(_MIN_BATCH_SIZE, [], POLL_INTERVAL_SECONDS)
        else:
            self.arguments = {"states": self._searched_states, "limit": _MAX_SEARCH_COUNT}
            self.delay_seconds = POLL_INTERVAL_SECONDS
        return None

    def handle_outage(self) -> None:
        if "states" in self.arguments:  # A large search may be refused where a listing by ids is not.
            self._request_batch(_MIN_BATCH_SIZE, [], POLL_INTERVAL_SECONDS)
        self.delay_seconds = POLL_INTERVAL_SECONDS

    def _request_batch(self, batch_size: int, found_ids: list[str], delay_seconds: float) -> None:
        indexes = self._unfinished_indexes
        claim_ids = {*itertools.islice(indexes, batch_size), *filter(indexes.__contains__, found_ids)}
        self.arguments = {"operation_ids": sorted(claim_ids, key=indexes.__getitem__)}
        self.delay_seconds = delay_seconds
