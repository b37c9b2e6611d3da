"""The options of the server optimizer."""

from collections.abc import Sequence
from dataclasses import KW_ONLY, dataclass
from typing import Literal

from shardfold.views import UpdateKind


@dataclass(frozen=True)
class Optimizer:
    """Makes a round commit one optimizer step from its base instead of the mean.

    `None` takes the default of `round open`. `no_step` lists the globs of tensors that are only averaged,
    besides BatchNorm's statistics. An empty list steps every tensor.
    """

    name: Literal["sgd", "nesterov", "adam"]
    _: KW_ONLY
    updates: UpdateKind | None = None
    learning_rate: float | None = None
    momentum: float | None = None
    beta1: float | None = None
    beta2: float | None = None
    epsilon: float | None = None
    no_step: str | Sequence[str] | None = None

    def __post_init__(self) -> None:
        if isinstance(self.no_step, str):
            object.__setattr__(self, "no_step", (self.no_step,))
