import time

POLL_INTERVAL_SECONDS = 0.02


def wait_until(condition, timeout_seconds=60):
    """Polls `condition` and returns its first truthy result."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := condition()):
        assert time.monotonic() < deadline, f"condition is still {result!r} after {timeout_seconds} s"
        time.sleep(POLL_INTERVAL_SECONDS)
    return result
