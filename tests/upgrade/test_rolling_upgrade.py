"""Follows docs/operator/upgrades.md under verified load. All clients have the current, and so the older, release."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import storylog
from fault.fault_cluster import RECOVERY_TIMEOUT_SECONDS, run_fault_cluster
from fault.recorded_load import BUSIEST_STORY, TYPES_WITH_LONG_TIMEOUT, run_checked_load
from support.releases import CURRENT_BINARY, NEXT_BINARY, install_release, list_machines
from support.waiting import wait_until

CLAIM_STORIES = [f"jobs/story-{index}" for index in range(4)]  # In several partitions.
LEASE_SECONDS = 10
GATED_CONTENT = {"field", "method", "section", "WAL format"}


@contextlib.contextmanager
def hold_leases(cluster):
    """Keeps claims alive and appends with their fenced writers, while another client tries to take them over."""
    is_stopped = threading.Event()

    def run_job(story, claim):
        event_count = 0
        with claim.keep_alive(), story.writer(claim=claim, timeout=RECOVERY_TIMEOUT_SECONDS) as writer:
            while not is_stopped.wait(0.05):
                writer.append(event_count, kind="step").result()
                event_count += 1
        claim.finish(event_count, timeout=RECOVERY_TIMEOUT_SECONDS)
        events = story.replay(kinds=["step"], wait=RECOVERY_TIMEOUT_SECONDS, timeout=RECOVERY_TIMEOUT_SECONDS).events
        assert [int(event.payload) for event in events] == list(range(event_count))

    def attempt_takeovers(story):
        while not is_stopped.wait(0.2):
            assert not story.claim("job", "second-owner", lease=LEASE_SECONDS, timeout=RECOVERY_TIMEOUT_SECONDS).won

    with (
        storylog.connect(cluster.endpoint) as owner,
        storylog.connect(cluster.endpoint) as second_client,
        ThreadPoolExecutor(2 * len(CLAIM_STORIES)) as executor,
    ):
        tasks = []
        try:
            for path in CLAIM_STORIES:
                claim = owner.story(path).claim("job", "owner", lease=LEASE_SECONDS, timeout=RECOVERY_TIMEOUT_SECONDS)
                tasks.append(executor.submit(run_job, owner.story(path), claim))
                tasks.append(executor.submit(attempt_takeovers, second_client.story(path)))
            yield
        finally:
            is_stopped.set()
        for task in tasks:
            task.result()


def list_gated_content(cluster):
    """Returns what the next release has produced. A status request makes it try to send its field and method."""
    cluster.run_client_command("upgrade", "status", "--timeout=2m")
    logs = "".join(map(cluster.read_log, cluster.list_server_names()))
    content = {name for name in GATED_CONTENT if f"the next release's {name}" in logs}
    for path in cluster.directory.glob("keeper-*/wal/*"):
        with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
            if file.read(16) == b"storylog wal\2\0\0\0":
                content.add("WAL format")
    return content


def test_upgrade_rollback_and_finalization_fail_no_append_and_lose_no_lease(tmp_path):
    with (
        run_fault_cluster(tmp_path, coordinators=2) as cluster,
        run_checked_load(cluster) as load,
        hold_leases(cluster),
    ):
        cluster.run_client_command("story", "reshard", BUSIEST_STORY, "--shards=3", "--timeout=2m")
        machines = list_machines(cluster)
        for binary in (NEXT_BINARY, CURRENT_BINARY, NEXT_BINARY):
            install_release(cluster, machines[0], binary)
            with cluster.keep_paused(cluster.list_members(CLAIM_STORIES[0])[0]):  # A failover between the releases.
                load.wait_for_progress()
            cluster.wait_until_healthy()
            for name in machines[1]:  # This machine crashes instead of stopping.
                cluster.kill_node(name)
            for names in machines[1:]:
                install_release(cluster, names, binary)
            load.wait_for_progress()
            assert list_gated_content(cluster) == set()

        cluster.kill_node("keeper-0")
        assert cluster.run_client_command("upgrade", "finalize", "--timeout=2m").record["cluster_version"] == 7
        install_release(cluster, ["keeper-0"], NEXT_BINARY)
        wait_until(lambda: list_gated_content(cluster) == GATED_CONTENT, RECOVERY_TIMEOUT_SECONDS)
        for names in machines:  # They read the gated content from their disks.
            install_release(cluster, names, NEXT_BINARY)
    outcomes = {outcome for outcome in load.outcome_counts if outcome.startswith(TYPES_WITH_LONG_TIMEOUT)}
    assert outcomes == {f"{prefix}OK" for prefix in TYPES_WITH_LONG_TIMEOUT}
