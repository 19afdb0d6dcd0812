"""Reads the links and headings of Markdown pages."""

import re


def read_prose(path):
    return re.sub(r"^ *```.*?^ *```$", "", path.read_text(), flags=re.MULTILINE | re.DOTALL)


def list_anchors(path):
    """The anchors that GitHub gives the headings."""
    headings = re.findall(r"^#+ (.*)$", read_prose(path), re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def list_links(path):
    """The relative links of a page, as pairs of the target's path and anchor."""
    links = re.findall(r"\]\((?!\w+://)([^)#\s]*)#?([^)\s]*)\)", read_prose(path))
    return [((path.parent / target).resolve() if target else path, anchor) for target, anchor in links]
