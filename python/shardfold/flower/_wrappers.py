"""Finds the strategies that wrap `ShardfoldFedAvg`.

A wrapper runs its own `start` and tells the inner strategy nothing, so only the call stack shows it.
"""

import inspect
import traceback
from typing import NamedTuple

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


class RunSettings(NamedTuple):
    timeout_seconds: float
    """The `timeout` of the `start` that is running."""
    adds_noise: bool
    """Whether a wrapper adds noise to the mean, which sites must then not read."""


def inspect_callers() -> RunSettings:
    """Raises `InvalidInputError` under a wrapper that needs the sites' updates in the ServerApp."""
    timeout_seconds, adds_noise = DEFAULT_TIMEOUT_SECONDS, False
    for frame, _ in traceback.walk_stack(inspect.currentframe()):
        caller = frame.f_locals.get("self")
        if isinstance(caller, SERVER_SIDE_CLIPPING):
            raise build_argument_error(
                f"{type(caller).__name__} clips updates in the ServerApp, which ShardfoldFedAvg never "
                "receives; use a DifferentialPrivacyClientSide wrapper and its clipping mod"
            )
        adds_noise |= isinstance(caller, CLIENT_SIDE_CLIPPING)
        if frame.f_code is strategy.Strategy.start.__code__:
            timeout_seconds = frame.f_locals["timeout"]
    return RunSettings(timeout_seconds, adds_noise)


def find_run_arrays() -> ArrayRecord | None:
    """Returns the global arrays of the `start` that is running, whatever a wrapper passes on."""
    for frame, _ in traceback.walk_stack(inspect.currentframe()):
        if frame.f_code is strategy.Strategy.start.__code__:
            return frame.f_locals.get("arrays")
    return None
