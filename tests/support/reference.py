"""The specified arithmetic in NumPy, and test data whose sum depends on the order of addition."""

from collections.abc import Iterable, Mapping

import ml_dtypes
import numpy as np

Tensors = dict[str, np.ndarray]

BFLOAT16 = np.dtype(ml_dtypes.bfloat16)
AVERAGED_DTYPES = (np.dtype(np.float32), np.dtype(np.float16), BFLOAT16)


def generate_vector(seed: int | list[int], element_count: int) -> np.ndarray:
    """Returns float32 values of both signs with magnitudes from 2^-8 to 2^8 and random mantissas."""
    bits = np.random.PCG64(seed).random_raw((element_count + 1) // 2).view(np.uint32)[:element_count]
    return ((bits & np.uint32(0x87FFFFFF)) + np.uint32(119 << 23)).view(np.float32)


def compute_mean(
    updates: Mapping[int, np.ndarray], weights: Mapping[int, int], order: Iterable[int] | None = None
) -> np.ndarray:
    """Returns the float32 mean, adding in ID order unless `order` gives another."""
    total = np.zeros(next(iter(updates.values())).shape, np.float32)
    for site in sorted(updates) if order is None else order:
        total = total + np.float32(weights[site]) * updates[site].astype(np.float32)
    return np.asarray(total / np.float32(sum(weights[site] for site in updates)))


def compute_model_mean(
    updates: Mapping[int, Tensors], weights: Mapping[int, int], round_to_input_dtype: bool = True
) -> Tensors:
    """Averages the floating-point tensors and copies the others from the lowest site."""
    expected = {}
    for name, tensor in updates[min(updates)].items():
        if tensor.dtype in AVERAGED_DTYPES:
            mean = compute_mean({site: update[name] for site, update in updates.items()}, weights)
            expected[name] = mean.astype(tensor.dtype) if round_to_input_dtype else mean
        else:
            expected[name] = tensor
    return expected


def assert_same_bits(actual: np.ndarray, expected: np.ndarray, name: str = "vector") -> None:
    assert (actual.dtype, actual.shape) == (expected.dtype, expected.shape), name
    bits_dtype = f"u{expected.dtype.itemsize}"
    differing = np.flatnonzero(actual.reshape(-1).view(bits_dtype) != expected.reshape(-1).view(bits_dtype))
    assert differing.size == 0, (
        f"{name}: {differing.size} of {expected.size} elements differ; index {differing[0]} is "
        f"{actual.flat[differing[0]]!r}, expected {expected.flat[differing[0]]!r}"
    )


def assert_same_tensors(actual: Tensors, expected: Tensors) -> None:
    assert sorted(actual) == sorted(expected)
    for name, tensor in expected.items():
        assert_same_bits(actual[name], tensor, name)
