"""Runs the commands of docs/operator/runbook.md on a deployed cluster with TLS, whose archive is in MinIO."""

import shlex
import shutil
import sys
import time
from pathlib import Path

import pytest

import storylog
from support.cli import REPOSITORY_ROOT
from support.minio import ACCESS_KEY_ID, BUCKET, SECRET_ACCESS_KEY
from support.shell_machines import WORKSTATION_ADDRESS, parse_records, read_blocks, read_deployment_steps
from support.waiting import wait_until

pytestmark = pytest.mark.skipif(not shutil.which("minio"), reason="minio is not installed; run `make tools`")

SECTIONS = read_blocks("docs/operator/runbook.md")
STORY = "alignment/sweep-7"
AGENT_STORY = "alignment/search"
S3_ENDPOINT = f"https://{WORKSTATION_ADDRESS}:9000"
AGENT_COMMAND = (
    f"STORYLOG_TOKEN=$(cat agents.token) PYTHONPATH={Path(storylog.__file__).parents[1]} "
    f"{sys.executable} {REPOSITORY_ROOT}/examples/steering_agent.py --story {AGENT_STORY}"
)

START_MINIO_BLOCK = f"""# On the workstation
storylog certificates create --directory certificates --etcd {WORKSTATION_ADDRESS}
mkdir -p minio/certificates /mnt/minio/{BUCKET}
cp certificates/etcd-{WORKSTATION_ADDRESS}.crt minio/certificates/public.crt
cp certificates/etcd-{WORKSTATION_ADDRESS}.key minio/certificates/private.key
MINIO_UPDATE=off MINIO_BROWSER=off MINIO_ROOT_USER={ACCESS_KEY_ID} MINIO_ROOT_PASSWORD={SECRET_ACCESS_KEY} \\
  {shutil.which("minio")} server --quiet --certs-dir minio/certificates /mnt/minio >&2 &
"""
WRITE_SECRET_BLOCK = f"# On each machine\necho {SECRET_ACCESS_KEY} > /etc/s3-secret"
S3_SETTINGS = f"""s3.endpoints = ["{S3_ENDPOINT}"]
s3.buckets = ["{BUCKET}"]
s3.access_key_id = "{ACCESS_KEY_ID}"
s3.secret_access_key_file = "/etc/s3-secret"
s3.ca_file = "/etc/storylog/ca.crt"
"""
# Without these, the tests would wait for minutes until an event is archived.
TIER_SETTINGS = '[tiers]\nmerge_after = "500ms"\narchive_after = "1s"\narchive_grace = "2s"\n'


@pytest.fixture(autouse=True)
def deploy_cluster(site):
    steps = list_deployment_steps()
    site.run_blocks([*steps[:2], START_MINIO_BLOCK, WRITE_SECRET_BLOCK, *steps[2:], *SECTIONS["Prepare"]])


def list_deployment_steps():
    directory_setting = 'directory = "/mnt/shared/storylog"\n'
    steps = read_deployment_steps()
    assert directory_setting in steps[4]
    return [step.replace(directory_setting, S3_SETTINGS + TIER_SETTINGS) for step in steps]


def run_client(site, arguments):
    """Returns the records of a command, whatever its exit status."""
    output = site.workstation.run_commands(f"storylog {arguments} || true")
    print(f"storylog {arguments}\n{output}")
    return parse_records(output)


def append_event(site, payload):
    site.workstation.run_commands(f"storylog append {STORY} {payload} --timeout 60s")


def replay_complete_events(site):
    *events, verdict = run_client(site, f"replay {STORY} --wait 60s --timeout 60s")
    assert verdict.get("verdict") == "complete", verdict
    return events


def check_story_continues(site, expected_events):
    append_event(site, "next")
    *events, last_event = replay_complete_events(site)
    assert (events, last_event["payload"]) == (expected_events, "next")


def wait_until_archived(site, story):
    end = run_client(site, f"replay {story} --last 1")[0]["timestamp"]
    wait_until(lambda: (run_client(site, f"story describe {story}")[0]["archived_through"] or "") > end)


def replace_last_server(site, address):
    site.servers.pop().close()
    append_event(site, "while-down")
    wait_until(lambda: sum(node["live"] for node in run_client(site, "node list")) == 6)
    time.sleep(5)  # etcd adds no member until the others have been connected for this long.
    site.servers.append(site.start_machine(address))
    first_block, *other_blocks = (block.replace("10.0.0.4", address) for block in SECTIONS["Replace a machine"])
    site.run_blocks([first_block, WRITE_SECRET_BLOCK, *list_deployment_steps()[1:5]], servers=site.servers[-1:])
    site.run_blocks(other_blocks[1:] if address == "10.0.0.3" else other_blocks)


@pytest.mark.parametrize("address", ["10.0.0.4", "10.0.0.3"], ids=["new_address", "same_address"])
def test_replacing_a_machine_and_recovering_etcd_lose_nothing(site, address):
    replace_last_server(site, address)
    events = replay_complete_events(site)
    assert [event["payload"] for event in events] == ['{"score": 0.93}', "while-down"]
    machines = [node["machine"] for node in run_client(site, "node list")]
    assert sorted(machines) == sorted([server.address for server in site.servers] * 3)

    site.run_blocks(SECTIONS["Recover etcd"])
    # The new machine is now part of every majority, of etcd and of the keepers.
    site.servers[0].close()
    check_story_continues(site, events)


def test_upgrade_reports_a_removed_setting_before_the_stop(site):
    events = replay_complete_events(site)
    copy_block, check_block, *_ = SECTIONS["Upgrade"]
    server = site.servers[1]
    site.run_blocks([copy_block])
    server.run_commands("""sed -i '1i keeper.page_interval = "1ms"' /etc/storylog/keeper.toml""")
    *_, refusal = parse_records(server.run_commands(f"! bash -ec {shlex.quote(check_block)}"))
    assert "keeper.toml:1: unknown setting 'keeper.page_interval'" in refusal["message"]
    server.run_commands("sed -i 1d /etc/storylog/keeper.toml")

    site.run_blocks(SECTIONS["Upgrade"])
    check_story_continues(site, events)


def test_reopened_partitions_take_appends_and_claims(site):
    events = replay_complete_events(site)
    wait_until_archived(site, STORY)
    site.run_blocks(["# On each machine\nsystemctl stop storylog@keeper"])
    # The first keeper has handed its partitions over to these two.
    site.run_blocks(["# On each machine\nrm -r /var/lib/storylog/keeper"], servers=site.servers[1:])
    site.run_blocks(["# On each machine\nsystemctl start storylog@keeper"])
    wait_until(lambda: str(run_client(site, "status")).count("partition reopen") == 3)

    results = parse_records(site.run_blocks(SECTIONS["Reopen partitions"]))
    assert [result["partitions_to_reopen"] for result in results] == [[2, 3], [3], []]
    assert results[-1]["state"] == "open"
    assert "being restored" not in str(run_client(site, "status"))
    append_event(site, "next")
    assert run_client(site, f"claim {STORY} launch --owner agent")[0]["error"] == "DATA_LOSS"
    site.run_blocks(SECTIONS["Accept a loss"])
    assert run_client(site, f"claim {STORY} launch --owner agent --timeout 60s")[0]["won"]
    *surviving_events, _, _, verdict = run_client(site, f"replay {STORY} --skip-lost")
    assert surviving_events == events
    assert verdict["lost_ranges"] == run_client(site, f"story describe {STORY}")[0]["lost_ranges"]


def list_finished_claims(site):
    claims = run_client(site, f"claims list {AGENT_STORY} --timeout 60s")
    assert not [claim for claim in claims if "error" in claim]
    return [claim for claim in claims if claim.get("state") == "finished"]


def test_agent_finishes_its_campaign_after_a_restore(site):
    workstation = site.workstation
    events = replay_complete_events(site)
    wait_until_archived(site, STORY)
    site.run_blocks(SECTIONS["Back up"])
    # The agent ends when it reports a launch to the closed pipe, so the second backup has a claim that is held.
    workstation.run_commands(f"{AGENT_COMMAND} 2>/dev/null | head --lines=3 || true")
    saved_claims = list_finished_claims(site)
    assert 3 <= len(saved_claims) < 12
    wait_until_archived(site, AGENT_STORY)
    site.run_blocks(SECTIONS["Back up"])
    workstation.run_commands(f"{AGENT_COMMAND} 2>/dev/null | head --lines=2 || true")
    assert len(list_finished_claims(site)) > len(saved_claims)
    append_event(site, "lost")
    wait_until_archived(site, STORY)

    site.run_blocks(SECTIONS["Restore"])
    assert "revoked" in workstation.run_commands(f"! {AGENT_COMMAND} 2>&1")
    workstation.run_commands(
        "storylog token create agents --read alignment --write alignment --token-only > agents.token"
    )
    assert "accept-loss" in workstation.run_commands(f"! {AGENT_COMMAND} 2>&1")
    site.run_blocks(SECTIONS["Accept a loss"])
    workstation.run_commands(AGENT_COMMAND)

    claims = list_finished_claims(site)
    assert len(claims) == 12
    owners = {claim["operation_id"]: claim["owner"] for claim in claims}
    assert all(owners[claim["operation_id"]] == claim["owner"] for claim in saved_claims)
    *evaluations, _ = run_client(site, f"replay {AGENT_STORY} --skip-lost --kind evaluation")
    assert sorted(event["run_id"] for event in evaluations) == sorted(f"run-{index}" for index in range(12))
    *surviving_events, verdict = run_client(site, f"replay {STORY} --skip-lost")
    assert (surviving_events, verdict["verdict"]) == (events, "incomplete")
    assert verdict["lost_ranges"] == run_client(site, f"story describe {STORY}")[0]["lost_ranges"]
