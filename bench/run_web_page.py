"""Times the page at /ui in headless Chromium, on a campaign in a local cluster. Run it with PYTHONPATH=tests."""

import argparse
import json
import math
import random
import statistics
import tempfile
from pathlib import Path
from typing import Any

from support.browser import run_browser
from support.cluster import run_cluster
from support.http_client import HttpClient, make_story_url

# Opens a view, and returns the milliseconds until the frame after the view has loaded.
TIMING_SCRIPT = """
    const [url, done] = arguments;
    const startTime = performance.now();
    location.hash = url;
    const poll = () => document.querySelector("[aria-busy=true]")
        ? setTimeout(poll, 2) : requestAnimationFrame(() => setTimeout(() => done(performance.now() - startTime)));
    addEventListener("hashchange", poll, {once: true});
"""
STORY_URL = "#chronicle=lab&story=story"


def generate_event(run_index: int, step: int) -> dict[str, Any]:
    rate = 0.002 + run_index * 7919 % 1000 / 50_000
    loss = 0.2 + 2 * math.exp(-rate * step) + random.gauss(0, 0.02)
    payload = {"step": step, "loss": loss, "eval": {"score": 1 - loss / 2.5}, "gradient_norm": random.random() * loss}
    return {"run_id": f"run-{run_index}", "kind": "probe", "payload": payload | {"learning_rate": rate / (step + 10)}}


def fill_story(api: Any, run_count: int, step_count: int) -> None:
    for step in range(step_count):
        lines = "".join(json.dumps(generate_event(run_index, step)) + "\n" for run_index in range(run_count))
        api.send_request(make_story_url("lab", "events?timeout=60s"), lines.encode())
    for run_index in range(run_count):
        holder = {"operation_id": f"run-{run_index}", "owner": "agent"}
        generation = api.send_request(make_story_url("lab", "claims"), holder).record["generation"]
        if run_index % 3:
            api.send_request(make_story_url("lab", "claims/finish"), holder | {"generation": generation, "result": ""})


def time_views(browser: Any, screenshot_directory: Path | None) -> None:
    """Each measurement has a URL to start from, and the URL that is timed."""
    sorted_url = f"{STORY_URL}&sort=field.loss"
    compared_url = f"{STORY_URL}&compare=story/run-1&compare=story/run-2&x=field.step"
    measurements = {
        "stories": ("#", "#chronicle=lab"),
        "runs": ("#", STORY_URL),
        "sort-with-charts": (STORY_URL, sorted_url),
        "sort": (compared_url, f"{compared_url}&sort=run_id"),
        "filter": (compared_url, f"{compared_url}&filter=run-1"),
        "events": ("#", f"{STORY_URL}&view=events&run=run-1"),
        "tail": ("#", f"{STORY_URL}&view=tail"),
    }
    browser.driver.set_script_timeout(120)
    for name, (start_url, url) in measurements.items():
        durations_ms = []
        for _ in range(5):
            browser.driver.execute_async_script(TIMING_SCRIPT, start_url + "&page=1")
            durations_ms.append(browser.driver.execute_async_script(TIMING_SCRIPT, url))
            assert browser.read_texts("tbody tr") and not any(browser.read_texts(".error")), name
        print(f"{name}: first {durations_ms[0]:.0f} ms, median {statistics.median(durations_ms):.0f} ms")
        if screenshot_directory:
            browser.driver.save_screenshot(str(screenshot_directory / f"{name}.png"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--run-count", type=int, default=6000)
    parser.add_argument("--step-count", type=int, default=500, help="events of each run")
    parser.add_argument("--screenshot-directory", type=Path)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, run_cluster(Path(directory, "cluster")) as cluster:
        api = HttpClient(cluster)
        fill_story(api, arguments.run_count, arguments.step_count)
        with run_browser(Path(directory, "browser")) as browser:
            browser.open_view(api.url)
            time_views(browser, arguments.screenshot_directory)


if __name__ == "__main__":
    main()
