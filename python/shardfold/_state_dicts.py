"""Detects a download into copies of a module's tensors, which leaves the module unchanged."""

import sys
from collections import Counter
from collections.abc import Iterable, Mapping
from contextlib import suppress
from typing import Any

from shardfold._sharding import Shards, is_distributed, select_shards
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
    result of an earlier call. Fails if `target` has those copies, as `named_parameters()` then does.
    """

    def identify_storage(tensor: Any) -> int | None:
        tensor = tensor._local_tensor if is_distributed(tensor) else tensor
        is_dense = is_instance(tensor, "torch", "Tensor") and str(tensor.layout) == "torch.strided"
        return tensor.untyped_storage()._cdata if is_dense else None

    # No public API leads from a tensor to its module. A PyTorch without these names must still load tensors.
    with suppress(AttributeError):
        registry: Any = sys.modules.get("torch.distributed._composable_state")
        modules = list(registry._module_state_mapping)
        if not (
            modules := [item for item in modules if is_instance(item, "torch.distributed.fsdp", "FSDPModule")]
        ):
            return
        name_by_storage = {identify_storage(tensor): name for name, tensor in name_tensors(target).items()}
        name_by_storage.pop(None, None)
        for module in modules:
            state = module._get_fsdp_state()
            groups = getattr(state, "_fsdp_param_groups", None) or filter(None, [state._fsdp_param_group])
            parameters = [parameter for group in groups for parameter in group.fsdp_params]
            shards = {identify_storage(parameter.sharded_param) for parameter in parameters}
            copies = {
                identify_storage(getattr(parameter, name, None))
                for parameter in parameters
                for name in ("_unsharded_param", "_sharded_post_forward_param")
            }
            if names := sorted(
                name_by_storage[storage] for storage in name_by_storage.keys() & copies - shards
            ):
                raise build_argument_error(
                    f"tensor {names[0]!r} is FSDP2's all-gathered copy, which a backward pass discards; "
                    "take the tensors from state_dict(), or call reshard() first"
                )
            if name_by_storage.keys() & shards:
                module.reshard()


def _is_plain_tensor(value: Any) -> bool:
    torch = sys.modules.get("torch")
    if not torch or type(value) is not torch.Tensor:
        return False
    return bool(value.layout == torch.strided and (value.is_cpu or value.is_cuda))


def alias_tensors(target: Any) -> Any:
    """Returns `target` with new views of its plain PyTorch tensors, to which the caller has no reference."""
    if isinstance(target, Shards):
        return target
    if not isinstance(target, Mapping):
        return target.detach() if _is_plain_tensor(target) else target
    return {name: value.detach() if _is_plain_tensor(value) else value for name, value in target.items()}


def may_have_temporary_copy(aliases: Any) -> bool:
    """Returns whether no other tensor shares some storage of `aliases`, the result of `alias_tensors`."""
    if isinstance(aliases, Shards):
        return False
    tensors = filter(_is_plain_tensor, name_tensors(aliases).values())
    storages = [tensor.untyped_storage() for tensor in tensors]
    counts = Counter(storage._cdata for storage in storages if _is_private_storage(storage))
    # The count includes the Python object of the storage.
    return any(sys.modules["torch"]._C._storage_Use_Count(key) <= count + 1 for key, count in counts.items())


def _is_private_storage(storage: Any) -> bool:
    """An array, a file or another process can own the memory of any other storage."""
    return bool(storage.resizable() and not (storage.device.type == "cpu" and storage.is_shared()))


def watch_storages(target: Any, names: Iterable[str]) -> dict[str, Any]:
    """Returns weak references to the memory of the PyTorch tensors among `names`."""
    shards, references = select_shards(name_tensors(target)), {}
    for name in sorted(name for name in names if is_instance(shards[name], "torch", "Tensor")):
        from torch.multiprocessing.reductions import StorageWeakRef

        storage = shards[name].untyped_storage()
        if _is_private_storage(storage):
            references[name] = StorageWeakRef(storage)  # type: ignore[no-untyped-call]
    return references


def check_storages(storages: Mapping[str, Any]) -> None:
    """Runs once the call has released its target. Memory that is then freed had no other owner."""
    for name, storage in storages.items():
        if storage.expired():
            raise build_copy_error(name)
