"""`result_dtype` with tensors in memory, with ranks and with `SiteLoop`."""

import numpy as np
import pytest
import torch
from support import SITES, SUM_OF_DELTAS, TIMEOUT_SECONDS, assert_same_tensors, build_model, wait_for_results
from test_narrow_updates import cluster, narrow_state, narrow_tensor  # noqa: F401
from test_ranks import distribute_state

import shardfold

pytestmark = pytest.mark.timeout(2 * TIMEOUT_SECONDS)


def commit_rounded_state(cluster, state):  # noqa: F811
    round = cluster.connect_operator().open_round([1], min_sites=1, result_dtype="bf16")["round"]
    cluster.connect_site(1).submit(state, round)
    return round


def test_float32_and_bf16_targets_receive_the_served_values(cluster, operator):  # noqa: F811
    state, site = build_model(1).state_dict(), cluster.connect_site(SITES[1])
    round, served = commit_rounded_state(cluster, state), narrow_state(state, "bf16")
    assert [record["result_dtype"] for record in operator.iterate_round_records(round - 2)] == ["f32", "bf16"]
    target = build_model(0).state_dict()
    for dtype, expected in [(None, served), ("f32", state), (None, served)]:
        site.fetch_into(target, dtype=dtype)
        assert_same_tensors(target, expected)
        assert_same_tensors(
            site.fetch_state_dict(dtype=dtype)[1],
            {name: expected[name] for name in site.fetch_state_dict()[1]},
        )

    def cast_tensors(tensors):
        return {
            name: tensor.bfloat16() if tensor.dtype == torch.float32 else tensor
            for name, tensor in tensors.items()
        }

    target = cast_tensors(build_model(0).state_dict())
    site.fetch_into(target)
    assert_same_tensors(target, cast_tensors(state))
    with pytest.raises(shardfold.LayoutMismatchError, match="BF16"):
        site.fetch_into(target, dtype="f32")
    with pytest.raises(shardfold.InvalidInputError, match="dtype='bf16'"):
        site.fetch_into(target, dtype="bf16")
    with pytest.raises(shardfold.InvalidInputError, match="mxfp8"):
        operator.open_round(result_dtype="mxfp8")


def fetch_shards(client, round, mesh_shape, expected_by_dtype):
    state = distribute_state(0, mesh_shape)
    for dtype, expected in expected_by_dtype.items():
        client.fetch_into(state, round, dtype=dtype)
        gathered = {name: getattr(tensor, "full_tensor", tensor.clone)() for name, tensor in state.items()}
        assert_same_tensors(gathered, expected)


def test_ranks_receive_the_served_and_the_unrounded_values(cluster, start_ranks):  # noqa: F811
    state = build_model(1).state_dict()
    round, expected = commit_rounded_state(cluster, state), {None: narrow_state(state, "bf16"), "f32": state}
    wait_for_results(start_ranks(3, fetch_shards, cluster.connect_site(1), round, (3,), expected))


@pytest.mark.parametrize("max_staleness", [0, 1])
def test_site_loop_accumulates_deltas_below_the_precision_of_bf16(max_staleness):
    vector, delta_count = np.arange(512, 1513, dtype=np.float32), 0
    initial = vector.copy()
    with shardfold.LocalCluster(vector, [1], aggregators=2, coordinators=1) as local_cluster:
        operator = local_cluster.connect_operator()
        operator.publish(vector)
        options = {"optimizer": SUM_OF_DELTAS, "result_dtype": "bf16", "max_staleness": max_staleness}
        operator.set_schedule(0.01, base="latest", min_sites=1, cutoff="1h", deadline="2h", **options)
        with shardfold.SiteLoop(local_cluster.connect_site(1), vector, last_round=8) as loop:
            for _ in loop:
                if delta_count and not max_staleness:
                    np.testing.assert_array_equal(vector, narrow_tensor(initial + delta_count, "bf16"))
                # BF16 values are 4 or 8 apart here.
                vector += 1
                delta_count += 1
                loop.submit()
        np.testing.assert_array_equal(operator.fetch_arrays(8, dtype="f32")[1]["vector"], initial + 7)
    assert delta_count == 7
