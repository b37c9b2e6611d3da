"""Ensures that an iteration trains the tensors that the loop has loaded, and not a copy of them.

A module or an optimizer can own such a copy. journal/trained-copies.md has the rules that were rejected.
"""

import functools
import gc
import sys
import threading
from collections.abc import Iterator, Mapping
from itertools import chain, starmap
from typing import Any, NamedTuple
from weakref import WeakSet, ref

from shardfold._site_loop.samples import Sample, identify_storage, sample_tensor, sample_tensors
from shardfold._tensors import convert_model_errors
from shardfold.errors import build_argument_error

# For each optimizer, this many parameters outside the model are sampled, and the state of as many.
MAX_SAMPLED_TENSOR_COUNT = 32
# Fewer values can be equal by chance.
MIN_MASTER_VALUE_COUNT = 4

_active_checks: "WeakSet[TrainingCheck]" = WeakSet()
_active_checks_lock = threading.Lock()


def find_modules() -> list[Any]:
    """Returns the live modules. No API leads from a tensor to its module, or from that to its engine."""
    # No other thread may run before the filter: building a tuple fails if that has a second reference.
    callables = list(filter(callable, chain.from_iterable(starmap(gc.get_objects, [()]))))
    module_class = sys.modules["torch"].nn.Module
    return [item for item in callables if issubclass(type(item), module_class)]


def resolve_parameter(modules: list[Any], name: str) -> Iterator[Any]:
    """Yields what the dotted `name` denotes in each of `modules`, or None."""
    *path, leaf_name = name.split(".")
    for child_name in path:
        children = (vars(module).get("_modules", {}).get(child_name) for module in modules)
        modules = [child for child in children if child is not None]
    return (vars(module).get("_parameters", {}).get(leaf_name) for module in modules)


def refresh_deepspeed_masters(tensors: Mapping[str, Any]) -> None:
    """Copies `tensors` into the float32 master weights of each DeepSpeed engine that trains them."""
    if (engine_class := getattr(sys.modules.get("deepspeed"), "DeepSpeedEngine", None)) is None:
        return
    storages = set(map(identify_storage, tensors.values())) - {None}
    for engine in (module for module in find_modules() if isinstance(module, engine_class)):
        refresh = getattr(vars(engine).get("optimizer"), "refresh_fp32_params", None)
        if refresh and not storages.isdisjoint(map(identify_storage, engine.parameters())):
            with convert_model_errors(
                "refresh DeepSpeed's master weights", "create the engine in each iteration"
            ):
                refresh()


def list_own_tensors(module: Any, kind: str) -> list[tuple[str, Any]]:
    """`kind` is `_parameters` or `_buffers`, which a module lacks until it is initialized."""
    return [(name, item) for name, item in list(vars(module).get(kind, {}).items()) if item is not None]


def select_evenly(items: list[Any]) -> list[Any]:
    return items[:: len(items) // MAX_SAMPLED_TENSOR_COUNT + 1]


def get_version(tensor: Any) -> int:
    """Counts the writes in place, except those through `.data`."""
    return 0 if tensor.is_inference() else int(tensor._version)


def notify_checks(optimizer: Any, *_arguments: Any) -> None:
    torch = sys.modules["torch"]
    if torch.compiler.is_compiling() or (
        torch.cuda.is_initialized() and torch.cuda.is_current_stream_capturing()
    ):
        return
    with _active_checks_lock:
        checks = list(_active_checks)
    for check in checks:
        check.inspect_optimizer(optimizer)


@functools.cache
def register_step_hook() -> None:
    """The hook is never removed, because that would fail a step on another thread."""
    from torch.optim.optimizer import register_optimizer_step_pre_hook

    register_optimizer_step_pre_hook(notify_checks)


class SampledParameter(NamedTuple):
    module_reference: "ref[Any]"
    name: str
    sample: Sample


class TrainingCheck:
    """The methods take the model's updated tensors by local name. Only samples of them are kept."""

    def __init__(self) -> None:
        self._previous: dict[str, Sample] = {}
        self._loaded: dict[str, Sample] = {}
        self._versions: dict[str, int] = {}
        self._storages: set[int | None] = set()
        self._parameters: list[SampledParameter] = []
        self._optimizer_ids: set[int] = set()
        # The tensor's name, the optimizer's class, and its tensor with the values from before the load.
        self._stale_copies: list[tuple[str, str, Any, Sample]] = []
        self._has_trained = True

    def record_previous_values(self, tensors: Mapping[str, Any]) -> None:
        """Runs before a load. A copy keeps its values through the iterations that do not train."""
        self.end_iteration()
        if self._has_trained or not self._previous.keys() <= tensors.keys():
            self._previous = sample_tensors(tensors)
        self._has_trained = False

    def start_iteration(self, tensors: Mapping[str, Any], may_be_copies: bool) -> None:
        """Runs after a load. Without `may_be_copies`, `check_captured_tensors` accepts any tensors."""
        self._loaded = sample_tensors(tensors)
        if not self._loaded:
            return
        refresh_deepspeed_masters(tensors)
        self._storages = {identify_storage(tensors[name]) for name in self._loaded}
        if may_be_copies:
            self._versions = {name: get_version(tensors[name]) for name in self._loaded}
            self._parameters = [
                SampledParameter(ref(module), name, sample)
                for module in find_modules()
                for name, parameter in list_own_tensors(module, "_parameters")
                if (sample := sample_tensor(parameter))
            ]
        register_step_hook()
        with _active_checks_lock:
            _active_checks.add(self)

    def end_iteration(self) -> None:
        with _active_checks_lock:
            _active_checks.discard(self)
        self._versions, self._parameters, self._optimizer_ids, self._stale_copies = {}, [], set(), []

    def inspect_optimizer(self, optimizer: Any) -> None:
        """Runs before a step. At the first one, finds the optimizer's tensors that have missed the load."""
        if id(optimizer) in self._optimizer_ids:
            return
        self._optimizer_ids.add(id(optimizer))
        self._has_trained = True
        replaced = {
            name: sample
            for name, sample in self._previous.items()
            if len(sample.values) >= MIN_MASTER_VALUE_COUNT
            and not sample.matches(self._loaded.get(name, sample))
        }
        parameters = [parameter for group in optimizer.param_groups for parameter in group["params"]]
        # PyTorch's optimizers keep no master weights in their state, and ASGD's has a copy of each result.
        is_builtin = type(optimizer).__module__.startswith("torch.optim.")
        states = [] if is_builtin else select_evenly(list(optimizer.state.values()))
        for tensor in chain(
            select_evenly([item for item in parameters if identify_storage(item) not in self._storages]),
            *(state.values() for state in states if isinstance(state, Mapping)),
        ):
            if (sample := sample_tensor(tensor)) and len(sample.values) >= MIN_MASTER_VALUE_COUNT:
                self._stale_copies += [
                    (name, type(optimizer).__name__, tensor, sample)
                    for name, previous in replaced.items()
                    if sample.matches(previous) and not sample.matches(self._loaded[name])
                ]

    def check_master_weights(self, tensors: Mapping[str, Any]) -> None:
        """Fails if a tensor now equals one that an optimizer has trained from the values before the load."""
        self._has_trained = True
        for name, optimizer_name, copy, start in self._stale_copies:
            trained, current = sample_tensor(copy), sample_tensor(tensors.get(name))
            if trained and current and not trained.matches(start) and trained.matches(current):
                raise build_argument_error(
                    f"tensor {name!r} was not trained from the loaded round: it has the values of a copy, "
                    f"such as master weights, that the optimizer {optimizer_name} kept from before the load; "
                    "at the start of each iteration, load the model's values into that copy or create the "
                    "optimizer again"
                )

    def check_captured_tensors(self, tensors: Mapping[str, Any]) -> None:
        """Fails if a tensor is unchanged and in no module, while a module has trained its counterpart."""
        if not (samples := self._sample_unused_tensors(tensors)):
            return
        modules = find_modules()
        namesakes = {(name, id(item)) for name in samples for item in resolve_parameter(modules, name)}
        for module_reference, parameter_name, start in self._parameters:
            module = module_reference()
            parameter: Any = getattr(module, "_parameters", {}).get(parameter_name)
            if (trained := sample_tensor(parameter)) is None or trained.matches(start):
                continue
            for name, sample in samples.items():
                tensor = tensors[name]
                is_namesake = (name, id(parameter)) in namesakes and parameter.shape == tensor.shape
                had_equal_values = start.matches(sample) or start.matches(self._previous.get(name, sample))
                if not (is_namesake or (had_equal_values and not start.is_constant())):
                    continue
                # After `module.to()`, the tensor still shares the parameter's version counter.
                is_rewritten = get_version(tensor) not in (self._versions[name], get_version(parameter))
                if not is_rewritten and not trained.matches(sample):
                    raise build_argument_error(
                        f"tensor {name!r} is a copy that training did not change: the iteration trained "
                        f"{type(module).__name__}.{parameter_name} in other memory, as after module.to() or "
                        "with a full state dict of FSDP; pass the module to SiteLoop instead of its tensors"
                    )

    def _sample_unused_tensors(self, tensors: Mapping[str, Any]) -> dict[str, Sample]:
        """Returns the captured tensors that have their loaded memory and values, and that no module owns."""
        samples = sample_tensors({name: tensors.get(name) for name in self._versions})
        names = [name for name, sample in samples.items() if sample.matches(self._loaded[name])]
        storages = self._storages.copy()
        for module in find_modules() if names else ():
            owned = list_own_tensors(module, "_parameters") + list_own_tensors(module, "_buffers")
            storages.difference_update(identify_storage(tensor) for _, tensor in owned)
        return {name: samples[name] for name in names if identify_storage(tensors[name]) in storages}
