"""A cluster of real processes whose archive loses objects or refuses writes."""

import os
import re
import shutil
import subprocess

import pytest

from support.cli import run_storylog
from support.http_client import HttpClient
from support.recovery import wait_until_chronicle_archived
from support.waiting import wait_until

STORY = "lab/campaign"
FAST_TIERS = {"tiers.merge_after": "200ms", "tiers.archive_after": "300ms", "tiers.archive_grace": "300ms"}
SHORT_GRACE = FAST_TIERS | {"tiers.archive_grace": "500ms", "tiers.scrub_interval": "1s"}


def list_objects(cluster):
    return set(cluster.directory.glob("archive/packs/*/*/*.pack"))


def archive_event(cluster, operation_id, story=STORY):
    """Returns the event's timestamp, and the objects that have appeared."""
    old_objects = list_objects(cluster)
    [result] = cluster.append_events(story, [{"payload": operation_id, "operation_id": operation_id}])
    cluster.wait_for_watermark_above(story, "archived_through", result["timestamp"])
    return result["timestamp"], list_objects(cluster) - old_objects


def wait_until_packed(cluster):
    wait_until(lambda: not list(cluster.directory.glob("merger-*/segments/*")))


def remove_summaries(archive):
    for path in archive.glob("packs/*/*/*.summary"):
        path.unlink()


def get_problems(cluster):
    return "\n".join(cluster.run_client_command("status", expected_status=None).record.get("problems", ["no reply"]))


def fetch_merger_metrics(cluster):
    responses = [HttpClient(cluster, node["name"]).send_request("/metrics") for node in cluster.list_nodes("merger")]
    return "".join(response.body.decode() for response in responses)


def replay_payloads(cluster, *arguments):
    return [event["payload"] for event in cluster.replay_events(*arguments)]


def test_objects_and_markers_that_vanish_within_the_grace_period_return(start_cluster):
    cluster = start_cluster(settings=FAST_TIERS | {"tiers.archive_grace": "2m"})
    [result] = cluster.append_events(STORY, [{"payload": "first"}])
    wait_until(lambda: len(list_objects(cluster)) >= 2)
    cluster.stop_nodes()
    for path in (cluster.directory / "archive").rglob("*"):
        if path.is_file():
            path.unlink()
    cluster.start_nodes(FAST_TIERS)
    cluster.wait_for_watermark_above(STORY, "archived_through", result["timestamp"])
    assert replay_payloads(cluster, STORY, "--tier=archive") == ["first"]


@pytest.fixture
def mounted_image(tmp_path):
    """The path of an ext4 image, and the directory at which it is mounted."""
    image, mount_point = tmp_path / "image", tmp_path / "mount"
    mount_point.mkdir()
    if not shutil.which("mkfs.ext4") or not os.access("/dev/loop-control", os.W_OK):
        pytest.skip("needs mkfs.ext4 and loop devices")
    subprocess.run(["mkfs.ext4", "-q", "-b4096", image, "32M"], check=True)
    subprocess.run(["mount", "-o", "loop", image, mount_point], check=True)
    yield image, mount_point
    subprocess.run(["umount", "--lazy", mount_point], check=True)


def test_pack_that_is_zeroed_below_the_page_cache_is_not_published(mounted_image, start_cluster):
    image, mount_point = mounted_image
    cluster = start_cluster(settings=FAST_TIERS | {"tiers.archive_grace": "5s", "archive.directory": mount_point})
    [result] = cluster.append_events(STORY, [{"payload": "first"}])
    wait_until(lambda: len(list(mount_point.glob("packs/*/*/*.summary"))) >= 2)
    contents = {path: path.read_bytes() for path in mount_point.glob("packs/*/*/*.pack")}
    for path, content in contents.items():
        extents = subprocess.run(["filefrag", "-e", path], check=True, capture_output=True, text=True).stdout
        with image.open("r+b") as device:
            device.seek(4096 * int(re.search(r"0: +0\.\. *\d+: +(\d+)", extents)[1]))
            device.write(bytes(4096))
        assert path.read_bytes() == content
    cluster.wait_for_watermark_above(STORY, "archived_through", result["timestamp"])
    for path in contents:
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    assert replay_payloads(cluster, STORY, "--tier=archive") == ["first"]


def test_accept_loss_gives_up_a_named_object_whose_summary_exists(start_cluster):
    cluster = start_cluster(settings=SHORT_GRACE)
    archive_event(cluster, "lost")
    wait_until_packed(cluster)
    cluster.stop_nodes()
    packs = list(cluster.directory.glob("archive/packs/*/*/*.pack"))
    for path in packs:
        path.unlink()
    cluster.start_nodes()
    wait_until(lambda: f"{STORY} [" in get_problems(cluster))

    refusal = cluster.run_client_command("story", "accept-loss", STORY, "--object=packs", expected_status=None)
    assert b"INVALID_ARGUMENT" in refusal.stdout
    objects = [f"--object={path.relative_to(cluster.directory / 'archive')}" for path in packs]
    cluster.run_client_command("story", "accept-loss", *objects, STORY, "--timeout=60s")

    cluster.run_client_command("status", "--wait=60s")
    assert b"DATA_LOSS" in cluster.run_client_command("replay", STORY, expected_status=1).stdout


def test_lease_continues_after_its_early_steps_are_lost(start_cluster):
    cluster = start_cluster(settings=SHORT_GRACE)
    holder = (STORY, "launch", "--owner=first", "--generation=1")
    cluster.run_client_command("claim", STORY, "launch", "--owner=first", "--lease=1h", "--payload=text")
    for _ in range(20):
        cluster.run_client_command("claims", "renew", *holder)
    archive_event(cluster, "lost")
    wait_until_packed(cluster)
    lost_objects = list_objects(cluster)
    for _ in range(2):
        cluster.run_client_command("claims", "renew", *holder)
    cluster.stop_nodes()
    for path in lost_objects:
        path.unlink()
    cluster.start_nodes()
    wait_until(lambda: f"{STORY} [" in get_problems(cluster))

    statuses = cluster.run_client_command("claims", "list", STORY, "launch", "other").records
    # The loss of the held claim's take hides its payload. The intact id index lacks "other".
    assert [(status["state"], status["complete"]) for status in statuses] == [("held", False), ("free", True)]
    assert len(cluster.run_client_command("claims", "list", STORY, expected_status=3).records) == 1
    loser = cluster.run_client_command("claim", STORY, "launch", "--owner=second", expected_status=4).record
    assert loser["owner"] == "first"
    assert cluster.run_client_command("claims", "finish", *holder).record["state"] == "finished"


def test_lost_object_is_named_and_costs_only_its_range(start_cluster):
    cluster = start_cluster(settings=SHORT_GRACE)
    archive_event(cluster, "registered", story="lab/other")
    generated_id = cluster.run_client_command("append", STORY, "generated").record["operation_id"]
    assert cluster.run_client_command("claim", STORY, "lost-claim", "--owner=a").record["won"]
    lost_timestamp, _ = archive_event(cluster, "lost")
    wait_until_packed(cluster)
    contents = {path: path.read_bytes() for path in list_objects(cluster)}
    kept_timestamp, _ = archive_event(cluster, "kept")
    wait_until_packed(cluster)
    cluster.stop_nodes()
    for path in contents:
        path.unlink()
    cluster.start_nodes()

    keys = [str(path.relative_to(cluster.directory / "archive")) for path in contents]
    wait_until(lambda: all(text in get_problems(cluster) for text in [*keys, f"{STORY} [", "lab/ ["]))
    assert f'story="{STORY}"' in fetch_merger_metrics(cluster)
    assert cluster.run_client_command("replay", STORY, expected_status=1).records[-1]["error"] == "DATA_LOSS"
    assert replay_payloads(cluster, "lab", "--start", kept_timestamp) == ["kept"]
    assert archive_event(cluster, "kept")[0] == kept_timestamp
    assert archive_event(cluster, "lost")[0] == lost_timestamp
    for arguments in [
        ("append", STORY, f"--operation-id={generated_id}", "generated"),
        ("claim", STORY, "lost-claim", "--owner=b"),
        ("claim", STORY, "lost", "--owner=a"),
    ]:
        for _ in range(5):  # If an attempt has timed out, the client cannot know that it stored nothing.
            result = cluster.run_client_command(*arguments, expected_status=None)
            if result.record.get("error") != "OUTCOME_UNKNOWN":
                break
        assert (result.exit_status, result.record["error"]) == (1, "DATA_LOSS")
    archive_event(cluster, "new")
    archive_event(cluster, "created", story="lab/created")
    assert cluster.run_client_command("claim", STORY, "launch", "--owner=agent").record["won"]
    cluster.run_client_command("story", "delete", "lab/created")

    for path, content in contents.items():
        path.write_bytes(content)
    wait_until(lambda: not get_problems(cluster))
    assert "storylog_merger_archive_lost_ranges{" not in fetch_merger_metrics(cluster)
    assert replay_payloads(cluster, STORY)[2:5] == ["lost", "kept", "new"]


def test_status_and_metrics_report_failing_writes(start_cluster):
    cluster = start_cluster(settings=FAST_TIERS)
    wait_until(lambda: not get_problems(cluster))
    obstacle = cluster.directory / "archive/packs"
    obstacle.touch()
    cluster.append_events(STORY, [{"payload": "waiting"}])
    wait_until(lambda: "writes fail" in get_problems(cluster))
    assert "storylog_merger_archive_failing 1" in fetch_merger_metrics(cluster)
    obstacle.unlink()
    wait_until(lambda: not get_problems(cluster))
    assert replay_payloads(cluster, STORY) == ["waiting"]


def test_verify_names_missing_and_damaged_objects_without_a_cluster(start_cluster):
    cluster = start_cluster(settings=SHORT_GRACE)
    archive = cluster.directory / "archive"
    # A creation's entry in the registry is archived independently, possibly after the story's first event.
    wait_until_chronicle_archived(cluster, "lab", archive_event(cluster, "first")[0])
    timestamp, (path,) = archive_event(cluster, "second")
    archive_event(cluster, "third")
    wait_until_chronicle_archived(cluster, "lab", archive_event(cluster, "first", story="lab/deleted")[0])
    _, (deleted_path,) = archive_event(cluster, "second", story="lab/deleted")
    cluster.run_client_command("story", "delete", "lab/deleted")
    archive_event(cluster, "fourth")

    def verify_archive(expected_status):
        return run_storylog("archive", "verify", f"--set=archive.directory={archive}", expected_status=expected_status)

    def expect_loss():
        loss, summary = verify_archive(1).records
        (lost_range,) = loss["ranges"]
        assert (summary["error"], summary["lost_object_count"], lost_range["story"]) == ("DATA_LOSS", 1, STORY)
        assert lost_range["start"] <= timestamp < lost_range["end"]
        return loss["object"]

    assert verify_archive(0).record["intact_object_count"] >= 5
    cluster.stop_nodes()
    deleted_path.unlink(missing_ok=True)
    assert verify_archive(0).record["lost_object_count"] == 0

    content = path.read_bytes()
    for damaged_content in [bytes([content[0] ^ 1]) + content[1:], content[:-1], b""]:
        path.write_bytes(damaged_content)
        assert archive / expect_loss() == path
    path.unlink()
    assert archive / expect_loss() == path
    remove_summaries(archive)
    expect_loss()
    path.write_bytes(content)
    assert verify_archive(0).record["lost_object_count"] == 0


@pytest.mark.parametrize("names", ["metadata", "packs", "metadata packs"])
@pytest.mark.parametrize("keeps_summaries", [True, False])
def test_verify_fails_on_an_archive_without_its_metadata_or_packs(start_cluster, names, keeps_summaries):
    cluster = start_cluster(settings=FAST_TIERS)
    archive = cluster.directory / "archive"
    archive_event(cluster, "first")
    command = ["archive", "verify", f"--set=archive.directory={archive}"]
    # A mirror from before the pack's publication reports the lost range without the pack's key.
    published_before = cluster.run_client_command("replay", STORY).records[-1]["end"]
    wait_until(lambda: (run_storylog(*command).record["verified_through"] or "") > published_before)
    cluster.stop_nodes()
    run_storylog(*command)
    if "metadata" in names:
        shutil.rmtree(archive / "metadata")
    for path in list_objects(cluster) if "packs" in names else []:
        path.unlink()
    if not keeps_summaries:
        remove_summaries(archive)
    assert f"{names.split()[0]}/" in str(run_storylog(*command, expected_status=1).records)


def test_verify_does_not_take_an_empty_directory_for_an_intact_archive(tmp_path):
    result = run_storylog("archive", "verify", f"--set=archive.directory={tmp_path}", expected_status=1)
    assert result.record["error"] == "NOT_FOUND"
    assert run_storylog("archive", "verify", expected_status=2).record["error"] == "INVALID_ARGUMENT"
