"""Drives a headless Chromium that can resolve no host name."""

import contextlib
import os
import shutil
from urllib.parse import urlencode

from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

from support.waiting import wait_until


class Browser:
    def __init__(self, driver):
        self.driver = driver

    def open_view(self, base_url, **parameters):
        self.driver.get("about:blank")
        self.driver.get(f"{base_url}/ui#{urlencode(parameters, doseq=True)}")
        self.wait_until_loaded()

    def run_script(self, script, *arguments):
        return self.driver.execute_script(script, *arguments)

    def wait_until_loaded(self):
        """Lets a pending hashchange event run first."""
        self.driver.execute_async_script("setTimeout(arguments[0])")
        wait_until(lambda: self.read_texts("main[aria-busy=false]") and not self.read_texts("[aria-busy=true]"))

    def find_element(self, selector):
        return self.driver.find_element(By.CSS_SELECTOR, selector)

    def click_element(self, selector, text=None):
        """Clicks the first element that matches `selector`, and has `text` if that is given."""
        script = """
            const [selector, text] = arguments;
            return [...document.querySelectorAll(selector)].find(e => text === null || e.textContent === text);
        """
        self.run_script(script, selector, text).click()
        self.wait_until_loaded()

    def read_texts(self, selector):
        return self.run_script("return [...document.querySelectorAll(arguments[0])].map(e => e.textContent)", selector)

    def read_column(self, title):
        """Returns None if the table has no such column."""
        script = """
            const index = [...document.querySelectorAll("th")].findIndex(e => e.textContent === arguments[0]);
            const rows = [...document.querySelectorAll("tbody tr")];
            return index < 0 ? null : rows.map(row => row.cells[index].textContent);
        """
        return self.run_script(script, title)

    def read_chart(self, path):
        """Returns each line's points as [x, y, is_provisional], by the run's label."""
        script = """
            const label = `Chart of ${arguments[0]}`;
            const chart = Chart.getChart([...document.querySelectorAll("canvas")].find(e => e.ariaLabel === label));
            return chart.data.datasets.map(line => [line.label, line.data.map(p => [p.x, p.y, p.isProvisional])]);
        """
        return dict(self.run_script(script, path))

    def take_script_errors(self):
        """Returns the uncaught exceptions and policy violations since the last call."""
        return [entry for entry in self.driver.get_log("browser") if entry["source"] != "network"]


@contextlib.contextmanager
def run_browser(profile_directory):
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    options.accept_insecure_certs = True  # That of a local cluster.
    options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
    arguments = ["--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--no-proxy-server"]
    arguments += ["--disable-background-networking", "--disable-component-update", "--disable-sync"]
    arguments += ["--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", f"--user-data-dir={profile_directory}"]
    arguments += ["--window-size=1440,1100", *(["--no-sandbox"] if os.geteuid() == 0 else [])]
    for argument in arguments:
        options.add_argument(argument)
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as driver:
        yield Browser(driver)
