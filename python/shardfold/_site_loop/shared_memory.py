"""Keeps the values that several stored tensors share equal under Microscaling.

A block follows its tensor's row-major order, so a transposed view or a slice has other blocks and scales.
"""

import ctypes
from collections.abc import Mapping, Sequence
from itertools import combinations
from typing import Any, NamedTuple

from shardfold import _native
from shardfold._sharding import Shards, list_parts
from shardfold._site_loop.buffers import BufferPool
from shardfold._site_loop.passes import Job
from shardfold._tensors import (
    ITEM_SIZES,
    TensorView,
    find_shared_groups,
    has_common_element,
    identify_memory,
    list_dimensions,
    locate_memory,
)
from shardfold.errors import build_argument_error
from shardfold.views import TensorSpec

ITEM_SIZE = ITEM_SIZES["F32"]


class SharedRange(NamedTuple):
    """Tensors as float32 views of one range of memory, which starts at the address 0."""

    element_count: int
    views: dict[str, TensorView]


def find_shared_ranges(tensors: Mapping[str, Any]) -> list[SharedRange]:
    """Leaves out equal views, whose blocks are equal too."""
    ranges = []
    for group in find_shared_groups(tensors):
        names = {
            name
            for pair in combinations(sorted(group), 2)
            if identify_memory(tensors[pair[0]]) != identify_memory(tensors[pair[1]])
            if has_common_element(tensors[pair[0]], tensors[pair[1]])
            for name in pair
        }
        if len(item_sizes := {tensors[name].itemsize for name in names}) != 1:
            continue
        [item_size], bounds = item_sizes, {name: locate_memory(tensors[name])[1:] for name in sorted(names)}
        first_address, views = min(start for start, _ in bounds.values()), {}
        for name, (start, _) in bounds.items():
            dimensions = list_dimensions(tensors[name])
            address = start - first_address - sum((size - 1) * min(stride, 0) for size, stride in dimensions)
            strides = tuple(stride // item_size * ITEM_SIZE for _, stride in dimensions)
            shape = tuple(tensors[name].shape)
            views[name] = TensorView("F32", ITEM_SIZE, address // item_size * ITEM_SIZE, shape, strides)
        ranges.append(
            SharedRange((max(end for _, end in bounds.values()) - first_address) // item_size, views)
        )
    return ranges


def round_shared_values(
    tensors: Shards, ranges: Sequence[SharedRange], dtype: str, pool: BufferPool
) -> dict[str, TensorView]:
    """Returns rounded copies of the tensors in `ranges`, which a further rounding to `dtype` does not change.

    Each name's blocks round the shared values in turn. That ends, because a changed value has fewer digits.
    """

    def allocate_view(shape: Sequence[int]) -> TensorView:
        spec: TensorSpec = {"name": "", "dtype": "F32", "shape": list(shape), "is_averaged": True}
        return pool.allocate_buffers([spec], {}, is_reusable=False)[""]  # type: ignore[no-any-return]

    def copy_values(source: TensorView, target: TensorView) -> None:
        _native.run_pass([Job([target], [source], "F32")], False)

    rounded: dict[str, TensorView] = {}
    for element_count, views in ranges if dtype.startswith("mx") else ():
        # A file would take a system call for each element of a transposed view.
        memory = (ctypes.c_float * element_count)()
        views = {
            name: view._replace(address=ctypes.addressof(memory) + view.address)
            for name, view in views.items()
        }
        for name, view in views.items():
            if any(part.sizes != part.tensor_shape for part in list_parts(tensors, name)):
                raise build_argument_error(
                    f"the shards of {list(views)} share memory, and update_dtype={dtype} would round them to "
                    "different values; untie or replicate them, or open rounds with --update-dtype bf16"
                )
            rounded[name] = allocate_view(view.shape)
            copy_values(tensors[name], view)
        has_changed = True
        while has_changed:
            has_changed = False
            for name, view in views.items():
                copy_values(view, rounded[name])
                if _native.round_values(rounded[name], dtype):
                    copy_values(rounded[name], view)
                    has_changed = True
    return rounded
