from pathlib import Path

from support.secure_cluster import SecureCluster


def test_secrets_stay_in_their_own_private_files(start_cluster):
    cluster = SecureCluster(start_cluster(is_secure=True, settings={"log.level": "debug"}))
    created = cluster.create_token("--write=lab")
    token, unknown_token = created["token"], "slt_" + "5a" * 32
    cluster.run_command(token, "append", "lab/story", "payload")
    failures = [
        cluster.run_command(token, "replay", "lab", expected_status=1),
        cluster.run_command(unknown_token, "status", expected_status=1),
        cluster.run_command(token + "x", "status", expected_status=1),
        cluster.run_command("", "status", "--token-file", token, expected_status=1),
        cluster.run_command("", "status", f"--token={token}", expected_status=2),
        cluster.run_admin_command("token", "revoke", token, expected_status=1),
    ]
    cluster.run_admin_command("token", "revoke", created["id"])
    assert created["id"] in cluster.local.read_log("coordinator-0")

    contents = [failure.stdout + failure.stderr for failure in failures]
    contents += [Path(f"/proc/{node['pid']}/cmdline").read_bytes() for node in cluster.local.list_nodes()]
    cluster.local.stop_nodes()
    paths = list(cluster.local.directory.rglob("*"))
    contents += [path.read_bytes() for path in paths if path.is_file() and path.suffix not in (".key", ".token")]
    for secret in [token, unknown_token, cluster.admin_token, cluster.key_file.read_text().splitlines()[2]]:
        assert not any(secret.removeprefix("slt_").encode() in content for content in contents)
    assert [path for path in paths if path.stat().st_mode & 0o077 and path.suffix != ".crt"] == []


def test_s3_secret_is_not_a_setting(shared_cluster):
    result = shared_cluster.run_local_command("start", "--set=archive.s3.secret_access_key=hidden", expected_status=2)
    assert "unknown setting" in result.record["message"] and b"hidden" not in result.stdout + result.stderr
