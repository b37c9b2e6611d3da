"""Detects a download into copies of a module's tensors, which leaves the module unchanged."""

from collections.abc import Iterable, Mapping
from contextlib import suppress
from typing import Any

from shardfold._sharding import is_distributed, select_shards
from shardfold._tensors import is_instance, name_tensors
from shardfold.errors import InvalidInputError, build_argument_error


def build_copy_error(name: str) -> InvalidInputError:
    return build_argument_error(
        f"tensor {name!r} is a temporary copy, so writing it changes no model; pass the module to SiteLoop, "
        "or fetch into state = {name: tensor.detach() ...} and load that with load_state_dict"
    )


def check_fsdp1_copies(target: Any) -> None:
    """`FullyShardedDataParallel` marks its full tensors, and any state dict names the modules it is from."""
    is_wrapped = any("_fsdp_wrapped_module" in prefix for prefix in getattr(target, "_metadata", ()))
    for name, tensor in name_tensors(target).items():
        if is_wrapped or getattr(tensor, "_has_been_cloned", False):
            raise build_copy_error(name)


def reshard_fsdp2_modules(target: Any) -> None:
    """Discards the all-gathered copies of `target`, which the next forward pass would use instead.

    A forward pass without a backward pass leaves them. `state_dict()` discards them, but `target` can be the
    result of an earlier call.
    """

    def identify_storages(tensors: Iterable[Any]) -> set[int]:
        return {tensor._local_tensor.untyped_storage()._cdata for tensor in tensors}

    if not (tensors := list(filter(is_distributed, name_tensors(target).values()))):
        return
    # No public API leads from a tensor to its module. A PyTorch without these names must still load tensors.
    with suppress(ImportError, AttributeError):
        from torch.distributed._composable_state import _module_state_mapping

        storages = identify_storages(tensors)
        modules: list[Any] = list(_module_state_mapping)
        for module in modules:
            if is_instance(module, "torch.distributed.fsdp", "FSDPModule"):
                state = module._get_fsdp_state()
                groups = getattr(state, "_fsdp_param_groups", None) or filter(None, [state._fsdp_param_group])
                shards = (parameter.sharded_param for group in groups for parameter in group.fsdp_params)
                if storages & identify_storages(shards):
                    module.reshard()


def watch_storages(target: Any, names: Iterable[str]) -> dict[str, Any]:
    """Returns weak references to the memory of the PyTorch tensors among `names`."""
    shards, references = select_shards(name_tensors(target)), {}
    for name in sorted(name for name in names if is_instance(shards[name], "torch", "Tensor")):
        from torch.multiprocessing.reductions import StorageWeakRef

        # An array, a file or another process can own the memory of any other storage.
        storage = shards[name].untyped_storage()
        if storage.resizable() and not (shards[name].is_cpu and storage.is_shared()):
            references[name] = StorageWeakRef(storage)  # type: ignore[no-untyped-call]
    return references


def check_storages(storages: Mapping[str, Any]) -> None:
    """Runs once the call has released its target. Memory that is then freed had no other owner."""
    for name, storage in storages.items():
        if storage.expired():
            raise build_copy_error(name)
