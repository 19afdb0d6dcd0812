"""The limits and errors that the replies of all MCP tools share."""

import bisect
import contextlib
import hashlib
from collections import OrderedDict
from collections.abc import Callable, Iterable, Iterator
from typing import Annotated, Any, TypeVar

from mcp.server.fastmcp.exceptions import ToolError
from pydantic import Field

from ._native import format_timestamp
from ._payloads import encode_json
from .errors import DataLossError, NotFoundError, StorylogError
from .results import LostRange

MAX_REPLY_BYTES = 64 << 10  # Of the JSON text of one reply.
PREVIEW_CHARACTER_COUNT = 4096  # A multiple of 4, so that it also cuts base64 correctly.

_Item = TypeVar("_Item")

_MAX_VERDICT_LIST_BYTES = 8 << 10
_VERDICT_LIST_NAMES = ("skipped_stories", "lost_ranges", "overdue_keepers")
_MAX_SAVED_LIST_COUNT = 32

_saved_lists: OrderedDict[str, list[Any]] = OrderedDict()  # The lists that replies have cut, by id, oldest first.


def take_items(items: Iterable[_Item]) -> list[_Item]:
    """Return the first items, up to and including the one with which they exceed a reply."""
    taken_items = []
    size_bytes = 0
    for item in items:
        taken_items.append(item)
        size_bytes += len(encode_json(item).encode()) + 1
        if size_bytes > MAX_REPLY_BYTES:
            break
    return taken_items


def count_fitting_items(item_count: int, encode_items: Callable[[int], str], max_bytes: int = MAX_REPLY_BYTES) -> int:
    """Return the highest count up to `item_count` for which `encode_items(count)` has at most `max_bytes`, or zero."""

    def is_too_large(count: int) -> bool:
        return len(encode_items(count).encode()) > max_bytes

    return bisect.bisect_left(range(1, item_count), True, key=is_too_large) if is_too_large(item_count) else item_count


def _save_list(items: list[Any]) -> str:
    list_id = hashlib.sha256(encode_json(items).encode()).hexdigest()[:16]
    _saved_lists[list_id] = items
    _saved_lists.move_to_end(list_id)
    if len(_saved_lists) > _MAX_SAVED_LIST_COUNT:
        _saved_lists.popitem(last=False)
    return list_id


def _cut_list(name: str, items: list[Any]) -> dict[str, Any]:
    item_count = count_fitting_items(len(items), lambda count: encode_json(items[:count]), _MAX_VERDICT_LIST_BYTES)
    if item_count == len(items):
        return {}
    next_page = {"list_id": _save_list(items), "offset": item_count}
    return {name: items[:item_count], f"{name}_truncated": {"item_count": len(items), "get_list_page": next_page}}


def cut_verdict_lists(members: dict[str, Any]) -> dict[str, Any]:
    """Shorten each long list of a verdict or an error, and add the arguments with which get_list_page has the rest."""
    result = dict(members)
    for name in _VERDICT_LIST_NAMES:
        result |= _cut_list(name, members.get(name) or [])
    return result


# The docstring is the tool description.
async def get_list_page(list_id: str, offset: Annotated[int, Field(ge=0)] = 0) -> str:
    """Return more of a long list, such as `skipped_stories` or `lost_ranges`, that a recent reply or error has cut.

    That reply has the arguments, for example in `skipped_stories_truncated`.
    If `truncated` is true, repeat the call with the arguments in `next_page`.
    """
    with convert_errors():
        if list_id not in _saved_lists:
            raise NotFoundError("the server no longer has a list with this list_id; repeat the call that returned it")
    items = _saved_lists[list_id]
    page_items = take_items(items[offset:])

    def encode_reply(item_count: int) -> str:
        reply: dict[str, Any] = {"truncated": offset + item_count < len(items)}
        if reply["truncated"]:
            reply["next_page"] = {"list_id": list_id, "offset": offset + item_count}
        return encode_json(reply | {"items": page_items[:item_count]})

    return encode_reply(count_fitting_items(len(page_items), encode_reply))


def encode_lost_ranges(ranges: Iterable[LostRange]) -> dict[str, Any]:
    items = [
        {"story": path, "start": format_timestamp(start), "end": format_timestamp(end)} for path, start, end in ranges
    ]
    return {"lost_ranges": items} if items else {}


@contextlib.contextmanager
def convert_errors() -> Iterator[None]:
    try:
        yield
    except StorylogError as error:
        message = str(error)[:PREVIEW_CHARACTER_COUNT]
        fields: dict[str, Any] = {"error": error.code, "message": message, "operation_id": error.operation_id}
        if isinstance(error, DataLossError):
            fields |= cut_verdict_lists(encode_lost_ranges(error.lost_ranges))
        raise ToolError(encode_json(fields)) from error
