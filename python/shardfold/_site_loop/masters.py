"""Keeps DeepSpeed's two forms of each loaded parameter equal: the module's values and the master weights.

Each parameter leads to its own master weights, so the only collective calls follow the order of the names.
journal/deepspeed-masters.md has the alternatives.
"""

import sys
from collections.abc import Callable, Collection, Iterable, Mapping
from typing import Any
from weakref import ref

from shardfold._site_loop.training import find_modules, get_address
from shardfold._site_loop.zero import (
    find_master,
    find_partition,
    has_master,
    is_partitioned,
    is_swapped,
    locate_partition,
    record_partitions,
)
from shardfold._tensors import convert_dtype, convert_model_errors, is_instance
from shardfold._ties import index_specs
from shardfold.errors import build_argument_error
from shardfold.views import ModelDescription

# Limits the temporary memory of a comparison.
BLOCK_ELEMENT_COUNT = 1 << 24


def select_master_names(
    tensors: Mapping[str, Any],
    local_names: Mapping[str, list[str]],
    description: ModelDescription,
    tied: Mapping[str, str],
) -> set[str]:
    """Returns all names of the 16-bit parameters with masters that the cluster has in another dtype."""
    specs, tied = index_specs(description), {**description["tied"], **tied}
    parameter_ids = {
        id(tensor)
        for name, tensor in tensors.items()
        if has_master(tensor) and tensor.itemsize == 2
        for local_name in local_names[name][:1]
        if (spec := specs.get(local_name) or specs.get(tied.get(local_name, local_name)))
        if spec["dtype"] != convert_dtype(name, tensor.dtype)
    }
    return {name for name, tensor in tensors.items() if id(tensor) in parameter_ids}


def select_untrained_names(tensors: Mapping[str, Any], local_names: Mapping[str, list[str]]) -> set[str]:
    """Returns the buffers and the parameters without gradients, which DeepSpeed rounds without a master."""
    names = [name for name, item in tensors.items() if not getattr(item, "requires_grad", True)]
    return {local_name for name in names if not has_master(tensors[name]) for local_name in local_names[name]}


def pair_values(parameter: Any) -> tuple[Any, Any] | None:
    """Returns this rank's range of the master weights, and the module's values in that range."""
    if not has_master(parameter) or is_swapped(parameter) or (master := find_master(parameter)) is None:
        return None
    values, start = master
    if is_partitioned(parameter):
        # The last partitions are padded.
        count = max(0, min(len(values), parameter.ds_numel - locate_partition(parameter)))
        return values.detach()[:count], parameter.ds_tensor.detach()[:count]
    return values.detach(), parameter.detach().view(-1)[start : start + len(values)]


def gather_masters(parameter: Any) -> None:
    """Rounds the master weights of all ranks into a parameter of stage 1 or 2."""
    torch, pair = sys.modules["torch"], pair_values(parameter)
    count = torch.tensor(len(pair[0]) if pair else 0, device=parameter.device)
    torch.distributed.all_reduce(count, group=parameter._dp_group)
    if int(count) != parameter.numel():
        raise build_argument_error(
            f"the ranks find master weights for {int(count)} of the {parameter.numel()} values of a "
            "parameter; pass the DeepSpeed engine as the model"
        )
    parameter.detach().zero_()
    if pair:
        pair[1].copy_(pair[0])
    torch.distributed.all_reduce(parameter.detach(), group=parameter._dp_group)


def find_different_name(parameters: Mapping[str, Any]) -> str | None:
    """Returns a parameter whose values on this rank are not its rounded master weights."""
    for name, parameter in parameters.items():
        blocks = (item.split(BLOCK_ELEMENT_COUNT) for item in pair_values(parameter) or ())
        for master, values in zip(*blocks, strict=True):
            # The master weights of a 32-bit parameter can have 16 bits.
            dtype = min(master.dtype, values.dtype, key=lambda dtype: dtype.itemsize)
            master, values = master.to(dtype).to(values.device), values.to(dtype)
            if not (values.equal(master) or values.allclose(master, 0, 0, equal_nan=True)):
                return name
    return None


def find_engines(model: Any) -> list[Any]:
    """The garbage collector does not list an engine after `gc.freeze()`, so that must be the `model`."""
    modules = [*find_modules(), *(model.modules() if is_instance(model, "torch.nn", "Module") else ())]
    return list(
        {id(item): item for item in modules if is_instance(item, "deepspeed", "DeepSpeedEngine")}.values()
    )


def search_partitions(model: Any, tensors: Mapping[str, Any]) -> None:
    """Only parameters outside of `model` may have a link to this rank's partition."""
    if any(hasattr(item, "_hp_mapping") and find_partition(item) is None for item in tensors.values()):
        for engine in find_engines(model):
            record_partitions(engine.parameters())


def call_optimizers(optimizers: Iterable[Any], method_name: str) -> None:
    for optimizer in {id(optimizer): optimizer for optimizer in optimizers}.values():
        if method := getattr(optimizer, method_name, None):
            method()


class MasterWeights:
    """The methods take the tensors of the model by name, before `select_partitions`."""

    def __init__(self) -> None:
        self.names: Collection[str] = set()
        """The parameters whose master weights the loop loads and submits."""
        # The flat buffer that had each of those at the load.
        self._buffers: dict[str, ref[Any]] = {}
        self._restored_ids: set[int] = set()

    def synchronize_forms(self, model: Any, tensors: Mapping[str, Any]) -> None:
        """Copies the loaded form of each parameter into the other one. All ranks call it."""
        name_by_id = {id(tensors[name]): name for name in sorted(tensors, reverse=True)}
        parameters = {name: tensors[name] for name in sorted(name_by_id.values())}
        with convert_model_errors("refresh DeepSpeed's master weights", "pass the engine as the model"):
            for name, parameter in parameters.items():
                if name in self.names and not is_partitioned(parameter):
                    gather_masters(parameter)
                elif pair := pair_values(parameter):
                    source, target = pair if name in self.names else reversed(pair)
                    target.copy_(source)
            partitioned = list(filter(is_partitioned, parameters.values()))
            call_optimizers(
                (item._z3_optimizer for item in partitioned if is_swapped(item)), "refresh_fp32_params"
            )
            # Stage 3 keeps small parameters all-gathered.
            call_optimizers(
                (getattr(item, "_z3_optimizer", None) for item in partitioned), "empty_partition_cache"
            )
            self._refresh_unlinked(
                model, [item for name, item in parameters.items() if name not in self.names]
            )
            different_name = find_different_name(parameters)
        if different_name is not None:
            raise build_argument_error(
                f"after the load, the parameter {different_name!r} differs from DeepSpeed's master weights; "
                "SiteLoop does not support this version or configuration of DeepSpeed"
            )
        self._buffers, self._restored_ids = self._find_buffers(tensors), set()

    def _refresh_unlinked(self, model: Any, tensors: list[Any]) -> None:
        """A state dict has no links to master weights, nor has ZeRO stage 0 or an offloaded state.

        No call here is collective, so the ranks can find other engines, in another order.
        """
        tensors = [getattr(tensor, "ds_tensor", tensor) for tensor in tensors if not pair_values(tensor)]
        addresses = set(map(get_address, tensors)) - {None}
        for engine in find_engines(model) if addresses else ():
            parameters = list(engine.parameters())
            record_partitions(parameters)
            loaded = [
                item for item in parameters if get_address(getattr(item, "ds_tensor", item)) in addresses
            ]
            for master, values in filter(None, map(pair_values, loaded)):
                master.copy_(values)
            optimizers = [vars(engine).get("optimizer")] if loaded else []
            if not any(is_swapped(item) or pair_values(item) for item in parameters):
                call_optimizers(optimizers, "refresh_fp32_params")
            call_optimizers(optimizers, "empty_partition_cache")

    def _find_buffers(self, tensors: Mapping[str, Any]) -> dict[str, "ref[Any]"]:
        masters = {name: find_master(tensors[name]) for name in self.names if name in tensors}
        return {name: ref(master[0]._base) for name, master in masters.items() if master}

    def check_selection(self, expected_names: set[str]) -> None:
        """`expected_names` is the result of `select_master_names` after the training."""
        if names := sorted(expected_names.difference(self.names)):
            raise build_argument_error(
                f"the iteration has converted the parameter {names[0]!r} to 16 bits, so the update would "
                "lack the changes of its master weights; create the first DeepSpeed engine before the loop, "
                "and pass group="
            )

    def check_module(self, tensors: Mapping[str, Any]) -> None:
        """Fails if the update would lack a change of the module."""
        names = [
            name
            for name in sorted(tensors.keys() & self.names)
            if id(tensors[name]) not in self._restored_ids
        ]
        if (name := find_different_name({name: tensors[name] for name in names})) is not None:
            raise build_argument_error(
                f"the parameter {name!r} differs from DeepSpeed's master weights, which are what the site "
                "submits to a float32 cluster; make a change such as noise or clipping with "
                "deepspeed.utils.safe_set_full_fp32_param, and copy the same values into the parameter"
            )

    def restore_precision(self, tensors: Mapping[str, Any], read_start: Callable[[str], Any]) -> None:
        """Adds what the module's rounding has removed to the masters of an engine from after the load.

        `read_start` returns this rank's loaded values of a tensor, or None for a frozen one.
        """
        buffers = self._find_buffers(tensors)
        for name in sorted(buffers.keys() & self._buffers.keys()):
            parameter = tensors[name]
            if buffers[name]() is self._buffers[name]() or id(parameter) in self._restored_ids:
                continue
            if (pair := pair_values(parameter)) and (start := read_start(name)) is not None:
                master, values = pair
                master.add_((start - start.to(values.dtype)).to(master.device))
                self._restored_ids.add(id(parameter))
