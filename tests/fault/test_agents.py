import dataclasses
import time

import pytest

from fault.agents.checks import find_violations
from fault.agents.load import QUERY_WORKLOADS, QUOTA_WORKLOADS, TOKEN_WORKLOADS, run_checked_agents
from fault.agents.recorder import LEASE_NS, SINGLE_STORY, SPLIT_STORY, get_key
from fault.fault_cluster import run_fault_cluster
from fault.rolling_upgrade import RollingUpgrade
from storylog import ClaimStatus, Event


def test_leases_spools_selections_and_follows_while_leaders_fail(run_under_load):
    with run_under_load() as (cluster, load), run_checked_agents(cluster) as counts:
        for keep_fault in [cluster.keep_killed, cluster.keep_paused, cluster.keep_powered_off]:
            with keep_fault(*cluster.list_members(SPLIT_STORY)[:2]):
                time.sleep(1)
            load.wait_for_recovery()
    assert {"claim.won", "spool.events", "resend.events", "compared_selections.any", "follow.events"} <= set(counts)


def test_tokens_quotas_summaries_and_fenced_writers_during_an_upgrade_with_tls(tmp_path):
    workloads = {"probes": ("recorder", 1)} | QUERY_WORKLOADS | QUOTA_WORKLOADS | TOKEN_WORKLOADS
    with (
        run_fault_cluster(tmp_path, is_secure=True) as cluster,
        cluster.use_credentials(),
        run_checked_agents(cluster, workloads) as counts,
    ):
        upgrade = RollingUpgrade(cluster)
        for fraction in (0.5, 1):
            upgrade.run_steps(fraction)
            with cluster.keep_killed(cluster.wait_for_leader(SPLIT_STORY)):
                time.sleep(1)
    assert counts["detected_planted_violations"] > 0


def make_event(timestamp, number=0, kind=None):
    return Event(timestamp, SINGLE_STORY, f"id-{timestamp}", kind, "run", str(number).encode(), False)


def make_call(call, owner, generation, timestamp, start_time=0, won=True, **fields):
    state, expires_at, result = ("finished", None, owner) if call == "finish" else ("held", timestamp + LEASE_NS, None)
    status = ClaimStatus("job", state, owner, generation, timestamp, expires_at, None, owner, result, True)
    record = {"call": call, "story": SINGLE_STORY, "claim_id": "job", "owner": owner, "error": None}
    times = {"start_time": start_time, "end_time": start_time + 1}
    return record | times | {"status": dataclasses.asdict(status) | {"won": won}} | fields


WIN = make_call("claim", "a", 1, 10)
SPOOL = {"call": "spool", "error": None, "run_id": "run", "first_number": 0, "end_number": 2}
FOLLOW = {"call": "follow", "error": None, "start_time": 0, "kinds": [], "keys": [], "marks": []}


@pytest.mark.parametrize(
    ("expected_name", "records", "events"),
    [
        ("one_winner", [WIN, make_call("claim", "b", 1, 2 * LEASE_NS)], []),
        ("lease_respected", [WIN, make_call("claim", "b", 2, LEASE_NS)], []),
        ("one_result", [WIN, make_call("finish", "a", 1, 10), make_call("claim", "b", 2, 2 * LEASE_NS)], []),
        ("refused_means_absent", [make_call("claim", "a", 1, 10, won=False)], []),
        ("current_claim_status", [WIN, make_call("finish", "a", 1, 10), make_call("list_claims", "a", 1, 10, 5)], []),
        ("valid_errors", [WIN, make_call("renew", "a", 1, 10, error="LEASE_LOST")], []),
        ("unchanged_since", [WIN | {"unchanged_since": 5}], [make_event(5, kind="probe")]),
        ("exactly_once", [SPOOL], [make_event(1, 0)]),
        ("exactly_once", [SPOOL], [make_event(1, 0), make_event(2, 1), make_event(3, 1)]),
        ("writer_order", [SPOOL], [make_event(1, 1), make_event(2, 0)]),
        ("final", [FOLLOW | {"keys": [get_key(make_event(2))]}], [make_event(1), make_event(2)]),
        ("final", [FOLLOW | {"marks": [[0, 2]]}], [make_event(1)]),
    ],
)
def test_checks_detect_violation(expected_name, records, events):
    assert [name for name, _ in find_violations(records, events)] == [expected_name]


@pytest.mark.parametrize(("field", "violation_name"), [("payload", "claim_payload"), ("result", "one_result")])
@pytest.mark.parametrize(
    ("value", "complete", "is_valid"), [(None, False, True), (None, True, False), ("b", False, False)]
)
def test_only_an_incomplete_status_may_lack_its_bytes(field, violation_name, value, complete, is_valid):
    finish = make_call("finish", "a", 1, 10)
    finish["status"] |= {field: value, "complete": complete}
    assert [name for name, _ in find_violations([WIN, finish], [])] == ([] if is_valid else [violation_name])
