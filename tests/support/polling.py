"""Waits whose timeout is a result for the caller to check, and not an exception."""

import time
from collections.abc import Callable, Iterable

from tests.support.command import Process, Value

POLL_INTERVAL_SECONDS = 0.5


def poll_until(
    get_value: Callable[[], Value], is_done: Callable[[Value], object], timeout_seconds: float
) -> Value:
    """Returns the first value that `is_done` accepts, or the last one after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while not is_done(value := get_value()) and time.monotonic() < deadline:
        time.sleep(POLL_INTERVAL_SECONDS)
    return value


def list_failures(processes: Iterable[Process], timeout_seconds: float) -> list[dict]:
    """Returns the last line of each process that fails, or that is killed after `timeout_seconds`."""
    processes = list(processes)
    poll_until(lambda: not any(map(Process.is_running, processes)), bool, timeout_seconds)
    return [result.last_line for result in map(Process.kill, processes) if result.exit_code]
