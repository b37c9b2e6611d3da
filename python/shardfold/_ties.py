"""Tied tensors that are stored as separate copies."""

from collections.abc import Collection, Mapping

from shardfold.errors import build_argument_error
from shardfold.views import ModelDescription, TensorSpec


def index_specs(model: ModelDescription) -> dict[str, TensorSpec]:
    """Returns the updated and the frozen tensors by name."""
    return {spec["name"]: spec for spec in model["tensors"] + model["frozen"]}


def check_ties(tied: Mapping[str, str], names: Collection[str], model: ModelDescription) -> None:
    """Fails unless each entry of `tied` maps one of `names` that `model` lacks to a tensor of `model`."""
    specs = index_specs(model)
    for name, stored_name in tied.items():
        if stored_name not in specs:
            cause = f"the cluster's model has no tensor {stored_name!r}"
        elif name in specs:
            cause = f"the cluster's model stores {name!r} itself"
        elif name not in names:
            cause = f"no given tensor has the name {name!r}"
        else:
            continue
        raise build_argument_error(f"tied maps {name!r} to {stored_name!r}, but {cause}")
