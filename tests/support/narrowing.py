"""The rounding of `--update-dtype` and `--result-dtype` in NumPy, with the element types of `ml_dtypes`."""

import ml_dtypes
import numpy as np

NARROW_DTYPES = ["bf16", "mxfp8", "mxfp4"]
ELEMENT_TYPES = {"mxfp8": ml_dtypes.float8_e4m3fn, "mxfp4": ml_dtypes.float4_e2m1fn}
BLOCK_LENGTH = 32
SCALES = np.ldexp(1.0, np.arange(-127, 128))
STATISTIC_SUFFIXES = ("running_mean", "running_var", "moving_mean", "moving_variance")


def narrow_tensor(tensor: np.ndarray, dtype: str) -> np.ndarray:
    if dtype == "bf16":
        return tensor.astype(ml_dtypes.bfloat16).astype(np.float32)
    element_type = ELEMENT_TYPES[dtype]
    blocks = np.pad(tensor.reshape(-1).astype(np.float64), (0, -tensor.size % BLOCK_LENGTH))
    blocks = blocks.reshape(-1, BLOCK_LENGTH)
    limits = SCALES * float(ml_dtypes.finfo(element_type).max)
    scales = SCALES[np.searchsorted(limits, np.abs(blocks).max(axis=1, keepdims=True))]
    rounded = (blocks / scales).astype(element_type).astype(np.float64) * scales
    return rounded.reshape(-1)[: tensor.size].reshape(tensor.shape).astype(np.float32)


def is_narrowable(name: str, tensor: np.ndarray) -> bool:
    return tensor.dtype == np.float32 and not name.endswith(STATISTIC_SUFFIXES)


def round_result(model: dict[str, np.ndarray]) -> dict[str, np.ndarray]:
    return {
        name: tensor.astype(ml_dtypes.bfloat16) if is_narrowable(name, tensor) else tensor
        for name, tensor in model.items()
    }


def narrow_model(model: dict[str, np.ndarray], dtype: str) -> dict[str, np.ndarray]:
    return {
        name: narrow_tensor(tensor, dtype) if dtype != "f32" and is_narrowable(name, tensor) else tensor
        for name, tensor in model.items()
    }
