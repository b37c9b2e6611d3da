"""Converts between Flower's records and the cluster's tensors."""

import io
import json
import math
from collections.abc import Collection, Mapping
from logging import WARNING
from typing import Any

import numpy as np
from flwr.app import Array, ArrayRecord
from flwr.common import log
from numpy.typing import NDArray

from shardfold._ties import index_specs
from shardfold.client import Client
from shardfold.errors import LayoutMismatchError
from shardfold.views import ModelDescription

# The key of the `ConfigRecord` that the strategy and the mod exchange.
RECORD_KEY = "shardfold"
# The outage of the coordinators that a running `submit` outlasts.
OUTAGE_TIMEOUT = "1h"
# The entry of the model's metadata that has the JSON of `find_stored_names` for the initial arrays.
ORDER_KEY = "shardfold.flower_arrays"


def _view_array(array: Array) -> NDArray[Any]:
    """Returns the values without the copy that `Array.numpy` makes."""
    stream = io.BytesIO(array.data)
    if array.stype != "numpy.ndarray" or np.lib.format.read_magic(stream) != (1, 0):
        return array.numpy()
    shape, is_fortran_order, dtype = np.lib.format.read_array_header_1_0(stream)
    values = np.frombuffer(array.data, dtype, math.prod(shape), stream.tell())
    return values.reshape(shape, order="F" if is_fortran_order else "C")


def _build_tie_error(name: str, cause: str) -> LayoutMismatchError:
    return LayoutMismatchError(
        f"the cluster's model has no tensor {name!r}, and that array {cause}. Add it to the model, or "
        f"declare a tie with the strategy's tied={{{name!r}: STORED_NAME}}",
        "layout_mismatch",
    )


def view_record(
    record: ArrayRecord, stored_names: Mapping[str, str], declared_names: Collection[str] = ()
) -> dict[str, NDArray[Any]]:
    """Returns the arrays that the cluster stores. `stored_names` maps a tied name to the stored one.

    Flower's differential privacy adds separate noise to each copy of a tied tensor. Their mean restores the
    tie, and as post-processing it keeps the privacy guarantee. Only the copies in `declared_names` may
    differ: any other may be a separate tensor that only started with equal values.
    """
    copy_names: dict[str, list[str]] = {}
    for name in record:
        copy_names.setdefault(stored_names.get(name, name), []).append(name)
    arrays = {}
    for stored_name, names in copy_names.items():
        arrays[stored_name] = first = _view_array(record[names[0]])
        if any(record[name].data != record[names[0]].data for name in names[1:]):
            for name in names:
                if name != stored_name and name not in declared_names:
                    raise _build_tie_error(name, f"no longer equals {stored_name!r}")
            log(WARNING, "Sending the mean of the arrays %s, which the cluster's model stores once", names)
            mean = np.mean([_view_array(record[name]) for name in names], axis=0)
            arrays[stored_name] = np.asarray(mean, first.dtype)
    return arrays


def collect_data(record: Mapping[str, Array]) -> dict[str, bytes]:
    return {name: array.data for name, array in record.items()}


def convert_record(record: ArrayRecord | None, template: Mapping[str, Array]) -> ArrayRecord | None:
    """Returns `record` with the names and dtypes of `template`, or None if it lacks a name or a shape."""
    if not record or not template or any(name not in record for name in template):
        return None
    if any(tuple(record[name].shape) != tuple(array.shape) for name, array in template.items()):
        return None
    converted = ArrayRecord()
    for name, array in template.items():
        is_cast = record[name].dtype != array.dtype
        converted[name] = Array(_view_array(record[name]).astype(array.dtype)) if is_cast else record[name]
    return converted


def find_stored_names(
    record: ArrayRecord, model: ModelDescription, tied: Mapping[str, str]
) -> dict[str, str]:
    """Maps each name of `record`, in order, to its name in the cluster's model.

    An `ArrayRecord` holds tied tensors as copies. A name that is in neither `model` nor `tied` is presumed to
    be tied to the one array of the model that has the same bytes.
    """
    specs = index_specs(model)
    stored_names = {name: tied.get(name, name) for name in record}
    for name in record.keys() - specs.keys() - tied.keys():
        matches = [other for other in record if other in specs and record[other].data == record[name].data]
        if len(matches) > 1:
            raise _build_tie_error(name, f"equals each of {matches}")
        stored_names[name] = matches[0] if matches else name
    return stored_names


def encode_stored_names(stored_names: Mapping[str, str], model: ModelDescription) -> str:
    """Returns the value of `ORDER_KEY`. A frozen tensor that the arrays omit maps to null."""
    omitted_names = sorted(index_specs(model).keys() - set(stored_names.values()))
    return json.dumps({**stored_names, **dict.fromkeys(omitted_names)})


def read_stored_names(model: ModelDescription) -> dict[str, str] | None:
    """Returns what an earlier run has recorded, unless the model's tensors have changed since."""
    recorded: dict[str, str | None] = json.loads(model["metadata"].get(ORDER_KEY, "{}"))
    stored_names = {name: stored_name for name, stored_name in recorded.items() if stored_name is not None}
    omitted_names = (recorded.keys() - stored_names.keys()) & {spec["name"] for spec in model["frozen"]}
    return stored_names if {*stored_names.values(), *omitted_names} == index_specs(model).keys() else None


def has_evident_order(names: Collection[str]) -> bool:
    """Returns whether there is one name, or `names` are those that Flower gives the arrays of a list."""
    return len(names) == 1 or list(names) == [str(index) for index in range(len(names))]


def build_resumed_names(model: ModelDescription, tied: Mapping[str, str]) -> dict[str, str]:
    """Like `find_stored_names`, for a run without initial arrays. `tied` is the strategy's argument."""
    if recorded := read_stored_names(model):
        return {**recorded, **tied}
    tied = {**model["tied"], **tied}
    # Flower names the arrays of a list "0", "1" and so on.
    names = sorted([*index_specs(model), *tied], key=lambda name: (len(name), name))
    return {name: tied.get(name, name) for name in names}


def fetch_record(client: Client, round: int, stored_names: Mapping[str, str]) -> ArrayRecord:
    _, arrays = client.fetch_arrays(round, progress=False)
    # Each array is released once it is serialized, so that only one exists twice.
    stored = {name: Array(arrays.pop(name)) for name in list(arrays)}
    return ArrayRecord({name: stored[stored_name] for name, stored_name in stored_names.items()})


def list_widened_names(record: ArrayRecord, model: ModelDescription) -> list[str]:
    """Returns the float16 tensors that `record` has as float32, because of `--output-dtype f32`."""
    names = [spec["name"] for spec in model["tensors"] if spec["dtype"] == "F16" and spec["name"] in record]
    return [name for name in names if record[name].dtype == "float32"]
