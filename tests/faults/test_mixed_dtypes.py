"""Copies of large results whose bytes differ in size from their accumulators, and of published models."""

import numpy as np
import pytest
from safetensors.numpy import load_file

from tests.faults.stored_sums import list_copies
from tests.support.command import FAILPOINTS_BINARY
from tests.support.models import generate_model, save_models
from tests.support.monitor import fetch_metrics
from tests.support.reference import BFLOAT16, assert_same_tensors, compute_model_mean, generate_vector

SITES = [1, 2, 3]
SLICE_COUNT = 2


def generate_large_model(seed):
    """Each slice of its result has several dtypes and over 4 MiB."""
    return {
        **generate_model(seed),
        "a": generate_vector([seed, 5], 2_000_003).astype(BFLOAT16),
        "b": np.random.default_rng(seed).integers(0, 2, 1_000_001).astype(bool),
        "c": generate_vector([seed, 6], 1_500_007),
        "d": generate_vector([seed, 7], 2_500_009).astype(np.float16),
    }


@pytest.mark.parametrize(
    "failpoints",
    ["aggregator-forward=off", "aggregator-forward=return(2600000)", "tls-record-limit=return(256)"],
)
def test_both_copies_of_each_slice_are_correct(start_cluster, tmp_path, monkeypatch, failpoints):
    monkeypatch.setenv("FAILPOINTS", failpoints)
    models = {site: generate_large_model(site) for site in SITES}
    paths, weights = save_models(tmp_path, models), {site: 7 * site for site in SITES}
    cluster = start_cluster(paths[1], SITES, binary=FAILPOINTS_BINARY, aggregators=2, slices=SLICE_COUNT)
    expected_outputs = {
        cluster.run_round(paths, weights): compute_model_mean(models, weights),
        cluster.run_round(paths, weights, pass_size=1): compute_model_mean(models, weights),
        cluster.run_command("model", "publish", paths[2]).expect_success()["round"]: models[2],
    }
    aggregators = cluster.list_nodes("aggregator")
    assert any(
        fetch_metrics(cluster, node)["shardfold_aggregator_staged_bytes_total"] for node in aggregators
    )
    for round_number, expected in expected_outputs.items():
        copies = list_copies(cluster, round_number)
        assert len(copies) == 2 * SLICE_COUNT
        assert len({copy["digest"] for copy in copies}) == SLICE_COUNT
        assert_same_tensors(load_file(cluster.fetch_round(round_number, ".safetensors")), expected)
