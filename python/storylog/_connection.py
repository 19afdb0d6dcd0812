"""The lifetime of a C++ client."""

import atexit
import contextlib
import functools
import multiprocessing.util
import os
import signal
import sys
import threading
import weakref
from dataclasses import dataclass

from . import _native
from ._arguments import Duration, convert_optional_duration
from ._interrupts import is_interrupt
from .errors import InvalidArgumentError, StorylogError

FLUSH_TIMEOUT_AFTER_INTERRUPT_SECONDS = 1
_FLUSH_TIMEOUT_AFTER_INTERRUPT_NS = FLUSH_TIMEOUT_AFTER_INTERRUPT_SECONDS * 10**9

FilePath = str | os.PathLike[str]


@dataclass(frozen=True, repr=False)
class Credentials:
    ca_file: FilePath | None
    token: str | None
    token_file: FilePath | None


def make_absolute(path: FilePath) -> str:
    """Resolve `path` against the working directory. An empty path, which means none, stays empty."""
    path = os.fsdecode(path)
    return path if not path or os.path.isabs(path) else os.path.join(os.getcwd(), path)


class Connection:
    """Owns a C++ client. Everything made from the client refers to it, so that it is not closed while in use."""

    def __init__(
        self, endpoint: str | None, timeout: Duration | None, credentials: Credentials, flush_on_signal: bool
    ) -> None:
        endpoint = os.environ.get("STORYLOG_ENDPOINT") if endpoint is None else endpoint
        if endpoint is None:
            raise InvalidArgumentError("no endpoint was given, and STORYLOG_ENDPOINT is not set")
        # Each argument is converted here, because the extension's TypeError would quote all of them, the token too.
        self.client = _native.connect(
            os.fsencode(endpoint),
            convert_optional_duration("timeout", timeout),
            os.fsencode(credentials.ca_file or ""),
            os.fsencode(credentials.token or ""),
            os.fsencode(credentials.token_file or ""),
            bool(flush_on_signal),
        )
        # A forked child may have another working directory.
        has_token = credentials.token or os.environ.get("STORYLOG_TOKEN")
        default_token_file = "" if has_token else os.environ.get("STORYLOG_TOKEN_FILE", "")
        credentials = Credentials(
            make_absolute(credentials.ca_file or os.environ.get("STORYLOG_CA_FILE", "")),
            credentials.token,
            make_absolute(credentials.token_file or default_token_file),
        )
        self._fork_count = _fork_count
        self.reconnect = functools.partial(Connection, endpoint, timeout, credentials, flush_on_signal)
        if flush_on_signal:
            _wrap_signal_function()
        _connections.add(self)
        weakref.finalize(self, _close_and_print_failures, self.client, None).atexit = False  # type: ignore[misc]

    def is_inherited(self) -> bool:
        """Return whether this process is a forked child of the one that connected, whose id it may have."""
        return self._fork_count != _fork_count

    def close(self, timeout: Duration | None) -> None:
        try:
            self.client.close(convert_optional_duration("timeout", timeout))
        except KeyboardInterrupt:
            _close_and_print_failures(self.client, 0)
            raise

    def close_and_print_failures(self) -> None:
        _close_and_print_failures(self.client, None)

    def close_after_interrupt(self) -> None:
        _close_and_print_failures(self.client, _FLUSH_TIMEOUT_AFTER_INTERRUPT_NS)


def _close_and_print_failures(client: _native.Client, timeout_ns: int | None) -> None:
    try:
        client.close(timeout_ns)
    except StorylogError as error:
        print(f"storylog: a buffered append failed: {error.code}: {error}", file=sys.stderr)
    except KeyboardInterrupt:
        _close_and_print_failures(client, 0)
        raise


@functools.cache
def _wrap_signal_function() -> None:
    """Keep the native handlers when the program sets SIG_DFL, which is what Python reports in their place."""
    signal_module = sys.modules["_signal"]
    set_handler = signal_module.signal

    @functools.wraps(set_handler)
    def set_handler_and_restore(signal_number: int, handler: object) -> object:
        previous_handler = set_handler(signal_number, handler)
        _native.restore_signal_handlers()
        return previous_handler

    signal_module.signal = set_handler_and_restore  # type: ignore[attr-defined]


def _schedule_final_flush() -> None:
    """Defer the flush until no Python code can log: other exit handlers, daemon threads and finalizers still may."""
    # An interactive interpreter continues after an exception, and keeps it as last_value.
    was_interrupted = not hasattr(sys, "ps1") and is_interrupt(getattr(sys, "last_value", None))
    clients = [connection.client for connection in _connections]
    _native.flush_after_finalization(clients, _FLUSH_TIMEOUT_AFTER_INTERRUPT_NS if was_interrupted else None)


class _HandlerReset:
    """Gives the signals that have a Python handler the native one, once the last exit handler has returned.

    Finalization would give them their default action, which ends the process without a flush. The atexit module
    releases its handlers, and so this object, after it has run them all.
    """

    _is_exiting = False

    def __call__(self) -> None:
        self._is_exiting = True

    def __del__(self) -> None:
        if not self._is_exiting or not _connections or threading.current_thread() is not threading.main_thread():
            return
        for signal_number in (signal.SIGTERM, signal.SIGHUP, signal.SIGINT):
            if callable(signal.getsignal(signal_number)):
                signal.signal(signal_number, signal.SIG_DFL)


def _is_child() -> bool:
    return multiprocessing.parent_process() is not None


def _flush_in_child() -> None:
    """Flush a multiprocessing child, which joins its threads after its finalizers and then may call os._exit.

    A spawned child finalizes the interpreter instead, but no attribute shows reliably how a process was started.
    """
    global _has_run_finalizer
    if not _is_child():
        return
    try:
        _has_run_finalizer = True
        threading._shutdown()  # type: ignore[attr-defined]  # These threads may connect yet.
    finally:
        try:
            if _connections and signal.getsignal(signal.SIGINT) is signal.default_int_handler:
                signal.signal(signal.SIGINT, signal.SIG_DFL)  # Lets Ctrl-C end the flush.
        finally:
            _native.flush_clients()


def _wrap_stream_flush() -> None:
    """Flush in a child's last step too, since a thread may import this module after the finalizers have run."""
    flush_streams = multiprocessing.util._flush_std_streams  # type: ignore[attr-defined]

    def flush_clients_and_streams() -> None:
        if _connections and not _has_run_finalizer and not threading.current_thread().is_alive():
            _flush_in_child()
        flush_streams()

    multiprocessing.util._flush_std_streams = flush_clients_and_streams  # type: ignore[attr-defined]


def _flush_if_finalizer_was_skipped() -> None:
    """A signal handler that raises, as an inherited one may on Pool.terminate, skips a child's remaining finalizers."""
    if _connections and _is_child() and not _has_run_finalizer:
        _native.flush_clients()


def _register_child_finalizer(_: object = None) -> None:
    global _has_run_finalizer
    _has_run_finalizer = False
    if _is_child():
        multiprocessing.util.Finalize(None, _flush_in_child, exitpriority=-sys.maxsize)


def _count_fork() -> None:
    global _fork_count
    _fork_count += 1


_fork_count = 0
os.register_at_fork(after_in_child=_count_fork)
_connections: weakref.WeakSet[Connection] = weakref.WeakSet()
_has_run_finalizer = False
atexit.register(_schedule_final_flush)
atexit.register(_HandlerReset())
with contextlib.suppress(RuntimeError):  # The interpreter is already shutting down.
    threading._register_atexit(_flush_if_finalizer_was_skipped)  # type: ignore[attr-defined]
# A child discards all finalizers when it starts, which can be before or after it imports this module.
_register_child_finalizer()
_wrap_stream_flush()
multiprocessing.util.register_after_fork(_connections, _register_child_finalizer)
