"""A pytest plugin that starts the longest tests first under `--dist=loadgroup`, so that none ends long after the rest.

The durations are those of earlier runs in any checkout. A test without one counts as long.
"""

import collections
import json
import os
import tempfile
from pathlib import Path

import pytest

DURATIONS_PATH = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "storylog/test-durations.json"
UNKNOWN_DURATION_SECONDS = 30


def read_durations():
    try:
        return json.loads(DURATIONS_PATH.read_text())
    except (OSError, ValueError):
        return {}


def find_group(item):
    """Returns the name of a module fixture of the test, which each of its workers would build again, or None."""
    for name, definitions in item._fixtureinfo.name2fixturedefs.items():
        if definitions[-1].scope == "module":
            return f"{definitions[-1].baseid}:{name}"
    return None


class DurationRecorder:
    """Runs in the controller. It reads the durations once, because all workers must produce the same order."""

    def __init__(self):
        self.previous_durations = read_durations()
        self.durations = collections.Counter()

    @pytest.hookimpl(optionalhook=True)
    def pytest_configure_node(self, node):
        node.workerinput["durations"] = self.previous_durations

    def pytest_runtest_logreport(self, report):
        if not report.skipped or hasattr(report, "wasxfail"):
            self.durations[dict(report.user_properties).get("test_id", report.nodeid)] += report.duration

    def pytest_sessionfinish(self):
        DURATIONS_PATH.parent.mkdir(parents=True, exist_ok=True)
        with tempfile.NamedTemporaryFile("w", dir=DURATIONS_PATH.parent, delete=False) as file:
            json.dump(read_durations() | self.durations, file)
        os.replace(file.name, DURATIONS_PATH)


def pytest_configure(config):
    if not hasattr(config, "workerinput"):
        config.pluginmanager.register(DurationRecorder())


# xdist's hook, which reads the groups and appends them to the ids, must run after this one.
@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(config, items):
    if not hasattr(config, "workerinput"):
        return
    units, unit_durations = {}, collections.Counter()
    for item in items:
        item.user_properties.append(("test_id", item.nodeid))
        if group := find_group(item):
            item.add_marker(pytest.mark.xdist_group(group))
        units[item] = group or item.nodeid
        unit_durations[units[item]] += config.workerinput["durations"].get(item.nodeid, UNKNOWN_DURATION_SECONDS)
    items.sort(key=lambda item: -unit_durations[units[item]])
