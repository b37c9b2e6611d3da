"""Presents the partitions of DeepSpeed's ZeRO stage 3 as shards. Each is a range of the flattened tensor."""

import math
import sys
from collections.abc import Iterator, Mapping
from typing import Any

from shardfold._sharding import Part, Shards
from shardfold._tensors import is_instance
from shardfold.errors import build_argument_error


def is_partitioned(tensor: Any) -> bool:
    return hasattr(tensor, "ds_id")


def list_module_tensors(module: Any) -> Any:
    """Returns `module.state_dict()`, with each partitioned parameter itself instead of an empty tensor."""
    has_parameters = "deepspeed" in sys.modules and is_instance(module, "torch.nn", "Module")
    if has_parameters and any(map(is_partitioned, module.parameters())):
        return module.state_dict(keep_vars=True)
    return module.state_dict()


def split_range(shape: list[int], start: int, end: int) -> Iterator[Part]:
    """Yields the rectangles that cover the elements from `start` to `end` in row-major order."""
    strides = [math.prod(shape[axis + 1 :]) for axis in range(len(shape))]
    index = start
    while index < end:
        offsets = [index // stride % size for stride, size in zip(strides, shape, strict=True)]
        sizes = [1] * len(shape)
        for axis, stride in enumerate(strides):
            if index % stride == 0 and stride <= end - index:
                sizes[axis:] = [min(shape[axis] - offsets[axis], (end - index) // stride), *shape[axis + 1 :]]
                break
        yield Part(shape, offsets, [index - start], sizes)
        index += math.prod(sizes)


def check_partition(name: str, parameter: Any) -> None:
    options = {
        "offload_param with device=nvme": parameter.nvme_swapper is not None,
        "zero_hpz_partition_size": parameter.ds_zero_param_process_group is not None,
        "zero_quantized_nontrainable_weights": parameter.ds_tensor.dtype != parameter.dtype,
    }
    for option in (option for option, is_used in options.items() if is_used):
        raise build_argument_error(
            f"DeepSpeed ZeRO stage 3 keeps the tensor {name!r} where SiteLoop cannot load it; "
            f"remove {option} from zero_optimization"
        )


def select_partitions(tensors: Mapping[str, Any]) -> Mapping[str, Any]:
    """Returns this rank's part of each partitioned parameter in `tensors`, and the other tensors."""
    if "deepspeed" not in sys.modules or not any(map(is_partitioned, tensors.values())):
        return tensors
    import torch.distributed

    shards = Shards({}, {})
    for name, tensor in tensors.items():
        if not is_partitioned(tensor):
            shards[name] = tensor.detach() if isinstance(tensor, torch.Tensor) else tensor
            continue
        check_partition(name, tensor)
        size = tensor.ds_tensor.ds_numel
        start = size * torch.distributed.get_rank(tensor.ds_process_group)
        # The last partitions are padded, and can be all padding.
        if (end := min(start + size, tensor.ds_numel)) > start:
            shards[name] = tensor.ds_tensor.detach()[: end - start]
            shards.parts[name] = list(split_range(list(tensor.ds_shape), start, end))
    return shards
