"""Computes the expected summaries and exports from the final events, and checks the events of fenced writers."""

import bisect
import collections
import json
import math

from fault.agents.recorder import FENCED_KIND, STORIES, compute_digest


def select_range(record, events):
    start_index, end_index = (bisect.bisect_left(events, (record[bound],)) for bound in ("start", "end"))
    stories, kinds = [record["story"]] if record["story"] else STORIES, record["kinds"]
    return [
        event
        for event in events[start_index:end_index]
        if event.story in stories and (not kinds or event.kind in kinds)
    ]


def compute_summary_rows(record, events):
    groups = collections.defaultdict(list)
    for event in events:
        key = [getattr(event, name) if name in record["group_by"] else None for name in ("story", "run_id", "kind")]
        bucket_start = event.timestamp - event.timestamp % record["bucket_ns"] if record["bucket_ns"] else None
        groups[*key, bucket_start].append(event)
    for key, group in groups.items():
        scores = [json.loads(event.payload)["score"] for event in group if event.kind == "probe"]
        extremes = [scores[0], scores[-1], min(scores), max(scores)] if scores else [None] * 4
        fields = {"score": [len(scores), *extremes, math.fsum(scores)]}
        yield [*key, len(group), group[0].timestamp, group[-1].timestamp, fields]


def check_query_record(record, events, fenced_events):
    """Yields the name of each violation."""
    if "rows" in record:
        expected_rows = compute_summary_rows(record, select_range(record, events))
        if sorted(record["rows"], key=repr) != sorted(expected_rows, key=repr):
            yield "summary"
    if "digest" in record and record["digest"] != compute_digest(event[:6] for event in select_range(record, events)):
        yield record["call"]
    if record.get("is_file_unchanged") is False:
        yield "export"
    if "taken_at" in record and any(
        event.json() < record["generation"] and event.timestamp >= record["taken_at"] for event in fenced_events
    ):
        yield "fenced_writer"


def list_fenced_events(events):
    return [event for event in events if event.kind == FENCED_KIND]
