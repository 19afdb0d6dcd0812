"""Starts and stops a host's servers. They are unauthenticated, so the network must be private."""

import os
import select
import shutil
import signal
import time
from pathlib import Path

from host import NODE_ROLES, PORTS, ROLES, SERVER_ROLES, Host

START_TIMEOUT_SECONDS = 90
ETCD_PEER_PORT = 2380
BUCKET = "archive"
ACCESS_KEY_ID = "benchmark-access-key"
SECRET_ACCESS_KEY = "benchmark-secret-key"


def make_etcd_command(host: Host) -> list[str]:
    members = ",".join(f"{name}=http://{name}:{ETCD_PEER_PORT}" for name in host.hosts["etcd"])
    return [
        "etcd",
        f"--name={host.name}",
        f"--data-dir={host.data_directory / 'etcd'}",
        f"--initial-cluster={members}",
        f"--listen-peer-urls=http://{host.resolve_address()}:{ETCD_PEER_PORT}",
        f"--initial-advertise-peer-urls=http://{host.name}:{ETCD_PEER_PORT}",
        f"--listen-client-urls=http://{host.resolve_address()}:{PORTS['etcd']}",
        f"--advertise-client-urls=http://{host.name}:{PORTS['etcd']}",
        "--heartbeat-interval=15",
        "--election-timeout=150",
        "--pre-vote",
        "--auto-compaction-mode=periodic",
        "--auto-compaction-retention=1m",
        "--snapshot-count=5000",
        f"--quota-backend-bytes={8 << 30}",
    ]


def make_archive_command(host: Host) -> list[str]:
    environment = [f"MINIO_ROOT_USER={ACCESS_KEY_ID}", f"MINIO_ROOT_PASSWORD={SECRET_ACCESS_KEY}"]
    environment += ["MINIO_UPDATE=off", "MINIO_BROWSER=off"]
    options = [
        "--quiet",
        f"--address={host.resolve_address()}:{PORTS['archive']}",
        str(host.data_directory / "archive"),
    ]
    return ["env", *environment, "minio", "server", *options]


def make_node_command(host: Host, role: str, extra_settings: list[str]) -> list[str]:
    settings = [
        f"node.name={role}-{host.name}",
        f"node.machine={host.name}",
        f"node.data_directory={host.data_directory / role}",
        f"node.listen_address={host.resolve_address()}:{PORTS[role]}",
        f"node.advertise_address={host.name}:{PORTS[role]}",
        f"etcd.endpoints={host.get_endpoints('etcd')}",
    ]
    if host.hosts["archive"]:
        secret_path = host.data_directory / "archive-secret"
        secret_path.touch(0o600)
        secret_path.write_text(SECRET_ACCESS_KEY)
        settings += [
            f"archive.s3.endpoints={host.get_endpoints('archive', 'http://')}",
            f"archive.s3.buckets={BUCKET}",
            f"archive.s3.access_key_id={ACCESS_KEY_ID}",
            f"archive.s3.secret_access_key_file={secret_path}",
        ]
    options = [f"--set={setting}" for setting in settings + extra_settings]
    return ["storylog", "server", "--insecure", f"--role={role}", *options]


def start_servers(host: Host, settings: list[str]) -> None:
    """Starts those of the host's servers that are not running, on the data that they have."""
    for role in SERVER_ROLES:
        if not host.has_role(role) or host.find_process(role):
            continue
        if role == "etcd":
            command = make_etcd_command(host)
        elif role == "archive":
            # MinIO treats each directory in its data directory as a bucket.
            (host.data_directory / role / BUCKET).mkdir(parents=True, exist_ok=True)
            command = make_archive_command(host)
        else:
            command = make_node_command(host, role, settings)
        host.start_process(role, command)


def wait_until_healthy(host: Host) -> None:
    """Waits until the cluster is healthy, has all of its nodes, and has a partition for each keeper."""
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while True:
        status = host.run_storylog("status", check=False)
        if (
            status.get("healthy")
            and all(status[f"{role}s"]["live"] == len(host.hosts[role]) for role in NODE_ROLES)
            and status["partition_count"] >= len(host.hosts["keeper"])
        ):
            return
        if time.monotonic() > deadline:
            raise SystemExit(f"the cluster is not complete and healthy after {START_TIMEOUT_SECONDS} s: {status}")
        time.sleep(0.5)


def stop_server(host: Host, role: str, signal_number: signal.Signals) -> None:
    if pid := host.find_process(role):
        with os.fdopen(os.pidfd_open(pid), "rb", buffering=0) as process:
            host.send_signal(role, signal_number)
            select.select([process], [], [])  # Its ports are in use until all of its threads have ended.


def restart_node(host: Host, role: str, program: str) -> None:
    """Stops the running node of `role` gracefully, and starts `program` with the same settings."""
    if pid := host.find_process(role):
        arguments = Path(f"/proc/{pid}/cmdline").read_text().split("\0")[1:-1]
        stop_server(host, role, signal.SIGTERM)
        host.start_process(role, [program, *arguments])


def erase_server(host: Host, role: str) -> None:
    """Kills the process of `role`, and deletes its data."""
    stop_server(host, role, signal.SIGKILL)
    shutil.rmtree(host.data_directory / role, ignore_errors=True)


def delete_servers(host: Host) -> None:
    """Kills the host's processes, and deletes their data and logs."""
    for role in ROLES:
        erase_server(host, role)
        host.get_log_path(role).unlink(missing_ok=True)
