"""Recognizes the exceptions that are due to Ctrl-C.

From Python 3.11 on, asyncio.Runner handles the first SIGINT by cancelling the main task. That CancelledError would look
like any other, so `mark_runner_interrupts` gives it a message.
"""

from __future__ import annotations

import asyncio
import functools
import gc
import signal
from collections.abc import Iterator
from typing import Any


class InterruptMessage(str):
    """The argument of the CancelledError of one SIGINT."""

    main_task: Any

    def is_active(self) -> bool:
        """Return whether the main task has not called `uncancel`."""
        return bool(self.main_task.cancelling())

    def __reduce__(self) -> tuple[Any, ...]:
        return str, (str(self),)  # A task cannot be pickled.


class _MarkingTask:
    """Takes the main task's role in the SIGINT handler of asyncio.Runner."""

    def __init__(self, task: asyncio.Task[Any]) -> None:
        self._task = task

    def __getattr__(self, name: str) -> Any:
        return getattr(self._task, name)

    def cancel(self) -> bool:
        global _last_message
        _last_message = InterruptMessage("interrupted by SIGINT")
        _last_message.main_task = self._task
        # If the awaited future is already cancelled, its CancelledError is the one that the task receives.
        awaited: Any = self._task
        while (waiter := getattr(awaited, "_fut_waiter", None)) is not None:
            awaited = waiter
        if awaited.cancelled():
            awaited._cancel_message = _last_message
        return self._task.cancel(_last_message)


_last_message: InterruptMessage | None = None


def get_last_message() -> InterruptMessage | None:
    return _last_message


def mark_runner_interrupts() -> None:
    """Mark the cancellations of the asyncio.Runner that handles SIGINT, if any, in this and its later runs."""
    handler: Any = signal.getsignal(signal.SIGINT)
    runner: Any = getattr(getattr(handler, "func", None), "__self__", None)
    is_runner = isinstance(runner, getattr(asyncio, "Runner", ()))
    if not is_runner or "_on_sigint" in vars(runner):
        return
    # The runner restores the default handler only if its own is still installed, so that one must stay.
    handler.keywords["main_task"] = _MarkingTask(handler.keywords["main_task"])
    runner._on_sigint = functools.partial(_handle_sigint, handler.func)


def _handle_sigint(runner_method: Any, *arguments: object, main_task: asyncio.Task[Any]) -> None:
    runner_method(*arguments, main_task=_MarkingTask(main_task))


def _iterate_context(exception: BaseException | None) -> Iterator[BaseException]:
    visited_ids = set()  # A program can assign a cyclic __context__.
    while exception is not None and id(exception) not in visited_ids:
        yield exception
        visited_ids.add(id(exception))
        exception = exception.__context__


def is_interrupt(exception: BaseException | None, ignored_message: InterruptMessage | None = None) -> bool:
    """Return whether `exception` is that of a Ctrl-C, or was raised while that was being handled."""
    for cause in _iterate_context(exception):
        message = cause.args[0] if isinstance(cause, asyncio.CancelledError) and cause.args else None
        is_marked = isinstance(message, InterruptMessage) and message is not ignored_message and message.is_active()
        if is_marked or isinstance(cause, KeyboardInterrupt):
            return True
    return False


def is_interrupt_propagating(ignored_message: InterruptMessage | None) -> bool:
    """Return whether a Ctrl-C has ended the running loop's main task, or a task is still handling its cancellation.

    A TaskGroup, `wait_for` or a `finally` block then cancels other tasks without passing the message on.
    """
    message = _last_message
    if message is None or message is ignored_message or not message.is_active():
        return False
    return bool(message.main_task.cancelled()) or any(
        is_interrupt(exception, ignored_message)
        for task in asyncio.all_tasks()
        for exception in _iterate_held_exceptions(task)
    )


def _iterate_held_exceptions(task: asyncio.Task[Any]) -> Iterator[BaseException]:
    """Only the garbage collector shows which exception a suspended coroutine is handling."""
    coroutine: Any = task.get_coro()
    while coroutine is not None:
        yield from (referent for referent in gc.get_referents(coroutine) if isinstance(referent, BaseException))
        coroutine = getattr(coroutine, "cr_await", None)
