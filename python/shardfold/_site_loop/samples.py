"""Samples of PyTorch tensors, which identify their copies without a pass over all values."""

import bisect
import functools
import math
from collections.abc import Mapping
from typing import Any, NamedTuple

from shardfold._sharding import is_distributed
from shardfold._tensors import check_torch_tensor, is_instance
from shardfold.errors import InvalidInputError

# These are the same for all sizes, so a tensor matches its first shard and a flat buffer that starts with it.
SAMPLE_INDEXES = sorted({int(1.2**exponent) - 1 for exponent in range(150)})


class Sample(NamedTuple):
    values: Any
    first_value: float

    def matches(self, other: "Sample") -> bool:
        """Compares the indexes that both samples have, in the narrower dtype."""
        if not math.isclose(self.first_value, other.first_value, rel_tol=2**-7, abs_tol=2**-24):
            return False
        narrow, wide = sorted((self.values, other.values), key=lambda values: values.itemsize)
        count = min(len(narrow), len(wide))
        return bool(narrow[:count].equal(wide[:count].to(narrow.dtype)))

    def is_constant(self) -> bool:
        return bool(self.values.eq(self.first_value).all())


@functools.cache
def get_indexes(count: int, device: Any) -> Any:
    import torch

    return torch.tensor(SAMPLE_INDEXES[:count], device=device)


def select_dense_tensor(tensor: Any) -> Any:
    """Returns this rank's values, or None unless they are 16- to 64-bit floats on a CPU or a CUDA device."""
    if not is_instance(tensor, "torch", "Tensor") or is_instance(
        tensor, "torch.nn.parameter", "UninitializedTensorMixin"
    ):
        return None
    tensor = (tensor._local_tensor if is_distributed(tensor) else tensor).detach()
    try:
        check_torch_tensor("", tensor)
    except InvalidInputError:
        return None
    is_supported = tensor.is_floating_point() and tensor.itemsize > 1 and (tensor.is_cpu or tensor.is_cuda)
    return tensor if is_supported and tensor.numel() else None


def sample_tensor(tensor: Any) -> Sample | None:
    if (tensor := select_dense_tensor(tensor)) is None:
        return None
    values = tensor.take(get_indexes(bisect.bisect_left(SAMPLE_INDEXES, tensor.numel()), tensor.device)).cpu()
    return Sample(values, values[0].item())


def sample_tensors(tensors: Mapping[str, Any]) -> dict[str, Sample]:
    return {name: sample for name, tensor in tensors.items() if (sample := sample_tensor(tensor))}


def identify_storage(tensor: Any) -> int | None:
    tensor = select_dense_tensor(tensor)
    return None if tensor is None else tensor.untyped_storage().data_ptr()
