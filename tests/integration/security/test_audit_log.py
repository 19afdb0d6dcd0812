import re

from support.http_client import HttpClient
from support.secure_cluster import SecureCluster


def list_audit_lines(cluster):
    """Omits the repetitions that a client's retries cause."""
    return list(dict.fromkeys(re.findall(r"audit: (.*)", cluster.read_log("coordinator-0"))))


def test_each_change_names_its_token(start_cluster):
    cluster = SecureCluster(start_cluster(is_secure=True))
    created = cluster.run_admin_command("token", "create", "owner", "--cluster-admin", "--expires=1d").record
    caller = f'by token "owner" (id {created["id"]})'
    changes = {
        "story create lab/story --retention=1h": 'create_story path="lab/story" retention=1h',
        "story reshard lab/story --shards=2": 'reshard_story path="lab/story" shard_count=2',
        "story set-retention lab/story 2h": 'set_retention path="lab/story" retention=2h',
        "story accept-loss lab/story": 'accept_story_loss path="lab/story" object_key_count=0',
        "chronicle set-quota lab --story-count=5": 'set_quota chronicle="lab" story_count=5',
        "story delete lab/story": 'delete_story path="lab/story"',
        "node drain --cancel keeper-0": 'cancel_drain name="keeper-0"',
        "upgrade finalize": "finalize_upgrade",
    }
    for command in [*changes, "upgrade status", "token list", "story list", "append lab/other event"]:
        cluster.run_command(created["token"], *command.split())
    api = HttpClient(cluster.local, ca_file=cluster.ca_file, token=created["token"])
    api.send_request("/v1/chronicles/lab/quota?story_count=6", method="POST")
    cluster.run_command(created["token"], "token", "revoke", created["id"])

    lines = [line for line in list_audit_lines(cluster.local) if " returned " not in line]
    assert re.fullmatch(r'create_token id=\w+ name="[^"]+" rights=admin:cluster by a node certificate', lines[0])
    assert lines[1].startswith(
        f'create_token id={created["id"]} name="owner" rights=admin:cluster lifetime=1d by token'
    )
    later_changes = ['set_quota chronicle="lab" story_count=6', f"revoke_token id={created['id']}"]
    assert lines[2:] == [f"{change} {caller}" for change in [*changes.values(), *later_changes]]


def test_failure_has_a_line_and_a_denied_request_has_none(secure_cluster, chronicle):
    reader = secure_cluster.create_token(f"--read={chronicle}")
    secure_cluster.run_command(reader["token"], "story", "delete", f"{chronicle}/story", expected_status=1)
    secure_cluster.run_admin_command("token", "create", f"{chronicle}\naudit: x", "--cluster-read", expected_status=1)

    lines = list_audit_lines(secure_cluster.local)
    assert not any(line.startswith(f'delete_story path="{chronicle}') or line == "x" for line in lines)
    request_line, failure_line = [line for line in lines if f'name="{chronicle}\\naudit: x"' in line]
    assert failure_line.startswith(f"{request_line} returned INVALID_ARGUMENT")


def test_cluster_without_tokens_logs_changes_too(shared_cluster):
    shared_cluster.run_client_command("story", "create", "audited/story")
    assert 'create_story path="audited/story" by an unauthenticated client' in list_audit_lines(shared_cluster)
