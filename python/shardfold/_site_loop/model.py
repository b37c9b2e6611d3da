"""Moves values between the site's model and the loop's buffers."""

from collections.abc import Container, Iterable, Mapping, Sequence
from itertools import chain
from typing import Any

from shardfold._devices import wait_for_kernels
from shardfold._sharding import Shards
from shardfold._site_loop.buffers import BufferPool, Buffers
from shardfold._site_loop.passes import Job, Pass
from shardfold._site_loop.shared_memory import SharedRange, find_shared_ranges
from shardfold._tensors import (
    TensorView,
    build_sharing_error,
    check_torch_tensor,
    convert_dtype,
    convert_read_errors,
    find_shared_groups,
    identify_memory,
    is_instance,
)
from shardfold._ties import index_specs
from shardfold.errors import LayoutMismatchError, build_argument_error
from shardfold.views import ModelDescription, TensorSpec

FLOAT_DTYPES = ("F16", "BF16", "F32", "F64")
VARIANCE_SUFFIXES = ("running_var", "moving_variance")
STATISTICS_SUFFIXES = ("running_mean", "moving_mean", *VARIANCE_SUFFIXES)


def is_torch_tensor(tensor: Any) -> bool:
    return is_instance(tensor, "torch", "Tensor")


def build_spec(name: str, dtype: str, shape: Iterable[int]) -> TensorSpec:
    return {"name": name, "dtype": dtype, "shape": list(shape), "is_averaged": dtype in FLOAT_DTYPES}


def describe_tensor(name: str, tensor: Any) -> TensorSpec:
    if not is_torch_tensor(tensor) and not is_instance(tensor, "numpy", "ndarray"):
        raise build_argument_error(
            f"{name!r} has type {type(tensor).__name__}; expected a NumPy array or a PyTorch tensor; as the "
            "model, pass a function that returns a flat mapping of only those"
        )
    return build_spec(name, convert_dtype(name, tensor.dtype), tensor.shape)


def describe_view(name: str, view: TensorView) -> TensorSpec:
    return build_spec(name, view.dtype, view.shape)


def build_change_error(name: str, change: str) -> LayoutMismatchError:
    message = (
        f"the model's tensor {name!r} {change} since the download; restore it before submit and the next "
        "iteration, or fuse, prune or resize a copy.deepcopy() of the model instead"
    )
    return LayoutMismatchError(message, "layout_mismatch")


def omit_statistics(delta: Shards) -> Shards:
    return Shards(
        {name: delta[name] for name in delta if not name.endswith(STATISTICS_SUFFIXES)}, delta.parts
    )


def build_sum_job(
    name: str,
    base: Mapping[str, Any],
    deltas: Sequence[Shards],
    targets: list[TensorView],
    dtype: str,
    trained: TensorView | None = None,
) -> Job:
    terms = [base[name], *(delta[name] for delta in deltas if name in delta)]
    return Job(targets, terms, dtype, trained, name.endswith(VARIANCE_SUFFIXES))


class LocalModel:
    """This rank's tensors, matched to the cluster's model. Buffers have the names that the cluster stores."""

    def __init__(
        self,
        shards: Shards,
        description: ModelDescription,
        tied: Mapping[str, str],
        rounded_names: Container[str] = (),
    ) -> None:
        """The tensors `rounded_names` may be narrower than the cluster's. An update has only their change."""
        self._shards, self._rounded_names = shards, rounded_names
        self._local_specs: dict[str, TensorSpec] = {}
        self._memories: dict[str, object] = {}
        self._checked_names: set[str] = set()
        for name, tensor in shards.items():
            try:
                self._local_specs[name] = describe_tensor(name, tensor)
                self._memories[name] = identify_memory(tensor)
            except Exception:
                with convert_read_errors(name):
                    raise
        self._specs = index_specs(description)
        self.frozen_names = {spec["name"] for spec in description["frozen"]}
        # For each stored name, the names of the local tensors that have its values.
        self._local_names: dict[str, list[str]] = {}
        name_by_memory = {self._memories[name]: name for name in shards if name in self._specs}
        tied = {**description["tied"], **tied}
        for name in sorted(shards, key=lambda name: name not in self._specs):
            stored_name = name
            if name not in self._specs:
                stored_name = tied.get(name) or name_by_memory.get(self._memories[name], name)
            self._local_names.setdefault(stored_name, []).append(name)
        self.parts = {
            stored_name: shards.parts[name]
            for stored_name, (name, *_) in self._local_names.items()
            if name in shards.parts
        }

    def allocate_buffers(
        self, pool: BufferPool, result_specs: Sequence[TensorSpec], has_frozen: bool, may_round_frozen: bool
    ) -> tuple[Buffers, Mapping[str, TensorView]]:
        """Returns a download's updated and frozen targets. It checks their local names and shapes."""
        dtypes = {spec["name"]: spec["dtype"] for spec in result_specs}
        updated_specs: list[TensorSpec] = []
        frozen_specs: list[TensorSpec] = []
        for stored_name, (name, *_) in self._local_names.items():
            if has_frozen or stored_name not in self.frozen_names:
                spec: TensorSpec = {**self._local_specs[name], "name": stored_name}
                model_dtype = self._get_spec(stored_name)["dtype"]
                is_wider = spec["dtype"] in ("F32", "F64") and model_dtype in ("F16", "BF16", "F32")
                may_round = name in self._rounded_names or (
                    may_round_frozen and stored_name in self.frozen_names
                )
                is_rounded = may_round and {spec["dtype"], model_dtype} <= set(FLOAT_DTYPES)
                if is_wider or is_rounded or spec["dtype"] == model_dtype:
                    spec["dtype"] = dtypes.get(stored_name, spec["dtype"])
                (frozen_specs if stored_name in self.frozen_names else updated_specs).append(spec)
        frozen = pool.allocate_buffers(frozen_specs, self.parts, is_reusable=False) if frozen_specs else {}
        return pool.allocate_buffers(updated_specs, self.parts), frozen

    def has_frozen_tensors(self) -> bool:
        return not self.frozen_names.isdisjoint(self._local_names)

    def check_frozen_shapes(self) -> None:
        """A download does not check the tensors that it skips."""
        for stored_name in self.frozen_names & self._local_names.keys():
            name, expected = self._local_names[stored_name][0], self._specs[stored_name]["shape"]
            if (shape := self._get_whole_shape(stored_name)) != expected:
                message = f"the frozen tensor {name!r} has the shape {shape} instead of {expected}"
                raise LayoutMismatchError(message, "layout_mismatch")

    def check_precision(self) -> None:
        """A download would accept a narrow result for a tensor that cannot hold the model's changes."""
        for stored_name in sorted(self._local_names.keys() & self._specs.keys() - self.frozen_names):
            dtype = self._get_dtype(stored_name)
            if (
                self._is_narrower(stored_name)
                and self._local_names[stored_name][0] not in self._rounded_names
            ):
                message = (
                    f"tensor {stored_name!r} has {dtype} {self._specs[stored_name]['shape']} instead of F32; "
                    "convert it to float32, or freeze it on the cluster; DeepSpeed's master weights need "
                    "ZeRO stage 1 to 3, the module as the model, and group="
                )
                raise LayoutMismatchError(message, "layout_mismatch")

    def compute_start(self, name: str, base: Mapping[str, Any], deltas: Sequence[Shards]) -> Any:
        """Returns what `load_values` loads into the PyTorch tensor `name`, in float32, or else None."""
        if name not in self._shards:
            raise build_argument_error(
                f"the cluster has the parameter {name!r} under other names, so the loop cannot load the "
                "master weights of a new DeepSpeed engine; create the engine once, before the loop"
            )
        for stored_name in (stored_name for stored_name in base if name in self._local_names[stored_name]):
            start, work = self._shards[name].new_empty(self._shards[name].shape, device="cpu").float(), Pass()
            target = work.view_target(name, start)
            work.jobs.append(build_sum_job(stored_name, base, deltas, [target], target.dtype))
            work.run_jobs()
            return start
        return None

    def find_temporary_name(self, other: Shards, stored_names: Iterable[str]) -> str | None:
        """Returns a name that has different memory in `other`, a second listing of the same model."""
        for name in chain.from_iterable(map(self._get_local_names, stored_names)):
            is_same = name in other and self._memories[name] == identify_memory(other[name])
            if not is_same and 0 not in self._shards[name].shape:
                return name
        return None

    def select_tensors(self, base: Mapping[str, Any]) -> dict[str, Any]:
        """Returns the local tensors of the buffers in `base`. Fails unless they still fit those.

        No kernel uses them afterwards, so the caller can sample them on any stream.
        """
        tensors = {}
        for stored_name, buffer in base.items():
            for name in self._get_local_names(stored_name):
                tensor = tensors[name] = self._shards[name]
                if name in self._checked_names:
                    continue
                if tensor.shape != buffer.shape:
                    change = f"has changed its shape from {list(buffer.shape)} to {list(tensor.shape)}"
                    raise build_change_error(name, change)
                if is_torch_tensor(tensor):
                    check_torch_tensor(name, tensor.detach())
                dtype = self._local_specs[name]["dtype"]
                if dtype != buffer.dtype and not {dtype, buffer.dtype} <= set(FLOAT_DTYPES):
                    raise build_change_error(name, f"has changed its dtype from {buffer.dtype} to {dtype}")
                self._checked_names.add(name)
        wait_for_kernels(filter(is_torch_tensor, tensors.values()))
        return tensors

    def load_values(
        self, base: Mapping[str, Any], deltas: Sequence[Shards] = (), start: Mapping[str, TensorView] = {}
    ) -> None:
        """Sets the tensors that `base` has to `base` plus `deltas`. `start` also gets those that it has."""
        tensors, work = self.select_tensors(base), Pass()
        for stored_name in base:
            names, terms = self._local_names[stored_name], self._select_deltas(stored_name, deltas)
            for name in {self._memories[name]: name for name in reversed(names)}.values():
                targets = [work.view_target(name, tensors[name])]
                targets += [start[stored_name]] if name == names[0] and stored_name in start else []
                work.jobs.append(build_sum_job(stored_name, base, terms, targets, targets[0].dtype))
        work.run_jobs()

    def check_shared_memory(self, base: Mapping[str, Any], deltas: Sequence[Shards]) -> None:
        """Fails if `load_values` has overwritten one stored tensor with another."""
        stored_names = {name: stored_name for stored_name in base for name in self._local_names[stored_name]}
        for group in find_shared_groups({name: self._shards[name] for name in stored_names}):
            names = sorted({stored_names[name] for name in group})
            if len(names) > 1 and self.list_different_names(
                self.compute_expected_checksums(names, base, deltas)
            ):
                raise build_sharing_error(names)

    def compute_expected_checksums(
        self, stored_names: Iterable[str], base: Mapping[str, Any], deltas: Sequence[Shards] = ()
    ) -> dict[str, int]:
        """Returns the checksums that the tensors have after `load_values(base, deltas)`."""
        names, work = list(stored_names), Pass()
        work.jobs = [
            build_sum_job(name, base, self._select_deltas(name, deltas), [], self._get_dtype(name))
            for name in names
        ]
        return dict(zip(names, work.run_jobs(has_checksums=True).by_job, strict=True))

    def list_different_names(self, checksums: Mapping[str, int]) -> list[str]:
        """Returns the stored names of which a local tensor does not have its checksum."""
        pairs = [
            (stored_name, name) for stored_name in checksums for name in self._get_local_names(stored_name)
        ]
        results = zip(pairs, self._compute_checksums(pairs), strict=True)
        return list({name: None for (name, _), checksum in results if checksum != checksums[name]})

    def list_copied_names(self) -> list[str]:
        """Returns the updated tensors that have a copy here, under another name and in other memory."""
        return [
            stored_name
            for stored_name, names in self._local_names.items()
            if names != [stored_name] and stored_name not in self.frozen_names
            if names[0] != stored_name or len({self._memories[name] for name in names}) > 1
        ]

    def summarize_shards(self, stored_names: Iterable[str]) -> list[tuple[str, str, str, int]]:
        """Returns the stored name, name, position and checksum of each local tensor."""
        pairs = [(stored, name) for stored in stored_names for name in self._local_names.get(stored, ())]
        return [
            (stored_name, name, str(self._shards.parts.get(name)), checksum)
            for (stored_name, name), checksum in zip(pairs, self._compute_checksums(pairs), strict=True)
        ]

    def select_updated_shards(self) -> Shards | None:
        """Returns a local tensor for each name of an update, or None if one has not the cluster's shape."""
        names = [name for name in self._local_names if name in self._specs and name not in self.frozen_names]
        if any(self._get_whole_shape(name) != self._specs[name]["shape"] for name in names):
            return None
        return Shards({name: self._shards[self._local_names[name][0]] for name in names}, self.parts)

    def find_shared_ranges(self) -> list[SharedRange]:
        """Returns the updated float32 tensors that overlap."""
        shards = self.select_updated_shards() or Shards({}, {})
        specs = [self._specs[name] for name in shards]
        names = [spec["name"] for spec in specs if spec["is_averaged"] and spec["dtype"] == "F32"]
        return find_shared_ranges({name: shards[name] for name in names})

    def list_update_specs(self, base: Shards) -> list[TensorSpec]:
        return [
            {**self._get_spec(name), "name": name, "shape": list(view.shape)} for name, view in base.items()
        ]

    def list_start_names(self, specs: Sequence[TensorSpec]) -> list[str]:
        """Returns the tensors whose buffer in an update has the dtype to hold their loaded values."""
        return [
            spec["name"]
            for spec in specs
            if spec["is_averaged"] and spec["dtype"] == self._get_dtype(spec["name"])
        ]

    def write_update(
        self,
        update: Buffers,
        base: Shards,
        deltas: Sequence[Shards],
        start: Mapping[str, TensorView],
        is_delta: bool,
    ) -> None:
        """Copies the tensors, or computes their change since `load_values(base, deltas, start)`."""
        work, has_checksum = Pass(), update.file is not None
        for stored_name, target in update.items():
            name = self._local_names[stored_name][0]
            trained = work.view_source(name, self._shards[name])
            is_change = is_delta and self._get_spec(stored_name)["is_averaged"]
            if not is_change and name in self._rounded_names and self._is_narrower(stored_name):
                self._write_widened(name, base, target)
                has_checksum = False
                continue
            if not is_change:
                job = Job([target], [trained], target.dtype)
            elif stored_name in start and start[stored_name].dtype == trained.dtype:
                job = Job([target], [start[stored_name]], target.dtype, trained)
            else:
                job = build_sum_job(stored_name, base, deltas, [target], target.dtype, trained)
            work.jobs.append(job)
        checksum = work.run_jobs(has_checksum).total
        update.checksum = checksum if has_checksum else None

    def _write_widened(self, name: str, base: Shards, target: TensorView) -> None:
        """Writes the base's value of each element that still has its rounding, which can be infinite."""
        start, trained, work = self.compute_start(name, base, ()), self._shards[name].detach().cpu(), Pass()
        values = start.where(trained == start.to(trained.dtype), trained.float())
        work.jobs.append(Job([target], [work.view_source(name, values)], target.dtype))
        work.run_jobs()

    def _select_deltas(self, stored_name: str, deltas: Sequence[Shards]) -> Sequence[Shards]:
        """An update has the values of a tensor that is not averaged, rather than their change."""
        return deltas if self._get_spec(stored_name)["is_averaged"] else ()

    def _compute_checksums(self, pairs: Sequence[tuple[str, str]]) -> list[int]:
        """Takes stored names with local names. A tied copy is converted to the dtype of the first."""
        work = Pass()
        for stored_name, name in pairs:
            tensor = self._shards[name]
            if is_torch_tensor(tensor):
                check_torch_tensor(name, tensor.detach())
            work.jobs.append(Job([], [work.view_source(name, tensor)], self._get_dtype(stored_name)))
        return work.run_jobs(has_checksums=True).by_job

    def _is_narrower(self, stored_name: str) -> bool:
        return (
            self._get_dtype(stored_name) in ("F16", "BF16") and self._get_spec(stored_name)["dtype"] == "F32"
        )

    def _get_whole_shape(self, stored_name: str) -> list[int]:
        parts = self.parts.get(stored_name)
        return (
            parts[0].tensor_shape if parts else self._local_specs[self._local_names[stored_name][0]]["shape"]
        )

    def _get_dtype(self, stored_name: str) -> str:
        return self._local_specs[self._local_names[stored_name][0]]["dtype"]

    def _get_local_names(self, stored_name: str) -> list[str]:
        if stored_name not in self._local_names:
            raise build_change_error(stored_name, "was removed")
        return self._local_names[stored_name]

    def _get_spec(self, stored_name: str) -> TensorSpec:
        return self._specs.get(stored_name) or self._local_specs[self._local_names[stored_name][0]]
