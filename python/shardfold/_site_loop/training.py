"""Ensures that an iteration trains the tensors that the loop has loaded, and not a copy of them.

A module or an optimizer can own such a copy. journal/trained-copies.md has the rules that were rejected.
"""

import functools
import gc
import re
import sys
import threading
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping
from itertools import chain, starmap
from typing import Any, NamedTuple
from weakref import WeakSet, ref

from shardfold._site_loop.samples import (
    Sample,
    identify_storage,
    sample_tensor,
    sample_tensors,
    search_buffer,
    select_dense_tensor,
    unwrap_array,
)
from shardfold._site_loop.worker import logger
from shardfold._tensors import is_instance
from shardfold.errors import InvalidInputError, build_argument_error

# For each optimizer, this many parameters outside the model are sampled, and the state of as many.
MAX_SAMPLED_TENSOR_COUNT = 32
# Fewer values can be equal by chance.
MIN_MASTER_VALUE_COUNT = 4
# A flat buffer is searched for this many of the model's tensors, in two passes for each.
MAX_SEARCHED_TENSOR_COUNT = 8
# State is stale if over a quarter of its values are. Tensors that began as zeros hide that.
STALE_VOTE_WEIGHT = 3
# State that is never a copy of the weights. Under weight decay, a sum of gradients tends to a multiple of
# them, whichever class keeps it. `ax` is ASGD's average, which no step reads.
EXEMPT_STATE_KEY = re.compile(r".*(momentum|velocity).*|exp_avg|grad_avg|mu|ax")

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


def list_own_tensors(module: Any, kind: str) -> list[tuple[str, Any]]:
    """`kind` is `_parameters` or `_buffers`, which a module lacks until it is initialized."""
    return [(name, item) for name, item in list(vars(module).get(kind, {}).items()) if item is not None]


def select_evenly(items: list[Any], max_count: int = MAX_SAMPLED_TENSOR_COUNT) -> list[Any]:
    return items[:: len(items) // max_count + 1]


def get_address(tensor: Any) -> int | None:
    tensor = select_dense_tensor(tensor)
    return None if tensor is None else tensor.data_ptr()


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


def build_stale_error(name: str, cause: str) -> InvalidInputError:
    return build_argument_error(
        f"tensor {name!r} was not trained from the loaded round: {cause}; at the start of each iteration, "
        "load the model's values into that copy or create the optimizer again; if the copy is meant to "
        "outlast a round, pass allow_stale_optimizer=True to SiteLoop"
    )


def build_copy_error(name: str, module: Any, parameter_name: str) -> InvalidInputError:
    return build_argument_error(
        f"tensor {name!r} is a copy that training did not change: the iteration trained "
        f"{type(module).__name__}.{parameter_name} in other memory, as after module.to(), in a replaced "
        "layer or with a full state dict of FSDP; pass the module to SiteLoop instead of its tensors"
    )


class TrainingCheck:
    """The methods take the model's updated tensors by local name. Only samples of them are kept."""

    def __init__(self, allow_stale_optimizer: bool = False) -> None:
        self._allow_stale_optimizer = allow_stale_optimizer
        self._previous: dict[str, Sample] = {}
        self._loaded: dict[str, Sample] = {}
        self._versions: dict[str, int] = {}
        self._storages: set[int | None] = set()
        self._parameters: list[SampledParameter] = []
        self._owners: list[tuple[str, ref[Any]]] = []
        self._name_by_address: dict[int | None, str] = {}
        # The IDs of the optimizers that have stepped, and the storages of their parameters.
        self._optimizer_ids: set[int] = set()
        self._stepped_storages: set[int | None] = set()
        self._has_refreshed_copy = False
        self._stale_copies: list[StaleCopy] = []
        # The name of each tensor with stale state, and the description of that state.
        self._stale_states: list[tuple[str, str]] = []
        # For the ID of an optimizer's tensor, the offsets and names of the loaded values that it had. After
        # noise, only these identify a master, because it differs from the values before the next load.
        self._links: dict[int, list[tuple[int, str]]] = {}
        self._previous_links: dict[int, list[tuple[int, str]]] = {}
        self._has_trained = True
        # Whether an optimizer of this iteration has state that cannot be sampled, such as quantized state.
        self._has_opaque_state = self._has_warned = False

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
        dense = {name: select_dense_tensor(tensors[name]) for name in self._loaded}
        self._storages = {tensor.untyped_storage().data_ptr() for tensor in dense.values()}
        self._name_by_address = {tensor.data_ptr(): name for name, tensor in dense.items()}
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
        if not self._allow_stale_optimizer:
            register_step_hook()
            with _active_checks_lock:
                _active_checks.add(self)

    def end_iteration(self) -> None:
        with _active_checks_lock:
            _active_checks.discard(self)
        self._versions, self._parameters, self._owners = {}, [], []
        self._optimizer_ids, self._stepped_storages, self._has_refreshed_copy = set(), set(), False
        self._stale_copies, self._stale_states, self._has_opaque_state = [], [], False

    def inspect_optimizer(self, optimizer: Any) -> None:
        """Runs before each step. By the first one, the program has refreshed the copies that it ever will."""
        if id(optimizer) in self._optimizer_ids:
            return
        self._optimizer_ids.add(id(optimizer))
        self._has_trained = True
        replaced = {
            name: previous
            for name, previous in self._previous.items()
            if len(previous.values) >= MIN_MASTER_VALUE_COUNT
            if not previous.matches(self._loaded.get(name, previous))
        }
        own_parameters: list[Any] = []
        other_parameters: list[Any] = []
        for parameter in chain.from_iterable(group["params"] for group in optimizer.param_groups):
            self._stepped_storages.add(storage := identify_storage(parameter))
            (own_parameters if storage in self._storages else other_parameters).append(parameter)
        # Each parameter that has a loaded tensor, with the offset and the name of that tensor.
        loaded = [
            (item, 0, self._name_by_address.get(get_address(item), ""))
            for item in select_evenly(own_parameters)
        ]
        for parameter in select_evenly(other_parameters):
            for offset, name in self._locate_copies(parameter, replaced):
                if (sample := sample_tensor(parameter, offset)) is None or name not in self._loaded:
                    continue
                if sample.matches(self._loaded[name]):
                    self._has_refreshed_copy |= name in replaced
                    self._links.setdefault(id(parameter), []).append((offset, name))
                    loaded.append((parameter, offset, name))
                else:
                    self._stale_copies.append(
                        StaleCopy(name, type(optimizer).__name__, parameter, offset, sample)
                    )
        self._stale_states += self._find_stale_states(optimizer, loaded, replaced)
        states = (optimizer.state.get(item) for item in select_evenly(own_parameters + other_parameters))
        self._has_opaque_state |= any(
            is_instance(item, "torch", "Tensor") and item.numel() > 1 and select_dense_tensor(item) is None
            for state in states
            if isinstance(state, Mapping)
            for item in state.values()
        )

    def _locate_copies(self, tensor: Any, replaced: Mapping[str, Sample]) -> list[tuple[int, str]]:
        """Returns the offsets and names of the model's tensors in `tensor`, from before or after the load."""
        if (start := sample_tensor(tensor)) is None or len(start.values) < MIN_MASTER_VALUE_COUNT:
            return []
        loaded = {
            name: item for name, item in self._loaded.items() if len(item.values) >= MIN_MASTER_VALUE_COUNT
        }
        candidates = chain(replaced.items(), () if start.is_constant() else loaded.items())
        copies = [(0, name) for name, sample in candidates if start.matches(sample)]
        copies += self._previous_links.get(id(tensor), ())
        if tensor.ndim == 1 and not any(name in replaced for _, name in copies):
            names = [name for name in replaced or loaded if loaded[name].element_count < start.element_count]
            for name in select_evenly(names, MAX_SEARCHED_TENSOR_COUNT):
                samples = (
                    item for item in (loaded[name], replaced.get(name)) if item and not item.is_constant()
                )
                if offset := next(filter(None, (search_buffer(tensor, item) for item in samples)), None):
                    copies.append((offset, name))
        return list(dict.fromkeys(copies))

    def _find_stale_states(
        self, optimizer: Any, parameters: list[tuple[Any, int, str]], replaced: Mapping[str, Sample]
    ) -> list[tuple[str, str]]:
        """Finds each key whose state resembles the weights before the load, in enough of `parameters`."""
        votes: Counter[Any] = Counter()
        name_by_key: dict[Any, str] = {}
        for parameter, offset, name in parameters:
            state, current = optimizer.state.get(parameter), sample_tensor(parameter, offset)
            if name not in replaced or replaced[name].is_constant() or not isinstance(state, Mapping):
                continue
            for key, tensor in state.items():
                sample = None if EXEMPT_STATE_KEY.fullmatch(str(key)) else sample_tensor(tensor, offset)
                if current and sample and len(sample.values) >= MIN_MASTER_VALUE_COUNT:
                    is_refreshed = sample.matches(self._loaded[name]) or sample.matches(current)
                    is_stale = not is_refreshed and sample.resembles(replaced[name])
                    votes[key] += STALE_VOTE_WEIGHT * len(sample.values) if is_stale else -len(sample.values)
                    if is_stale:
                        name_by_key.setdefault(key, name)
        return [
            (name_by_key[key], f"state {key!r} of the optimizer {type(optimizer).__name__}") for key in +votes
        ]

    def check_master_weights(self, tensors: Mapping[str, Any]) -> None:
        """Fails if an optimizer has trained a tensor with a copy of its values from before the load."""
        self._has_trained = True
        for name, state in self._stale_states:
            raise build_stale_error(name, f"the {state} is a copy of the weights from before the load")
        for copy in self._stale_copies:
            tensor = tensors.get(copy.name)
            sample, trained = sample_tensor(tensor), sample_tensor(copy.tensor, copy.offset)
            if sample is None or trained is None:
                continue
            # A personal copy is trained beside the loaded values, and master weights instead of them.
            is_loaded_trained = self._has_refreshed_copy or identify_storage(tensor) in self._stepped_storages
            is_near = sample.compute_distance(trained) < sample.compute_distance(self._loaded[copy.name])
            has_result = sample.matches(trained) and not trained.matches(copy.start)
            if has_result or (is_near and not is_loaded_trained):
                cause = (
                    f"the optimizer {copy.optimizer_name} trained a copy of it from before the load, such as "
                    "master weights"
                )
                raise build_stale_error(copy.name, cause)

    def warn_if_unverified(self, tensors: Mapping[str, Any]) -> None:
        """Warns once if the result suggests a stale copy where `check_master_weights` cannot see one.

        It refuses nothing, because a correct iteration can return to the site's previous weights too.
        """
        if (
            self._allow_stale_optimizer
            or self._has_warned
            or (self._optimizer_ids and not self._has_opaque_state)
        ):
            return
        previous_distance = loaded_distance = 0.0
        for name in select_evenly(sorted(self._previous.keys() & self._loaded.keys())):
            if trained := sample_tensor(tensors.get(name)):
                previous_distance += trained.compute_distance(self._previous[name])
                loaded_distance += trained.compute_distance(self._loaded[name])
        if 2 * previous_distance < loaded_distance:
            self._has_warned = True
            logger.warning(
                "The trained tensors are nearer to their values before the load than to the loaded round, "
                "and SiteLoop cannot inspect the optimizer. If that keeps a copy of the weights, refresh it "
                "at the start of each iteration; if not, allow_stale_optimizer=True turns this warning off"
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
