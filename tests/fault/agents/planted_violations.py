"""Changes real records so that they violate a promise. A run must have a record for each change, and detect it."""

import copy
from typing import NamedTuple


class PlantedViolation(NamedTuple):
    workload: str
    name: str
    call: str
    error: str | None  # Of the record to change.
    changes: dict
    required_field: str = "call"  # It must be true in that record.


def use_token(**fields):
    return {"token": {"rights": ["write"], "expires_at": None, "healthy_sample_count": 0} | fields}


PLANTED_VIOLATIONS = [
    PlantedViolation("tokens", "token_rights", "token_replay", "PERMISSION_DENIED", {"error": None}),
    PlantedViolation("tokens", "token_rights", "token_claim", None, {"error": "PERMISSION_DENIED"}),
    PlantedViolation("tokens", "token_revocation", "token_append", None, use_token(healthy_sample_count=21)),
    PlantedViolation("tokens", "token_expiry", "token_append", None, use_token(expires_at=1), "time_before"),
    PlantedViolation("tokens", "valid_token_refused", "token_refusal", None, use_token(has_revocation=False)),
    PlantedViolation("tokens", "token_listing", "list_tokens", None, {"descriptions": []}),
    PlantedViolation(
        "tokens", "token_last_use", "list_tokens", None, use_token(expires_at=1, has_revocation=True), "is_used"
    ),
    PlantedViolation("tokens", "refused_means_absent", "token_append", None, {"error": "UNAUTHENTICATED"}),
    PlantedViolation("tokens", "durable", "token_append", "UNAUTHENTICATED", {"error": None, "timestamp": 1}),
    PlantedViolation("rotations", "audit_log", "revoke_token", None, {"token_id": "0" * 16}),
    PlantedViolation("rotations", "secret_in_log", "create_token", None, {"secret": "create_token"}),
    PlantedViolation("rotations", "valid_errors", "probe", None, {"error": "UNAUTHENTICATED"}),
    PlantedViolation("rate_quota", "rate_quota", "rate_period", None, {"acknowledged_count": 10**6}),
    PlantedViolation("bytes_quota", "bytes_quota", "bytes_append", "QUOTA_EXCEEDED", {"earlier_bytes": 0}),
    PlantedViolation("story_quota", "story_quota", "story_quota", "QUOTA_EXCEEDED", {"error": None}),
    PlantedViolation("summaries", "summary", "summary", None, {"end": 0}, "rows"),
    PlantedViolation(
        "fenced_writes", "fenced_writer", "fenced_take", None, {"taken_at": 0, "generation": 2**62}, "taken_at"
    ),
    PlantedViolation("fenced_writes", "valid_errors", "fenced_write", "LEASE_LOST", {"error": "DATA_LOSS"}),
    PlantedViolation("exports", "export", "export", None, {"end": 0}, "row_count"),
    PlantedViolation("backups", "backup", "backup", None, {"start": 2**62}, "row_count"),
]


def plant_violations(records, workloads):
    """Yields each violation of `workloads` with a changed copy of a record, or with None if no record is suitable."""
    for violation in PLANTED_VIOLATIONS:
        if violation.workload in workloads:
            candidates = (
                copy.deepcopy(record) | violation.changes
                for record in records
                if (record["call"], record["error"]) == (violation.call, violation.error)
                and record.get(violation.required_field)
            )
            yield violation, next(candidates, None)
