"""Decides whether strided views overlap, like `numpy.shares_memory`. NumPy is an optional dependency."""

import math
from collections import Counter
from collections.abc import Iterable

# Slices of one tensor need a few steps for each dimension.
MAX_STEP_COUNT = 100_000


def has_offset_in_range(dimensions: Iterable[tuple[int, int]], lowest: int, highest: int) -> bool:
    """Returns whether some sum of `index * abs(stride)` is between `lowest` and `highest`, inclusive.

    `dimensions` are pairs of a size and a stride. The answer is also True after `MAX_STEP_COUNT` steps.
    """
    max_indexes: Counter[int] = Counter()
    for size, stride in dimensions:
        max_indexes[abs(stride)] += size - 1
    strides = sorted(stride for stride, max_index in max_indexes.items() if stride and max_index)
    step_count = 0

    def search_offsets(strides: list[int], lowest: int, highest: int) -> bool:
        nonlocal step_count
        step_count += 1
        if not strides or step_count > MAX_STEP_COUNT:
            return lowest <= 0 <= highest or step_count > MAX_STEP_COUNT
        if highest - highest % math.gcd(*strides) < lowest:
            return False
        *inner_strides, stride = strides
        inner_extent = sum(inner * max_indexes[inner] for inner in inner_strides)
        first_index = max(0, -((inner_extent - lowest) // stride))
        return any(
            search_offsets(inner_strides, lowest - index * stride, highest - index * stride)
            for index in range(first_index, min(max_indexes[stride], highest // stride) + 1)
        )

    return search_offsets(strides, lowest, highest)
