"""The callbacks that the extension module runs on the calling thread while a call is in progress."""

import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Literal, NamedTuple, TypeAlias

Phase = Literal["starting", "checking", "transferring", "accepted", "finished"]
PollCallback: TypeAlias = Callable[[Phase, int, int], object]


class Progress(NamedTuple):
    """`transferred_bytes` includes resends, so it can exceed `total_bytes`, which is 0 until it is known."""

    phase: Phase
    transferred_bytes: int
    total_bytes: int


ProgressOption: TypeAlias = bool | Callable[[Progress], object] | None


@contextmanager
def report_progress(progress: ProgressOption, description: str) -> Iterator[PollCallback | None]:
    """Yields the callback for `progress`. None draws a bar if standard error is a terminal."""
    if progress is False:
        yield None
    elif callable(progress):
        yield lambda *counters: progress(Progress(*counters))
    else:
        from tqdm.auto import tqdm

        with tqdm(desc=description, unit="B", unit_scale=True, disable=False if progress else None) as bar:

            def update_bar(phase: Phase, transferred_bytes: int, total_bytes: int) -> None:
                bar.total = max(total_bytes, transferred_bytes) or None
                # A fetch skips what its output already holds, and a resumed submit what is accepted.
                bar.n = max(transferred_bytes, total_bytes if phase == "finished" else 0)
                bar.set_postfix_str(phase)

            yield update_bar


def build_timeout_check(timeout_seconds: float | None, description: str) -> PollCallback | None:
    """Returns a callback that raises `TimeoutError` once `timeout_seconds` have passed."""
    if timeout_seconds is None:
        return None
    deadline = time.monotonic() + timeout_seconds

    def check_timeout(*_counters: object) -> None:
        if time.monotonic() > deadline:
            raise TimeoutError(f"no {description} within timeout={timeout_seconds} s")

    return check_timeout
