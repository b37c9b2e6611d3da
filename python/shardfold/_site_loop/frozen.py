"""Keeps the model's frozen tensors equal to the cluster's, with copies only of those that change."""

from typing import Any

from shardfold._site_loop.model import LocalModel


class FrozenTensors:
    """A forward pass changes BatchNorm's statistics even in a module without gradients."""

    def __init__(self) -> None:
        self.buffers: dict[str, Any] = {}
        """The cluster's values of the tensors that have been seen to change."""
        self._checksums: dict[str, int] = {}
        self._changed_names: set[str] = set()

    def record_values(self, model: LocalModel, values: dict[str, Any]) -> None:
        """`values` has all of this rank's frozen tensors, as downloaded."""
        self.buffers = {name: values[name] for name in values.keys() & self._changed_names}
        self._checksums = model.compute_expected_checksums(values.keys() - self._changed_names, values)

    def detect_changes(self, model: LocalModel) -> bool:
        """Returns whether a tensor that is not in `buffers` has changed, and must be downloaded again."""
        names = model.list_different_names(self._checksums)
        self._changed_names.update(names)
        return bool(names)
