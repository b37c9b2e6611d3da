"""Converts Python arguments to the forms that the extension module parses."""

import json
from collections.abc import Iterable
from contextlib import suppress
from operator import index
from typing import Any, TypeAlias

from shardfold.errors import build_argument_error

Duration: TypeAlias = float | str
"""Seconds, or text such as "5m"."""
Rate: TypeAlias = float | str
"""Bytes per second, or text such as "100MB/s"."""


def encode_arguments(arguments: object) -> str:
    def convert_integer(value: Any) -> int:
        try:
            return index(value)  # NumPy and PyTorch integers.
        except TypeError:
            raise build_argument_error(f"argument {value!r} is not an integer") from None

    return json.dumps(arguments, default=convert_integer)


def convert_weight(weight: Any) -> int:
    if isinstance(weight, float) and weight.is_integer():
        weight = int(weight)
    with suppress(TypeError):
        if 1 <= index(weight) <= 2**40:
            return index(weight)
    raise build_argument_error(
        f"weight={weight!r}; expected an integer from 1 to 2^40, such as the count of training examples. "
        "The mean is divided by the sum of the weights, so only their ratios matter"
    )


def format_duration(duration: Duration | None) -> str | None:
    return duration if duration is None or isinstance(duration, str) else f"{duration * 1000:.0f}ms"


def format_rate(rate: Rate | None) -> str | None:
    return rate if rate is None or isinstance(rate, str) else f"{rate:.0f}B/s"


def convert_globs(globs: str | Iterable[str]) -> list[str]:
    return [globs] if isinstance(globs, str) else list(globs)
