"""Flower's server optimizers, with the step and its state on the cluster."""

import math
from typing import Any

from shardfold.flower._strategy import ShardfoldFedAvg
from shardfold.optimizer import Optimizer


class ShardfoldFedAvgM(ShardfoldFedAvg):
    """Takes the arguments of `FedAvgM` and of `ShardfoldFedAvg`."""

    def __init__(
        self, *arguments: Any, server_learning_rate: float = 1.0, server_momentum: float = 0.0, **options: Any
    ) -> None:
        super().__init__(*arguments, **options)
        self.server_learning_rate = server_learning_rate
        self.server_momentum = server_momentum

    def build_optimizer(self, server_round: int) -> Optimizer | None:
        if self.server_learning_rate == 1 and self.server_momentum == 0:
            return None
        return Optimizer("sgd", learning_rate=self.server_learning_rate, momentum=self.server_momentum)


class ShardfoldFedAdam(ShardfoldFedAvg):
    """Takes the arguments of `FedAdam` and of `ShardfoldFedAvg`. As in Flower, `eta_l` has no effect."""

    def __init__(
        self,
        *,
        eta: float = 0.1,
        eta_l: float = 0.1,
        beta_1: float = 0.9,
        beta_2: float = 0.99,
        tau: float = 1e-3,
        **options: Any,
    ) -> None:
        super().__init__(**options)
        self.eta, self.eta_l, self.beta_1, self.beta_2, self.tau = eta, eta_l, beta_1, beta_2, tau

    def build_optimizer(self, server_round: int) -> Optimizer:
        """The cluster has no bias correction, so Flower's is part of each round's learning rate.

        It follows the state on the cluster, which outlives a run, and not `server_round`.
        """
        step = 1 + (self._waiting_operator._call("count_adam_steps", round=self._base) if self._base else 0)
        correction = math.sqrt(1 - self.beta_2 ** (step + 1)) / (1 - self.beta_1 ** (step + 1))
        return Optimizer(
            "adam",
            learning_rate=self.eta * correction,
            beta1=self.beta_1,
            beta2=self.beta_2,
            epsilon=self.tau,
        )
