"""`update_dtype` with tensors in memory, with ranks and with `SiteLoop`."""

import runpy

import numpy as np
import pytest
import torch
from support import (
    EXAMPLES_DIRECTORY,
    SITES,
    SUM_OF_DELTAS,
    TIMEOUT_SECONDS,
    WEIGHTS,
    assert_same_tensors,
    build_model,
    compute_mean,
    wait_for_results,
)
from test_ranks import distribute_state

import shardfold

pytestmark = pytest.mark.timeout(2 * TIMEOUT_SECONDS)

narrow_tensor = runpy.run_path(EXAMPLES_DIRECTORY.parent / "tests/support/narrowing.py")["narrow_tensor"]


@pytest.fixture
def cluster():
    """Replaces the shared cluster, which would refuse a default round after a round of deltas."""
    model = build_model(0).state_dict()
    with shardfold.LocalCluster(model, SITES, aggregators=2, coordinators=1) as cluster:
        cluster.connect_operator().publish(model)
        yield cluster


def narrow_state(state, dtype):
    return {
        name: torch.tensor(narrow_tensor(tensor.numpy(), dtype)) if tensor.dtype == torch.float32 else tensor
        for name, tensor in state.items()
    }


def submit_shards(client, rounds, seed, mesh_shape):
    state = distribute_state(seed, mesh_shape)
    for round in rounds:
        client.wait_for_next_round(round - 1)
        client.submit(state, round, weight=WEIGHTS[client.site], updates="deltas")


def test_any_number_of_ranks_gives_the_reference_bits(cluster, operator, start_ranks):
    states = {site: build_model(seed).state_dict() for seed, site in enumerate(SITES, 1)}
    first_round = operator.list_rounds()[-1]["round"] + 1
    dtypes = dict(enumerate(["bf16", "mxfp8", "mxfp4"], first_round))
    futures = [
        future
        for site, seed, rank_count, mesh_shape in zip(
            SITES, [1, 2, 3], [3, 4, 1], [(3,), (2, 2), (1,)], strict=True
        )
        for future in start_ranks(
            rank_count, submit_shards, cluster.connect_site(site), dtypes, seed, mesh_shape
        )
    ]
    for round, dtype in dtypes.items():
        view = operator.open_round(cutoff=TIMEOUT_SECONDS, updates="deltas", update_dtype=dtype)
        assert (view["round"], view["update_dtype"]) == (round, dtype)
        assert operator.wait_for_round(round)["accepted"] == SITES
        fetched = build_model(0).state_dict()
        operator.fetch_into(fetched, round)
        assert_same_tensors(
            fetched, compute_mean({site: narrow_state(states[site], dtype) for site in SITES})
        )
        assert operator.verify_round(round, states)["sites"] == SITES
    wait_for_results(futures)
    assert [record["update_dtype"] for record in operator.iterate_round_records(first_round - 1)] == [
        *dtypes.values()
    ]


def test_invalid_options_are_refused(operator):
    for options in [{"update_dtype": "bf16"}, {"update_dtype": "fp8", "updates": "deltas"}]:
        with pytest.raises(shardfold.InvalidInputError, match=options["update_dtype"]):
            operator.open_round(**options)


@pytest.mark.parametrize("max_staleness", [0, 1])
def test_site_loop_without_error_feedback_commits_each_rounded_delta_once(max_staleness):
    vector, generator, deltas = np.zeros(1001, np.float32), np.random.default_rng(0), []
    with shardfold.LocalCluster(vector, [1], aggregators=2, coordinators=1) as cluster:
        operator = cluster.connect_operator()
        operator.publish(vector)
        options = {"optimizer": SUM_OF_DELTAS, "update_dtype": "mxfp4", "max_staleness": max_staleness}
        operator.set_schedule(0.01, base="latest", min_sites=1, cutoff="1h", deadline="2h", **options)
        with shardfold.SiteLoop(cluster.connect_site(1), vector, last_round=5, error_feedback=False) as loop:
            for _ in loop:
                # Sums of these integers are exact, so each delta is known.
                deltas.append(generator.integers(-1000, 1000, vector.size).astype(np.float32))
                vector += deltas[-1]
                loop.submit()
        result = operator.fetch_arrays(5)[1]["vector"]
    assert len(deltas) == 4
    np.testing.assert_array_equal(result, sum(narrow_tensor(delta, "mxfp4") for delta in deltas))
