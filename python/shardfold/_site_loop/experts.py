"""Presents the experts that transformers stacks in memory as the separate tensors of its `save_pretrained`.

A stacked tensor has those of each expert in order, so they are views of it, or of a rank's shard.
"""

import math
from collections.abc import Iterator, Mapping
from itertools import product
from typing import Any, NamedTuple

from shardfold._sharding import Part, Shards, list_parts
from shardfold._site_loop.zero import list_module_tensors, split_range


class Naming(NamedTuple):
    block_name: str
    part_names: Mapping[str, tuple[str, ...]]
    """By the last component of a stacked tensor's name, in the order of their rows."""


NAMINGS = (
    Naming(".mlp.", {"gate_up_proj": ("gate_proj", "up_proj"), "down_proj": ("down_proj",)}),
    Naming(".block_sparse_moe.", {"gate_up_proj": ("w1", "w3"), "down_proj": ("w2",)}),
)


def has_stacked_experts(module: Any) -> bool:
    return any(name.endswith(".experts.gate_up_proj") for name, _ in module.named_parameters())


def select_rows(shard: Any, parts: list[Part], expert: int, rows: range) -> tuple[Any, list[Part]] | None:
    """Returns what `shard` has of the matrix `[expert, rows]` of its tensor, and the parts of that matrix."""
    (_, row_count, column_count), offsets, _, sizes = parts[0]
    shape = [len(rows), column_count]
    if shard.ndim == 1:
        shard_start = (offsets[0] * row_count + offsets[1]) * column_count + offsets[2]
        matrix_start = (expert * row_count + rows.start) * column_count
        start = max(shard_start, matrix_start)
        end = min(shard_start + len(shard), matrix_start + math.prod(shape))
        parts = list(split_range(shape, start - matrix_start, end - matrix_start))
        return (shard[start - shard_start : end - shard_start], parts) if parts else None
    start, end = max(offsets[1], rows.start), min(offsets[1] + sizes[1], rows.stop)
    if start >= end or not 0 <= expert - offsets[0] < sizes[0]:
        return None
    part = Part(shape, [start - rows.start, offsets[2]], [0, 0], [end - start, sizes[2]])
    return shard[expert - offsets[0], start - offsets[1] : end - offsets[1]], [part]


class SeparateExperts:
    """A source whose tensors have the module's names until `split_shards`."""

    def __init__(self, module: Any, naming: Naming) -> None:
        self._module, self._naming = module, naming

    def __call__(self) -> Any:
        return list_module_tensors(self._module)

    def _list_matrices(self, name: str, shape: list[int]) -> Iterator[tuple[str, int, range]]:
        """Yields the name, the expert and the rows of each separate tensor, if `name` is a stacked one."""
        prefix, _, suffix = self._convert_name(name).rpartition(".experts.")
        if prefix and len(shape) == 3 and (part_names := self._naming.part_names.get(suffix)):
            count = shape[1] // len(part_names)
            for expert, (index, part_name) in product(range(shape[0]), enumerate(part_names)):
                yield (
                    f"{prefix}.experts.{expert}.{part_name}.weight",
                    expert,
                    range(index * count, (index + 1) * count),
                )

    def _convert_name(self, name: str) -> str:
        return name.replace(NAMINGS[0].block_name, self._naming.block_name)

    def list_names(self, name: str, tensor: Any) -> list[str]:
        """Returns the names that `split_shards` gives to a tensor of the module."""
        matrices = self._list_matrices(name, list(getattr(tensor, "ds_shape", tensor.shape)))
        return [matrix_name for matrix_name, _, _ in matrices] or [self._convert_name(name)]

    def split_shards(self, shards: Shards) -> Shards:
        """A strided shard stays stacked, so it matches no tensor of the cluster."""
        tensors = {}
        parts_by_name: dict[str, list[Part]] = {}
        for name, shard in shards.items():
            parts = list_parts(shards, name)
            matrices = list(self._list_matrices(name, parts[0].tensor_shape))
            if not matrices or (len(parts) > 1 and shard.ndim > 1):
                tensors[self._convert_name(name)] = shard
                parts_by_name |= {self._convert_name(name): parts} if name in shards.parts else {}
                continue
            for matrix_name, expert, rows in matrices:
                if selection := select_rows(shard, parts, expert, rows):
                    tensors[matrix_name] = selection[0]
                    parts_by_name |= {matrix_name: selection[1]} if name in shards.parts else {}
        return Shards(tensors, parts_by_name)
