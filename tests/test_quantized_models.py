"""Copied quantized codes keep the scales of their own site."""

from contextlib import closing

import ml_dtypes
import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

from tests.support.cluster import Cluster
from tests.support.command import EXIT_USAGE
from tests.support.models import save_models
from tests.support.reference import BFLOAT16, assert_same_tensors

# The tensors of one layer that are not floats of 16 or 32 bits, and the others that encode its weight.
FORMATS = {
    "fp8": ({"weight": ml_dtypes.float8_e4m3fn}, {"weight_scale_inv": np.float32}),
    "gptq": ({"qweight": np.int32, "qzeros": np.int32, "g_idx": np.int32}, {"scales": np.float16}),
    "bitsandbytes-int8": ({"weight": np.int8}, {"SCB": np.float32}),
    "bitsandbytes-nf4": (
        {"weight": np.uint8, "weight.quant_state.bitsandbytes__nf4": np.uint8},
        {"weight.absmax": np.float32, "weight.quant_map": np.float32},
    ),
    "bitsandbytes-bf16-storage": (
        {"weight.quant_state.bitsandbytes__nf4": np.uint8},
        {"weight": BFLOAT16, "weight.absmax": np.float32},
    ),
    "compressed-tensors": ({"weight_packed": np.int32}, {"weight_scale": BFLOAT16}),
    "hqq": ({"W_q": np.uint8}, {"scale": np.float16, "zero": np.float16}),
    "mlx": ({"weight": np.uint32}, {"scales": np.float16, "biases": np.float16}),
}
AVERAGED_NAMES = ["layer.bias", "layer.lora_A.weight", "layer.norm.scale", "logit_scale"]


def build_model(format_name, value):
    codes, scales = FORMATS[format_name]
    dtypes = {f"layer.{name}": dtype for name, dtype in (codes | scales).items()}
    dtypes |= dict.fromkeys(AVERAGED_NAMES, np.float32)
    return {name: np.full((4, 4), value, dtype) for name, dtype in dtypes.items()}


def list_options(option, suffixes):
    return [argument for suffix in suffixes for argument in (option, f"layer.{suffix}")]


@pytest.mark.parametrize("format_name", FORMATS)
def test_cluster_is_refused_with_copied_codes_and_averaged_scales(tmp_path, format_name):
    (codes, scales), path = FORMATS[format_name], tmp_path / "model.safetensors"
    save_file(build_model(format_name, 1), path)
    for options in ([], list_options("--copy", codes)):
        with closing(Cluster(tmp_path / "cluster")) as cluster:
            arguments = ["local", "start", cluster.directory, "--like", path, "--sites", 1, *options]
            result = cluster.spawn(*arguments).wait_for_exit()
        error = result.expect_error(EXIT_USAGE, "--copy", *(f'"layer.{name}"' for name in scales))
        assert not any(f'"{name}"' in error["message"] for name in AVERAGED_NAMES)


@pytest.mark.parametrize(
    ("scale_name", "copied_name"),
    [
        ("encoder/layer_norm/scale", "tokenizer/table"),
        ("logit_scale", "rng_state"),
        ("attention.scale", "attention.causal_mask"),
        ("embeddings.scale", "embeddings.position_ids"),
    ],
)
def test_trained_scale_beside_a_copied_buffer_is_averaged(start_cluster, tmp_path, scale_name, copied_name):
    def build_tensors(value):
        return {scale_name: np.full(8, value, np.float32), copied_name: np.ones(8, np.uint32)}

    paths = save_models(tmp_path, {site: build_tensors(2 * site) for site in (1, 2)})
    cluster = start_cluster(paths[1], paths, copy=copied_name, coordinators=1, aggregators=2)
    result_path = cluster.fetch_round(cluster.run_round(paths), ".safetensors")
    assert_same_tensors(load_file(result_path), build_tensors(3))


def test_scale_is_refused_in_names_with_slashes(tmp_path):
    tensors = {"dense/kernel/qvalue": np.ones(8, np.int8), "dense/kernel/scale": np.ones(1, np.float32)}
    save_file(tensors | {"norm/scale": np.ones(8, np.float32)}, path := tmp_path / "model.safetensors")
    with closing(Cluster(tmp_path / "cluster")) as cluster:
        arguments = ["local", "start", cluster.directory, "--like", path, "--sites", 1, "--copy", "*qvalue"]
        error = cluster.spawn(*arguments).wait_for_exit().expect_error(EXIT_USAGE, '"dense/kernel/scale"')
    assert "norm/scale" not in error["message"]


def test_publish_copies_scales_with_their_codes_or_freezes_the_codes(start_cluster, tmp_path):
    models = {site: build_model("gptq", 2 * site) for site in (0, 1, 2)}
    paths = {site: tmp_path / f"{site}.safetensors" for site in models}
    for site, path in paths.items():
        save_file(models[site], path)
    base_path, codes = paths.pop(0), FORMATS["gptq"][0]
    cluster = start_cluster(base_path, paths, copy="layer.[qgs]*", coordinators=1, aggregators=2)
    means = {name: np.full((4, 4), 3, np.float32) for name in AVERAGED_NAMES}
    result = load_file(cluster.fetch_round(cluster.run_round(paths), ".safetensors"))
    assert_same_tensors(result, models[1] | means)

    publish = ["model", "publish", base_path]
    cluster.run_command(*publish, *list_options("--copy", codes)).expect_error(EXIT_USAGE, '"layer.scales"')
    cluster.run_command(*publish, *list_options("--freeze", codes), copy="layer.qweight").expect_success()
    result = load_file(cluster.fetch_round(cluster.run_round(paths), ".safetensors"))
    assert_same_tensors(result, models[0] | means | {"layer.scales": np.full((4, 4), 3, np.float16)})
