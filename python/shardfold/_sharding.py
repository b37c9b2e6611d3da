"""Locates a rank's shard of a DTensor in the whole tensor."""

import itertools
from collections.abc import Mapping
from typing import TYPE_CHECKING, Any, NamedTuple

from shardfold._tensors import is_instance
from shardfold.errors import build_argument_error

if TYPE_CHECKING:
    from torch.distributed import ProcessGroup


class Part(NamedTuple):
    """A rectangular part of a shard. `offsets` count in the tensor, and `shard_offsets` in the shard.

    A flat shard has one shard offset, from which the part's elements follow in row-major order.
    """

    tensor_shape: list[int]
    offsets: list[int]
    shard_offsets: list[int]
    sizes: list[int]


class Shards(dict[str, Any]):
    """One rank's plain tensors. A name that is not in `parts` is a whole tensor."""

    def __init__(self, tensors: Mapping[str, Any], parts: Mapping[str, list[Part]]) -> None:
        super().__init__(tensors)
        self.parts = {name: parts[name] for name in tensors if name in parts}


def list_parts(shards: Shards, name: str) -> list[Part]:
    shape = list(shards[name].shape)
    origin = [0] * len(shape)
    return shards.parts.get(name, [Part(shape, origin, origin, shape)])


def is_distributed(tensor: object) -> bool:
    return is_instance(tensor, "torch.distributed.tensor", "DTensor")


def find_group(tensors: Mapping[str, Any]) -> "ProcessGroup | None":
    """Returns the group of the largest mesh, or None if `tensors` holds no DTensor."""
    meshes = {tensor.device_mesh for tensor in tensors.values() if is_distributed(tensor)}
    if not meshes:
        return None
    import torch.distributed

    mesh = max(meshes, key=lambda mesh: mesh.size())
    if mesh.size() == torch.distributed.get_world_size():
        return torch.distributed.group.WORLD
    if mesh.ndim > 1:
        raise build_argument_error(f"{mesh} has only some ranks; pass group= with all ranks of the site")
    group: ProcessGroup = mesh.get_group()
    return group


def select_shards(tensors: Mapping[str, Any]) -> Shards:
    """Returns this rank's shard of each DTensor, and its other tensors."""
    if isinstance(tensors, Shards):
        return tensors
    shards = Shards({}, {})
    for name, tensor in tensors.items():
        if not is_distributed(tensor):
            shards[name] = tensor
        elif any(placement.is_partial() for placement in tensor.placements):
            raise build_argument_error(f"tensor {name!r} is {tensor.placements}; redistribute it first")
        elif tensor.device_mesh.get_coordinate() is not None:
            shards[name] = tensor.detach().to_local()
            runs_by_axis = [list_index_runs(tensor, axis) for axis in range(tensor.ndim)]
            shape = [sum(size for _, _, size in runs) for runs in runs_by_axis]
            if shape != list(shards[name].shape) and (0 not in shape or shards[name].numel()):
                raise build_argument_error(
                    f"tensor {name!r} has a shard of shape {list(shards[name].shape)}, but its placements "
                    f"{tensor.placements} imply {shape}"
                )
            shards.parts[name] = [
                Part(list(tensor.shape), *([run[index] for run in runs] for index in range(3)))
                for runs in itertools.product(*runs_by_axis)
            ]
    return shards


def list_index_runs(tensor: Any, axis: int) -> list[tuple[int, int, int]]:
    """Returns the tensor offset, shard offset and size of each run of this rank's indexes on `axis`.

    The placements split the indexes as they split values. `torch.distributed.checkpoint` reports a single
    run, which is wrong for a `_StridedShard` whose pieces are not adjacent.
    """
    import torch.distributed.tensor

    mesh, size = tensor.device_mesh, tensor.shape[axis]
    splits = [
        (placement, rank_count, coordinate)
        for placement, rank_count, coordinate in zip(
            tensor.placements, mesh.shape, mesh.get_coordinate(), strict=True
        )
        if not placement.is_replicate() and placement.dim % tensor.ndim == axis
    ]
    if all(type(placement) is torch.distributed.tensor.Shard for placement, _, _ in splits):
        # `torch.chunk`, without an index for each element of a flat vector.
        offset = 0
        for _, rank_count, coordinate in splits:
            chunk_size = -(-size // rank_count)
            start = min(chunk_size * coordinate, size)
            offset, size = offset + start, min(chunk_size, size - start)
        return [(offset, 0, size)]
    shape = [size if other == axis else 1 for other in range(tensor.ndim)]
    indexes = torch.arange(size, device="cpu").view(shape)
    for placement, rank_count, coordinate in splits:
        pieces, _ = placement._split_tensor(indexes, rank_count, with_padding=False, contiguous=False)
        indexes = pieces[coordinate]
    indexes = indexes.flatten()
    if len(indexes) == 0:
        return [(0, 0, 0)]
    bounds = [0, *((indexes.diff() != 1).nonzero().flatten() + 1).tolist(), len(indexes)]
    return [(int(indexes[start]), start, end - start) for start, end in itertools.pairwise(bounds)]
