"""Finds the strategies that wrap `ShardfoldFedAvg`.

A wrapper runs its own `start` and tells the inner strategy nothing, so only the call stack shows it.
"""

import functools
import inspect
import traceback
from collections.abc import Callable
from typing import Any, NamedTuple

from flwr.app import ArrayRecord
from flwr.serverapp import strategy

from shardfold.errors import build_argument_error

DEFAULT_TIMEOUT_SECONDS = 3600.0
SERVER_SIDE_CLIPPING = (
    strategy.DifferentialPrivacyServerSideFixedClipping,
    strategy.DifferentialPrivacyServerSideAdaptiveClipping,
)
CLIENT_SIDE_CLIPPING = (
    strategy.DifferentialPrivacyClientSideFixedClipping,
    strategy.DifferentialPrivacyClientSideAdaptiveClipping,
)


class StopObserver:
    """Replaces the `should_stop` of one `start`, which calls no method of its strategy after that."""

    def __init__(self, should_stop: Callable[[int, strategy.Result], bool]) -> None:
        self._should_stop = should_stop
        self.callbacks: list[Callable[[strategy.Result], None]] = []
        """These are called if the current round ends the run, and are discarded otherwise."""

    def __call__(self, server_round: int, result: strategy.Result) -> bool:
        callbacks, self.callbacks = self.callbacks, []
        if not self._should_stop(server_round, result):
            return False
        for callback in callbacks:
            callback(result)
        return True


@functools.cache
def install_stop_observer() -> None:
    """Patches Flower's `Strategy.start`, because a strategy has no reference to its wrappers."""
    start = strategy.Strategy.start

    @functools.wraps(start)
    def start_with_observer(*arguments: Any, **options: Any) -> strategy.Result:
        call = inspect.signature(start).bind(*arguments, **options)
        if (should_stop := call.arguments.get("should_stop")) is not None:
            call.arguments["should_stop"] = StopObserver(should_stop)
        return start(*call.args, **call.kwargs)

    strategy.Strategy.start = start_with_observer  # type: ignore[method-assign]


class RunSettings(NamedTuple):
    timeout_seconds: float
    """The `timeout` of the `start` that is running."""
    adds_noise: bool
    """Whether one of Flower's wrappers adds noise to the mean. Any other wrapper may do so too."""
    outer_strategy: object
    """The strategy whose `start` is running, or None under a loop that is not Flower's."""
    arrays: ArrayRecord | None
    """The global arrays of that `start`, whatever a wrapper passes on."""
    is_last_round: bool
    """False if that is unknown."""
    is_in_method: bool = False
    """Whether that `start` is in a method of its strategy, and not exchanging the messages of one."""
    should_stop: object = None
    """The `should_stop` of that `start`."""


def inspect_callers() -> RunSettings:
    """Raises `InvalidInputError` under a wrapper that needs the sites' updates in the ServerApp."""
    adds_noise, start_locals, callee_name = False, None, ""
    start_code = inspect.unwrap(strategy.Strategy.start).__code__
    for frame, _ in traceback.walk_stack(inspect.currentframe()):
        caller = frame.f_locals.get("self")
        if isinstance(caller, SERVER_SIDE_CLIPPING):
            raise build_argument_error(
                f"{type(caller).__name__} clips updates in the ServerApp, which ShardfoldFedAvg never "
                "receives; use a DifferentialPrivacyClientSide wrapper and its clipping mod"
            )
        adds_noise |= isinstance(caller, CLIENT_SIDE_CLIPPING)
        if start_locals is None and frame.f_code is start_code:
            start_locals = frame.f_locals
        elif start_locals is None:
            callee_name = frame.f_code.co_name
    if start_locals is None:
        return RunSettings(DEFAULT_TIMEOUT_SECONDS, adds_noise, None, None, False)
    is_last_round = start_locals.get("current_round") == start_locals["num_rounds"]
    outer_strategy, arrays = start_locals["self"], start_locals.get("arrays")
    is_in_method, should_stop = callee_name != "send_and_receive", start_locals.get("should_stop")
    return RunSettings(
        start_locals["timeout"], adds_noise, outer_strategy, arrays, is_last_round, is_in_method, should_stop
    )
