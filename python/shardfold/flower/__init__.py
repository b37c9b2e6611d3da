"""Moves a Flower app's tensors through shardfold. Flower still carries configuration and metrics.

The ServerApp uses `ShardfoldFedAvg` in place of `FedAvg`, and the ClientApp has `offload_arrays` as its first
mod. They exchange one extra `ConfigRecord`, which the app's own functions never see.
"""

from shardfold.flower._client_mod import offload_arrays
from shardfold.flower._optimizers import ShardfoldFedAdam, ShardfoldFedAvgM
from shardfold.flower._strategy import ShardfoldFedAvg

__all__ = ["ShardfoldFedAdam", "ShardfoldFedAvg", "ShardfoldFedAvgM", "offload_arrays"]
