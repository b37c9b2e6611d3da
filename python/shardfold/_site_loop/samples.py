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
SEARCH_BLOCK_ELEMENT_COUNT = 1 << 24
# Unrelated values are at least one standard deviation from a tensor's, and an earlier iterate is much nearer.
MAX_RELATIVE_DISTANCE = 0.7
# Fewer values can be that near by chance.
MIN_SIMILAR_VALUE_COUNT = 8


class Sample(NamedTuple):
    values: Any
    first_value: float
    element_count: int

    def matches(self, other: "Sample") -> bool:
        """Compares the indexes that both samples have, in the narrower dtype."""
        if not math.isclose(self.first_value, other.first_value, rel_tol=2**-7, abs_tol=2**-24):
            return False
        narrow, wide = sorted((self.values, other.values), key=lambda values: values.itemsize)
        count = min(len(narrow), len(wide))
        return bool(narrow[:count].equal(wide[:count].to(narrow.dtype)))

    def resembles(self, other: "Sample") -> bool:
        """Returns whether the values are those of `other`, apart from training steps or noise."""
        count = min(len(self.values), len(other.values))
        if count < MIN_SIMILAR_VALUE_COUNT:
            return self.matches(other)
        deviation = float(other.values[:count].double().std(correction=0))
        return self.compute_distance(other) < MAX_RELATIVE_DISTANCE * deviation

    def compute_distance(self, other: "Sample") -> float:
        """Returns the root mean square of the differences at the indexes that both samples have."""
        count = min(len(self.values), len(other.values))
        return float(self.values[:count].double().dist(other.values[:count].double())) / math.sqrt(count)

    def is_constant(self) -> bool:
        return bool(self.values.eq(self.first_value).all())


@functools.cache
def get_indexes(count: int, device: Any) -> Any:
    import torch

    return torch.tensor(SAMPLE_INDEXES[:count], device=device)


def unwrap_array(tensor: Any) -> Any:
    """Returns the PyTorch tensor of a result of `Tensor.numpy()`, and any other argument unchanged."""
    is_view = is_instance(tensor, "numpy", "ndarray") and is_instance(tensor.base, "torch", "Tensor")
    return tensor.base if is_view else tensor


def select_dense_tensor(tensor: Any) -> Any:
    """Returns this rank's values, or None unless they are 16- to 64-bit floats on a CPU or a CUDA device."""
    tensor = unwrap_array(tensor)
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


def sample_tensor(tensor: Any, offset: int = 0) -> Sample | None:
    """`offset` is the first index in a one-dimensional `tensor`."""
    if (tensor := select_dense_tensor(tensor)) is None or offset >= tensor.numel():
        return None
    tensor = tensor[offset:] if offset else tensor
    values = tensor.take(get_indexes(bisect.bisect_left(SAMPLE_INDEXES, tensor.numel()), tensor.device)).cpu()
    return Sample(values, values[0].item(), tensor.numel())


def sample_tensors(tensors: Mapping[str, Any]) -> dict[str, Sample]:
    return {name: sample for name, tensor in tensors.items() if (sample := sample_tensor(tensor))}


def identify_storage(tensor: Any) -> int | None:
    tensor = select_dense_tensor(tensor)
    return None if tensor is None else tensor.untyped_storage().data_ptr()


def search_buffer(buffer: Any, sample: Sample) -> int | None:
    """Returns an offset at which the one-dimensional `buffer` has the values of `sample`."""
    buffer = select_dense_tensor(buffer)
    dtype = min(buffer.dtype, sample.values.dtype, key=lambda dtype: dtype.itemsize)
    values = sample.values.to(buffer.device, dtype)
    # Few elements equal the largest value, even in a buffer of mostly zeros.
    anchor = int(values.abs().argmax())
    end_offset = len(buffer) - sample.element_count + 1
    for start in range(0, end_offset, SEARCH_BLOCK_ELEMENT_COUNT):
        block = buffer[start + SAMPLE_INDEXES[anchor] :][
            : min(SEARCH_BLOCK_ELEMENT_COUNT, end_offset - start)
        ]
        offsets = block.to(dtype).eq(values[anchor]).nonzero().flatten() + start
        for index, value in zip(SAMPLE_INDEXES, values, strict=False):
            if not len(offsets := offsets[buffer[offsets + index].to(dtype).eq(value)]):
                break
        else:
            return int(offsets[0])
    return None
