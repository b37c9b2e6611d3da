"""Finds the strategies that wrap `ShardfoldFedAvg`.

A wrapper runs its own `start` and tells the inner strategy nothing, so only the call stack shows it.
"""

import functools
import inspect
import traceback
from collections.abc import Callable
from contextvars import ContextVar
from typing import Any, NamedTuple

from flwr.app import ArrayRecord
from flwr.serverapp import strategy

from shardfold.errors import build_argument_error

SERVER_SIDE_CLIPPING = (
    strategy.DifferentialPrivacyServerSideFixedClipping,
    strategy.DifferentialPrivacyServerSideAdaptiveClipping,
)
CLIENT_SIDE_CLIPPING = (
    strategy.DifferentialPrivacyClientSideFixedClipping,
    strategy.DifferentialPrivacyClientSideAdaptiveClipping,
)


EndCallback = Callable[[strategy.Result], None]
# The functions to call with the result of the innermost `start`.
_end_callbacks: ContextVar[list[EndCallback]] = ContextVar("end_callbacks")


@functools.cache
def install_end_observer() -> None:
    """Patches Flower's `Strategy.start`, because a strategy has no reference to its wrappers."""
    start = strategy.Strategy.start

    @functools.wraps(start)
    def start_with_observer(*arguments: Any, **options: Any) -> strategy.Result:
        callbacks: list[EndCallback] = []
        token = _end_callbacks.set(callbacks)
        try:
            result = start(*arguments, **options)
        finally:
            _end_callbacks.reset(token)
        for callback in callbacks:
            callback(result)
        return result

    strategy.Strategy.start = start_with_observer  # type: ignore[method-assign]


def register_end_callback(callback: EndCallback) -> None:
    """Calls `callback` once, when the `start` that is running returns."""
    if callback not in (callbacks := _end_callbacks.get([])):
        callbacks.append(callback)


class RunSettings(NamedTuple):
    timeout_seconds: float | None
    """The `timeout` of the `start` that is running, which can be a subclass's own."""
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


def inspect_callers() -> RunSettings:
    """Raises `InvalidInputError` under a wrapper that needs the sites' updates in the ServerApp."""
    adds_noise, start_locals, callee_name = False, None, ""
    timeout_seconds = None
    start_code = inspect.unwrap(strategy.Strategy.start).__code__
    for frame, _ in traceback.walk_stack(inspect.currentframe()):
        caller = frame.f_locals.get("self")
        if isinstance(caller, SERVER_SIDE_CLIPPING):
            raise build_argument_error(
                f"{type(caller).__name__} clips updates in the ServerApp, which ShardfoldFedAvg never "
                "receives; use a DifferentialPrivacyClientSide wrapper and its clipping mod"
            )
        adds_noise |= isinstance(caller, CLIENT_SIDE_CLIPPING)
        if (
            timeout_seconds is None
            and isinstance(caller, strategy.Strategy)
            and frame.f_code.co_name == "start"
        ):
            timeout = frame.f_locals.get("timeout")
            timeout_seconds = timeout if isinstance(timeout, int | float) else None
        if start_locals is None and frame.f_code is start_code:
            start_locals = frame.f_locals
        elif start_locals is None:
            callee_name = frame.f_code.co_name
    if start_locals is None:
        return RunSettings(timeout_seconds, adds_noise, None, None, False)
    is_last_round = start_locals.get("current_round") == start_locals["num_rounds"]
    outer_strategy, arrays = start_locals["self"], start_locals.get("arrays")
    is_in_method = callee_name != "send_and_receive"
    return RunSettings(
        start_locals["timeout"], adds_noise, outer_strategy, arrays, is_last_round, is_in_method
    )
