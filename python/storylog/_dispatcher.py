"""Turns the C++ client's callbacks into asyncio futures."""

import asyncio
import itertools
from collections.abc import Callable
from typing import Any, Concatenate, ParamSpec

from . import _interrupts, _native
from ._connection import Connection
from .errors import UnavailableError

_Parameters = ParamSpec("_Parameters")


class Dispatcher:
    """Delivers the results of one connection to the event loop that created it."""

    def __init__(self, connection: Connection) -> None:
        self.connection = connection
        self._loop = asyncio.get_running_loop()
        self._queue = _native.CompletionQueue()
        self._tokens = itertools.count()
        self._futures: dict[int, asyncio.Future[Any]] = {}
        self._earlier_interrupt = _interrupts.get_last_message()
        _interrupts.mark_runner_interrupts()

    def is_interrupt(self, exception: BaseException | None) -> bool:
        """Return whether `exception` is due to Ctrl-C, which asyncio.run turns into a cancellation."""
        if _interrupts.is_interrupt(exception, self._earlier_interrupt):
            return True
        is_cancellation = isinstance(exception, asyncio.CancelledError)
        return is_cancellation and _interrupts.is_interrupt_propagating(self._earlier_interrupt)

    def start_operation(
        self,
        start: Callable[Concatenate[_native.CompletionQueue, int, _Parameters], None],
        *arguments: _Parameters.args,
        **keywords: _Parameters.kwargs,
    ) -> asyncio.Future[Any]:
        """Cancelling the returned future discards the result, but does not stop the operation."""
        if self.connection.is_inherited() or asyncio.get_running_loop() is not self._loop:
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
