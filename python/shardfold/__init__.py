"""Averages federated training updates that are too big for one machine."""

from shardfold._command import run_command
from shardfold._native import __version__
from shardfold._progress import Progress
from shardfold._site_loop.checkpoints import find_checkpoint
from shardfold._site_loop.loop import SiteLoop
from shardfold.client import Client, Operator
from shardfold.errors import (
    AbortedError,
    DroppedError,
    InvalidInputError,
    InvalidValueError,
    LateError,
    LayoutMismatchError,
    MissedRoundError,
    RefusedError,
    ShardfoldError,
    SmallCohortError,
    StaleBaseError,
    UnavailableError,
    UnchangedUpdateError,
    ValueLimitError,
)
from shardfold.local import LocalCluster
from shardfold.optimizer import Optimizer

__all__ = [
    "AbortedError",
    "Client",
    "DroppedError",
    "InvalidInputError",
    "InvalidValueError",
    "LateError",
    "LayoutMismatchError",
    "LocalCluster",
    "MissedRoundError",
    "Operator",
    "Optimizer",
    "Progress",
    "RefusedError",
    "ShardfoldError",
    "SiteLoop",
    "SmallCohortError",
    "StaleBaseError",
    "UnavailableError",
    "UnchangedUpdateError",
    "ValueLimitError",
    "__version__",
    "find_checkpoint",
    "run_command",
]
