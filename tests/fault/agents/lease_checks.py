"""Checks the recorded calls on one claim against docs/user/claims.md, without decoding the claim's events."""

import bisect
import itertools

from fault.agents.recorder import EXPIRING_STORY, LEASE_NS


def may_have_succeeded(record):
    return record["error"] == "OUTCOME_UNKNOWN" or (not record["error"] and record["status"].get("won", True))


def list_possible_callers(records, call):
    return {record["owner"] for record in records if record["call"] == call and may_have_succeeded(record)}


def list_owned_statuses(records):
    return [record["status"] for record in records if not record["error"] and record["status"]["owner"]]


def has_expected_bytes(status, field):
    """Each call stores its owner's name. A status may lack `field` only if it is marked as incomplete."""
    return status[field] == status["owner"] or (status[field] is None and not status["complete"])


def check_owners(records):
    winners, finishers = list_possible_callers(records, "claim"), list_possible_callers(records, "finish")
    for status in list_owned_statuses(records):
        if status["owner"] not in winners:
            yield "refused_means_absent", status
        if not has_expected_bytes(status, "payload") and records[0]["story"] != EXPIRING_STORY:
            yield "claim_payload", status
        if status["state"] == "finished" and (
            status["owner"] not in finishers or not has_expected_bytes(status, "result")
        ):
            yield "one_result", status


def check_takeovers(records):
    """A take follows all steps of the previous owner, and its release or the end of its lease."""
    releasers = list_possible_callers(records, "release")
    statuses = [status for status in list_owned_statuses(records) if status["expires_at"]]
    statuses.sort(key=lambda status: (status["timestamp"], status["expires_at"]))
    for previous, status in itertools.pairwise(statuses):
        last_step_time = previous["expires_at"] - LEASE_NS
        free_time = last_step_time if previous["owner"] in releasers else previous["expires_at"]
        if status["owner"] != previous["owner"] and status["timestamp"] < free_time:
            yield "lease_respected", [previous, status]


def check_generations(records):
    statuses = sorted(list_owned_statuses(records), key=lambda status: (status["timestamp"], bool(status["result"])))
    for previous, status in itertools.pairwise(statuses):
        if status["owner"] == previous["owner"]:
            if (status["generation"], status["timestamp"]) != (previous["generation"], previous["timestamp"]):
                yield "one_winner", [previous, status]
        elif status["generation"] <= previous["generation"]:
            yield "one_winner", [previous, status]
        elif previous["state"] == "finished" and records[0]["story"] != EXPIRING_STORY:
            yield "one_result", [previous, status]


def get_version(status):
    return status["generation"], status["state"] in ("free", "finished"), status["expires_at"] or 0


def check_recency(records):
    """No call returns an older state than a call that ended before it started."""
    replies = sorted((record for record in records if not record["error"]), key=lambda record: record["end_time"])
    versions = list(itertools.accumulate((get_version(record["status"]) for record in replies), max))
    for record in replies:
        earlier_count = bisect.bisect_left(replies, record["start_time"], key=lambda reply: reply["end_time"])
        if earlier_count and get_version(record["status"]) < versions[earlier_count - 1]:
            yield "current_claim_status", [record, versions[earlier_count - 1]]


def check_lost_leases(records):
    """LEASE_LOST needs the owner's own release or finish, or another call that may have stored a take."""
    wins = {record["owner"]: record for record in records if record["call"] == "claim"}
    for record in records:
        if record["error"] == "LEASE_LOST" and not any(
            other["start_time"] < record["end_time"]
            and other["end_time"] > wins[record["owner"]]["start_time"]
            and other["call"] in (["release", "finish"] if other.get("owner") == record["owner"] else ["claim"])
            and (may_have_succeeded(other) or other.get("status", {}).get("stale"))
            for other in records
        ):
            yield "valid_errors", record


def check_conditions(records, probe_times):
    conditions = {record["owner"]: record["unchanged_since"] for record in records if "unchanged_since" in record}
    for status in list_owned_statuses(records):
        start = conditions.get(status["owner"], status["timestamp"])
        if bisect.bisect_left(probe_times, start) < bisect.bisect_left(probe_times, status["timestamp"]):
            yield "unchanged_since", [start, status]


def check_claim(records, probe_times):
    """Yields the name and the evidence of each violation."""
    yield from check_owners(records)
    yield from check_takeovers(records)
    yield from check_conditions(records, probe_times)
    yield from check_generations(records)
    if records[0]["story"] != EXPIRING_STORY:  # There, a claim is free again once its events have expired.
        yield from check_recency(records)
        yield from check_lost_leases(records)
