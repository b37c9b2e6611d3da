"""Converts the `metrics` argument."""

import json
import math
from collections.abc import Mapping
from typing import SupportsFloat, TypeAlias

from shardfold import _native
from shardfold.errors import build_argument_error

Metrics: TypeAlias = Mapping[str, SupportsFloat]


def convert_metrics(metrics: Metrics | None) -> dict[str, float]:
    """Also takes NumPy scalars and tensors of one element. Raises an error that an offer would raise."""
    if not isinstance(metrics, Mapping | None):
        raise build_argument_error(f"metrics={metrics!r}; expected a mapping such as {{'loss': 2.31}}")
    values = {}
    for name, value in (metrics or {}).items():
        try:
            number = math.nan if isinstance(value, str | bytes) else float(value)
        except (TypeError, ValueError, RuntimeError, OverflowError):
            number = math.nan
        if not isinstance(name, str) or not math.isfinite(number):
            raise build_argument_error(f"metrics has {name!r}: {value!r}; expected a str and a finite number")
        values[name] = number
    _native.check_metrics(json.dumps(values))
    return values
