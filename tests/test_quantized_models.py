"""Copied quantized codes keep the scales of their own site."""

from contextlib import closing

import ml_dtypes
import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

from tests.support.cluster import Cluster
from tests.support.command import EXIT_USAGE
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
