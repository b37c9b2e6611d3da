"""Samples of PyTorch tensors, which identify their copies without a pass over all values."""

import bisect
import functools
import math
import weakref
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
    element_count: int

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


class WeakTensor:
    """Refers to the memory of a tensor that has a sample, without keeping that memory allocated."""

    def __init__(self, tensor: Any) -> None:
        tensor = select_dense_tensor(tensor)
        storage = tensor.untyped_storage()
        self._storage_reference, self._byte_count = weakref.ref(storage), storage.nbytes()
        self._dtype, self._layout = tensor.dtype, (tensor.storage_offset(), tensor.shape, tensor.stride())

    def take_sample(self) -> Sample | None:
        """Returns None if the memory was freed or resized, as FSDP does."""
        import torch

        storage = self._storage_reference()
        if storage is None or storage.nbytes() != self._byte_count:
            return None
        tensor = torch.empty(0, dtype=self._dtype, device=storage.device)
        return sample_tensor(tensor.set_(storage, *self._layout))
