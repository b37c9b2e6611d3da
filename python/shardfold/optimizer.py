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

    The step size rises to `learning_rate` in `warmup_rounds`, and a `decay` then lowers it to
    `final_learning_rate` in `decay_rounds`. Both continue from the base's step, or start at `first_step`.
    """

    name: Literal["sgd", "nesterov", "adam"]
    _: KW_ONLY
    updates: UpdateKind | None = None
    learning_rate: float | None = None
    warmup_rounds: int | None = None
    decay: Literal["linear", "cosine"] | None = None
    decay_rounds: int | None = None
    final_learning_rate: float | None = None
    first_step: int | None = None
    momentum: float | None = None
    beta1: float | None = None
    beta2: float | None = None
    epsilon: float | None = None
    no_step: str | Sequence[str] | None = None

    def __post_init__(self) -> None:
        if isinstance(self.no_step, str):
            object.__setattr__(self, "no_step", (self.no_step,))
