"""Compressed uploads keep every bit, and are used where a link is slower than the codec."""

import os
from pathlib import Path

import numpy as np
import pytest
from safetensors.numpy import load_file

from tests.support.cluster import Cluster
from tests.support.command import FAILPOINTS_BINARY
from tests.support.models import generate_model, save_models
from tests.support.reference import assert_same_tensors, compute_model_mean
from tests.support.workload import WIRE_FRACTION


def get_wire_fraction(submit):
    result = submit.wait_for_exit().expect_success()
    return result["wire_bytes"] / result["bytes_sent"]


def test_only_sites_that_allow_it_compress_for_a_limited_aggregator(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, max_ingress="1MB/s", slices=4)
    round_number = cluster.open_round()
    submits = workload.start_submits(cluster, round_number, [1, 2, 3])
    options = {"site": 4, "round": round_number, "weight": workload.weights[4]}
    submits[4] = cluster.start_command("submit", workload.paths[4], "--no-compression", **options)
    workload.check_commit(cluster, round_number, submits)
    assert WIRE_FRACTION <= get_wire_fraction(submits[1]) < get_wire_fraction(submits[4]) == 1


def test_a_busy_aggregator_takes_28_bits_a_value(start_cluster, workload):
    for site, path in workload.paths.items():
        vector = np.random.default_rng(site).normal(0, 0.02, workload.update_bytes // 4).astype(np.float32)
        vector[5000:5003] = [-0.0, 1e-42, 1e20]
        workload.vectors[site] = vector
        np.save(path, vector)
    cluster = start_cluster(workload.model_path, workload.sites, binary=FAILPOINTS_BINARY, slices=4)
    aggregators = cluster.list_nodes("aggregator")
    cluster.kill_nodes(*aggregators)
    cluster.start_nodes(*aggregators, failpoints="aggregator-cpu-busy=return")
    round_number = cluster.open_round()
    submits = workload.start_submits(cluster, round_number, [1, 2])
    options = {"site": 3, "round": round_number, "weight": workload.weights[3]}
    submits[3] = cluster.start_command("submit", workload.paths[3], "--no-compression", **options)
    previous = Cluster(cluster.directory, Path(os.environ.get("SHARDFOLD_0_7_0_BINARY", cluster.binary)))
    submits[4] = workload.start_submit(previous, 4, round_number)
    workload.check_commit(cluster, round_number, submits)
    assert 0.875 < get_wire_fraction(submits[1]) < 0.89 < get_wire_fraction(submits[3]) == 1


@pytest.mark.parametrize("slices", [1, 7])
def test_mixed_dtypes_are_exact_on_a_slow_uplink(start_cluster, tmp_path, slices):
    models = {site: generate_model(site) for site in [1, 2]}
    paths = save_models(tmp_path, models)
    cluster = start_cluster(paths[1], paths, slices=slices)
    round_number = cluster.open_round()
    submits = [
        cluster.start_submit(site, path, round_number, max_rate="1MB/s") for site, path in paths.items()
    ]
    assert all(get_wire_fraction(submit) < 1 for submit in submits)
    fetched = load_file(cluster.fetch_round(round_number, ".safetensors"))
    assert_same_tensors(fetched, compute_model_mean(models, {1: 1, 2: 1}))
