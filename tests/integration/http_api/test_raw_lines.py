import gzip
import http.client
import json
import os
import re
import signal
import subprocess

import pytest

from support.cli import REPOSITORY_ROOT
from support.http_client import HttpClient, encode_lines, make_story_url
from support.lossy_proxy import run_lossy_proxy
from support.waiting import wait_until

SYSLOG_NG_DIRECTORY = REPOSITORY_ROOT / "build/syslog-ng/usr"
FIELDS = {"kind": "type", "run_id": "job.run", "operation_id": "id", "occurred_at": "time"}
GOOD_LINES = [
    '{"id": "a", "job": {"run": 42}, "type": "probe", "time": 1700000000.25, "loss": 0.10}',
    '{"id": 7, "payload": "é", "time": "2023-11-14T22:13:20Z"}',
]


@pytest.fixture(params=["cli", "http", "gzip"])
def append_raw(request, shared_cluster, api):
    """A function that appends bytes to CHRONICLE/story, and returns the results."""

    def append_bytes(chronicle, content, fields, has_failure=False):
        if request.param == "cli":
            options = [f"--{name.replace('_', '-')}-field={path}" for name, path in fields.items()]
            arguments = ["append", f"{chronicle}/story", "--file=-", "--raw", *options]
            return shared_cluster.run_client_command(
                *arguments, stdin=content, expected_status=int(has_failure)
            ).records
        query = "".join(f"&{name}_field={path}" for name, path in fields.items())
        headers = {"Content-Encoding": "gzip"} if request.param == "gzip" else {}
        body = gzip.compress(content) if headers else content
        url = make_story_url(chronicle, f"events?format=raw{query}")
        return api.send_request(url, body, 207 if has_failure else 200, headers=headers).records

    return append_bytes


@pytest.fixture
def chronicle(request):
    return request.node.name


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
def test_bad_lines_lose_no_other_and_a_retry_stores_nothing(append_raw, shared_cluster, chronicle, encoding):
    lines = ['{"id": "cut', GOOD_LINES[0], "", '{"id": []}', json.dumps({"text": "x" * 2**20}), GOOD_LINES[1]]
    for is_retry in (False, True):
        results = append_raw(chronicle, "\r\n".join(lines).encode(encoding), FIELDS, has_failure=True)
        assert [result.get("line") for result in results] == [1, None, 4, 5, None]
        assert [result["duplicate"] for result in results if "error" not in result] == [is_retry] * 2

    events = shared_cluster.replay_events(f"{chronicle}/story")
    assert [event["payload"] for event in events] == GOOD_LINES
    assert [[event[name] for name in FIELDS] for event in events] == [
        ["probe", "42", "a", "2023-11-14T22:13:20.250000000Z"],
        [None, None, "7", "2023-11-14T22:13:20.000000000Z"],
    ]


def test_array_is_one_payload(append_raw, shared_cluster, chronicle):
    lines = ['[{"role": "user"}, {"role": "assistant"}]', "[]", '"text"', '"text"']
    append_raw(chronicle, "\n".join(lines).encode(), {})
    assert [event["payload"] for event in shared_cluster.replay_events(f"{chronicle}/story")] == lines


def test_field_options_need_the_raw_format(shared_cluster, api):
    for options in (["--file=-", "--run-id-field=run"], ["{}", "--raw"]):
        shared_cluster.run_client_command("append", "raw-usage/story", *options, expected_status=2)
    for query, message in (("run_id_field=run", "need format=raw"), ("format=text", "neither event nor raw")):
        response = api.send_request(make_story_url("raw-usage", f"events?{query}"), {"payload": ""}, 400)
        assert message in response.record["message"]


def test_status_asks_for_a_retry_if_any_line_timed_out(cluster):
    api = HttpClient(cluster)
    url = make_story_url("lab", "events?format=raw&operation_id_field=id&timeout=")
    api.send_request(url + "60s", {"id": 0})

    def generate_body():
        yield b'bad line\n{"id": 1}\n'
        wait_until(lambda: len(cluster.replay_events("lab/story")) == 2)
        for keeper in keepers:
            os.kill(keeper["pid"], signal.SIGSTOP)
        yield b'{"id": 2}\n'

    keepers = cluster.list_nodes("keeper")
    # If the upload lasts a second, the response starts before the last result, and its transfer fails instead.
    with api.open_response(url + "2s", generate_body()) as response:
        try:
            response.read()
            assert response.status == 504
        except http.client.IncompleteRead:
            assert response.status == 207
    assert api.send_request(url + "100ms", b'bad line\n{"id": 2}\n', 504).records[0]["line"] == 1
    for keeper in keepers:
        os.kill(keeper["pid"], signal.SIGCONT)
    api.send_request(url + "60s", b'bad line\n{"id": 1}\n{"id": 2}\n', 207)
    assert [event["operation_id"] for event in cluster.replay_events("lab/story")] == ["0", "1", "2"]


def test_batch_with_a_line_that_a_quota_refuses_gets_no_status_that_a_shipper_drops(cluster):
    api = HttpClient(cluster)
    url = make_story_url("lab") + "?format=raw&operation_id_field=id"
    api.send_request(url, encode_lines([{"id": 0, "text": "x" * 5000}]))
    cluster.run_client_command("chronicle", "set-quota", "lab", "--stored-bytes=1000")
    wait_until(lambda: cluster.run_client_command("append", "lab/story", "x", expected_status=None).exit_status)
    api.send_request(url, b'bad line\n{"id": 1}\n', 403)
    api.send_request(url, encode_lines([{"id": 0, "text": "x" * 5000}, {"id": 1}]), 504)
    api.send_request(url, b"bad line\n", 400)


@pytest.mark.skipif(not SYSLOG_NG_DIRECTORY.exists(), reason="`make log-tools` provides syslog-ng")
def test_syslog_ng_stores_each_line_once_with_the_documented_configuration(api, tmp_path):
    lines = [{"id": index, "run": f"run-{index % 3}", "text": 'a "b" \\ $HOST é'} for index in range(2500)]
    (tmp_path / "metrics.jsonl").write_bytes(encode_lines(lines[:1200]) + b"Traceback\n" + encode_lines(lines[1200:]))
    (configuration,) = re.findall(
        r"```\n(source .*?)```", (REPOSITORY_ROOT / "docs/user/log-tools.md").read_text(), re.S
    )
    library_directory = SYSLOG_NG_DIRECTORY / "lib/syslog-ng"
    command = [SYSLOG_NG_DIRECTORY / "sbin/syslog-ng", "--foreground", "--no-caps", f"--cfgfile={tmp_path}/conf"]
    command += [f"--module-path={next(library_directory.glob('[0-9]*'))}"]
    command += [f"--{name}={tmp_path}/{name}" for name in ("persist-file", "pidfile", "control")]

    def read_events():
        return api.send_request(make_story_url("syslog-ng", story="sweep-7"), expected_status=None).records[:-1]

    with run_lossy_proxy(api) as (proxy_url, bodies):
        configuration = configuration.replace("/var/log/job", str(tmp_path)).replace("alignment", "syslog-ng")
        (tmp_path / "conf").write_text(
            "@version: current\n" + configuration.replace("http://127.0.0.1:7401", proxy_url)
        )
        with subprocess.Popen(command, env={"LD_LIBRARY_PATH": library_directory}) as process:
            try:
                wait_until(lambda: len(read_events()) >= len(lines) or process.poll() is not None)
            finally:
                process.kill()
    assert sum(len(body.splitlines()) for body in bodies) > len(lines) + 1
    assert [(json.loads(event["payload"]), event["run_id"]) for event in read_events()] == [
        (line, line["run"]) for line in lines
    ]
