"""Detects a download into copies that `state_dict()` made for the call, which leaves the module unchanged."""

from collections.abc import Iterable, Mapping
from typing import Any

from shardfold._sharding import select_shards
from shardfold._tensors import build_copy_error, is_instance


def watch_storages(target: Any, names: Iterable[str]) -> dict[str, Any]:
    """Returns weak references to the memory of `names`, if a module's `state_dict()` returned `target`."""
    if not hasattr(target, "_metadata"):
        return {}
    from torch.multiprocessing.reductions import StorageWeakRef

    shards = select_shards(target)
    tensors = {name: shards[name] for name in sorted(names) if is_instance(shards[name], "torch", "Tensor")}
    return {name: StorageWeakRef(tensor.untyped_storage()) for name, tensor in tensors.items()}  # type: ignore[no-untyped-call]


def check_storages(storages: Mapping[str, Any]) -> None:
    """Runs once the call has released its target. Memory that is then freed had no other owner."""
    for name, storage in storages.items():
        if storage.expired():
            raise build_copy_error(name)
