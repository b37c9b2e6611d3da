"""Makes the sharded checkpoints that Accelerate saves for FSDP2 loadable again."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import torch
from torch.distributed.tensor import DTensor, distribute_tensor


def shard_loaded_tensors(
    module: torch.nn.Module, state: dict[str, Any], prefix: str, *_arguments: Any
) -> None:
    """A hook before `load_state_dict`. PEFT leaves an adapter whole under activation checkpointing."""
    for name, target in module.state_dict(prefix=prefix).items():
        if isinstance(target, DTensor) and name in state and not isinstance(state[name], DTensor):
            state[name] = distribute_tensor(
                state[name], target.device_mesh, target.placements, src_data_rank=None
            )


@contextmanager
def fill_optimizer_state(optimizer: Any) -> Iterator[None]:
    """Gives each parameter that has had no gradient a state of zeros, without which PyTorch loads none."""
    parameters = [item for group in optimizer.param_groups for item in group["params"] if item.requires_grad]
    example = next((item for item in parameters if optimizer.state.get(item)), None)
    missing = [] if example is None else [item for item in parameters if not optimizer.state.get(item)]
    for parameter in missing:
        optimizer.state[parameter] = {
            key: torch.zeros_like(parameter if value.ndim else value, dtype=value.dtype)
            if torch.is_tensor(value)
            else value
            for key, value in optimizer.state[example].items()
        }
    try:
        yield
    finally:
        for parameter in missing:
            del optimizer.state[parameter]
