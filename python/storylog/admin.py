"""Administration of stories, chronicles, nodes and tokens. In results, times are nanoseconds, durations seconds."""

# The fields of each result class are those of its struct in storylog/admin_types.h or access.h, in the same order.

from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import partial
from typing import TypeVar

from . import _native
from ._arguments import Duration, convert_duration, convert_optional_duration
from ._connection import Connection
from .errors import InvalidArgumentError
from .results import LostRange

_Item = TypeVar("_Item")

_RIGHT_NUMBERS = {"read": 1, "write": 2, "admin": 3}  # The values of storylog::Right.


@dataclass(frozen=True)
class StorySummary:
    """A story's state and settings."""

    path: str
    state: str
    created_at: int
    acceptance_window: float
    retention: float | None
    shard_count: int
    is_shard_count_pinned: bool


@dataclass(frozen=True)
class ShardLocation:
    """The hash range and the keepers of an open shard."""

    partition: int
    first_hash: int
    last_hash: int
    leader: str
    members: list[str]


@dataclass(frozen=True)
class StoryDescription:
    """A story's shards, watermarks and size. A value is None if the nodes that know it did not answer."""

    summary: StorySummary
    shards: list[ShardLocation]
    retained_from: int
    complete_through: int | None
    merged_through: int | None
    archived_through: int | None
    event_count: int | None
    stored_bytes: int | None
    lost_ranges: list[LostRange] | None


@dataclass(frozen=True)
class ChronicleSummary:
    """A chronicle that has stories."""

    name: str
    story_count: int


@dataclass(frozen=True)
class ChronicleQuota:
    """The limits of a chronicle."""

    events_per_second: int
    stored_bytes: int
    story_count: int


@dataclass(frozen=True)
class ChronicleDescription:
    """A chronicle's usage and quota. `event_count` and `stored_bytes` omit the events that only keepers hold."""

    name: str
    story_count: int
    event_count: int
    stored_bytes: int
    events_per_second: int
    quota: ChronicleQuota


@dataclass(frozen=True)
class NodeDescription:
    """A registered keeper, merger or coordinator."""

    name: str
    role: str
    state: str
    is_live: bool
    address: str
    zone: str
    machine: str
    partition_count: int
    led_partition_count: int
    utilization: float
    events_per_second: int
    clock_error: float


@dataclass(frozen=True)
class RoleStatus:
    """The number of nodes with one role."""

    registered_count: int
    live_count: int


@dataclass(frozen=True)
class StoryProgress:
    """A story's lag in seconds. `overdue_keepers` is empty unless the story is behind."""

    path: str
    lag: float
    overdue_keepers: list[str]
    events_per_second: int
    merged_through: int | None
    archived_through: int | None


@dataclass(frozen=True)
class ClusterStatus:
    """The health of a cluster. `problems` is empty if it is healthy.

    `tolerated_failure` is "zone", "machine", "process" or "none": what could fail now, with its data,
    while every promise holds.
    """

    is_ready: bool
    balancer: str
    keepers: RoleStatus
    mergers: RoleStatus
    coordinators: RoleStatus
    partition_count: int
    story_count: int
    problems: list[str]
    events_per_second: int
    bytes_per_second: int
    max_clock_error: float
    lagging_story_count: int
    stories: list[StoryProgress]
    tolerated_failure: str

    @property
    def is_healthy(self) -> bool:
        """Whether the disks of any one machine could be lost, by evidence that is newer than the request."""
        return self.is_ready and not self.problems


@dataclass(frozen=True)
class NodeVersion:
    """The cluster versions that a node supports. `release` and `cluster_version` are None if it did not answer."""

    name: str
    role: str
    oldest_version: int
    newest_version: int
    release: str | None
    cluster_version: int | None


@dataclass(frozen=True)
class ClientVersion:
    """The open connections of the clients whose newest cluster version is `version`."""

    version: int
    connection_count: int


@dataclass(frozen=True)
class UpgradeStatus:
    """`can_finalize` means that every registered node supports a version above `cluster_version`."""

    cluster_version: int
    can_finalize: bool
    nodes: list[NodeVersion]
    clients: list[ClientVersion]


@dataclass(frozen=True)
class Grant:
    """The right "read", "write" or "admin" for one chronicle, or with `chronicle=None` for the cluster."""

    right: str
    chronicle: str | None


@dataclass(frozen=True)
class TokenDescription:
    """A token without its secret. A time is None if the token is not revoked, never expires or was never used."""

    id: str
    name: str
    grants: list[Grant]
    created_at: int
    revoked_at: int | None
    expires_at: int | None
    last_used_at: int | None


@dataclass(frozen=True)
class CreatedToken:
    """`token` is the secret, which the cluster cannot show again."""

    token: str = field(repr=False)
    description: TokenDescription


class Admin:
    """Every call blocks and is idempotent. After a timeout (UnavailableError), a change that has started continues."""

    def __init__(self, connection: Connection, timeout: Duration) -> None:
        self._connection = connection
        self._admin = _native.Admin(connection.client, convert_duration("timeout", timeout))

    def create_story(
        self,
        path: str,
        *,
        acceptance_window: Duration | None = None,
        expected_rate: int | None = None,
        retention: Duration | None = None,
    ) -> StorySummary:
        """Create a story with enough shards for `expected_rate` events/s. It may reuse a deleted story's name."""
        return self._admin.create_story(
            path,
            convert_optional_duration("acceptance_window", acceptance_window),
            expected_rate,
            convert_optional_duration("retention", retention),
        )

    def describe_story(self, path: str) -> StoryDescription:
        """Return the story's settings, open shards and watermarks."""
        return self._admin.describe_story(path)

    def reshard_story(self, path: str, shard_count: int | None) -> StorySummary:
        """Pin the number of shards and wait until the story has that many. None removes the pin."""
        return self._admin.reshard_story(path, shard_count)

    def set_retention(self, path: str, retention: Duration | None) -> StorySummary:
        """Expire events that are older than `retention`. None or zero keeps them forever."""
        return self._admin.set_retention(path, convert_duration("retention", retention or 0))

    def delete_story(self, path: str) -> None:
        """Delete the story. Afterwards, reads raise ExpiredError and appends raise NotFoundError."""
        self._admin.delete_story(path)

    def delete_chronicle(self, name: str) -> int:
        """Delete the chronicle's stories, and return their number."""
        return self._admin.delete_chronicle(name)

    def describe_chronicle(self, name: str) -> ChronicleDescription:
        """Return the chronicle's usage and quota."""
        return self._admin.describe_chronicle(name)

    def set_quota(
        self,
        chronicle: str,
        *,
        events_per_second: int | None = None,
        stored_bytes: int | None = None,
        story_count: int | None = None,
    ) -> ChronicleDescription:
        """Change the given limits of a chronicle, which need not have stories yet."""
        limits = {"events_per_second": events_per_second, "stored_bytes": stored_bytes, "story_count": story_count}
        for name, limit in limits.items():
            if limit is not None and not (isinstance(limit, int) and 0 <= limit < 2**64):
                raise InvalidArgumentError(f"{name}={limit!r} is not an integer between 0 and 2**64 - 1")
        return self._admin.set_quota(chronicle, events_per_second, stored_bytes, story_count)

    def list_stories(self, chronicle: str | None = None) -> list[StorySummary]:
        """Return the stories of `chronicle`, or of all chronicles, sorted by path."""
        return _collect_pages(partial(self._admin.list_stories, chronicle))

    def list_chronicles(self) -> list[ChronicleSummary]:
        """Return the chronicles that have stories."""
        return _collect_pages(self._admin.list_chronicles)

    def accept_story_loss(self, path: str, *, object_keys: list[str] | None = None) -> None:
        """Give up unreadable segments, and allow claims that may repeat lost ones, in a story, a chronicle or "*".

        A lost archive object whose summary exists is given up only if `object_keys` names it.
        """
        self._admin.accept_story_loss(path, object_keys or [])

    def reopen_partition(self, partition: int) -> list[int]:
        """Let a partition that has lost data go on without it. Its stories get a range that reads as DATA_LOSS.

        Return an empty list once they accept appends, or else the other partitions that must be reopened first.
        """
        return self._admin.reopen_partition(partition)

    def get_status(self, *, wait: Duration = 0) -> ClusterStatus:
        """Return the first healthy status, or the last status once `wait` has passed."""
        return self._admin.get_status(convert_duration("wait", wait))

    def list_nodes(self) -> list[NodeDescription]:
        """Return the registered nodes."""
        return self._admin.list_nodes()

    def get_upgrade_status(self) -> UpgradeStatus:
        """Return the versions of the cluster, its nodes and its connected clients."""
        return self._admin.get_upgrade_status()

    def finalize_upgrade(self) -> UpgradeStatus:
        """Raise the cluster version to the highest that all nodes support. No node can be rolled back afterwards."""
        return self._admin.finalize_upgrade()

    def create_token(self, name: str, grants: Iterable[Grant], *, expires: Duration | None = None) -> CreatedToken:
        """Create a token that expires after the duration `expires`. Unlike the other calls, each creates another."""
        grant_fields = []
        for grant in grants:
            if not isinstance(grant, Grant) or grant.right not in _RIGHT_NUMBERS:
                raise InvalidArgumentError(f"grants has {grant!r}, expected a Grant of read, write or admin")
            grant_fields.append((_RIGHT_NUMBERS[grant.right], grant.chronicle))
        return self._admin.create_token(name, grant_fields, convert_optional_duration("expires", expires))

    def list_tokens(self) -> list[TokenDescription]:
        """Return all tokens, oldest first, including revoked and expired ones."""
        return self._admin.list_tokens()

    def revoke_token(self, token_id: str) -> TokenDescription:
        """Make the nodes refuse the token about a second later, on open connections too."""
        return self._admin.revoke_token(token_id)

    def drain_node(self, name: str) -> None:
        """Move the node's data and duties to other nodes, and wait until it can be stopped."""
        self._admin.drain_node(name)

    def cancel_drain(self, name: str) -> None:
        """Return a draining or drained node to service."""
        self._admin.cancel_drain(name)

    def remove_node(self, name: str) -> None:
        """Drain the node, and then unregister it."""
        self._admin.remove_node(name)

    def remove_lost_node(self, name: str) -> None:
        """Unregister a node that is down, and declare that its disk will never return."""
        self._admin.remove_lost_node(name)

    def readmit_node(self, name: str) -> None:
        """Let a removed node join again when it is started."""
        self._admin.readmit_node(name)


def _collect_pages(fetch_page: Callable[[str], tuple[list[_Item], str | None]]) -> list[_Item]:
    items, next_token = fetch_page("")
    while next_token is not None:
        page, next_token = fetch_page(next_token)
        items += page
    return items
