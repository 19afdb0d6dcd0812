"""The options and results of `summarize`. Every timestamp is integer nanoseconds since the Unix epoch."""

# native/summary_bindings.cc constructs these classes and depends on the order of their fields.

from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Literal, NamedTuple, TypeAlias

from ._arguments import (
    DEFAULT_TIMEOUT_SECONDS,
    Duration,
    Time,
    convert_count,
    convert_duration,
    convert_optional_duration,
    convert_text_list,
    convert_tier,
    convert_time,
)
from ._reading import ReadOptions
from .results import Verdict

SummaryFields: TypeAlias = tuple[
    list[str],
    list[str],
    int | None,
    str | None,
    str | None,
    int | None,
    list[str],
    list[str],
    str | None,
    str,
    int,
    int | None,
    bool,
    bool,
    int,
]


class FieldSummary(NamedTuple):
    """The values of one field in one group: the finite numbers at its path. Without any, four members are None."""

    count: int  # type: ignore[assignment]
    first: float | None
    last: float | None
    """Also None if the latest value is NaN or infinite."""
    min: float | None
    max: float | None
    sum: float
    """The exact sum, rounded once, like `math.fsum`."""


class SummaryRow(NamedTuple):
    """One group of at least one event. The first four members are None unless the summary is grouped by them."""

    story: str | None
    run_id: str | None
    kind: str | None
    bucket_start: int | None
    count: int  # type: ignore[assignment]
    first_timestamp: int
    last_timestamp: int
    fields: dict[str, FieldSummary]


@dataclass(frozen=True)
class Summary(Verdict):
    """The groups of a range, and its verdict. They count exactly the events below `complete_through`."""

    rows: list[SummaryRow] = field(repr=False)
    row_count: int
    """The number of rows before `limit` was applied."""


class SummaryOptions(ReadOptions, total=False):
    """The keyword arguments of `summarize`, besides `fields`."""

    group_by: str | Iterable[str] | None
    """Any of "story", "run_id" and "kind"."""
    bucket: Duration | None
    """Also groups by intervals of this length, which are aligned to the Unix epoch."""
    silent_since: Time | None
    """Selects the groups whose last event precedes this time."""
    order_by: str | None
    """Such as "count", "last_timestamp" or "score.max". A leading "-" sorts in descending order."""
    limit: int | None
    start: Time | None
    end: Time
    wait: Duration
    tier: Literal["keeper", "merged", "archive"] | None


def convert_summary_options(
    fields: str | Iterable[str] | None,
    *,
    group_by: str | Iterable[str] | None = None,
    bucket: Duration | None = None,
    silent_since: Time | None = None,
    order_by: str | None = None,
    limit: int | None = None,
    kinds: str | Iterable[str] | None = None,
    run_ids: str | Iterable[str] | None = None,
    start: Time | None = None,
    end: Time = "now",
    wait: Duration = 5.0,
    tier: str | None = None,
    skip_expired: bool = False,
    skip_lost: bool = False,
    timeout: Duration = DEFAULT_TIMEOUT_SECONDS,
) -> SummaryFields:
    return (
        convert_text_list(fields),
        convert_text_list(group_by),
        convert_optional_duration("bucket", bucket),
        None if silent_since is None else convert_time("silent_since", silent_since),
        order_by,
        convert_count("limit", limit, "a row count"),
        convert_text_list(kinds),
        convert_text_list(run_ids),
        None if start is None else convert_time("start", start),
        convert_time("end", end),
        convert_duration("wait", wait),
        convert_tier(tier),
        skip_expired,
        skip_lost,
        convert_duration("timeout", timeout),
    )
