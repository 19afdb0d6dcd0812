"""Compares the records of fault.agents.recorder with the final events of its stories."""

import bisect
import collections

from fault.agents.access_checks import check_access_record, list_access_errors
from fault.agents.lease_checks import check_claim
from fault.agents.query_checks import check_query_record, list_fenced_events
from fault.agents.recorder import EXPIRING_STORY, STORIES, get_key


def group_items(items, get_group):
    groups = collections.defaultdict(list)
    for item in items:
        groups[get_group(item)].append(item)
    return groups


def list_valid_errors(record):
    errors = [None, "UNAVAILABLE", "OVERLOADED", "OUTCOME_UNKNOWN", *list_access_errors(record)]
    errors += ["LEASE_LOST"] * (record["call"] in ("renew", "release", "finish", "fenced_write"))
    errors += ["NOT_FOUND"] * bool(record.get("tier"))
    errors += ["EXPIRED"] * (record.get("story") == EXPIRING_STORY and "unchanged_since" in record)
    return errors


def check_run(records, events):
    """Every append that returned is stored once and in order. So may be the one during which a writer was killed."""
    numbers = [event.json() for event in events]
    stored_numbers = set(numbers)
    expected_numbers = [
        number
        for record in records
        for number in range(record["first_number"], record["end_number"] + (record["end_number"] in stored_numbers))
    ]
    if numbers != expected_numbers:
        pairs = zip([*numbers, None], [*expected_numbers, None], strict=False)
        index = next(index for index, (number, expected) in enumerate(pairs) if number != expected)
        name = "writer_order" if sorted(numbers) == expected_numbers else "exactly_once"
        yield name, [records[0]["run_id"], expected_numbers[index : index + 1], events[max(0, index - 1) : index + 2]]


def check_follow(records, events):
    kinds = records[0]["kinds"]
    keys = [get_key(event) for event in events if event.story in STORIES and (not kinds or event.kind in kinds)]
    offset = 0
    for record in records:
        if record["keys"] != keys[offset : offset + len(record["keys"])]:
            yield "final", ["follow", kinds, record["start_time"]]
            return
        for event_count, complete_through in record["marks"]:
            if offset + event_count < bisect.bisect_left(keys, [complete_through]):
                yield "final", ["progress mark", kinds, complete_through]
        offset += len(record["keys"])


def find_violations(records, events, log_text=""):
    """Yields the name and the evidence of each violation. `log_text` has the logs of all servers."""
    fenced_events, timestamps_by_id = list_fenced_events(events), collections.defaultdict(list)
    for event in events:
        timestamps_by_id[event.operation_id].append(event.timestamp)
    for record in records:
        if record["error"] not in list_valid_errors(record):
            yield "valid_errors", record
        if record.get("is_equal") is False:
            yield "selection", record
        for name in check_access_record(record, timestamps_by_id, log_text):
            yield name, record
        for name in check_query_record(record, events, fenced_events):
            yield name, record
    run_events = group_items(events, lambda event: event.run_id)
    for run_id, run_records in group_items(records, lambda record: record.get("run_id")).items():
        if run_id:
            yield from check_run(run_records, run_events[run_id])
    follows = [record for record in records if record["call"] == "follow"]
    for follow_records in group_items(follows, lambda record: tuple(record["kinds"])).values():
        yield from check_follow(follow_records, events)
    probes = group_items((event for event in events if event.kind == "probe"), lambda event: event.story)
    calls = [record for record in records if "claim_id" in record and record["call"] != "read_view"]
    for (story, _), claim_records in group_items(calls, lambda record: (record["story"], record["claim_id"])).items():
        for name, evidence in check_claim(claim_records, [event.timestamp for event in probes[story]]):
            yield name, [story, evidence]


def count_outcomes(records):
    counts = collections.Counter()
    for record in records:
        status = record.get("status", {})
        outcome = record["error"] or ("won" if status.get("won") else "stale" if status.get("stale") else "OK")
        counts[f"{record['call']}.{outcome}"] += 1
        counts[f"compared_selections.{record.get('tier') or 'any'}"] += "is_equal" in record
        counts[f"{record['call']}.events"] += record.get("end_number", 0) - record.get("first_number", 0)
        counts["follow.events"] += len(record.get("keys", []))
        counts["resends"] += record.get("resend_count", 0)
    return dict(sorted((+counts).items()))
