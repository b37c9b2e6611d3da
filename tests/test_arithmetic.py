"""P2: a committed round has the bits of the sequential reference."""

import random

import numpy as np
import pytest
from safetensors.numpy import load_file

from tests.support.command import EXIT_USAGE
from tests.support.models import generate_model, save_models
from tests.support.reference import (
    BFLOAT16,
    assert_same_bits,
    assert_same_tensors,
    compute_mean,
    compute_model_mean,
)
from tests.support.workload import Workload

# Sorting these as text, as signed integers or as float64 gives another order.
SITES = [1, 2, 9, 10, 100, 2**32, 2**63, 2**64 - 2, 2**64 - 1]


def check_model_round(start_cluster, directory, models, weights, **options):
    paths = save_models(directory, models)
    cluster = start_cluster(paths[min(paths)], paths, **options)
    output_path = cluster.fetch_round(cluster.run_round(paths, weights, pass_size=2), ".safetensors")
    expected = compute_model_mean(models, weights, round_to_input_dtype="output_dtype" not in options)
    assert_same_tensors(load_file(output_path), expected)
    return cluster, expected


def test_workload_reveals_any_other_order_or_rounding(tmp_path):
    workload = Workload(tmp_path, SITES)
    vectors, weights = workload.vectors, workload.weights
    expected = compute_mean(vectors, weights)
    total_weight = np.float32(sum(weights.values()))
    products = [np.float32(weights[site]) * vectors[site] for site in SITES]
    fused = np.zeros_like(expected)
    for site in SITES:
        fused = (fused + np.float64(weights[site]) * vectors[site]).astype(np.float32)
    wrong_results = {
        "reversed": compute_mean(vectors, weights, reversed(SITES)),
        "sorted as text": compute_mean(vectors, weights, sorted(SITES, key=str)),
        "sum of partial sums": (sum(products[:4]) + sum(products[4:])) / total_weight,
        "fused multiply-add": fused / total_weight,
        "reciprocal": sum(products) * (np.float32(1) / total_weight),
    }
    # The first two addends commute, so only later swaps can show.
    for index in range(1, len(SITES) - 1):
        order = [*SITES[:index], SITES[index + 1], SITES[index], *SITES[index + 2 :]]
        wrong_results[f"swap at {index}"] = compute_mean(vectors, weights, order)
    for name, wrong in wrong_results.items():
        assert np.mean(wrong != expected) > 0.01, name


@pytest.mark.parametrize("spool_limit", ["0B", "1GB"])
@pytest.mark.parametrize(("aggregators", "slices"), [(2, 1), (3, 7), (4, None), (5, 64)])
def test_result_is_independent_of_arrival_order_and_layout(
    start_cluster, tmp_path, aggregators, slices, spool_limit
):
    workload = Workload(tmp_path, SITES, element_count=300_007)
    cluster = start_cluster(
        workload.model_path, SITES, aggregators=aggregators, slices=slices, spool_limit=spool_limit
    )
    shuffled = random.Random(aggregators).sample(SITES, len(SITES))
    for order, pass_size in [(SITES[::-1], None), (SITES[::-1], 1), (shuffled, 2), (SITES, 4)]:
        round_number = cluster.open_round(SITES, pass_size=pass_size)
        submits = {}
        for site in order:
            submits[site] = workload.start_submit(cluster, site, round_number)
            cluster.wait_for_offers(round_number, [site])
        workload.check_commit(cluster, round_number, submits)


def test_round_of_many_sites_uses_default_passes(start_cluster, tmp_path):
    workload = Workload(tmp_path, range(1, 101), element_count=20_011)
    workload.run_round(start_cluster(workload.model_path, workload.sites))


@pytest.mark.parametrize("element_count", [1, 3, 65_537])
def test_vector_may_be_shorter_than_the_slice_count(start_cluster, tmp_path, element_count):
    workload = Workload(tmp_path, range(1, 4), element_count)
    cluster = start_cluster(workload.model_path, workload.sites)
    cluster.run_command("settings", "set", max_norm_ratio="none").expect_success()
    workload.run_round(cluster)


@pytest.mark.parametrize("options", [{}, {"slices": 13}, {"output_dtype": "f32"}], ids=str)
def test_each_dtype_is_averaged_or_copied(start_cluster, tmp_path, options):
    models = {site: generate_model(site) for site in (3, 5, 20, 21, 22)}
    weights = {3: 1, 5: 2**24 + 1, 20: 12_345_678, 21: 2**25 + 3, 22: 999_999}
    cluster, _ = check_model_round(start_cluster, tmp_path, models, weights, **options)
    for copied_name in ("position_ids", "num_batches_tracked", "mask"):
        assert copied_name in cluster.creation_result.stdout + cluster.creation_result.stderr


def test_copied_tensors_come_from_the_lowest_accepted_site(start_cluster, tmp_path):
    models = {site: generate_model(site) for site in range(1, 5)}
    paths = save_models(tmp_path, models)
    cluster = start_cluster(paths[1], paths, site_timeout="5s")
    round_number = cluster.open_round(paths, pass_size=1)
    lowest = cluster.start_submit(1, paths[1], round_number, max_rate="10kB/s")
    submits = [cluster.start_submit(site, paths[site], round_number) for site in (2, 3, 4)]
    lowest.wait_for_bytes_sent(1)
    lowest.kill()
    for submit in submits:
        submit.wait_for_exit().expect_success()
    expected = compute_model_mean({site: models[site] for site in (2, 3, 4)}, dict.fromkeys(models, 1))
    assert_same_tensors(load_file(cluster.fetch_round(round_number, ".safetensors")), expected)


def test_large_weights_do_not_saturate_half_precision(start_cluster, tmp_path):
    values = np.linspace(60_000, 65_504, 1000)
    models = {
        site: {
            "f16": np.roll(values, site).astype(np.float16),
            "bf16": (values * site * 1e10).astype(BFLOAT16),
        }
        for site in range(1, 13)
    }
    weights = {site: 2**40 - site + 1 for site in models}
    _, expected = check_model_round(start_cluster, tmp_path, models, weights)
    assert all(np.isfinite(tensor.astype(np.float32)).all() for tensor in expected.values())


def test_every_half_precision_value_rounds_to_nearest_even(start_cluster, tmp_path):
    """The mean of two neighbouring values is a tie."""
    models = {1: {}, 2: {}}
    for name, dtype in {"f16": np.dtype(np.float16), "bf16": BFLOAT16}.items():
        values = np.arange(2**16, dtype=np.uint16).view(dtype)
        with np.errstate(invalid="ignore"):
            values = values[np.abs(values.astype(np.float32)) <= 2.0**100]
        models[1][name], models[2][name] = values, np.roll(values, 1)
    check_model_round(start_cluster, tmp_path, models, {1: 1, 2: 1})


def test_subnormals_and_signed_zeros_follow_the_reference(start_cluster, tmp_path):
    models = {}
    for site in (1, 2, 3):
        generator = np.random.default_rng(site)
        signs = generator.integers(0, 2, 5000, np.uint32) << 31
        models[site] = {
            "subnormal": (generator.integers(0, 2**23, 5000, np.uint32) | signs).view(np.float32),
            "smallest": (generator.integers(0, 3, 5000, np.uint32) | signs).view(np.float32),
            "negative_zero": np.full(100, -0.0, np.float32),
        }
    _, expected = check_model_round(start_cluster, tmp_path, models, {1: 1, 2: 3, 3: 7})
    assert np.count_nonzero(expected["subnormal"]) > 4900
    assert not np.signbit(expected["negative_zero"]).any()


def test_product_limit_is_exactly_two_to_the_hundredth(start_cluster, tmp_path):
    limit = np.full(100, 2.0**60, np.float32)
    excess = limit.copy()
    excess[77] = -np.nextafter(limit[0], np.float32(np.inf))
    paths = save_models(tmp_path, {1: {"dense": limit}, 2: {"dense": limit}, 3: {"dense": excess}})
    cluster = start_cluster(paths[1], paths)
    round_number = cluster.run_round({1: paths[1], 2: paths[2]}, {1: 2**40, 2: 2**40})
    assert_same_bits(load_file(cluster.fetch_round(round_number, ".safetensors"))["dense"], limit)
    refused = cluster.submit_update(3, paths[3], cluster.open_round(paths), weight=2**40)
    refused.expect_error(EXIT_USAGE, "dense", "77")
