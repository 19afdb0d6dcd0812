"""Turns the C++ client's callbacks into asyncio futures."""

import asyncio
import itertools
import os
import signal
from collections.abc import Callable
from typing import Any, Concatenate, ParamSpec

from . import _native
from ._connection import Connection, is_interrupt
from .errors import UnavailableError

_Parameters = ParamSpec("_Parameters")


def _is_cancelled_by_sigint() -> bool:
    """Return whether asyncio.run has cancelled the main task for a SIGINT, and that task has not called `uncancel`."""
    # From Python 3.11 on, a method of asyncio.Runner handles the first SIGINT and cancels the main task. The other
    # tasks are cancelled while KeyboardInterrupt propagates.
    main_task = getattr(signal.getsignal(signal.SIGINT), "keywords", {}).get("main_task")
    return _get_interrupt_count() > 0 and main_task is not None and main_task.cancelling() > 0


def _get_interrupt_count() -> int:
    """Return how many SIGINTs the current asyncio.run has received. Handling one does not lower the count."""
    runner = getattr(getattr(signal.getsignal(signal.SIGINT), "func", None), "__self__", None)
    return getattr(runner, "_interrupt_count", 0)


class Dispatcher:
    """Delivers the results of one connection to the event loop that created it."""

    def __init__(self, connection: Connection) -> None:
        self.connection = connection
        self._process_id = os.getpid()
        self._loop = asyncio.get_running_loop()
        self._queue = _native.CompletionQueue()
        self._tokens = itertools.count()
        self._futures: dict[int, asyncio.Future[Any]] = {}
        self._is_created_after_sigint = _get_interrupt_count() > 0

    def is_interrupt(self, exception: BaseException | None) -> bool:
        """Return whether `exception` is due to Ctrl-C, which asyncio.run turns into a cancellation."""
        # A CancelledError in the context proves nothing: the TimeoutError of asyncio.wait_for has one too.
        may_be_sigint = isinstance(exception, asyncio.CancelledError) and not self._is_created_after_sigint
        return (may_be_sigint and _is_cancelled_by_sigint()) or is_interrupt(exception)

    def start_operation(
        self,
        start: Callable[Concatenate[_native.CompletionQueue, int, _Parameters], None],
        *arguments: _Parameters.args,
        **keywords: _Parameters.kwargs,
    ) -> asyncio.Future[Any]:
        """Cancelling the returned future discards the result, but does not stop the operation."""
        if os.getpid() != self._process_id or asyncio.get_running_loop() is not self._loop:
            raise UnavailableError("the client belongs to another process or event loop; call connect in this one")
        token = next(self._tokens)
        start(self._queue, token, *arguments, **keywords)
        # The loop refers to this object only while operations are pending, so an unused client can be collected.
        if not self._futures:
            self._loop.add_reader(self._queue.fileno(), self._deliver_results)
        future = self._futures[token] = self._loop.create_future()
        return future

    def _deliver_results(self) -> None:
        for completion in self._queue.take_completions():
            future = self._futures.pop(completion.token, None)
            if future is None or future.cancelled():
                continue
            try:
                future.set_result(completion.get_result())
            except Exception as error:
                future.set_exception(error)
        if not self._futures:
            self._loop.remove_reader(self._queue.fileno())
