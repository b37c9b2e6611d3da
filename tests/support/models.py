"""Safetensors updates, read and written by the `safetensors` package."""

import json
from collections.abc import Mapping
from pathlib import Path

import numpy as np
from safetensors.numpy import load_file, save_file

from tests.support.reference import BFLOAT16, Tensors, generate_vector

INDEX_NAME = "model.safetensors.index.json"


def generate_model(seed: int) -> Tensors:
    """Returns every supported dtype, with odd sizes, a scalar, an empty tensor and unusual names."""
    generator = np.random.default_rng(seed)
    return {
        "layer.10.weight": generate_vector([seed, 0], 301 * 67).reshape(301, 67),
        "layer.2.weight": generate_vector([seed, 1], 30_001).astype(BFLOAT16),
        "Layer.3.bias": generate_vector([seed, 2], 20_003).astype(np.float16),
        'größe "a"/b c': generate_vector([seed, 3], 5),
        "scale": generate_vector([seed, 4], 1).reshape(()),
        "empty": np.zeros((0, 4), np.float32),
        "position_ids": generator.integers(-(2**63), 2**63, (1, 513), np.int64),
        "num_batches_tracked": np.array(seed, np.int64),
        "mask": generator.integers(0, 2, 1001).astype(bool),
    }


def save_random_tensors(path: Path, **element_counts: int) -> Path:
    generator = np.random.default_rng(0)
    save_file(
        {name: generator.standard_normal(count, np.float32) for name, count in element_counts.items()}, path
    )
    return path


def save_models(directory: Path, models: Mapping[int, Tensors]) -> dict[int, Path]:
    paths = {site: directory / f"site-{site}.safetensors" for site in models}
    for site, path in paths.items():
        save_file(models[site], path)
    return paths


def save_checkpoint(directory: Path, model: Tensors, file_count: int) -> Path:
    """Writes a sharded checkpoint whose tensors go to the `file_count` files in turn."""
    directory.mkdir()
    weight_map = {
        name: f"model-{index % file_count + 1:05}-of-{file_count:05}.safetensors"
        for index, name in enumerate(model)
    }
    for file_name in set(weight_map.values()):
        save_file(
            {name: model[name] for name in model if weight_map[name] == file_name}, directory / file_name
        )
    metadata = {"total_size": sum(tensor.nbytes for tensor in model.values())}
    (directory / INDEX_NAME).write_text(json.dumps({"metadata": metadata, "weight_map": weight_map}))
    return directory


def load_checkpoint(directory: Path) -> Tensors:
    weight_map = json.loads((directory / INDEX_NAME).read_text())["weight_map"]
    files = {file_name: load_file(directory / file_name) for file_name in set(weight_map.values())}
    return {name: files[file_name][name] for name, file_name in weight_map.items()}
