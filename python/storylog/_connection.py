"""The lifetime of a C++ client."""

import os
import sys
import threading
from dataclasses import dataclass
from multiprocessing.util import Finalize

from . import _native
from ._arguments import Duration, convert_duration, convert_optional_duration
from .errors import InvalidArgumentError, StorylogError

_FLUSH_TIMEOUT_AFTER_INTERRUPT_NS = 1_000_000_000

FilePath = str | os.PathLike[str]


@dataclass(frozen=True, repr=False)
class Credentials:
    ca_file: FilePath | None
    token: str | None
    token_file: FilePath | None


class Connection:
    """Owns a C++ client. Everything made from the client refers to it, so that it is not closed while in use."""

    def __init__(self, endpoint: str | None, timeout: Duration, credentials: Credentials) -> None:
        endpoint = os.environ.get("STORYLOG_ENDPOINT") if endpoint is None else endpoint
        if endpoint is None:
            raise InvalidArgumentError("no endpoint was given, and STORYLOG_ENDPOINT is not set")
        # Each argument is converted here, because the extension's TypeError would quote all of them, the token too.
        self.client = _native.connect(
            os.fsencode(endpoint),
            convert_duration("timeout", timeout),
            os.fsencode(credentials.ca_file or ""),
            os.fsencode(credentials.token or ""),
            os.fsencode(credentials.token_file or ""),
        )
        # Unlike atexit and weakref.finalize, this also runs when a multiprocessing child exits.
        Finalize(self, _close_abandoned_client, args=(self.client,), exitpriority=0)

    def close(self, timeout: Duration | None) -> None:
        try:
            self.client.close(convert_optional_duration("timeout", timeout))
        except KeyboardInterrupt:
            _close_and_print_failures(self.client, 0)
            raise

    def close_after_interrupt(self) -> None:
        _close_and_print_failures(self.client, _FLUSH_TIMEOUT_AFTER_INTERRUPT_NS)


def _close_abandoned_client(client: _native.Client) -> None:
    was_interrupted = not threading.main_thread().is_alive() and isinstance(
        getattr(sys, "last_value", None), KeyboardInterrupt
    )
    _close_and_print_failures(client, _FLUSH_TIMEOUT_AFTER_INTERRUPT_NS if was_interrupted else None)


def _close_and_print_failures(client: _native.Client, timeout_ns: int | None) -> None:
    try:
        client.close(timeout_ns)
    except StorylogError as error:
        print(f"storylog: a buffered append failed: {error.code}: {error}", file=sys.stderr)
    except KeyboardInterrupt:
        _close_and_print_failures(client, 0)
        raise
