import html
import json
import re
import signal
import ssl
import subprocess
from urllib.parse import quote

import pytest
import yaml

from support.cli import REPOSITORY_ROOT
from support.cluster import run_cluster
from support.http_client import HttpClient, encode_lines, make_story_url
from support.waiting import wait_until

MARKUP_NAME = '<img src=x onerror="document.body.remove()">\\'
MARKUP_STORY = f"lab/{MARKUP_NAME}"


def get_status(cluster):
    return cluster.run_client_command("status").record


def read_metrics(cluster, node_name):
    return HttpClient(cluster, node_name).send_request("/metrics").body.decode()


def render_page(url, profile_directory):
    """Returns the document after its scripts have run. The browser can resolve no host name."""
    options = ["--headless", "--no-sandbox", "--no-proxy-server", "--disable-background-networking"]
    options += ["--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", f"--user-data-dir={profile_directory}"]
    command = ["chromium", *options, "--virtual-time-budget=1000", "--dump-dom", url]
    return subprocess.run(command, capture_output=True, text=True, timeout=180, check=True).stdout


@pytest.fixture(scope="module")
def stuck_cluster(tmp_path_factory):
    """Yields a cluster without etcd, and the paused keeper that leads MARKUP_STORY and so cannot be replaced."""
    with run_cluster(tmp_path_factory.mktemp("stuck_cluster")) as cluster:
        HttpClient(cluster).send_request(make_story_url("lab", story=quote(MARKUP_NAME)), {"payload": ""})
        leader = cluster.run_client_command("story", "describe", MARKUP_STORY).record["shards"][0]["leader"]
        cluster.kill_node("etcd-0")
        cluster.signal_node(leader, signal.SIGSTOP)
        wait_until(lambda: (status := get_status(cluster))["keepers"]["live"] == 2 and status["lagging_story_count"])
        yield cluster, leader
        cluster.kill_node(leader)


def test_status_reports_rates_and_watermarks(start_cluster):
    cluster = start_cluster(settings={"tiers.merge_after": "200ms"})
    api = HttpClient(cluster)
    acknowledgement = api.send_request(make_story_url("lab", story="idle"), {"payload": ""}).record

    def find_busy_status():
        api.send_request(make_story_url("lab", story="running"), encode_lines([{"payload": "x"}] * 1000))
        status = get_status(cluster)
        return status if status["healthy"] and status["stories"][0]["story"] == "lab/running" else None

    status = wait_until(find_busy_status)
    assert status["bytes_per_second"] > status["events_per_second"] >= status["stories"][0]["events_per_second"] > 0
    assert status["lagging_story_count"] == 0

    def get_merged_through():
        return next(story for story in get_status(cluster)["stories"] if story["story"] == "lab/idle")["merged_through"]

    wait_until(lambda: (get_merged_through() or "") > acknowledgement["timestamp"])


def test_status_and_metrics_name_the_keeper_that_holds_a_story_back(stuck_cluster):
    cluster, leader = stuck_cluster
    status = get_status(cluster)
    assert not status["healthy"]
    assert [(story["story"], story["overdue_keepers"]) for story in status["stories"]] == [(MARKUP_STORY, [leader])]

    label = MARKUP_STORY.replace("\\", "\\\\").replace('"', '\\"')
    samples = dict(line.rsplit(" ", 1) for line in read_metrics(cluster, "coordinator-0").splitlines())
    assert float(samples[f'storylog_story_lag_seconds{{story="{label}",keeper="{leader}"}}']) >= 1
    wait_until(lambda: "storylog_cluster_has_balancer 0" in read_metrics(cluster, "coordinator-0"))


def test_metrics_have_the_expiry_time_of_the_certificate(shared_cluster):
    pattern = r'storylog_certificate_expiry_timestamp_seconds\{file="(.+)"\} (.+)'
    ((path, expiry_seconds),) = re.findall(pattern, read_metrics(shared_cluster, "merger-0"))
    end_date = subprocess.check_output(["openssl", "x509", "-noout", "-enddate", "-in", path], text=True)
    assert float(expiry_seconds) == ssl.cert_time_to_seconds(end_date.strip().removeprefix("notAfter="))


def test_metrics_count_appends_and_their_latency(start_cluster):
    cluster = start_cluster()
    api = HttpClient(cluster)
    api.send_request(make_story_url("lab", story="counted"), {"payload": ""})
    leader = cluster.run_client_command("story", "describe", "lab/counted").record["shards"][0]["leader"]

    def read_samples():
        lines = [line for line in read_metrics(cluster, leader).splitlines() if not line.startswith("#")]
        return {name: float(value) for name, value in (line.rsplit(" ", 1) for line in lines)}

    before = read_samples()
    for _ in range(20):
        api.send_request(make_story_url("lab", story="counted"), {"payload": "0123456789"})
    increase = {name: value - before.get(name, 0) for name, value in read_samples().items()}

    request_count = increase['storylog_rpc_requests_total{method="Append"}']
    assert 20 <= request_count < 40
    assert increase['storylog_rpc_request_bytes_total{method="Append"}'] > 200
    assert increase['storylog_rpc_latency_seconds_bucket{method="Append",le="5"}'] >= 20
    assert increase['storylog_rpc_latency_seconds_sum{method="Append"}'] > 0
    assert increase["storylog_keeper_time_to_close_seconds_count"] >= 20
    assert increase["storylog_socket_sends_total"] >= 40


def test_writers_follow_the_tick_of_a_keeper(start_cluster):
    cluster = start_cluster(settings={"keeper.min_tick": "10ms"})
    load = ["--rate=4000", "--writers=4", "--readers=1", "--stories=1", "--threads=1", "--warmup=0s", "--duration=3s"]
    ticked_counts = [0.0]

    def run_load():
        summary = cluster.run_client_command("bench", *load).record
        assert (summary["error_count"], summary["violation_count"]) == (0, 0)
        metrics = "".join(read_metrics(cluster, f"keeper-{index}") for index in range(3))
        ticked_counts.append(sum(map(float, re.findall(r"storylog_keeper_tick_offset_seconds_count (.+)", metrics))))
        ticked_count = ticked_counts[-1] - ticked_counts[-2]
        assert ticked_count < 1500  # Each writer sends at most one such request per 10 ms.
        return ticked_count

    # On a slow machine, one run sends fewer and larger requests.
    wait_until(lambda: run_load() > 100)


def test_alerts_and_documentation_name_existing_metrics(stuck_cluster):
    cluster, leader = stuck_cluster
    node_names = ("coordinator-0", "merger-0", "keeper-1" if leader == "keeper-0" else "keeper-0")
    exported_names = set(re.findall(r"# TYPE (\w+)", "".join(read_metrics(cluster, name) for name in node_names)))
    name_pattern = re.compile(r"\b(?:storylog|process)_\w+")

    (group,) = yaml.safe_load((REPOSITORY_ROOT / "deploy/prometheus/alerts.yml").read_text())["groups"]
    assert {name for rule in group["rules"] for name in name_pattern.findall(rule["expr"])} <= exported_names
    panels = json.loads((REPOSITORY_ROOT / "deploy/grafana/dashboard.json").read_text())["panels"]
    queries = " ".join(target["expr"] for panel in panels for target in panel["targets"])
    assert {name.removesuffix("_bucket") for name in name_pattern.findall(queries)} <= exported_names
    assert set(name_pattern.findall((REPOSITORY_ROOT / "docs/operator/monitoring.md").read_text())) == exported_names


def test_page_shows_the_lagging_story_as_text(stuck_cluster, tmp_path):
    cluster, leader = stuck_cluster
    document = render_page(HttpClient(cluster).url, tmp_path)
    name = re.escape(html.escape(MARKUP_STORY, quote=False))
    assert re.search(rf'<tr class="failing"><td>{name}</td><td>\w+</td><td>{leader}</td>', document)
    assert ">degraded<" in document
    assert "<img" not in document


def test_page_of_another_origin_cannot_append(api, tmp_path):
    url = make_story_url("http-browser")
    page = tmp_path / "page.html"
    page.write_text(f"""<body><script>
        fetch("{api.url}{url}", {{method: "POST", mode: "no-cors", body: '{{"payload": 1}}'}})
          .finally(() => document.body.replaceChildren("request ended"));</script>""")
    assert "<body>request ended" in render_page(page.as_uri(), tmp_path / "profile")
    api.send_request(url, expected_status=404)


def test_every_node_is_healthy_and_ready(shared_cluster):
    for role in ("keeper", "merger", "coordinator"):
        client = HttpClient(shared_cluster, f"{role}-0")
        assert client.send_request("/healthz").record == client.send_request("/readyz").record == {"status": "ok"}
        assert f'name="{role}-0",role="{role}"' in read_metrics(shared_cluster, f"{role}-0")


@pytest.mark.parametrize("path", ["/healthz", "/readyz"])
def test_health_checks_answer_head_requests(api, path):
    assert api.send_request(path, method="HEAD").headers["Content-Type"] == "application/json"


def test_status_waits_for_health(stuck_cluster, api):
    cluster, _ = stuck_cluster
    assert json.loads(HttpClient(cluster).send_request("/v1/status?wait=100ms").body)["healthy"] is False
    assert json.loads(api.send_request("/v1/status?wait=60s").body)["healthy"] is True
