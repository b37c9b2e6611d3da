"""One thread's calls to the cluster: cancellation, retries, and agreement among a site's ranks."""

import logging
import random
from collections.abc import Callable
from threading import Event
from typing import TYPE_CHECKING, TypeVar, cast

from shardfold._exchange import Exchange
from shardfold.client import Client
from shardfold.errors import ShardfoldError

if TYPE_CHECKING:
    from torch.distributed import ProcessGroup

Value = TypeVar("Value")

logger = logging.getLogger("shardfold")
# A retry must not advance the global generator, which the training has seeded.
_jitter = random.SystemRandom()

MAX_RETRY_DELAY_SECONDS = 2.0
# A wait for a round is repeated after this time, so that it cannot exceed `RANK_TIMEOUT_SECONDS`.
WAIT_TIMEOUT_SECONDS = 60.0
# Ranks can end their training or a checkpoint far apart. This is gloo's default timeout.
RANK_TIMEOUT_SECONDS = 1800.0


class Cancelled(BaseException):
    """Unwinds the calls of a cancelled `Worker`."""


class Worker:
    """Every rank has a worker with the same `channel`, and makes the same sequence of calls on it."""

    def __init__(self, client: Client, group: "ProcessGroup | None", channel: str) -> None:
        self.cancellation = Event()
        self.client = client._clone_for_thread(channel, self.check_cancellation)
        self.group = group
        self.rank, self.rank_count, self.exchange = 0, 1, None
        if group is not None:
            self.exchange = Exchange(
                group, f"{channel}-worker", RANK_TIMEOUT_SECONDS, self.check_cancellation
            )
            self.rank, self.rank_count = self.exchange.rank, self.exchange.rank_count

    def check_cancellation(self) -> None:
        if self.cancellation.is_set():
            raise Cancelled

    def run_on_all_ranks(self, step: str, function: Callable[[], Value]) -> list[Value]:
        """Returns each rank's result. A timeout or retryable error on any rank repeats `function` on all."""

        def run_attempt() -> list[Value]:
            try:
                return [function()]
            except TimeoutError:
                return []
            except ShardfoldError as error:
                if not error.retryable:
                    raise
                logger.warning("Repeating %s: %s", step, error)
                self.cancellation.wait(_jitter.uniform(0.5, 1) * MAX_RETRY_DELAY_SECONDS)
                return []

        while True:
            self.check_cancellation()
            results = self.exchange.gather_results(step, run_attempt) if self.exchange else [run_attempt()]
            if all(results):
                return [result for [result] in results]

    def run_locally(self, step: str, function: Callable[[], Value]) -> Value:
        """Like `run_on_all_ranks`, but returns only this rank's result, which need not be JSON."""
        results: list[Value] = []
        self.run_on_all_ranks(step, lambda: results.append(function()))
        return results[-1]

    def run_on_first_rank(self, step: str, function: Callable[[], Value]) -> Value:
        """Returns the result of rank 0 on every rank."""
        return cast(Value, self.run_on_all_ranks(step, lambda: function() if self.rank == 0 else None)[0])
