import calendar
import json
import signal
import time
from urllib.parse import quote

import pytest

from support.browser import run_browser
from support.http_client import HttpClient, encode_lines, make_story_url
from support.secure_cluster import SecureCluster
from support.waiting import wait_until

# The tests share one browser.
pytestmark = pytest.mark.xdist_group("web_page")

MARKUP = '<img src=x onerror="document.body.remove()"> &amp; #?%2F+\\é'


@pytest.fixture(scope="module")
def shared_browser(tmp_path_factory):
    with run_browser(tmp_path_factory.mktemp("browser")) as browser:
        yield browser


@pytest.fixture
def browser(shared_browser):
    yield shared_browser
    shared_browser.driver.get("about:blank")
    assert shared_browser.take_script_errors() == []


def append_events(api, chronicle, events, story="story"):
    url = make_story_url(quote(chronicle, safe=""), "events?timeout=60s", quote(story, safe=""))
    return api.send_request(url, encode_lines(events)).records


def open_complete_view(browser, api, **parameters):
    """A range that takes over a second to close, as on an overloaded machine, is shown as incomplete."""

    def is_complete():
        browser.open_view(api.url, **parameters)
        return browser.read_texts(".verdict.complete")

    wait_until(is_complete)


def make_probe(run_id, **metrics):
    return {"run_id": run_id, "kind": "probe", "payload": metrics}


def test_table_sorts_runs_and_charts_follow_it(browser, api):
    scores = {"run-2": [0.1, 0.9, 0.2], "run-10": [0.3, 0.4, 0.5], "run-3": [-1, 0, 0.05]}
    events = [make_probe(run, step=step, eval={"score": scores[run][step]}) for step in range(3) for run in scores]
    append_events(api, "ui-runs", [*events, {"run_id": "run-1", "payload": "text"}, {"payload": {"rare": 1}}])
    claims_url = make_story_url("ui-runs", "claims")
    api.send_request(claims_url, {"operation_id": "run-3", "owner": "agent"})
    holder = {"operation_id": "launch", "owner": "agent"}
    generation = api.send_request(claims_url, holder | {"run_id": "run-2"}).record["generation"]
    api.send_request(claims_url + "/finish", holder | {"generation": generation, "result": "done"})

    open_complete_view(browser, api, chronicle="ui-runs", story="story")
    assert browser.read_texts("figcaption") == ["step", "eval.score", "rare"]
    browser.click_element("th a", "Run")
    assert browser.read_column("Run") == ["(no run id)", "run-1", "run-2", "run-3", "run-10"]
    assert browser.read_column("Claim") == ["", "", "finished", "held", ""]
    browser.click_element("th a", "eval.score")
    assert browser.read_column("eval.score") == ["0.5", "0.2", "0.05", "", ""]
    browser.click_element("select[name=statistic] option", "Max")
    assert browser.read_column("eval.score") == ["0.9", "0.5", "0.05", "", ""]
    browser.click_element("th a", "eval.score")
    assert browser.read_column("eval.score") == ["0.05", "0.5", "0.9", "", ""]

    browser.click_element("select[name=x] option", "step")
    browser.click_element("input[value='story/']")
    browser.click_element("input[value='story/run-3']")
    expected_lines = {run: [[step, scores[run][step], False] for step in range(3)] for run in ("run-2", "run-10")}
    assert browser.read_chart("eval.score") == expected_lines
    browser.driver.refresh()
    browser.wait_until_loaded()
    assert browser.read_chart("eval.score") == expected_lines
    assert browser.read_column("eval.score") == ["0.05", "0.5", "0.9", "", ""]
    browser.driver.back()
    wait_until(lambda: len(browser.read_texts(".legend .swatch")) == 3)

    browser.click_element("td a", "(no run id)")
    assert '{"rare": 1}' in browser.read_column("Payload") and set(browser.read_column("Run")) == {""}


def test_open_range_is_marked(browser, api, shared_cluster):
    shared_cluster.run_client_command("story", "create", "ui-open/story", "--acceptance-window=1h")
    append_events(api, "ui-open", [make_probe("run", loss=1)])
    browser.open_view(api.url, chronicle="ui-open", story="story", view="events")
    assert browser.read_texts(".verdict strong") == ["Incomplete"]
    assert browser.read_texts("td .badge") == ["provisional"]
    browser.click_element(".tabs a", "Runs")
    assert browser.read_texts(".verdict strong") == ["Incomplete"]
    assert browser.read_column("Run") == []


def test_chart_marks_complete_through(browser, api):
    first, second = (append_events(api, "ui-mark", [make_probe("run", loss=loss)])[0] for loss in (2, 1))
    end_ns = parse_time_ns(second["timestamp"]) + 1
    open_complete_view(browser, api, chronicle="ui-mark", story="story", end=end_ns)
    script = """
        const chart = Chart.getChart(document.querySelector("canvas"));
        const x = Math.floor(chart.scales.x.getPixelForValue(arguments[0]));
        return [x, x - 20].map(x => [...chart.ctx.getImageData(x, chart.chartArea.top + 30, 1, 1).data]);
    """
    # The page rounds times down to microseconds, one of which can be wider than a pixel here.
    mark_pixel, other_pixel = browser.run_script(script, end_ns // 1000 / 1000)
    assert mark_pixel == [0x2C, 0xA0, 0x5A, 255] != other_pixel
    assert [point[:2] for point in browser.read_chart("loss")["run"]] == [
        [pytest.approx(parse_time_ns(event["timestamp"]) / 1e6, abs=0.01), loss]
        for event, loss in ((first, 2), (second, 1))
    ]


def parse_time_ns(timestamp):
    return calendar.timegm(time.strptime(timestamp[:19], "%Y-%m-%dT%H:%M:%S")) * 10**9 + int(timestamp[20:29])


def test_users_text_stays_text(browser, api):
    event = {"run_id": MARKUP, "kind": MARKUP, "payload": {MARKUP: 1, "__proto__": 2, "text": MARKUP + "x" * 500}}
    append_events(api, MARKUP, [event], story=MARKUP)
    wait_until(
        lambda: api.send_request(f"/v1/chronicles/{quote(MARKUP, safe='')}/events").records[-1]["verdict"] == "complete"
    )
    browser.open_view(api.url, filter="<img")
    for title in ("Chronicle", "Story", "Run"):
        assert browser.read_column(title) == [MARKUP]
        if title == "Run":
            assert (browser.read_column(MARKUP), browser.read_column("__proto__")) == (["1"], ["2"])
            assert list(browser.read_chart(MARKUP)) == [MARKUP]
        assert browser.read_texts("img") == []
        browser.click_element("td a")
    assert browser.read_column("Kind") == [MARKUP]
    browser.click_element("summary")
    wait_until(lambda: browser.read_column("Payload")[0].endswith(json.dumps(event["payload"])))
    browser.open_view(api.url, chronicle=MARKUP, story="<img src=x>")
    assert "<img src=x>" in browser.read_texts("#error")[0]
    assert browser.read_texts("img") == []
    browser.open_view(api.url, chronicle=MARKUP, story="..", view="events")
    assert browser.read_column("Run") is None


def test_large_campaign_has_one_page_of_elements_and_bounded_charts(browser, api):
    append_events(api, "ui-large", [make_probe(f"run-{index}", score=index * 7 % 6000) for index in range(6000)], "a")
    long_events = [make_probe("long", score=-1)] * 100_001
    append_events(api, "ui-large", long_events + [make_probe("spike", score=-(n == 1234)) for n in range(5000)], "b")
    open_complete_view(
        browser, api, chronicle="ui-large", view="runs", sort="-field.score", compare=["b/long", "b/spike"]
    )
    assert browser.read_texts(".pager .note") == ["1\u2013100 of 6,002 runs"]
    browser.click_element(".pager a", "Next")
    assert browser.read_column("score") == [str(score) for score in range(5899, 5799, -1)]
    lines = browser.read_chart("score")
    assert max(map(len, lines.values())) <= 502
    assert [{point[1] for point in points} for points in lines.values()] == [{-1}, {-1, 0}]
    assert browser.read_texts(".legend > span") == ["b / long (means)", "b / spike"]
    browser.find_element("input[name=filter]").send_keys("RUN-5999")
    wait_until(lambda: browser.read_column("Run") == ["run-5999"])


def test_server_sorts_more_runs_than_the_table_holds(browser, api):
    append_events(api, "ui-huge", [make_probe(f"run-{index}", score=index) for index in range(20_001)])
    open_complete_view(browser, api, chronicle="ui-huge", story="story", sort="-field.score")
    assert browser.read_column("score")[0] == "20000"
    browser.click_element("th a", "score")
    assert browser.read_column("score")[0] == "0"


def test_event_pages_skip_nothing_among_equal_timestamps(browser, api, shared_cluster):
    shared_cluster.run_client_command("story", "create", "ui-pages/story", "--acceptance-window=1h")
    start_ns = time.time_ns() + 10**9
    offsets = [0] * 30 + [1] * 150 + [2] * 70 + list(range(3, 60))
    events = [
        {"payload": str(index), "operation_id": f"{index:03}", "timestamp": start_ns + offset}
        for index, offset in enumerate(offsets)
    ]
    append_events(api, "ui-pages", events)
    browser.open_view(api.url, chronicle="ui-pages", story="story", view="events", end=start_ns + 100)
    payloads = browser.read_column("Payload")
    while "Older" in browser.read_texts(".controls a"):
        browser.click_element(".controls a", "Older")
        payloads += browser.read_column("Payload")
    assert payloads == [event["payload"] for event in reversed(events)]


def test_tail_shows_each_new_event_once_across_a_restart(browser, cluster):
    api = HttpClient(cluster)

    def append_and_check(start_index, end_index):
        events = [{"payload": str(index), "run_id": run} for index in range(start_index, end_index) for run in "ab"]
        append_events(api, "lab", events)
        expected_payloads = [str(index) for index in reversed(range(end_index))][:100]
        wait_until(lambda: browser.read_column("Payload") == expected_payloads)

    append_events(api, "lab", [{"payload": "0", "run_id": "a"}])
    browser.open_view(api.url, chronicle="lab", view="tail", run="a")
    append_and_check(1, 5)
    cluster.kill_node("coordinator-0")
    wait_until(lambda: browser.read_texts("main .error"))
    cluster.restart_node("coordinator-0")
    append_and_check(5, 10)
    append_and_check(10, 1000)
    browser.click_element(".controls a", "Pause")
    assert browser.read_column("Payload")[0] == "999"


def test_huge_values_are_drawn(browser, api):
    scores = {"huge": [1, 1.7976931348623157e308], "wide": [-1e308, 1e308]}
    append_events(api, "ui-huge-values", [make_probe(run, score=score) for run in scores for score in scores[run]])
    open_complete_view(browser, api, chronicle="ui-huge-values", story="story", sort="run_id")
    assert browser.read_column("score") == ["1.798e+308", "1e+308"]
    labels = browser.run_script(
        "return Chart.getChart(document.querySelector('canvas')).scales.y.ticks.map(t => t.label)"
    )
    assert "1e+308" in labels and "NaN" not in labels


def test_table_ranks_as_a_summary_does(browser, api):
    scores = {"b": [-2], "\U0001f600": [-2], "\uff5e": [-2], "a": [-2], "none": ["text"], "overflow": [1e308, 1e308]}
    append_events(api, "ui-ranks", [make_probe(run, score=score) for run in scores for score in scores[run]])
    # The last events have no score.
    append_events(api, "ui-ranks", [make_probe("b", score=float("nan"))] + [make_probe("a", loss=1)] * 110)
    open_complete_view(browser, api, chronicle="ui-ranks", story="story")
    for statistic, direction in (("last", "-"), ("sum", "-"), ("sum", ""), ("max", "-")):
        query = f"summary?field=score&group_by=run_id&order_by={direction}score.{statistic}"
        expected_runs = [row["run_id"] for row in api.send_request(make_story_url("ui-ranks", query)).records[:-1]]
        open_complete_view(
            browser, api, chronicle="ui-ranks", story="story", statistic=statistic, sort=f"{direction}field.score"
        )
        assert browser.read_column("Run") == expected_runs
    open_complete_view(browser, api, chronicle="ui-ranks", story="story", field="score", statistic="sum")
    browser.click_element("th a", "score")
    assert browser.read_column("Run") == ["overflow", "a", "b", "\uff5e", "\U0001f600", "none"]


def test_line_starts_at_its_elapsed_time_and_is_interrupted_by_nan(browser, api):
    start_ns = time.time_ns() - 100 * 10**9
    events = [
        make_probe("run", loss=loss) | {"occurred_at": start_ns + 30 * index * 10**9}
        for index, loss in enumerate([4, 3, float("nan"), 1])
    ]
    start = [append_events(api, "ui-elapsed", [event])[0]["timestamp"] for event in events][1]
    open_complete_view(browser, api, chronicle="ui-elapsed", story="story", start=start, x="elapsed")
    assert [(round(x), y) for x, y, _ in browser.read_chart("loss")["run"]] == [(30, 3), (60, None), (90, 1)]


def test_long_run_continues_with_its_provisional_events(browser, api, shared_cluster):
    shared_cluster.run_client_command("story", "create", "ui-long/story", "--acceptance-window=5s")
    append_events(api, "ui-long", [make_probe("run", loss=1)] * 100_001)
    open_complete_view(browser, api, chronicle="ui-long", story="story", end=time.time_ns())

    def read_last_point():
        append_events(api, "ui-long", [make_probe("run", loss=2)])
        browser.open_view(api.url, chronicle="ui-long", story="story")
        return browser.read_chart("loss")["run"][-1][1:]

    wait_until(lambda: read_last_point() == [2, True])
    assert browser.read_texts(".legend > span") == ["run (means)"]


def test_filter_starts_at_the_newest_events(browser, api):
    append_events(api, "ui-filter", [{"payload": "old"}] * 150 + [{"payload": "new", "kind": "crash"}])
    open_complete_view(browser, api, chronicle="ui-filter", story="story", view="events")
    browser.click_element(".controls a", "Older")
    browser.find_element("input[name=kind]").send_keys("crash\n")
    wait_until(lambda: browser.read_column("Payload") == ["new"])


def test_views_show_no_expired_event_without_a_notice(browser, api, shared_cluster):
    append_events(api, "ui-expiry", [make_probe(f"run-{index}", loss=1) for index in range(6)])
    open_complete_view(browser, api, chronicle="ui-expiry", story="story", sort="run_id")
    runs_window = browser.driver.current_window_handle
    browser.driver.switch_to.new_window()
    open_complete_view(browser, api, chronicle="ui-expiry", story="story", view="tail")
    assert len(browser.read_column("Payload")) == 6 and "expired" not in browser.read_texts(".verdict")[0]
    shared_cluster.run_client_command("story", "set-retention", "ui-expiry/story", "1s")
    wait_until(
        lambda: browser.read_column("Payload") == [] and "have expired" in "".join(browser.read_texts(".verdict"))
    )
    browser.driver.close()
    browser.driver.switch_to.window(runs_window)
    browser.click_element("input[value='story/run-5']")
    assert "have expired" in browser.read_texts("section .error")[0]
    for view in ("runs", "events"):
        browser.open_view(api.url, chronicle="ui-expiry", story="story", view=view)
        assert "have expired" in browser.read_texts(".verdict")[0]


@pytest.mark.parametrize("source", [{"story": "story"}, {}], ids=["story", "chronicle"])
def test_tail_removes_a_deleted_story(browser, api, shared_cluster, source):
    chronicle = f"ui-deleted-{len(source)}"
    append_events(api, chronicle, [{"payload": "kept"}], "other")
    append_events(api, chronicle, [{"payload": "deleted"}])
    open_complete_view(browser, api, chronicle=chronicle, view="tail", **source)
    assert browser.read_column("Payload")[0] == "deleted"
    shared_cluster.run_client_command("story", "delete", f"{chronicle}/story")
    wait_until(lambda: browser.read_column("Payload") == ([] if source else ["kept"]))
    if source:
        wait_until(lambda: "This story was deleted" in "".join(browser.read_texts("main .error")))


def test_tail_is_not_complete_while_the_coordinator_is_silent(browser, cluster):
    api = HttpClient(cluster)
    append_events(api, "lab", [{"payload": "first"}])
    open_complete_view(browser, api, chronicle="lab", story="story", view="tail")
    cluster.signal_node("coordinator-0", signal.SIGSTOP)
    try:
        wait_until(lambda: browser.read_texts("main .error") and not browser.read_texts(".verdict"))
    finally:
        cluster.signal_node("coordinator-0", signal.SIGCONT)
    wait_until(lambda: browser.read_texts(".verdict.complete"))


def test_page_shows_only_what_its_token_may_read(browser, start_cluster):
    cluster = SecureCluster(start_cluster(is_secure=True))
    api = HttpClient(cluster.local, ca_file=cluster.ca_file, token=cluster.admin_token)
    for chronicle in ("granted", "other"):
        append_events(api, chronicle, [make_probe("run", loss=1)])
    token = cluster.create_token("--read", "granted")

    browser.open_view(api.url)
    assert browser.read_column("Chronicle") is None
    browser.find_element("#token").send_keys(token["token"])
    browser.click_element("#login button")
    assert browser.read_column("Chronicle") == ["granted"]
    browser.open_view(api.url, chronicle="other", story="story")
    assert browser.read_texts("#error")[0].startswith("PERMISSION_DENIED")
    open_complete_view(browser, api, chronicle="granted", story="story")
    assert browser.read_column("loss") == ["1"]
    assert "claims" not in "".join(browser.read_texts(".note"))

    browser.click_element(".tabs a", "Live tail")
    assert token["token"] not in browser.driver.current_url
    cluster.run_admin_command("token", "revoke", token["id"])
    wait_until(lambda: browser.find_element("#login").is_displayed())
    assert browser.read_texts(".verdict") == []
    browser.click_element("#logout")
    assert browser.run_script("return sessionStorage.length") == 0


def test_page_loads_only_its_own_files(browser, api):
    browser.driver.get(f"{api.url}/ui/#filter=none")
    browser.wait_until_loaded()
    assert browser.driver.current_url == f"{api.url}/ui#filter=none"
    urls = browser.run_script("return performance.getEntriesByType('resource').map(entry => entry.name)")
    assert f"{api.url}/ui/chart.min.js" in urls and all(url.startswith(f"{api.url}/") for url in urls)
    assert "default-src 'self'" in api.send_request("/ui").headers["Content-Security-Policy"]
    api.send_request("/ui/missing.js", expected_status=404)


def test_different_values_of_a_column_read_differently(browser, api):
    scores = {"a": 0.99999991, "b": 0.99999997, "c": 0.123456789, "d": 0.123456789}
    append_events(api, "ui-digits", [make_probe(run, score=score) for run, score in scores.items()])
    open_complete_view(browser, api, chronicle="ui-digits", story="story", sort="run_id")
    assert browser.read_column("score") == ["0.99999991", "0.99999997", "0.123457", "0.123457"]


def test_unusual_names_keep_the_layout_and_the_other_claims(browser, api):
    runs = ["W" * 128, "x\u202eabc"]
    for story in ("story", "%2E%2E"):
        api.send_request(
            make_story_url("ui-names", "events", story), encode_lines([make_probe(run, loss=1) for run in runs])
        )
    api.send_request(make_story_url("ui-names", "claims"), {"operation_id": runs[0], "owner": "agent"})
    open_complete_view(browser, api, chronicle="ui-names", view="runs", sort="story")
    assert browser.read_column("Story") == ["..", "..", "story", "story"]
    assert browser.read_column("Claim") == ["", "", "held", ""]
    assert "The claims are incomplete" in "".join(browser.read_texts(".note"))
    assert browser.read_column("Run")[2:] == [runs[0], "x\\u202eabc"]
    assert browser.run_script("return document.documentElement.scrollWidth <= document.documentElement.clientWidth")
