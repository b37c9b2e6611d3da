"""Runs the `shardfold` binary and parses its JSON Lines output."""

import json
import os
import subprocess
import tempfile
import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("SHARDFOLD_BINARY", REPOSITORY_DIRECTORY / "target/release/shardfold")).resolve()
FAILPOINTS_BINARY = Path(
    os.environ.get(
        "SHARDFOLD_FAILPOINTS_BINARY", REPOSITORY_DIRECTORY / "target/release/shardfold-failpoints"
    )
).resolve()
DEFAULT_TIMEOUT_SECONDS = 180.0

EXIT_USAGE = 2
EXIT_REFUSED = 3
EXIT_ABORTED = 4
EXIT_UNAVAILABLE = 5

Value = TypeVar("Value")


def wait_until(
    get_value: Callable[[], Value],
    description: str,
    is_done: Callable[[Value], object] = bool,
    timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
) -> Value:
    """Polls `get_value` until `is_done` accepts its value. A timeout reports the last value."""
    deadline = time.monotonic() + timeout_seconds
    while not is_done(value := get_value()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"no {description} after {timeout_seconds} s; last value: {value!r}")
        time.sleep(0.05)
    return value


def parse_json_lines(text: str) -> list[Any]:
    """Parses the complete lines of `text`. An unterminated last line is still being written."""
    return [json.loads(line) for line in text.split("\n")[:-1]]


@dataclass(frozen=True)
class Result:
    """The outcome of one process. A negative `exit_code` is the signal that ended it."""

    arguments: list[str]
    exit_code: int
    stdout: str
    stderr: str

    @property
    def lines(self) -> list[Any]:
        return parse_json_lines(self.stdout)

    @property
    def last_line(self) -> dict[str, Any]:
        lines = self.lines
        return lines[-1] if lines else {}

    def expect_success(self) -> dict[str, Any]:
        """Asserts exit code 0 and returns the result object."""
        assert self.exit_code == 0, self
        assert "error" not in self.last_line, self
        return self.last_line

    def expect_error(self, exit_code: int, *message_parts: str) -> dict[str, Any]:
        """Asserts `exit_code`, the shape of the error object and the contents of its message."""
        assert self.exit_code == exit_code, self
        error = self.last_line
        assert isinstance(error.get("error"), str), self
        assert isinstance(error.get("retryable"), bool), self
        for part in message_parts:
            assert part.lower() in error["message"].lower(), f"{part!r} is not in {error['message']!r}"
        return error


class Process:
    """A running command. Its output goes to unlinked files, so that it never blocks on a pipe."""

    def __init__(self, arguments: Sequence[object], environment: Mapping[str, str] | None = None):
        self.arguments = [str(argument) for argument in arguments]
        self._stdout = tempfile.TemporaryFile()  # noqa: SIM115
        self._stderr = tempfile.TemporaryFile()  # noqa: SIM115
        self._result: Result | None = None
        self.child = subprocess.Popen(
            self.arguments,
            stdin=subprocess.DEVNULL,
            stdout=self._stdout,
            stderr=self._stderr,
            env={**os.environ, **(environment or {})},
        )

    def is_running(self) -> bool:
        return self.child.poll() is None

    def send_signal(self, signal_number: int) -> None:
        self.child.send_signal(signal_number)

    def get_lines(self) -> list[Any]:
        """Returns the JSON objects printed so far."""
        return self._result.lines if self._result else parse_json_lines(_read_text(self._stdout))

    def get_bytes_sent(self) -> int:
        """Returns the latest `bytes_sent` that `submit` has printed."""
        return max((line.get("bytes_sent", 0) for line in self.get_lines()), default=0)

    def wait_for_bytes_sent(self, byte_count: int) -> None:
        """Waits until `submit` has sent `byte_count` bytes, and fails if it exits first."""
        wait_until(lambda: self.get_bytes_sent() >= byte_count or not self.is_running(), "upload progress")
        assert self.get_bytes_sent() >= byte_count, self.wait_for_exit()

    def wait_for_exit(self, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS) -> Result:
        """Returns the outcome. After `timeout_seconds`, kills the process and raises `TimeoutError`."""
        if self._result is None:
            try:
                exit_code = self.child.wait(timeout_seconds)
            except subprocess.TimeoutExpired:
                result = self.kill()
                raise TimeoutError(
                    f"{' '.join(self.arguments)} still ran after {timeout_seconds} s; "
                    f"stdout: {result.stdout[-500:]} stderr: {result.stderr[-2000:]}"
                ) from None
            with self._stdout, self._stderr:
                self._result = Result(
                    self.arguments, exit_code, _read_text(self._stdout), _read_text(self._stderr)
                )
        return self._result

    def kill(self) -> Result:
        self.child.kill()
        return self.wait_for_exit()


def _read_text(file: Any) -> str:
    # pread leaves the offset, which the child shares, unchanged.
    return os.pread(file.fileno(), os.fstat(file.fileno()).st_size, 0).decode(errors="replace")


def run_shardfold(*arguments: object, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS) -> Result:
    """Runs a command that needs no cluster, with `--json`."""
    return Process([BINARY, *arguments, "--json"]).wait_for_exit(timeout_seconds)
