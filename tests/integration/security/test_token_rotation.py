"""The replacement of a running client's token, and the expiry and last use of tokens."""

import asyncio
import http.client
import itertools
import json
import os
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import storylog
import storylog.aio
from storylog.admin import Grant
from support.http_client import HttpClient
from support.secure_cluster import SecureCluster
from support.waiting import wait_until


@pytest.fixture
def admin(secure_cluster):
    with secure_cluster.connect_client(secure_cluster.admin_token) as client:
        yield client.admin()


@pytest.fixture
def token_file(tmp_path):
    return tmp_path / "job.token"


def create_token(admin, chronicle, **options):
    return admin.create_token("job", [Grant("read", chronicle), Grant("write", chronicle)], **options)


def install_token(admin, chronicle, token_file, **options):
    created = create_token(admin, chronicle, **options)
    token_file.write_text(created.token + "\n")
    return created


def connect_with_file(cluster, token_file):
    return storylog.connect(cluster.local.endpoint, ca_file=cluster.ca_file, token_file=token_file)


def find_token(admin, created):
    return next(token for token in admin.list_tokens() if token.id == created.description.id)


def get_refusal(operation):
    try:
        operation()
    except storylog.UnauthenticatedError as error:
        return str(error)
    return None


def wait_until_refused(cluster, token):
    """Returns once every node refuses the token."""
    get_time_method, unauthenticated_code = 1, 10
    for name in cluster.addresses:
        if not name.startswith("etcd"):
            wait_until(lambda name=name: cluster.call_method(token, name, get_time_method)[0] == unauthenticated_code)


def test_writers_followers_and_leases_survive_rotations(secure_cluster, admin, chronicle, token_file):
    """Each former token is revoked at once, so that many requests are refused before the file is polled."""
    created = install_token(admin, chronicle, token_file)
    path = f"{chronicle}/rotated"
    admin.create_story(path)
    admin.reshard_story(path, 2)
    stop_event = threading.Event()
    losses = []

    def append_events(append, run_id):
        for index in itertools.count():
            append(str(index), run_id=run_id)
            if stop_event.wait(0.002):
                return index + 1

    def follow_events(story):
        with story.follow(kinds=["", "end"], start=0) as stream:
            return list(itertools.takewhile(lambda event: event.kind != "end", stream))

    def repeat_reads(story, claim):
        while not stop_event.wait(0.01):
            claim.renew()
            story.replay(last=1)

    with connect_with_file(secure_cluster, token_file) as client, ThreadPoolExecutor() as executor:
        story = client.story(path)
        claim = story.claim("launch", "job", lease=3)
        follower = executor.submit(follow_events, story)
        try:
            keep_alive = claim.keep_alive(on_lost=lambda: losses.append(True))
            with keep_alive, story.writer(claim=claim) as fenced_writer, story.writer() as writer:
                appends = {"single": story.append, "buffered": writer.append, "fenced": fenced_writer.append}
                counts = {name: executor.submit(append_events, append, name) for name, append in appends.items()}
                reader = executor.submit(repeat_reads, story, claim)
                try:
                    for _ in range(4):
                        former, created = created, install_token(admin, chronicle, token_file)
                        admin.revoke_token(former.description.id)
                        wait_until_refused(secure_cluster, former.token)
                finally:
                    stop_event.set()
                counts = {name: future.result() for name, future in counts.items()}
                reader.result()
        finally:
            story.append("", kind="end")
        assert claim.finish("result").state == "finished" and losses == []
        events = follower.result()
    for name, count in counts.items():
        assert [int(event.payload) for event in events if event.run_id == name] == list(range(count))


def test_refusal_makes_a_client_read_the_file_at_once(secure_cluster, admin, chronicle, token_file):
    former = install_token(admin, chronicle, token_file)
    with connect_with_file(secure_cluster, token_file) as client:
        story = client.story(f"{chronicle}/story")
        admin.revoke_token(former.description.id)
        wait_until_refused(secure_cluster, former.token)
        assert "was revoked" in get_refusal(lambda: story.append("refused"))
        install_token(admin, chronicle, token_file)
        story.append("accepted")
        assert [event.payload for event in story.replay().events] == [b"first", b"accepted"]


def test_open_connections_get_the_rights_of_the_new_token(secure_cluster, admin, chronicle, token_file, monkeypatch):
    """The path is relative, and a symbolic link that is replaced, as in a Kubernetes volume."""

    def link_token(token):
        token_file.with_name(token.description.id).write_text(token.token)
        token_file.with_name("link").symlink_to(token.description.id)
        token_file.with_name("link").replace(token_file)

    def is_denied():
        try:
            story.append("event")
        except storylog.PermissionDeniedError:
            return True
        return False

    link_token(create_token(admin, chronicle))
    monkeypatch.chdir(token_file.parent)
    monkeypatch.setenv("STORYLOG_TOKEN_FILE", token_file.name)
    with storylog.connect(secure_cluster.local.endpoint, ca_file=secure_cluster.ca_file) as client:
        monkeypatch.chdir("/")
        story = client.story(f"{chronicle}/story")
        assert not is_denied()
        link_token(admin.create_token("reader", [Grant("read", chronicle)]))
        wait_until(is_denied)
        assert story.replay().complete


@pytest.mark.parametrize(
    "damage", [Path.unlink, lambda path: path.write_text(""), lambda path: path.write_text("slt_1")]
)
def test_unusable_file_keeps_the_last_token(secure_cluster, admin, chronicle, token_file, damage):
    created = install_token(admin, chronicle, token_file)
    with connect_with_file(secure_cluster, token_file) as client:
        story = client.story(f"{chronicle}/story")
        damage(token_file)
        end_time = story.append("event").timestamp + 1_500_000_000  # The file is polled at least once.
        wait_until(lambda: story.append("event").timestamp > end_time)
        admin.revoke_token(created.description.id)
        assert created.description.id in wait_until(lambda: get_refusal(lambda: story.append("event")))


def test_token_file_may_be_a_pipe(secure_cluster, admin, chronicle, token_file):
    created = create_token(admin, chronicle)
    os.mkfifo(token_file)
    threading.Thread(target=token_file.write_text, args=[created.token]).start()
    with connect_with_file(secure_cluster, token_file) as client:
        admin.revoke_token(created.description.id)
        assert "was revoked" in wait_until(lambda: get_refusal(client.story(f"{chronicle}/story").replay))


def test_closed_clients_leave_no_thread(secure_cluster, admin, chronicle, token_file):
    install_token(admin, chronicle, token_file)
    source = f"""if True:
        import os, time, storylog
        def count_threads():
            return len(os.listdir("/proc/self/task"))
        thread_counts = []
        for _ in range(20):
            storylog.connect({secure_cluster.local.endpoint!r}).close()
            thread_counts.append(count_threads())
        while count_threads() > thread_counts[0]:
            time.sleep(0.01)
    """
    environment = {"STORYLOG_CA_FILE": str(secure_cluster.ca_file), "STORYLOG_TOKEN_FILE": str(token_file)}
    subprocess.run(
        [sys.executable, "-c", source], cwd=Path(storylog.__file__).parents[1], env=environment, check=True, timeout=60
    )


def test_expiry_ends_the_rights_of_open_connections(secure_cluster, admin, chronicle):
    created = create_token(admin, chronicle, expires="10s")
    expires_at = created.description.expires_at
    assert expires_at == created.description.created_at + 10 * 10**9
    api = HttpClient(secure_cluster.local, ca_file=secure_cluster.ca_file, token=created.token)
    url = f"/v1/chronicles/{chronicle}/stories/story"
    with secure_cluster.connect_client(created.token) as client, api.open_response(f"{url}/follow") as http_follower:
        story = client.story(f"{chronicle}/story")
        follower = iter(story.follow(progress=True))
        next(follower)
        acknowledgements = [story.append("accepted")]
        refusal = wait_until(lambda: get_refusal(lambda: acknowledgements.append(story.append("accepted"))))
        assert f"expired at {storylog.format_timestamp(expires_at)}" in refusal
        assert "expired at" in wait_until(lambda: get_refusal(lambda: next(follower)))
        with pytest.raises(http.client.IncompleteRead) as raised:
            http_follower.read()
        assert b"UNAUTHENTICATED" in raised.value.partial
    wait_until_refused(secure_cluster, created.token)
    assert "expired at" in api.send_request(f"{url}/events", {"payload": "refused"}, 401).record["message"]
    records = secure_cluster.run_admin_command("replay", f"{chronicle}/story").records[:-1]
    assert [record["payload"] for record in records] == ["first"] + ["accepted"] * len(acknowledgements)
    assert find_token(admin, created).last_used_at < expires_at


def test_replaced_token_outlives_the_expiry_of_the_former(secure_cluster, admin, chronicle, token_file):
    former = install_token(admin, chronicle, token_file, expires="10s")

    async def append_until_expired():
        files = {"ca_file": secure_cluster.ca_file, "token_file": token_file}
        async with storylog.aio.connect(secure_cluster.local.endpoint, **files) as client:
            story = client.story(f"{chronicle}/story")
            await story.append("event")
            install_token(admin, chronicle, token_file)
            while (await story.append("event")).timestamp < former.description.expires_at + 10**9:
                await asyncio.sleep(0.05)

    asyncio.run(append_until_expired())


@pytest.mark.parametrize("lifetime", ["0s", "36501d"])
def test_lifetime_must_be_in_range(secure_cluster, lifetime):
    arguments = ["token", "create", "name", "--cluster-read", f"--expires={lifetime}"]
    assert "lifetime is" in secure_cluster.run_admin_command(*arguments, expected_status=1).record["message"]


def test_every_interface_lists_the_last_use(secure_cluster, admin, chronicle):
    record = secure_cluster.create_token(f"--write={chronicle}", "--expires=30d")

    def find_record(records):
        return next(item for item in records if item["id"] == record["id"])

    assert record["last_used_at"] is None and record["expires_at"] > record["created_at"]
    assert find_record(secure_cluster.run_admin_command("token", "list").records)["last_used_at"] is None
    with secure_cluster.connect_client(record["token"]) as client:
        story = client.story(f"{chronicle}/story")
        timestamp = story.append("event").timestamp
        wait_until(lambda: story.append("event").timestamp > timestamp + 10**9)  # Only keepers see these appends.
        story.append("event")
    [token] = [token for token in admin.list_tokens() if token.id == record["id"]]
    assert token.last_used_at > timestamp + 500_000_000 and token.grants == [Grant("write", chronicle)]
    listed = find_record(secure_cluster.run_admin_command("token", "list").records)
    assert listed["last_used_at"] >= storylog.format_timestamp(token.last_used_at)
    assert listed["expires_at"] == storylog.format_timestamp(token.expires_at) == record["expires_at"]

    api = HttpClient(secure_cluster.local, ca_file=secure_cluster.ca_file, token=secure_cluster.admin_token)
    items = api.send_request("/v1/tokens").record["items"]
    assert find_record(items).keys() == listed.keys() and "slt_" not in json.dumps(items)
    api = HttpClient(secure_cluster.local, ca_file=secure_cluster.ca_file, token=record["token"])
    api.send_request("/v1/tokens", expected_status=403)


def test_last_use_and_expiry_survive_a_restart(start_cluster):
    cluster = SecureCluster(start_cluster(is_secure=True))
    with cluster.connect_client(cluster.admin_token) as client:
        used, unused = create_token(client.admin(), "lab"), create_token(client.admin(), "lab", expires="1ms")
        assert used.token not in repr(used)
        cluster.run_command(used.token, "append", "lab/story", "event")
        last_used_at = find_token(client.admin(), used).last_used_at
        client.admin().revoke_token(used.description.id)  # It saves the last use without the periodic delay.
    cluster.local.stop_nodes()
    cluster.local.start_nodes(is_secure=True)
    assert "expired at" in cluster.run_command(unused.token, "story", "list", expected_status=1).record["message"]
    with cluster.connect_client(cluster.admin_token) as client:
        assert [find_token(client.admin(), token).last_used_at for token in (used, unused)] == [last_used_at, None]
