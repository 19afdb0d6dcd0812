import pytest

from support.frames import decode_message, encode_message
from support.waiting import wait_until

UNAUTHENTICATED, PERMISSION_DENIED = 10, 11
ROLE_NODES = ["coordinator-0", "keeper-0", "merger-0"]
NODE_ONLY_METHODS = [
    2,
    19,
    *range(20, 26),
    50,
    *range(52, 62),
    82,
    114,
    122,
    *range(130, 136),
    138,
    150,
    151,
    152,
    182,
    183,
    184,
    9999,
]
APPEND, READ_SHARD, RESOLVE_NOW, FOLLOW, DESCRIBE_SHARD, GET_SHARDS = 40, 41, 42, 44, 51, 69
RELAY, END_SHARD = 181, 54
RESOLVE_STORY, GET_STORY, READ_TIER, GET_WATERMARKS = 80, 81, 120, 121

# The right that each command needs.
CHRONICLE_COMMANDS = {
    "replay {}/story": "read",
    "replay {}": "read",
    "story describe {}/story": "read",
    "story list {}": "read",
    "chronicle describe {}": "read",
    "append {}/story payload": "write",
    "append {}/new payload": "write",
    "story create {}/created": "admin",
    "story reshard {}/story --shards=2": "admin",
    "story set-retention {}/story 1h": "admin",
    "story delete {}/story": "admin",
}
CLUSTER_COMMANDS = {
    "status": "read",
    "node list": "read",
    "node drain keeper-0 --cancel": "admin",
    "chronicle set-quota {} --story-count=100": "admin",
    "token list": "admin",
    "token create other --read={}": "admin",
}


def get_command_error(cluster, token, command):
    result = cluster.run_command(token, *command.split(), expected_status=None)
    return result.records[-1]["error"] if result.exit_status else None


def resolve_story(cluster, path):
    """Returns the ids of the story, of its first shard's partition, and of that shard."""
    _, reply = cluster.call_method(cluster.admin_token, "coordinator-0", RESOLVE_STORY, encode_message(path.encode()))
    layout = decode_message(decode_message(reply)[1])
    shard = decode_message(layout[2])
    return decode_message(layout[1])[1], shard[2], shard[1]


def list_members(cluster, path):
    return cluster.run_admin_command("story", "describe", path).record["shards"][0]["members"]


def encode_append(partition, shard):
    writer, sequence = 1, 1
    return encode_message(partition, shard, writer, sequence)


def call_through_relay(cluster, token, relay, target, method, request):
    address = cluster.addresses[target]
    return cluster.call_method(token, relay, RELAY, encode_message(address.encode(), method, request))


@pytest.mark.parametrize("scope", ["chronicle", "other_chronicle", "cluster"])
@pytest.mark.parametrize("right", ["read", "write", "admin"])
def test_token_may_run_exactly_the_commands_of_its_right(secure_cluster, chronicle, right, scope):
    options = {
        "chronicle": f"--{right}={chronicle}",
        "other_chronicle": f"--{right}={chronicle[:-1]}",
        "cluster": f"--cluster-{right}",
    }
    token = secure_cluster.create_token(options[scope])["token"]
    for command, required_right in (CHRONICLE_COMMANDS | CLUSTER_COMMANDS).items():
        is_in_scope = scope == "cluster" or (scope == "chronicle" and command in CHRONICLE_COMMANDS)
        expected_error = None if is_in_scope and right in (required_right, "admin") else "PERMISSION_DENIED"
        assert get_command_error(secure_cluster, token, command.format(chronicle)) == expected_error, command


def test_listings_show_only_readable_chronicles(secure_cluster, chronicle):
    secure_cluster.run_admin_command("append", f"{chronicle}-hidden/story", "payload")
    token = secure_cluster.create_token(f"--read={chronicle}", f"--write={chronicle}-hidden")["token"]
    assert secure_cluster.run_command(token, "story", "list").record["story"] == f"{chronicle}/story"
    assert secure_cluster.run_command(token, "chronicle", "list").record["chronicle"] == chronicle


def test_read_right_covers_the_merged_tier(secure_cluster, chronicle):
    token = secure_cluster.create_token(f"--read={chronicle}")["token"]
    path = f"{chronicle}/story"
    end = secure_cluster.run_admin_command("append", path, "second").record["timestamp"]
    wait_until(
        lambda: (secure_cluster.run_command(token, "story", "describe", path).record["merged_through"] or "") > end
    )
    event, _ = secure_cluster.run_command(token, "replay", path, "--tier=merged", "--end", end).records
    assert event["payload"] == "first"


@pytest.mark.parametrize("node_name", ROLE_NODES)
def test_every_method_needs_a_token(secure_cluster, node_name):
    assert {secure_cluster.call_method(None, node_name, method)[0] for method in [1, *range(19, 160)]} == {
        UNAUTHENTICATED
    }


@pytest.mark.parametrize("node_name", ROLE_NODES)
def test_admin_token_cannot_call_the_methods_of_nodes(secure_cluster, node_name):
    for method in NODE_ONLY_METHODS:
        code, reply = secure_cluster.call_method(secure_cluster.admin_token, node_name, method)
        assert code == PERMISSION_DENIED and b"requires a node certificate" in reply, method


def test_a_keeper_lists_shards_only_with_a_right_to_their_chronicle(secure_cluster, chronicle):
    request = encode_message(f"{chronicle}/story".encode())
    expected_codes = {
        f"--read={chronicle}": None,
        f"--write={chronicle}": None,
        f"--admin={chronicle}-own": PERMISSION_DENIED,
    }
    for right, expected_code in expected_codes.items():
        token = secure_cluster.create_token(right)["token"]
        assert secure_cluster.call_method(token, "keeper-0", GET_SHARDS, request)[0] == expected_code, right


def test_a_keeper_reports_a_story_state_only_with_the_read_right(secure_cluster, chronicle):
    get_story_state = 180
    path, own_path = f"{chronicle}/story", f"{chronicle}-own/story"
    story, _, _ = resolve_story(secure_cluster, path)

    def call_keeper(right, requested_path):
        token = secure_cluster.create_token(right)["token"]
        request = encode_message(requested_path.encode(), story)
        return secure_cluster.call_method(token, "keeper-0", get_story_state, request)

    assert call_keeper(f"--read={chronicle}", path)[0] is None
    assert call_keeper(f"--write={chronicle}", path)[0] == PERMISSION_DENIED
    assert b"no story" in call_keeper(f"--read={chronicle}-own", own_path)[1]


def test_ids_are_checked_against_the_real_chronicle(secure_cluster, chronicle):
    path, own_path = f"{chronicle}/story", f"{chronicle}-own/story"
    token = secure_cluster.create_token(f"--admin={chronicle}-own")["token"]
    secure_cluster.run_command(token, "append", own_path, "payload")
    story, partition, shard = resolve_story(secure_cluster, path)
    own_story, _, _ = resolve_story(secure_cluster, own_path)
    calls = [
        ("coordinator-0", GET_STORY, encode_message(story)),
        ("merger-0", READ_TIER, encode_message(story)),
        ("merger-0", GET_WATERMARKS, encode_message(encode_message(story, own_path.encode()))),
        ("merger-0", GET_WATERMARKS, encode_message(encode_message(own_story, path.encode()))),
    ]
    for call in calls:
        assert secure_cluster.call_method(token, *call)[0] == PERMISSION_DENIED, call

    def is_denied_by_leader(method):
        leader = list_members(secure_cluster, path)[0]
        return (
            secure_cluster.call_method(token, leader, method, encode_message(partition, shard))[0] == PERMISSION_DENIED
        )

    wait_until(lambda: all(map(is_denied_by_leader, [READ_SHARD, RESOLVE_NOW, DESCRIBE_SHARD])))


def test_subscription_needs_the_read_right(secure_cluster, chronicle):
    path = f"{chronicle}/story"
    _, partition, shard = resolve_story(secure_cluster, path)
    end, max_bytes = 2**63 - 2, 4096
    batch = encode_message(b"", end, max_bytes, 0, encode_message(1, shard, encode_message(end - 2)))
    released_field = 4
    for stream, right in enumerate(["read", "write"], start=1):
        token = secure_cluster.create_token(f"--{right}={chronicle}")["token"]
        request = encode_message(stream, 0, 0, encode_message(1, partition, 0, batch))
        _, reply = secure_cluster.call_method(token, list_members(secure_cluster, path)[0], FOLLOW, request)
        assert (released_field in decode_message(decode_message(reply)[1])) == (right == "write")


def test_relay_lends_no_rights(secure_cluster, chronicle):
    path = f"{chronicle}/story"
    leader, relay, _ = list_members(secure_cluster, path)
    _, partition, shard = resolve_story(secure_cluster, path)
    token = secure_cluster.create_token(f"--read={chronicle}")["token"]
    other_token = secure_cluster.create_token(f"--read={chronicle}-own")["token"]

    def get_code(token, method, request, target=leader):
        return call_through_relay(secure_cluster, token, relay, target, method, request)[0]

    request = encode_message(partition, shard)
    assert get_code(token, DESCRIBE_SHARD, request) is None
    wait_until(lambda: get_code(other_token, DESCRIBE_SHARD, request) == PERMISSION_DENIED)
    wait_until(lambda: get_code(token, APPEND, encode_append(partition, shard)) == PERMISSION_DENIED)
    assert get_code(secure_cluster.admin_token, END_SHARD, request) == PERMISSION_DENIED
    assert get_code(None, DESCRIBE_SHARD, request) == UNAUTHENTICATED
    assert b"cannot be relayed" in call_through_relay(secure_cluster, token, relay, leader, RELAY, b"")[1]
    assert b"shares no partition" in call_through_relay(secure_cluster, token, relay, "merger-0", APPEND, b"")[1]


def test_every_member_checks_the_rights_of_an_append(secure_cluster, chronicle):
    path = f"{chronicle}/story"
    token = secure_cluster.create_token("--cluster-read")["token"]
    request = encode_append(*resolve_story(secure_cluster, path)[1:])

    def list_error_codes():
        return [
            secure_cluster.call_method(token, name, APPEND, request)[0] for name in list_members(secure_cluster, path)
        ]

    # A follower that has not applied the shard's creation rejects the append without an error code.
    wait_until(lambda: list_error_codes() == [PERMISSION_DENIED] * 3)


def test_no_token_can_append_to_a_registry(secure_cluster, chronicle):
    request = encode_append(*resolve_story(secure_cluster, f"{chronicle}/")[1:])
    code = wait_until(lambda: secure_cluster.call_method(secure_cluster.admin_token, "keeper-0", APPEND, request)[0])
    assert code == PERMISSION_DENIED
