"""Keeps the model's frozen tensors equal to the cluster's, with copies only of those that change."""

from shardfold import _native
from shardfold._site_loop.buffers import BufferPool, Buffers
from shardfold._site_loop.model import LocalModel, describe_view
from shardfold._site_loop.passes import Job
from shardfold._tensors import TensorView


class FrozenTensors:
    """A forward pass changes BatchNorm's statistics even in a module without gradients."""

    def __init__(self, pool: BufferPool) -> None:
        self._pool = pool
        self.buffers: Buffers = BufferPool().allocate_buffers([], {})
        """The cluster's values of the tensors that have been seen to change."""
        self._checksums: dict[str, int] = {}
        self._changed_names: set[str] = set()

    def record_values(self, model: LocalModel, values: dict[str, TensorView]) -> None:
        """`values` has all of this rank's frozen tensors, as downloaded."""
        # A view of the download would keep all frozen tensors allocated.
        specs = [describe_view(name, values[name]) for name in values.keys() & self._changed_names]
        self.buffers = self._pool.allocate_buffers(specs, {}, is_reusable=False)
        jobs = [Job([view], [values[name]], view.dtype) for name, view in self.buffers.items()]
        _, self.buffers.checksum = _native.run_pass(jobs, True)
        self._checksums = model.compute_expected_checksums(values.keys() - self._changed_names, values)

    def detect_changes(self, model: LocalModel) -> bool:
        """Returns whether a tensor that is not in `buffers` has changed, and must be downloaded again."""
        names = model.list_different_names(self._checksums)
        self._changed_names.update(names)
        return bool(names)
