"""Detects entries that a change of the source has made stale, without building anything."""

import pytest

from mutation.run import insert_bug, load_table, read_source, shrink_limits

BUGS = load_table("bugs")


@pytest.mark.parametrize("bug", BUGS.values(), ids=BUGS)
def test_bug_applies_to_source(bug):
    assert insert_bug(bug)[bug["file"]] != read_source(bug["file"])


def test_small_limits_apply_to_source():
    assert all(text != read_source(file) for file, text in shrink_limits().items())
