"""Describes a pass of the extension module, which computes tensors a chunk at a time on all cores."""

import sys
from typing import Any, NamedTuple

from shardfold import _native
from shardfold._devices import wait_for_kernels
from shardfold._tensors import TensorView, build_view, convert_read_errors, convert_write_errors, is_staged


class Job(NamedTuple):
    """Writes the sum of `terms`, in float32 and rounded to `dtype`. One term of `dtype` is copied."""

    targets: list[TensorView]
    terms: list[TensorView]
    dtype: str
    trained: TensorView | None = None
    """Makes the result this tensor minus the sum, which is first rounded to this tensor's dtype."""
    is_variance: bool = False
    """Leaves out a term that would make the sum negative."""


class Checksums(NamedTuple):
    """The CRC-32 of each job's result, and of their concatenation."""

    by_job: list[int]
    total: int


class Pass:
    """Holds the jobs, and the tensors of the site's model that they read or write."""

    def __init__(self) -> None:
        self.jobs: list[Job] = []
        self._tensors: list[Any] = []
        self._targets: list[Any] = []
        self._staged_targets: list[tuple[str, Any, Any]] = []

    def view_source(self, name: str, tensor: Any) -> TensorView:
        if is_staged(tensor):
            with convert_read_errors(name):
                tensor = tensor.detach().cpu()
        self._tensors.append(tensor)
        return build_view(name, tensor)

    def view_target(self, name: str, tensor: Any) -> TensorView:
        """A job must write all of the view."""
        if is_staged(tensor):
            with convert_write_errors(name):
                buffer = sys.modules["torch"].empty(tensor.shape, dtype=tensor.dtype, device="cpu")
            self._staged_targets.append((name, tensor, buffer))
            tensor = buffer
        self._tensors.append(tensor)
        self._targets.append(tensor)
        return build_view(name, tensor, is_target=True)

    def run_jobs(self, has_checksums: bool = False) -> Checksums:
        if torch := sys.modules.get("torch"):
            wait_for_kernels(tensor for tensor in self._tensors if isinstance(tensor, torch.Tensor))
            # Autograd then refuses a backward pass that needs the overwritten values.
            targets = [tensor for tensor in self._targets if isinstance(tensor, torch.Tensor)]
            torch.autograd.graph.increment_version(targets)
        checksums = Checksums(*_native.run_pass(self.jobs, has_checksums))
        for name, tensor, buffer in self._staged_targets:
            with convert_write_errors(name):
                tensor.detach().copy_(buffer)
        return checksums
