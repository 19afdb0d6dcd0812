"""Adds two cluster directories to clusters/: one stopped, and one killed under load.

Run it once for each release, from tests/: STORYLOG_TEST_BUILD=BUILD python3 -m upgrade.write_clusters VERSION
"""

import contextlib
import itertools
import json
import os
import signal
import subprocess
import sys
import tarfile
import tempfile
import threading
from pathlib import Path

from support.etcd import EtcdOperator
from support.streaming import read_record, stream_command
from support.waiting import wait_until
from upgrade.released_cluster import (
    ARCHIVE_DIRECTORY,
    BUSY_STORY,
    RECORD_FILE_NAME,
    SPOOLED_STORY,
    WINDOW_STORY,
    AdminCluster,
    list_claims,
    make_event,
)

STORIES = ["lab/single", "lab/split", "lab/recreated"]
LONG_CLAIM_IDS = ["long/held", "long/free", "long/expired", "long/finished"]
RETAINED_STORIES = ["lab/retained", "lab/extended"]
BASE_PORT = 20_000  # Below support.cluster.BASE_PORTS.
TO_ARCHIVE = {"tiers.merge_after": "100ms", "tiers.archive_after": "100ms", "tiers.archive_grace": "300ms"}


def append_round(cluster, record, name, event_count):
    """Adds chosen ids, a generated id and a claim to each story."""
    for story in STORIES:
        first_index = len(record["acknowledgements"][story])
        events = [make_event(story, index) for index in range(first_index, first_index + event_count)]
        record["acknowledgements"][story] += cluster.append_events(story, events)
        cluster.run_client_command("append", story, f"generated id in round {name}")
        claim = cluster.run_client_command("claim", story, f"launch/{name}", f"--owner=agent-{name}").record
        record["claims"].append({"story": story, "operation_id": f"launch/{name}", **claim})


def run_claim_update(cluster, verb, claim_id, status, *arguments):
    holder = (f"--owner={status['owner']}", f"--generation={status['generation']}")
    return cluster.run_client_command("claims", verb, BUSY_STORY, claim_id, *holder, *arguments).record


def extend_long_claims(cluster, record, renewal_count):
    """Renews the claims of LONG_CLAIM_IDS, and gives each to a new owner."""
    for claim_id in LONG_CLAIM_IDS:
        if status := record["long_claims"].get(claim_id):
            run_claim_update(cluster, "release", claim_id, status)
        owner = f"--owner=agent-{len(record['claims'])}"
        status = cluster.run_client_command("claim", BUSY_STORY, claim_id, owner, "--lease=3650d").record
        for _ in range(renewal_count):
            run_claim_update(cluster, "renew", claim_id, status)
        record["long_claims"][claim_id] = status


def end_long_claims(cluster, record):
    claims = record["long_claims"]
    run_claim_update(cluster, "release", "long/free", claims["long/free"])
    run_claim_update(cluster, "finish", "long/finished", claims["long/finished"], "--result=done")
    run_claim_update(cluster, "renew", "long/expired", claims["long/expired"], "--lease=1s")
    wait_until(lambda: list_claims(cluster, "long/expired")["long/expired"]["state"] == "expired")
    record["long_claims"] = list_claims(cluster, *LONG_CLAIM_IDS)


def write_conditional_claims(cluster, record, name):
    """Adds claims that have won, were stale, or were released and then stale, to a split and to a retained story."""
    for story in (BUSY_STORY, "lab/recreated"):

        def take_claim(outcome, *arguments, story=story):
            arguments += ("--lease=365d", "--run-id=run-1", '--payload={"rate":0.5}', f"--owner=agent-{outcome}")
            return cluster.run_client_command("claim", story, f"{name}/{outcome}", *arguments, expected_status=None)

        released = take_claim("released").record
        holder = ("--owner=agent-released", f"--generation={released['generation']}")
        cluster.run_client_command("claims", "release", story, f"{name}/released", *holder)
        cluster.run_client_command("append", story, "--kind=probe", "makes two claims stale")
        condition = f"--unchanged-since={released['timestamp']}"
        assert take_claim("won", condition, "--kind=absent").record["won"]
        for outcome in ("stale", "released"):
            assert take_claim(outcome, condition, "--kind=probe").record["stale"]
        claim_ids = [f"{name}/{outcome}" for outcome in ("won", "stale", "released")]
        record["conditional_claims"].setdefault(story, {}).update(list_claims(cluster, *claim_ids, story=story))


def write_pending_claims(cluster, record):
    """Leaves two conditional takes whose callers were killed, and whose range is still open."""
    start = cluster.run_client_command("append", WINDOW_STORY, "starts the range").record
    for claim_id, kind in (("pending/won", "absent"), ("pending/stale", "late")):
        arguments = ("--owner=agent", f"--unchanged-since={start['timestamp']}", f"--kind={kind}", "--timeout=2m")
        with stream_command(cluster, "claim", WINDOW_STORY, claim_id, *arguments):
            replay = ("replay", WINDOW_STORY, f"--operation-id={claim_id}", "--wait=0s")
            wait_until(lambda: len(cluster.run_client_command(*replay, expected_status=None).records) > 1)  # noqa: B023
    late_event = ("--kind=late", f"--timestamp={start['timestamp']}", "makes a take stale")
    cluster.run_client_command("append", WINDOW_STORY, *late_event)
    record["pending_claims"] = {"pending/won": ["held", "agent", 1], "pending/stale": ["free", None, 0]}


def write_retained_stories(cluster, record):
    """Each story gets an event that has expired, and one that stays until the cluster has run for another hour."""
    for story in RETAINED_STORIES:
        expired = cluster.run_client_command("append", story, "expired").record
        cluster.run_client_command("story", "set-retention", story, "1s")
        cluster.wait_for_watermark_above(story, "retained_from", expired["timestamp"])
        cluster.run_client_command("story", "set-retention", story, "1h")
        cluster.run_client_command("append", story, "retained")
        record["retained_events"][story] = cluster.replay_events(story)


def interrupt_retention_change(cluster, record):
    """Pauses the coordinators after the first of the two writes with which 0.4.0 extends a retention."""
    story = "lab/extended"
    coordinator_pids = [node["pid"] for node in cluster.list_nodes("coordinator")]
    etcd = EtcdOperator(cluster)
    key = f"/storylog/stories/{story}"

    def read_entry():
        return json.loads(etcd.run_etcdctl("get", key, "--write-out=json"))["kvs"][0]

    entry = read_entry()
    watch = etcd.make_etcdctl_command("watch", key, f"--rev={entry['mod_revision']}", "--write-out=json")
    with subprocess.Popen(watch, stdout=subprocess.PIPE) as watcher:
        watcher.stdout.readline()
        with stream_command(cluster, "story", "set-retention", story, "3650d"):
            watcher.stdout.readline()
            for pid in coordinator_pids:
                os.kill(pid, signal.SIGSTOP)
        watcher.kill()
    record["pending_retention"] = {"story": story, "retention": "3650d"}
    record["summaries"] = [
        {"story": story} if summary["story"] == story else summary for summary in record["summaries"]
    ]
    return lambda: read_entry()["version"] == entry["version"] + 1


def wait_for_tier(cluster, record, watermark):
    for story in STORIES:
        cluster.wait_for_watermark_above(story, watermark, record["claims"][-1]["timestamp"])


def write_removed_stories(cluster):
    for story in ("lab/deleted", "lab/recreated", "lab/expired"):
        timestamp = cluster.run_client_command("append", story, "removed").record["timestamp"]
        cluster.wait_for_watermark_above(story, "archived_through", timestamp)
    cluster.run_client_command("story", "delete", "lab/deleted")
    cluster.run_client_command("story", "delete", "lab/recreated")
    cluster.run_client_command("story", "create", "lab/recreated", "--acceptance-window=40ms", "--retention=36500d")
    cluster.run_client_command("story", "set-retention", "lab/expired", "1s")
    cluster.wait_for_watermark_above("lab/expired", "retained_from", timestamp)
    cluster.run_client_command("story", "set-retention", "lab/expired", "0s")


def write_all_tiers(cluster, has_spool):
    record = {"acknowledgements": {story: [] for story in STORIES}, "claims": [], "long_claims": {}}
    record |= {"conditional_claims": {}, "retained_events": {}}
    write_removed_stories(cluster)
    write_retained_stories(cluster, record)
    cluster.run_client_command("story", "create", WINDOW_STORY, "--acceptance-window=20s")
    for round_index in range(20):  # Enough extents for a manifest page.
        append_round(cluster, record, f"archive-{round_index}", 20)
        wait_for_tier(cluster, record, "archived_through")
        if round_index == 10:
            extend_long_claims(cluster, record, 30)
            write_conditional_claims(cluster, record, "archived")
            cluster.run_client_command("story", "reshard", BUSY_STORY, "--shards=2")
    cluster.stop_nodes()
    cluster.start_nodes({"tiers.archive_after": "365d"})
    extend_long_claims(cluster, record, 20)
    append_round(cluster, record, "merged", 300)
    wait_for_tier(cluster, record, "merged_through")
    cluster.stop_nodes()
    cluster.start_nodes({"tiers.merge_after": "365d"})
    if has_spool:
        write_spool(cluster, record)
    append_round(cluster, record, "before-split", 100)
    cluster.run_client_command("story", "reshard", BUSY_STORY, "--shards=4")
    append_round(cluster, record, "keeper", 300)
    extend_long_claims(cluster, record, 20)
    end_long_claims(cluster, record)
    write_conditional_claims(cluster, record, "recent")
    record["replays"] = {story: cluster.run_client_command("replay", story).records for story in STORIES}
    record["summaries"] = cluster.run_client_command("story", "list").records
    return record


def kill_under_load(cluster, record):
    acknowledgements = record["acknowledgements"][BUSY_STORY]
    with stream_command(cluster, "follow", BUSY_STORY) as follower:
        record["cursor"] = read_record(follower, "cursor")
    pids = [node["pid"] for node in cluster.list_nodes()]
    write_pending_claims(cluster, record)

    def write_events(stream, first_index):
        with contextlib.suppress(BrokenPipeError):
            for index in itertools.count(first_index):
                os.write(stream.fileno(), json.dumps(make_event(BUSY_STORY, index)).encode() + b"\n")

    with stream_command(cluster, "append", BUSY_STORY, "--file=-") as writer:
        thread = threading.Thread(target=write_events, args=(writer.stdin, len(acknowledgements)))
        thread.start()
        acknowledgements += [read_record(writer, "timestamp") for _ in range(500)]
        is_change_pending = interrupt_retention_change(cluster, record)
        acknowledgements += [read_record(writer, "timestamp") for _ in range(500)]
        assert is_change_pending(), "the coordinators were paused too late; run this program again"
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        writer.kill()
        thread.join()
        acknowledgements += [json.loads(line) for line in writer.stdout if line.endswith(b"\n")]
    wait_until(lambda: all(node["pid"] is None for node in cluster.list_nodes()))


def write_spool(cluster, record):
    """Leaves the spool of a writer that was killed after the cluster had stopped. Returns once the nodes run again."""
    lines = [json.dumps(make_event(SPOOLED_STORY, index)).encode() + b"\n" for index in range(300)]
    spool_option = f"--spool-directory={cluster.directory / 'spool'}"
    with stream_command(cluster, "append", SPOOLED_STORY, "--file=-", spool_option) as writer:
        os.write(writer.stdin.fileno(), b"".join(lines[:100]))
        for _ in range(100):
            read_record(writer, "timestamp")
        cluster.stop_nodes()
        writer.stdin.write(b"".join(lines[100:]))
        writer.stdin.flush()
        last_id = make_event(SPOOLED_STORY, len(lines) - 1)["operation_id"].encode()
        wait_until(lambda: any(last_id in path.read_bytes() for path in cluster.directory.glob("spool/**/*.*")))
        writer.kill()
    record["spooled_count"] = len(lines)
    cluster.start_nodes()


def write_tokens(cluster, record):
    valid, revoked = (cluster.run_client_command("token", "create", "agent", "--read=lab").record for _ in range(2))
    cluster.run_client_command("token", "revoke", revoked["id"])
    record["tokens"] = {"valid": valid["token"], "revoked": revoked["token"]}
    cluster.stop_nodes()


def pack_cluster(directory, record, archive_path):
    """Omits the settings, so that the defaults apply, and the certificates, which `local start` creates again."""
    definition = json.loads((directory / "cluster.json").read_text())
    (directory / "cluster.json").write_text(json.dumps({**definition, "settings": {}}))
    (directory / RECORD_FILE_NAME).write_text(json.dumps(record))
    with tarfile.open(archive_path, "x:xz") as archive:
        for path in sorted(directory.iterdir()):
            if path.name not in ("certificates", "logs", "run"):
                archive.add(path, path.name)


def main(version):
    ARCHIVE_DIRECTORY.mkdir(exist_ok=True)
    for ending, end_cluster, is_secure in (("stopped", write_tokens, True), ("killed", kill_under_load, False)):
        with tempfile.TemporaryDirectory() as directory:
            cluster = AdminCluster(Path(directory), BASE_PORT)
            try:
                cluster.start_nodes(TO_ARCHIVE, is_secure)
                record = write_all_tiers(cluster, has_spool=not is_secure)
                end_cluster(cluster, record)
            finally:
                cluster.stop_nodes()
            pack_cluster(cluster.directory, record, ARCHIVE_DIRECTORY / f"{version}-{ending}.tar.xz")


if __name__ == "__main__":
    main(*sys.argv[1:])
