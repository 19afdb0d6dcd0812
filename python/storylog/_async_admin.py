"""The asyncio form of storylog.admin."""

import asyncio
import functools
from collections.abc import Callable, Coroutine
from typing import Any, ParamSpec, TypeVar

from . import admin

_Parameters = ParamSpec("_Parameters")
_Result = TypeVar("_Result")


def _run_in_thread(function: Callable[_Parameters, _Result]) -> Callable[_Parameters, Coroutine[Any, Any, _Result]]:
    @functools.wraps(function)
    async def call_function(*arguments: _Parameters.args, **options: _Parameters.kwargs) -> _Result:
        return await asyncio.to_thread(function, *arguments, **options)

    return call_function


class Admin:
    """The calls of storylog.admin.Admin as coroutines. Cancelling one does not withdraw its change."""

    def __init__(self, blocking_admin: admin.Admin) -> None:
        self.create_story = _run_in_thread(blocking_admin.create_story)
        self.describe_story = _run_in_thread(blocking_admin.describe_story)
        self.reshard_story = _run_in_thread(blocking_admin.reshard_story)
        self.set_retention = _run_in_thread(blocking_admin.set_retention)
        self.delete_story = _run_in_thread(blocking_admin.delete_story)
        self.delete_chronicle = _run_in_thread(blocking_admin.delete_chronicle)
        self.describe_chronicle = _run_in_thread(blocking_admin.describe_chronicle)
        self.set_quota = _run_in_thread(blocking_admin.set_quota)
        self.list_stories = _run_in_thread(blocking_admin.list_stories)
        self.list_chronicles = _run_in_thread(blocking_admin.list_chronicles)
        self.get_status = _run_in_thread(blocking_admin.get_status)
        self.list_nodes = _run_in_thread(blocking_admin.list_nodes)
        self.get_upgrade_status = _run_in_thread(blocking_admin.get_upgrade_status)
        self.finalize_upgrade = _run_in_thread(blocking_admin.finalize_upgrade)
        self.create_token = _run_in_thread(blocking_admin.create_token)
        self.list_tokens = _run_in_thread(blocking_admin.list_tokens)
        self.revoke_token = _run_in_thread(blocking_admin.revoke_token)
        self.drain_node = _run_in_thread(blocking_admin.drain_node)
        self.accept_story_loss = _run_in_thread(blocking_admin.accept_story_loss)
        self.reopen_partition = _run_in_thread(blocking_admin.reopen_partition)
        self.cancel_drain = _run_in_thread(blocking_admin.cancel_drain)
        self.remove_node = _run_in_thread(blocking_admin.remove_node)
        self.remove_lost_node = _run_in_thread(blocking_admin.remove_lost_node)
        self.readmit_node = _run_in_thread(blocking_admin.readmit_node)
