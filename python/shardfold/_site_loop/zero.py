"""Presents DeepSpeed's partitions as shards: those of ZeRO stage 3, and those of the master weights.

Each is a range of the flattened tensor.
"""

import math
import sys
from collections.abc import Collection, Iterable, Iterator, Mapping
from typing import Any
from weakref import WeakKeyDictionary, ref

from shardfold._sharding import Part, Shards
from shardfold._tensors import is_instance
from shardfold.errors import build_argument_error

# For the storage of each flat group of stages 1 and 2, a parameter with a link to this rank's partition.
_linked_parameters: "WeakKeyDictionary[Any, ref[Any]]" = WeakKeyDictionary()


def is_partitioned(tensor: Any) -> bool:
    return hasattr(tensor, "ds_id")


def is_managed(tensor: Any) -> bool:
    return is_partitioned(tensor) or has_master(tensor)


def list_module_tensors(module: Any) -> Any:
    """Returns `module.state_dict()`, with the parameters themselves if those lead to partitions."""
    has_parameters = "deepspeed" in sys.modules and is_instance(module, "torch.nn", "Module")
    if has_parameters and any(map(is_managed, module.parameters())):
        record_partitions(module.parameters())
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


def is_swapped(parameter: Any) -> bool:
    """Returns whether stage 3 keeps the master weights on NVMe."""
    return bool(getattr(getattr(parameter, "_z3_optimizer", None), "swap_optimizer", False))


def find_master(parameter: Any) -> tuple[Any, int] | None:
    """Returns this rank's flat range of a parameter's master weights and its start, if it has any."""
    if is_swapped(parameter):
        raise build_argument_error(
            "the cluster's float32 model needs DeepSpeed's master weights in memory; remove "
            "offload_optimizer with device=nvme from zero_optimization"
        )
    if (optimizer := getattr(parameter, "_z3_optimizer", None)) and has_master(parameter):
        return optimizer._get_fp32_opt_state_partition(parameter, True)[0], locate_partition(parameter)
    return find_flat_master(parameter) if hasattr(parameter, "_hp_mapping") else None


def get_fragment(parameter: Any) -> Any:
    return getattr(getattr(parameter, "_hp_mapping", None), "hp_fragment", None)


def record_partitions(tensors: Iterable[Any]) -> None:
    for tensor in tensors:
        if get_fragment(tensor) is not None:
            _linked_parameters[tensor.untyped_storage()] = ref(tensor)


def find_partition(parameter: Any) -> Any:
    """Returns this rank's master weights of the parameter's group, if a recorded parameter leads to them."""
    record_partitions([parameter])
    reference = _linked_parameters.get(parameter.untyped_storage())
    fragment = get_fragment(reference and reference())
    return None if fragment is None else fragment._base


def find_flat_master(parameter: Any) -> tuple[Any, int] | None:
    """Uses the parameter's offset in its group, because `round_robin_gradients` makes the links wrong."""
    storage, distributed = parameter.untyped_storage(), sys.modules["torch.distributed"]
    if (partition := find_partition(parameter)) is None:
        return None
    if (
        storage.nbytes()
        != len(partition) * distributed.get_world_size(parameter._dp_group) * parameter.itemsize
    ):
        raise build_argument_error(
            f"a parameter of shape {list(parameter.shape)} is not in DeepSpeed's flat buffer, so its master "
            "weights are unknown; do not convert or replace parameters after deepspeed.initialize"
        )
    offset = parameter.storage_offset() - distributed.get_rank(parameter._dp_group) * len(partition)
    start, end = max(offset, 0), min(offset + parameter.numel(), len(partition))
    return (partition[start:end], start - offset) if start < end else None


def has_master(parameter: Any) -> bool:
    """Returns whether some rank has master weights for `parameter`. Stage 3 also links frozen parameters."""
    if optimizer := getattr(parameter, "_z3_optimizer", None):
        return optimizer.get_param_id(parameter) in optimizer.grad_position
    return hasattr(parameter, "_hp_mapping")


def locate_partition(parameter: Any) -> int:
    rank = sys.modules["torch.distributed"].get_rank(parameter.ds_process_group)
    return int(rank * parameter.ds_tensor.ds_numel)


def select_partitions(tensors: Mapping[str, Any], master_names: Collection[str]) -> Mapping[str, Any]:
    """Returns this rank's part of each partitioned parameter in `tensors`, and the other tensors."""
    if "deepspeed" not in sys.modules or not any(map(is_managed, tensors.values())):
        return tensors
    shards = Shards({}, {})
    for name, tensor in tensors.items():
        if is_partitioned(tensor):
            check_partition(name, tensor)
        if name in master_names and has_master(tensor):
            partition = find_master(tensor)
        elif is_partitioned(tensor):
            partition = tensor.ds_tensor, locate_partition(tensor)
        else:
            shards[name] = tensor.detach() if is_instance(tensor, "torch", "Tensor") else tensor
            continue
        if partition is None:
            continue
        (values, start), shape = partition, list(getattr(tensor, "ds_shape", tensor.shape))
        # The last partitions are padded, and can be all padding.
        if (end := min(start + len(values), math.prod(shape))) > start:
            shards[name] = values.detach()[: end - start]
            shards.parts[name] = list(split_range(shape, start, end))
    return shards
