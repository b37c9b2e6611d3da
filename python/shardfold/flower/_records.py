"""Converts between Flower's records and the cluster's tensors."""

import io
import math
from collections.abc import Mapping
from logging import WARNING
from typing import Any

import numpy as np
from flwr.app import Array, ArrayRecord
from flwr.common import log
from numpy.typing import NDArray

from shardfold.client import Client

# The key of the `ConfigRecord` that the strategy and the mod exchange.
RECORD_KEY = "shardfold"


def _view_array(array: Array) -> NDArray[Any]:
    """Returns the values without the copy that `Array.numpy` makes."""
    stream = io.BytesIO(array.data)
    if array.stype != "numpy.ndarray" or np.lib.format.read_magic(stream) != (1, 0):
        return array.numpy()
    shape, is_fortran_order, dtype = np.lib.format.read_array_header_1_0(stream)
    values = np.frombuffer(array.data, dtype, math.prod(shape), stream.tell())
    return values.reshape(shape, order="F" if is_fortran_order else "C")


def view_record(record: ArrayRecord, stored_names: Mapping[str, str]) -> dict[str, NDArray[Any]]:
    """Returns the arrays that the cluster stores. `stored_names` maps a tied name to the stored one.

    Flower's differential privacy adds separate noise to each copy of a tied tensor. Their mean restores the
    tie, and as post-processing it keeps the privacy guarantee.
    """
    copy_names: dict[str, list[str]] = {}
    for name in record:
        copy_names.setdefault(stored_names.get(name, name), []).append(name)
    arrays = {}
    for stored_name, names in copy_names.items():
        arrays[stored_name] = first = _view_array(record[names[0]])
        if any(record[name].data != record[names[0]].data for name in names[1:]):
            log(WARNING, "Sending the mean of the arrays %s, which the cluster's model stores once", names)
            mean = np.mean([_view_array(record[name]) for name in names], axis=0)
            arrays[stored_name] = np.asarray(mean, first.dtype)
    return arrays


def find_stored_names(record: ArrayRecord, model_names: set[str]) -> dict[str, str]:
    """Maps each name of `record`, in order, to its name in the cluster's model.

    An `ArrayRecord` holds tied tensors as copies. A name that the model lacks is tied to the one array of
    the model that has the same bytes.
    """
    stored_names = {name: name for name in record}
    for name in record.keys() - model_names:
        matches = [other for other in model_names & record.keys() if record[other].data == record[name].data]
        if len(matches) == 1:
            stored_names[name] = matches[0]
    return stored_names


def fetch_record(client: Client, round: int, stored_names: Mapping[str, str]) -> ArrayRecord:
    _, arrays = client.fetch_arrays(round, progress=False)
    # Each array is released once it is serialized, so that only one exists twice.
    stored = {name: Array(arrays.pop(name)) for name in list(arrays)}
    return ArrayRecord({name: stored[stored_name] for name, stored_name in stored_names.items()})
