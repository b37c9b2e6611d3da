"""Ensures that an iteration trains the tensors that the loop has loaded, and not a copy of them.

A module or an optimizer can own such a copy. journal/trained-copies.md has the rules that were rejected.
"""

import functools
import gc
import sys
import threading
from collections import defaultdict
from collections.abc import Iterator, Mapping
from itertools import chain, starmap
from typing import Any, NamedTuple
from weakref import WeakSet, ref

from shardfold._site_loop.samples import (
    Sample,
    WeakTensor,
    identify_storage,
    sample_tensor,
    sample_tensors,
    unwrap_array,
)
from shardfold._tensors import convert_model_errors
from shardfold.errors import InvalidInputError, build_argument_error

# For each optimizer, this many parameters outside the model are sampled, and the state of as many.
MAX_SAMPLED_TENSOR_COUNT = 32
# Fewer values can be equal by chance.
MIN_MASTER_VALUE_COUNT = 4
# A flat buffer is sampled at no more offsets.
MAX_OFFSET_COUNT = 64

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


def find_owners(modules: list[Any], tensors: Mapping[str, Any]) -> Iterator[tuple[str, Any]]:
    """Yields each name with each module in which it denotes a parameter with that tensor's memory."""
    modules_by_member = defaultdict(list)
    for module in modules:
        for member_name in [*vars(module).get("_modules", ()), *vars(module).get("_parameters", ())]:
            modules_by_member[member_name].append(module)
    for name, tensor in tensors.items():
        storage = identify_storage(tensor)
        for module in modules_by_member[name.partition(".")[0]]:
            if storage in map(identify_storage, resolve_parameter([module], name)):
                yield name, module


def sample_segments(tensor: Any, skipped: Mapping[int, list[Sample]]) -> Iterator[tuple[int, Sample]]:
    """Yields samples at offset 0 and, in a flat buffer, after each leading tensor that `skipped` has.

    The keys of `skipped` are element counts.
    """
    offsets = [0]
    for offset in offsets:
        if (sample := sample_tensor(tensor, offset)) is None:
            return
        yield offset, sample
        for count, candidates in skipped.items() if tensor.ndim == 1 else ():
            is_new = len(offsets) < MAX_OFFSET_COUNT and offset + count not in offsets
            if is_new and count < sample.element_count and any(map(sample.matches, candidates)):
                offsets.append(offset + count)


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
    """Counts the writes in place, except those through `.data` or NumPy."""
    tensor = unwrap_array(tensor)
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


class StaleCopy(NamedTuple):
    """From `offset` on, an optimizer's `tensor` is a copy of the model's `name` that missed the load."""

    name: str
    optimizer_name: str
    tensor: Any
    offset: int
    start: Sample

    def has_overwritten(self, model_sample: Sample | None) -> bool:
        """Returns whether the copy was trained and the model's tensor has the result."""
        trained = sample_tensor(self.tensor, self.offset)
        return bool(
            trained and model_sample and not trained.matches(self.start) and trained.matches(model_sample)
        )


def build_copy_error(name: str, module: Any, parameter_name: str) -> InvalidInputError:
    return build_argument_error(
        f"tensor {name!r} is a copy that training did not change: the iteration trained "
        f"{type(module).__name__}.{parameter_name} in other memory, as after module.to(), in a replaced "
        "layer or with a full state dict of FSDP; pass the module to SiteLoop instead of its tensors"
    )


class TrainingCheck:
    """The methods take the model's updated tensors by local name. Only samples of them are kept."""

    def __init__(self) -> None:
        self._previous: dict[str, Sample] = {}
        self._loaded: dict[str, Sample] = {}
        self._versions: dict[str, int] = {}
        self._storages: set[int | None] = set()
        self._parameters: list[SampledParameter] = []
        self._owners: list[tuple[str, ref[Any]]] = []
        self._weak_tensors: dict[str, WeakTensor] = {}
        # For the ID of each optimizer that has stepped, the copies to compare at its next step.
        self._pending_copies: dict[int, list[StaleCopy]] = {}
        self._stale_copies: list[StaleCopy] = []
        self._overwriting_copies: list[StaleCopy] = []
        # For the ID of an optimizer's tensor, the offsets and names of the loaded values that it had. After
        # noise, only these identify a master, because it differs from the values before the next load.
        self._links: dict[int, list[tuple[int, str]]] = {}
        self._previous_links: dict[int, list[tuple[int, str]]] = {}
        self._has_trained = True

    def record_previous_values(self, tensors: Mapping[str, Any]) -> None:
        """Runs before a load. A copy keeps its values through the iterations that do not train."""
        self.end_iteration()
        if self._has_trained or not self._previous.keys() <= tensors.keys():
            self._previous = sample_tensors(tensors)
        if self._links:
            self._previous_links, self._links = self._links, {}
        self._has_trained = False

    def start_iteration(self, tensors: Mapping[str, Any], may_be_copies: bool) -> None:
        """Runs after a load. Without `may_be_copies`, `check_captured_tensors` accepts any tensors."""
        self._loaded = sample_tensors(tensors)
        if not self._loaded:
            return
        refresh_deepspeed_masters(tensors)
        self._storages = {identify_storage(tensors[name]) for name in self._loaded}
        self._weak_tensors = {name: WeakTensor(tensors[name]) for name in self._loaded}
        if may_be_copies:
            modules = find_modules()
            owners = find_owners(modules, {name: tensors[name] for name in self._loaded})
            self._owners = [(name, ref(module)) for name, module in owners]
            self._versions = {name: get_version(tensors[name]) for name in self._loaded}
            self._parameters = [
                SampledParameter(ref(module), name, sample)
                for module in modules
                for name, parameter in list_own_tensors(module, "_parameters")
                if (sample := sample_tensor(parameter))
            ]
        register_step_hook()
        with _active_checks_lock:
            _active_checks.add(self)

    def end_iteration(self) -> None:
        with _active_checks_lock:
            _active_checks.discard(self)
        self._versions, self._parameters, self._owners, self._weak_tensors = {}, [], [], {}
        self._pending_copies, self._stale_copies, self._overwriting_copies = {}, [], []

    def inspect_optimizer(self, optimizer: Any) -> None:
        """Runs before a step. A later step shows the result of the first, without any final noise."""
        if (copies := self._pending_copies.get(id(optimizer))) is not None:
            self._pending_copies[id(optimizer)] = list(self._compare_copies(copies))
            return
        self._has_trained = True
        copies = list(self._find_stale_copies(optimizer))
        self._stale_copies += copies
        # A model that lacks the loaded values, or has another master, may hold a personal copy temporarily.
        refreshed_names = {name for links in self._links.values() for _, name in links}
        self._pending_copies[id(optimizer)] = [
            copy
            for copy in copies
            if copy.name not in refreshed_names
            if (sample := self._sample_loaded_memory(copy.name)) and sample.matches(self._loaded[copy.name])
        ]

    def _compare_copies(self, copies: list[StaleCopy]) -> Iterator[StaleCopy]:
        """Yields those that the model equals and that no step has changed, as at a learning rate of 0."""
        for copy in copies:
            sample = self._sample_loaded_memory(copy.name)
            if copy.has_overwritten(sample):
                self._overwriting_copies.append(copy)
            elif sample and sample.matches(copy.start):
                yield copy

    def _sample_loaded_memory(self, name: str) -> Sample | None:
        """Listing the model's tensors during a step could be a collective call."""
        tensor = self._weak_tensors.get(name)
        return tensor.take_sample() if tensor else None

    def _find_stale_copies(self, optimizer: Any) -> Iterator[StaleCopy]:
        """Yields the optimizer's tensors that have missed the load, and links those that have not."""
        replaced, skipped = {}, defaultdict(list)
        for name, previous in self._previous.items():
            is_identifiable = len(previous.values) >= MIN_MASTER_VALUE_COUNT
            if is_identifiable and not previous.matches(self._loaded.get(name, previous)):
                replaced[name] = previous
            else:
                skipped[previous.element_count].append(previous)
        parameters = [parameter for group in optimizer.param_groups for parameter in group["params"]]
        # PyTorch's optimizers keep no master weights in their state, and ASGD's has a copy of each result.
        is_builtin = type(optimizer).__module__.startswith("torch.optim.")
        states = [] if is_builtin else select_evenly(list(optimizer.state.values()))
        for tensor in chain(
            select_evenly([item for item in parameters if identify_storage(item) not in self._storages]),
            *(state.values() for state in states if isinstance(state, Mapping)),
        ):
            for offset, name in self._previous_links.get(id(tensor), ()):
                sample = sample_tensor(tensor, offset)
                if sample and not sample.matches(self._loaded.get(name, sample)):
                    yield StaleCopy(name, type(optimizer).__name__, tensor, offset, sample)
            for offset, sample in sample_segments(tensor, skipped):
                if len(sample.values) < MIN_MASTER_VALUE_COUNT:
                    continue
                for name, previous in replaced.items():
                    if sample.matches(previous) and not sample.matches(self._loaded[name]):
                        yield StaleCopy(name, type(optimizer).__name__, tensor, offset, sample)
                if links := self._find_links(offset, sample):
                    self._links.setdefault(id(tensor), []).extend(links)

    def _find_links(self, offset: int, sample: Sample) -> list[tuple[int, str]]:
        """Returns `offset` with the name of each loaded tensor that `sample` identifies."""
        if sample.is_constant():
            return []
        return [
            (offset, name)
            for name, loaded in self._loaded.items()
            if sample.matches(loaded) and len(loaded.values) >= MIN_MASTER_VALUE_COUNT
        ]

    def check_master_weights(self, tensors: Mapping[str, Any]) -> None:
        """Fails if a tensor got the values that an optimizer trained from those before the load."""
        self._has_trained = True
        copies = (
            copy for copy in self._stale_copies if copy.has_overwritten(sample_tensor(tensors.get(copy.name)))
        )
        if copy := next(chain(self._overwriting_copies, copies), None):
            raise build_argument_error(
                f"tensor {copy.name!r} was not trained from the loaded round: it got the values of a copy, "
                f"such as master weights, that the optimizer {copy.optimizer_name} kept from before the "
                "load; at the start of each iteration, load the model's values into that copy or create "
                "the optimizer again"
            )

    def check_captured_tensors(self, tensors: Mapping[str, Any]) -> None:
        """Fails if a tensor is unchanged and in no module, while a module has trained its counterpart."""
        if not (samples := self._sample_unused_tensors(tensors)):
            return
        self._check_replaced_parameters(tensors, samples)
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
                version, start_version = get_version(tensor), self._versions[name]
                if unwrap_array(tensor) is tensor:
                    may_be_rewritten = version not in (start_version, get_version(parameter))
                else:
                    # NumPy's writes are not counted, so only a shared counter identifies the parameter.
                    may_be_rewritten = version == start_version or version != get_version(parameter)
                if not may_be_rewritten and not trained.matches(sample):
                    raise build_copy_error(name, module, parameter_name)

    def _check_replaced_parameters(self, tensors: Mapping[str, Any], unused: Mapping[str, Sample]) -> None:
        """Fails if a module that owned an `unused` tensor at the load now has other values under its name."""
        for name, module_reference in self._owners:
            if name not in unused or (module := module_reference()) is None:
                continue
            tensor = tensors[name]
            parameter: Any = next(resolve_parameter([module], name), None)
            if (trained := sample_tensor(parameter)) is None or trained.matches(unused[name]):
                continue
            is_rewritten = get_version(tensor) not in (self._versions[name], get_version(parameter))
            if parameter.requires_grad and parameter.shape == tensor.shape and not is_rewritten:
                raise build_copy_error(name, module, name)

    def _sample_unused_tensors(self, tensors: Mapping[str, Any]) -> dict[str, Sample]:
        """Returns the captured tensors that have their loaded memory and values, and that no module owns."""
        samples = sample_tensors({name: tensors.get(name) for name in self._versions})
        names = [name for name, sample in samples.items() if sample.matches(self._loaded[name])]
        storages = self._storages.copy()
        for module in find_modules() if names else ():
            owned = list_own_tensors(module, "_parameters") + list_own_tensors(module, "_buffers")
            storages.difference_update(identify_storage(tensor) for _, tensor in owned)
        return {name: samples[name] for name in names if identify_storage(tensors[name]) in storages}
