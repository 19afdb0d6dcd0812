"""Checks that every link and every mention of a page leads to a file, and to a heading of it."""

import re

from support.cli import REPOSITORY_ROOT
from support.markdown import list_anchors, list_links

DOCS_DIRECTORY = REPOSITORY_ROOT / "docs"
SOURCE_DIRECTORIES = [".ci", "bench", "cmake", "deploy", "docs", "examples", "include", "journal", "python"]
SOURCE_DIRECTORIES += ["scripts", "src", "tests"]


def list_source_files(pattern):
    """Does not use git, because a source archive has no repository."""
    paths = list(REPOSITORY_ROOT.glob(pattern))
    for directory in SOURCE_DIRECTORIES:
        paths += (REPOSITORY_ROOT / directory).rglob(pattern)
    return [path for path in paths if path.is_file() and path.suffix != ".pyc"]


def is_valid_target(path, anchor):
    return path.exists() and (not anchor or anchor in list_anchors(path))


def test_links_lead_to_files_and_headings():
    links = [(page, *link) for page in list_source_files("*.md") for link in list_links(page)]
    assert len(links) > 100
    assert [f"{page}: {path}#{anchor}" for page, path, anchor in links if not is_valid_target(path, anchor)] == []


def test_mentioned_pages_exist():
    mentions = [
        (path, name, anchor)
        for path in list_source_files("*")
        for name, anchor in re.findall(
            r"(?<![\w.]/)\b((?:docs|journal)/[\w/-]+\.(?:md|yaml))#?([\w-]*)", path.read_text(errors="replace")
        )
    ]
    assert len(mentions) > 20
    assert [mention for mention in mentions if not is_valid_target(REPOSITORY_ROOT / mention[1], mention[2])] == []


def test_index_lists_every_page():
    listed_paths = {path for index in DOCS_DIRECTORY.rglob("README.md") for path, _ in list_links(index)}
    assert set(DOCS_DIRECTORY.rglob("*.md")) - listed_paths <= {DOCS_DIRECTORY / "README.md"}
