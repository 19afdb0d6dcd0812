import gzip
import json
import os
import signal
import struct
import subprocess
from pathlib import Path

import pytest

from support.cli import REPOSITORY_ROOT
from support.frames import decode_message, encode_message, encode_varint
from support.http_client import HttpClient, make_story_url
from support.lossy_proxy import run_lossy_proxy
from support.secure_cluster import SecureCluster

EXPORTER_PYTHON = REPOSITORY_ROOT / "build/opentelemetry/bin/python"
JSON_TYPE = {"Content-Type": "application/json"}
PROTOBUF_TYPE = {"Content-Type": "application/x-protobuf"}
TIME_NS = 1_700_000_000_123_456_789

needs_exporter = pytest.mark.skipif(not EXPORTER_PYTHON.exists(), reason="`make log-tools` provides the exporter")


@pytest.fixture
def story(request):
    return f"{request.node.name[:100]}/story"


def make_attributes(values):
    return [
        {"key": key, "value": {"stringValue": value} if isinstance(value, str) else value}
        for key, value in values.items()
    ]


def make_record(text, attributes=None, **fields):
    body = {"stringValue": text}
    return {"timeUnixNano": str(TIME_NS), "body": body, "attributes": make_attributes(attributes or {})} | fields


def make_request(story, records):
    resource = {"attributes": make_attributes({"storylog.story": story} if story else {})}
    return {"resourceLogs": [{"scopeLogs": [{"logRecords": records}], "resource": resource}]}


def encode_field(number, content):
    return encode_varint(number << 3 | 2) + encode_varint(len(content)) + content


def encode_request(records):
    return encode_field(1, encode_field(2, b"".join(encode_field(2, record) for record in records)))


def encode_record(text):
    return b"\x09" + struct.pack("<Q", TIME_NS) + encode_field(5, encode_message(text))


def export_json(api, request, expected_status=200, query=""):
    return api.send_request(f"/v1/logs{query}", request, expected_status, headers=JSON_TYPE).record


def list_bodies(cluster, story):
    return [json.loads(event["payload"])["body"] for event in cluster.replay_events(story)]


def run_exporter(url, story, record_count, **settings):
    """Returns the trace id of the records."""
    environment = {f"OTEL_EXPORTER_OTLP_LOGS_{name.upper()}": str(value) for name, value in settings.items()}
    environment |= {"OTEL_EXPORTER_OTLP_LOGS_ENDPOINT": f"{url}/v1/logs", "OTEL_EXPORTER_OTLP_LOGS_TIMEOUT": "60"}
    environment["OTEL_RESOURCE_ATTRIBUTES"] = f"storylog.story={story},storylog.run_id=run-42,service.name=trainer"
    command = [EXPORTER_PYTHON, Path(__file__).with_name("export_logs.py"), str(record_count)]
    return subprocess.check_output(command, env=environment, text=True, timeout=120).strip()


@needs_exporter
@pytest.mark.parametrize("compression", ["none", "gzip"])
def test_retry_of_the_sdk_stores_each_record_once(api, shared_cluster, story, compression):
    with run_lossy_proxy(api) as (proxy_url, bodies):
        trace_id = run_exporter(proxy_url, story, 1200, compression=compression)
    decode_body = gzip.decompress if compression == "gzip" else bytes
    assert decode_body(bodies[0]) == decode_body(bodies[1])

    events = shared_cluster.replay_events(story)
    assert {(event["kind"], event["run_id"]) for event in events} == {("probe", "run-42")}
    payloads = [json.loads(event["payload"]) for event in events]
    assert [(payload["attributes"]["step"], payload["attributes"]["loss"]) for payload in payloads] == [
        (step, 1 / (step + 1)) for step in range(1200)
    ]
    expected_members = {"body": "step done é", "severity_number": 13, "trace_id": trace_id, "scope": {"name": "train"}}
    assert expected_members.items() <= payloads[0].items()
    assert payloads[0]["attributes"]["shape"] == [2, 3]
    assert payloads[0]["resource"]["service.name"] == "trainer"


def test_json_record_keeps_every_value(api, shared_cluster, story):
    attributes = {
        "integers": {"arrayValue": {"values": [{"intValue": "-9223372036854775808"}, {"intValue": 1e3}, {}]}},
        "doubles": {
            "arrayValue": {"values": [{"doubleValue": value} for value in (0.1 + 0.2, 2, "-Infinity", 5e-324)]}
        },
        "nested": {"kvlistValue": {"values": make_attributes({'"': {"boolValue": False}, "": {"arrayValue": {}}})}},
        "bytes": {"bytesValue": "-_8"},
        "cut": "\n\ud83d",
        "storylog.run_id": {"intValue": 7},
        "log.record.uid": "uid-1",
    }
    record = make_record("text", attributes, traceId="AB" * 16, spanId="00" * 8, eventName="probe", severityNumber=9)
    request = make_request("overridden/story", [record | {"futureField": [{"body": 1}], "severityText": None}])
    scope = {"name": "train", "attributes": make_attributes({"storylog.story": story, "storylog.run_id": "unused"})}
    request["resourceLogs"][0]["scopeLogs"][0]["scope"] = scope
    assert export_json(api, request) == {}

    (event,) = shared_cluster.replay_events(story)
    assert (event["kind"], event["run_id"], event["operation_id"]) == ("probe", "7", "uid-1")
    assert event["occurred_at"] == "2023-11-14T22:13:20.123456789Z"
    assert event["payload"] == (
        '{"body":"text","attributes":{"integers":[-9223372036854775808,1000,null],'
        '"doubles":[0.30000000000000004,2.0,"-Infinity"\t,5e-324],"nested":{"\\"":false,"":[]},"bytes":"+/8=",'
        f'"cut":"\\n\ufffd"}},"severity_number":9,"event_name":"probe","trace_id":"{"ab" * 16}",'
        '"scope":{"name":"train"}}'
    )


def test_original_field_names_are_not_dropped(api, shared_cluster, story):
    request = {"resource_logs": [{"scope_logs": [{"log_records": [{"body": {"string_value": "text"}}]}]}]}
    export_json(api, request, query=f"?story={story}")
    assert list_bodies(shared_cluster, story) == ["text"]


def test_equal_records_are_stored_unless_their_requests_are_equal(api, shared_cluster, story):
    tick, other = make_record("tick"), make_record("other")
    for records in ([tick, tick], [tick, other], [tick]):
        assert export_json(api, make_request(story, records)) == {}
    warning = export_json(api, make_request(story, [tick, tick]))["partialSuccess"]
    assert warning["rejectedLogRecords"] == "0" and "2 records were not stored again" in warning["errorMessage"]
    assert list_bodies(shared_cluster, story) == ["tick", "tick", "tick", "other", "tick"]


def test_equal_request_without_precise_times_gets_a_warning(api, shared_cluster, story):
    request = make_request(story, [make_record("tick", timeUnixNano=TIME_NS // 10**6 * 10**6)])
    export_json(api, request)
    warning = export_json(api, request)["partialSuccess"]
    assert warning["rejectedLogRecords"] == "0" and "log.record.uid" in warning["errorMessage"]
    assert list_bodies(shared_cluster, story) == ["tick"]


@pytest.mark.parametrize("time_ns", [0, TIME_NS // 10**9 * 10**9])
def test_equal_requests_with_whole_seconds_or_no_times_are_all_stored(api, shared_cluster, time_ns):
    story = f"equal-requests-{time_ns}/story"
    records = [make_record(text, timeUnixNano=time_ns) for text in "ab"]
    assert [export_json(api, make_request(story, records)) for _ in range(2)] == [{}, {}]
    assert list_bodies(shared_cluster, story) == list("abab")


def test_record_with_an_implausible_time_gets_its_observed_time_or_its_arrival(api, shared_cluster, story):
    times = [42, 42 * 10**9, TIME_NS // 10**6, 200 * 86400 * 10**9, 2**64 - 1]
    records = [make_record("a", timeUnixNano=time, observedTimeUnixNano=TIME_NS) for time in times]
    records += [make_record("b", timeUnixNano=time, observedTimeUnixNano=time) for time in times]
    assert export_json(api, make_request(story, records)) == {}
    occurrences = [event["occurred_at"] for event in shared_cluster.replay_events(story)]
    assert occurrences[:5] == ["2023-11-14T22:13:20.123456789Z"] * 5
    assert len(occurrences) == 10 and min(occurrences[5:]) > "2024"


def test_uid_identifies_a_record_in_another_batch(api, shared_cluster, story):
    first, second = (make_record(uid, {"log.record.uid": uid}) for uid in "ab")
    export_json(api, make_request(story, [first]))
    assert export_json(api, make_request(story, [second, first | {"observedTimeUnixNano": TIME_NS + 1}])) == {}
    result = export_json(api, make_request(story, [make_record("c", {"log.record.uid": "a"}), second]))
    assert "OPERATION_ID_CONFLICT" in result["partialSuccess"]["errorMessage"]
    assert list_bodies(shared_cluster, story) == ["a", "b"]


@pytest.mark.parametrize("uids", [(rb"a\ud83d", rb"a\ud83e"), (b"a\xfe", b"a\xff")], ids=["surrogate", "byte"])
def test_uids_with_invalid_text_do_not_become_equal(api, shared_cluster, story, uids):
    records = [make_record("same", {"log.record.uid": "UID"})] * 2 + [make_record("valid")]
    body = json.dumps(make_request(story, records)).encode()
    for uid in uids:
        body = body.replace(b"UID", uid, 1)
    assert export_json(api, body)["partialSuccess"]["rejectedLogRecords"] == "2"
    assert list_bodies(shared_cluster, story) == ["valid"]


def make_nested_value(depth):
    return {"arrayValue": {"values": [make_nested_value(depth - 1)]}} if depth else {}


@pytest.mark.parametrize(
    ("bad_record", "expected_message"),
    [
        pytest.param(record, message, id=f"case-{index}")
        for index, (record, message) in enumerate(
            [
                (make_record("", timeUnixNano="noon", traceId="xyz"), "timeUnixNano"),
                (make_record("", body="text"), '"body"'),
                (make_record("", body=make_nested_value(101)), "100 levels"),
                (make_record("") | {"attributes": {"a": [1]}}, '"attributes"'),
                ([make_record("")], '"logRecords"'),
                (make_record("x" * 2**20), "the limit is 1048576"),
                (make_record("", {"storylog.story": "no-slash"}), "no-slash"),
                (make_record("", {"storylog.kind": {"boolValue": True}}), "storylog.kind"),
                (make_record("", {"storylog.run_id": "x" * 129}), "run_id"),
            ]
        )
    ],
)
def test_bad_record_is_rejected_alone(api, shared_cluster, story, bad_record, expected_message):
    result = export_json(api, make_request(story, [make_record("a"), bad_record, make_record("b")]))["partialSuccess"]
    assert result["rejectedLogRecords"] == "1" and expected_message in result["errorMessage"]
    assert list_bodies(shared_cluster, story) == ["a", "b"]
    assert expected_message in export_json(api, make_request(story, [bad_record]), 400)["message"]


def test_malformed_protobuf_record_is_rejected_alone(api, shared_cluster, story):
    records = [encode_record(b"a\xff"), encode_record(b"cut")[:-1], encode_field(1, b"wrong type"), encode_record(b"b")]
    response = api.send_request(f"/v1/logs?story={story}", encode_request(records), headers=PROTOBUF_TYPE)
    assert response.headers["Content-Type"] == "application/x-protobuf"
    assert decode_message(decode_message(response.body)[1])[1] == 2
    assert list_bodies(shared_cluster, story) == ["a\ufffd", "b"]


@pytest.mark.parametrize(("body", "headers"), [(b"", PROTOBUF_TYPE), (b"{}", JSON_TYPE)])
def test_empty_request_succeeds(api, body, headers):
    assert api.send_request("/v1/logs", body, headers=headers).body.strip() == body


def test_bad_request_gets_a_status_message_and_stores_nothing(api):
    body = encode_request([encode_record(b"a")])
    gzip_headers = PROTOBUF_TYPE | {"Content-Encoding": "gzip"}
    url = "/v1/logs?story=otlp-refused/story"
    for path, content, headers, expected_status, expected_message in [
        ("/v1/logs", body, PROTOBUF_TYPE, 400, b"storylog.story"),
        (url + "&run=a", body, PROTOBUF_TYPE, 400, b"unknown parameter"),
        (url, body + body[:-1], PROTOBUF_TYPE, 400, b"not an ExportLogsServiceRequest"),
        (url, encode_request([b""] * 1_000_001), PROTOBUF_TYPE, 400, b"the limit is 1000000"),
        (url, gzip.compress(body)[:-1], gzip_headers, 400, b"truncated"),
        (url, body, gzip_headers, 400, b"corrupt"),
        (url, gzip.compress(bytes(2**26 + 1), 1), gzip_headers, 413, b"exceeds"),
        (url, b"", PROTOBUF_TYPE | {"Content-Length": str(2**26 + 1)}, 413, b"exceeds"),
        (url, body, PROTOBUF_TYPE | {"Content-Encoding": "br"}, 415, b"use gzip"),
    ]:
        assert (
            expected_message
            in decode_message(api.send_request(path, content, expected_status, headers=headers).body)[2]
        )
    for content in (b"[]", b'{"resourceLogs": {}}', json.dumps(make_request("", [make_record("a")])) + "{}"):
        assert export_json(api, content, 400, "?story=otlp-refused/story")["message"].startswith("INVALID_ARGUMENT")
    assert "Content-Type" in api.send_request(url, body, 415).record["message"]
    api.send_request(make_story_url("otlp-refused"), expected_status=404)


@pytest.mark.parametrize("context_name", ["resource", "scope"])
def test_request_that_expands_beyond_the_limit_is_refused(api, context_name):
    context = {"attributes": make_attributes({"text": "a" * 2**19})}
    scope_logs = {"logRecords": [{}] * 2048}
    resource_logs = {"scopeLogs": [scope_logs]}
    (resource_logs if context_name == "resource" else scope_logs)[context_name] = context
    assert f"the limit is {2**30}" in export_json(api, {"resourceLogs": [resource_logs]}, 400)["message"]


def test_large_request_keeps_the_order_of_each_story(api, shared_cluster):
    records = [make_record(f"{index:0600}", {"storylog.story": f"otlp-large/{index % 3}"}) for index in range(30_000)]
    body = gzip.compress(json.dumps(make_request("", records)).encode(), 1)
    assert api.send_request("/v1/logs?timeout=60s", body, headers=JSON_TYPE | {"Content-Encoding": "gzip"}).record == {}
    assert list(map(int, list_bodies(shared_cluster, "otlp-large/1"))) == list(range(1, 30_000, 3))


def test_retry_at_another_coordinator_after_an_outage(start_cluster):
    cluster = start_cluster(coordinators=2)
    api = HttpClient(cluster)
    export_json(api, make_request("lab/story", [make_record("first")]), query="?timeout=60s")
    request = make_request("lab/story", [make_record("a"), make_record("", body=1), make_record("a")])
    keepers = cluster.list_nodes("keeper")
    for keeper in keepers:
        os.kill(keeper["pid"], signal.SIGSTOP)
    response = api.send_request("/v1/logs?timeout=200ms", request, 503, headers=JSON_TYPE)
    for keeper in keepers:
        os.kill(keeper["pid"], signal.SIGCONT)
    assert response.headers["Retry-After"] == "1"
    result = export_json(HttpClient(cluster, "coordinator-1"), request, query="?timeout=60s")
    assert result["partialSuccess"]["rejectedLogRecords"] == "1"
    assert list_bodies(cluster, "lab/story") == ["first", "a", "a"]


def test_token_has_exactly_its_rights(start_cluster):
    cluster = SecureCluster(start_cluster(is_secure=True))
    token = cluster.create_token("--write", "granted")["token"]
    api = HttpClient(cluster.local, ca_file=cluster.ca_file, token=token)
    granted_record = make_record("a", {"storylog.story": "granted/story"})
    result = export_json(api, make_request("other/story", [make_record("b"), granted_record]))["partialSuccess"]
    assert result["rejectedLogRecords"] == "1" and "PERMISSION_DENIED" in result["errorMessage"]
    export_json(api, make_request("other/story", [make_record("b")]), 403)
    cluster.run_admin_command("replay", "other/story", expected_status=1)
    for invalid_token in (None, "slt_" + "0" * 64):
        client = HttpClient(cluster.local, ca_file=cluster.ca_file, token=invalid_token)
        response = client.send_request("/v1/logs", b"\n", 401, headers=PROTOBUF_TYPE | {"Content-Length": "999"})
        assert decode_message(response.body)[2].startswith(b"UNAUTHENTICATED")
    if EXPORTER_PYTHON.exists():
        run_exporter(api.url, "granted/sdk", 3, headers=f"Authorization=Bearer%20{token}", certificate=cluster.ca_file)
        assert len(cluster.run_admin_command("replay", "granted/sdk").records) == 4
