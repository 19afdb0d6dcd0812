"""Checks the records of fault.agents.access_recorder against docs/operator/security.md and administration.md."""

from fault.agents.access_recorder import (
    MAX_HEALTHY_SAMPLE_COUNT,
    QUOTA_BYTES,
    QUOTA_EVENTS_PER_SECOND,
    QUOTA_STORY_COUNT,
)

MAX_CLOCK_OFFSET_NS = 1_000_000_000  # Between the keeper that stamps `time_before` and the node that checks the token.
MAX_EVENT_OVERHEAD_FACTOR = 1.25  # The stored bytes of an event include its other fields.


def list_access_errors(record):
    errors = ["UNAUTHENTICATED", "PERMISSION_DENIED"] * ("required_rights" in record)
    errors += ["UNAUTHENTICATED"] * (record["call"] == "connect")  # A record of "token_refusal" follows each.
    return errors + ["QUOTA_EXCEEDED"] * (record["call"] in ("bytes_append", "story_quota"))


def check_append(record, timestamps):
    """`timestamps` are those of the stored events with the record's operation id."""
    if not record["error"] and timestamps != [record["timestamp"]]:
        yield "durable"
    if record["error"] not in (None, "OUTCOME_UNKNOWN") and timestamps:
        yield "refused_means_absent"


def check_token_use(record):
    token = record["token"]
    has_rights = set(record["required_rights"]) <= set(token["rights"])
    if record["error"] == ("PERMISSION_DENIED" if has_rights else None):
        yield "token_rights"
    if not record["error"] and token["healthy_sample_count"] > MAX_HEALTHY_SAMPLE_COUNT:
        yield "token_revocation"
    expires_at = token["expires_at"]
    if not record["error"] and expires_at and (record["time_before"] or 0) > expires_at + MAX_CLOCK_OFFSET_NS:
        yield "token_expiry"


def check_token_refusal(record):
    token, time_after = record["token"], record["time_after"]
    may_have_expired = token["expires_at"] and (
        not time_after or time_after > token["expires_at"] - MAX_CLOCK_OFFSET_NS
    )
    if not token["has_revocation"] and not may_have_expired:
        yield "valid_token_refused"


def check_token_listing(record):
    token = record["token"]
    if len(record["descriptions"]) != 1:
        yield "token_listing"
    for description in record["descriptions"]:
        is_revoked = description["revoked_at"] is not None
        last_used_at = description["last_used_at"]
        if (
            not token.get("is_revoked", False) <= is_revoked <= token["has_revocation"]
            or description["expires_at"] != token["expires_at"]
        ):
            yield "token_listing"
        if last_used_at and not (
            description["created_at"] - MAX_CLOCK_OFFSET_NS <= last_used_at <= (token["expires_at"] or last_used_at)
        ):
            yield "token_last_use"


def check_audit_log(record, log_text):
    if f"audit: {record['call']} id={record['token_id']} " not in log_text:
        yield "audit_log"
    if "secret" in record and record["secret"] in log_text:
        yield "secret_in_log"


def check_quota(record):
    if record["call"] == "rate_period":
        # Each leader starts with a burst, and the factor permits one failover a second.
        duration_seconds = record["end_time"] - record["start_time"]
        if record["acknowledged_count"] > 2 * QUOTA_EVENTS_PER_SECOND * (duration_seconds + 1):
            yield "rate_quota"
    elif record["call"] == "bytes_append":
        if record["error"] == "QUOTA_EXCEEDED" and record["earlier_bytes"] * MAX_EVENT_OVERHEAD_FACTOR < QUOTA_BYTES:
            yield "bytes_quota"
    elif record["call"] == "story_quota":
        if not record["error"] or (record["error"] == "QUOTA_EXCEEDED" and record["created_count"] < QUOTA_STORY_COUNT):
            yield "story_quota"


def check_access_record(record, timestamps_by_id, log_text):
    """Yields the name of each violation. `log_text` has the logs of all servers."""
    if "operation_id" in record:
        yield from check_append(record, timestamps_by_id.get(record["operation_id"], []))
    if "required_rights" in record:
        yield from check_token_use(record)
    if record["call"] == "token_refusal":
        yield from check_token_refusal(record)
    if "descriptions" in record:
        yield from check_token_listing(record)
    if "token_id" in record and not record["error"]:
        yield from check_audit_log(record, log_text)
    yield from check_quota(record)
