"""Moves values between the site's model and buffers in host memory. A buffer has its tensor's library."""

import math
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import chain
from typing import Any

from shardfold._sharding import Shards
from shardfold._tensors import (
    allocate_array,
    allocate_torch_tensor,
    build_sharing_error,
    check_torch_tensor,
    compute_checksum,
    convert_dtype,
    convert_read_errors,
    convert_write_errors,
    find_shared_groups,
    get_library_dtype,
    identify_memory,
    is_instance,
    is_on_device,
)
from shardfold._ties import index_specs
from shardfold.errors import LayoutMismatchError, build_argument_error
from shardfold.views import ModelDescription, TensorSpec

FLOAT_DTYPES = ("F16", "BF16", "F32", "F64")
VARIANCE_SUFFIXES = ("running_var", "moving_variance")
STATISTICS_SUFFIXES = ("running_mean", "moving_mean", *VARIANCE_SUFFIXES)
# Temporaries of this size stay in the cache, and the allocator reuses them without page faults.
BLOCK_ELEMENT_COUNT = 1 << 18


def is_torch_tensor(tensor: Any) -> bool:
    return is_instance(tensor, "torch", "Tensor")


def describe_tensor(name: str, tensor: Any) -> TensorSpec:
    if not is_torch_tensor(tensor) and not is_instance(tensor, "numpy", "ndarray"):
        raise build_argument_error(
            f"{name!r} has type {type(tensor).__name__}; expected a NumPy array or a PyTorch tensor; as the "
            "model, pass a function that returns a flat mapping of only those"
        )
    dtype = convert_dtype(name, str(tensor.dtype).removeprefix("torch."))
    return {"name": name, "dtype": dtype, "shape": list(tensor.shape), "is_averaged": dtype in FLOAT_DTYPES}


def build_change_error(name: str, change: str) -> LayoutMismatchError:
    message = (
        f"the model's tensor {name!r} {change} since the download; restore it before submit and the next "
        "iteration, or fuse, prune or resize a copy.deepcopy() of the model instead"
    )
    return LayoutMismatchError(message, "layout_mismatch")


def allocate_buffer(spec: TensorSpec, is_torch: bool) -> Any:
    return allocate_torch_tensor(spec) if is_torch else allocate_array(spec)


def convert_tensor(tensor: Any, dtype_name: str = "float32", *, copy: bool = False) -> Any:
    """Returns the values in row-major order in host memory."""
    if is_torch_tensor(tensor):
        import torch

        return tensor.detach().cpu().to(getattr(torch, dtype_name), copy=copy and tensor.is_cpu).contiguous()
    import numpy as np

    return np.asarray(tensor).astype(dtype_name, order="C", copy=copy)


def copy_values(target: Any, values: Any) -> None:
    if is_torch_tensor(target):
        target.detach().copy_(values.detach())
    else:
        target[...] = values


def iterate_blocks(shape: Sequence[int]) -> Iterator[tuple[Any, ...]]:
    """Yields subscripts that divide a tensor into blocks of at most `BLOCK_ELEMENT_COUNT` elements."""
    if math.prod(shape) <= BLOCK_ELEMENT_COUNT:
        yield (...,)
    elif row_count := BLOCK_ELEMENT_COUNT // math.prod(shape[1:]):
        yield from ((slice(start, start + row_count),) for start in range(0, shape[0], row_count))
    else:
        yield from ((row, *block) for row in range(shape[0]) for block in iterate_blocks(shape[1:]))


def omit_statistics(delta: Shards) -> Shards:
    return Shards(
        {name: delta[name] for name in delta if not name.endswith(STATISTICS_SUFFIXES)}, delta.parts
    )


def sum_blocks(terms: Sequence[Any], block: tuple[Any, ...]) -> Any:
    total = terms[0][block]
    for term in terms[1:]:
        total = convert_tensor(total) + convert_tensor(term[block])
    return total


def convert_blocks(terms: Sequence[Any], dtype_name: str) -> Iterator[Any]:
    """Yields the sum of `terms` in contiguous blocks of host memory."""
    terms = [term.cpu() if is_on_device(term) else term for term in terms]
    return (convert_tensor(sum_blocks(terms, block), dtype_name) for block in iterate_blocks(terms[0].shape))


class LocalModel:
    """This rank's tensors, matched to the cluster's model. Buffers have the names that the cluster stores."""

    def __init__(self, shards: Shards, description: ModelDescription, tied: Mapping[str, str]) -> None:
        self._shards = shards
        self._local_specs: dict[str, TensorSpec] = {}
        self._memories: dict[str, object] = {}
        for name, tensor in shards.items():
            with convert_read_errors(name):
                self._local_specs[name] = describe_tensor(name, tensor)
                self._memories[name] = identify_memory(tensor)
        self._specs = index_specs(description)
        self.frozen_names = {spec["name"] for spec in description["frozen"]}
        # For each stored name, the names of the local tensors that have its values.
        self._local_names: dict[str, list[str]] = {}
        name_by_memory = {self._memories[name]: name for name in shards if name in self._specs}
        tied = {**description["tied"], **tied}
        for name in sorted(shards, key=lambda name: name not in self._specs):
            stored_name = name
            if name not in self._specs:
                stored_name = tied.get(name) or name_by_memory.get(self._memories[name], name)
            self._local_names.setdefault(stored_name, []).append(name)
        self.parts = {
            stored_name: shards.parts[name]
            for stored_name, (name, *_) in self._local_names.items()
            if name in shards.parts
        }

    def allocate_buffers(
        self, result_specs: Sequence[TensorSpec], has_frozen: bool, may_round_frozen: bool
    ) -> Shards:
        """Returns a download's target. It has the local names and shapes, so the download checks them."""
        dtypes = {spec["name"]: spec["dtype"] for spec in result_specs}
        buffers = {}
        for stored_name, (name, *_) in self._local_names.items():
            if has_frozen or stored_name not in self.frozen_names:
                spec = self._local_specs[name].copy()
                model_dtype = self._get_spec(stored_name)["dtype"]
                is_wider = spec["dtype"] in ("F32", "F64") and model_dtype in ("F16", "BF16", "F32")
                is_rounded = (
                    may_round_frozen
                    and stored_name in self.frozen_names
                    and {spec["dtype"], model_dtype} <= set(FLOAT_DTYPES)
                )
                if is_wider or is_rounded or spec["dtype"] == model_dtype:
                    spec["dtype"] = dtypes.get(stored_name, spec["dtype"])
                with convert_read_errors(name):
                    buffers[stored_name] = allocate_buffer(spec, is_torch_tensor(self._shards[name]))
        return Shards(buffers, self.parts)

    def has_frozen_tensors(self) -> bool:
        return not self.frozen_names.isdisjoint(self._local_names)

    def check_frozen_shapes(self) -> None:
        """A download does not check the tensors that it skips."""
        for stored_name in self.frozen_names & self._local_names.keys():
            name, expected = self._local_names[stored_name][0], self._specs[stored_name]["shape"]
            parts = self.parts.get(stored_name)
            shape = parts[0].tensor_shape if parts else self._local_specs[name]["shape"]
            if shape != expected:
                message = f"the frozen tensor {name!r} has the shape {shape} instead of {expected}"
                raise LayoutMismatchError(message, "layout_mismatch")

    def find_temporary_name(self, other: "LocalModel", stored_names: Iterable[str]) -> str | None:
        """Returns a name that has different memory in `other`, a second listing of the same model."""
        for name in chain.from_iterable(map(self._get_local_names, stored_names)):
            if 0 not in self._shards[name].shape and self._memories[name] != other._memories.get(name):
                return name
        return None

    def select_tensors(self, base: Mapping[str, Any]) -> dict[str, Any]:
        """Returns the local tensors of the buffers in `base`. Fails unless they still fit those."""
        tensors = {}
        for stored_name, buffer in base.items():
            for name in self._get_local_names(stored_name):
                tensor = tensors[name] = self._shards[name]
                if tensor.shape != buffer.shape:
                    change = f"has changed its shape from {list(buffer.shape)} to {list(tensor.shape)}"
                    raise build_change_error(name, change)
                if is_torch_tensor(tensor):
                    check_torch_tensor(name, tensor.detach())
        return tensors

    def load_values(self, base: Mapping[str, Any], deltas: Sequence[Shards] = ()) -> None:
        """Sets the tensors that `base` has to `base` plus `deltas`."""
        tensors = self.select_tensors(base)
        for stored_name in base:
            names = self._local_names[stored_name]
            terms = self._list_terms(stored_name, base, deltas)
            values = terms[0]
            if len(terms) > 1:
                with convert_write_errors(names[0]):
                    values = tensors[names[0]]
                    if is_on_device(values):
                        values = allocate_torch_tensor(self._local_specs[names[0]])
                    for block in iterate_blocks(values.shape):
                        copy_values(values[block], sum_blocks(terms, block))
            for name in {self._memories[name]: name for name in reversed(names)}.values():
                if tensors[name] is not values:
                    with convert_write_errors(name):
                        copy_values(tensors[name], values)

    def check_shared_memory(self, base: Mapping[str, Any], deltas: Sequence[Shards]) -> None:
        """Fails if `load_values` has overwritten one stored tensor with another."""
        stored_names = {name: stored_name for stored_name in base for name in self._local_names[stored_name]}
        for group in find_shared_groups({name: self._shards[name] for name in stored_names}):
            names = sorted({stored_names[name] for name in group})
            if len(names) > 1 and self.list_different_names(
                self.compute_expected_checksums(names, base, deltas)
            ):
                raise build_sharing_error(names)

    def compute_expected_checksums(
        self, stored_names: Iterable[str], base: Mapping[str, Any], deltas: Sequence[Shards] = ()
    ) -> dict[str, int]:
        """Returns the checksums that the tensors have after `load_values(base, deltas)`."""
        return {
            name: compute_checksum(self._convert_blocks(name, self._list_terms(name, base, deltas)))
            for name in stored_names
        }

    def list_different_names(self, checksums: Mapping[str, int]) -> list[str]:
        """Returns the stored names of which a local tensor does not have its checksum."""
        return [
            stored_name
            for stored_name, checksum in checksums.items()
            if any(
                self._compute_checksum(stored_name, name) != checksum
                for name in self._get_local_names(stored_name)
            )
        ]

    def list_copied_names(self) -> list[str]:
        """Returns the updated tensors that have a copy here, under another name and in other memory."""
        return [
            stored_name
            for stored_name, names in self._local_names.items()
            if names != [stored_name] and stored_name not in self.frozen_names
            if names[0] != stored_name or len({self._memories[name] for name in names}) > 1
        ]

    def summarize_shards(self, stored_names: Iterable[str]) -> list[tuple[str, str, str, int]]:
        """Returns the stored name, name, position and checksum of each local tensor."""
        return [
            (
                stored_name,
                name,
                str(self._shards.parts.get(name)),
                self._compute_checksum(stored_name, name),
            )
            for stored_name in stored_names
            for name in self._local_names.get(stored_name, ())
        ]

    def build_update(self, base: Shards, deltas: Sequence[Shards], is_delta: bool) -> Shards:
        """Returns a copy of the tensors, or their change since `load_values(base, deltas)`."""
        update = {}
        for stored_name in base:
            with convert_read_errors(self._local_names[stored_name][0]):
                update[stored_name] = self._build_buffer(stored_name, base, deltas, is_delta)
        return Shards(update, self.parts)

    def _build_buffer(self, stored_name: str, base: Shards, deltas: Sequence[Shards], is_delta: bool) -> Any:
        name = self._local_names[stored_name][0]
        tensor, spec = self._shards[name], self._get_spec(stored_name)
        if not (is_delta and spec["is_averaged"]):
            return convert_tensor(tensor, get_library_dtype(spec), copy=True)
        terms, dtype_name = (
            self._list_terms(stored_name, base, deltas),
            get_library_dtype(self._local_specs[name]),
        )
        tensor = tensor.cpu() if is_on_device(tensor) else tensor
        delta = allocate_buffer({**spec, "shape": list(tensor.shape)}, is_torch_tensor(tensor))
        for block in iterate_blocks(tensor.shape):
            start = convert_tensor(sum_blocks(terms, block), dtype_name)
            copy_values(delta[block], convert_tensor(tensor[block]) - convert_tensor(start))
        return delta

    def _list_terms(self, stored_name: str, base: Mapping[str, Any], deltas: Sequence[Shards]) -> list[Any]:
        is_averaged = self._get_spec(stored_name)["is_averaged"]
        changes = [delta[stored_name] for delta in deltas if is_averaged and stored_name in delta]
        terms = [base[stored_name], *changes]
        if len(terms) == 1 or not stored_name.endswith(VARIANCE_SUFFIXES):
            return terms
        # As on the cluster, a delta that would make a variance negative is left out.
        variance, *changes = map(convert_tensor, terms)
        for change in changes:
            variance = convert_tensor(variance + change * (variance + change >= 0))
        return [variance]

    def _convert_blocks(self, stored_name: str, terms: Sequence[Any]) -> Iterator[Any]:
        return convert_blocks(terms, get_library_dtype(self._local_specs[self._local_names[stored_name][0]]))

    def _compute_checksum(self, stored_name: str, name: str) -> int:
        with convert_read_errors(name):
            return compute_checksum(self._convert_blocks(stored_name, [self._shards[name]]))

    def _get_local_names(self, stored_name: str) -> list[str]:
        if stored_name not in self._local_names:
            raise build_change_error(stored_name, "was removed")
        return self._local_names[stored_name]

    def _get_spec(self, stored_name: str) -> TensorSpec:
        return self._specs.get(stored_name) or self._local_specs[self._local_names[stored_name][0]]
