"""Each step of a checkpoint enters one committed update, after a restart with other ranks or a refusal."""

import logging
import shutil
from concurrent.futures import wait
from contextlib import suppress

import numpy as np
import pytest
import torch
import torch.distributed as distributed
from support import SUM_OF_DELTAS, TIMEOUT_SECONDS, wait_for_results, wait_until
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.tensor import Replicate, Shard, distribute_tensor

import shardfold

pytestmark = pytest.mark.timeout(TIMEOUT_SECONDS)

CHANGE = torch.arange(1.0, 36).view(5, 7)
OPTIONS = {"optimizer": SUM_OF_DELTAS, "min_sites": 1, "max_staleness": 1}


@pytest.fixture(scope="module")
def session_cluster():
    with shardfold.LocalCluster(
        {"weight": np.zeros((5, 7), "f")}, [1, 2], aggregators=2, coordinators=1
    ) as cluster:
        yield cluster


@pytest.fixture
def base(operator):
    """The site can train from this round, and no round takes its update yet."""
    base = operator.publish({"weight": torch.zeros(5, 7)}, new_layout=True)["round"]
    operator.abort_round(operator.open_round([1], base=base, **OPTIONS)["round"])
    return base


def build_tensor(values, placement):
    if placement is None:
        return values.clone()
    mesh = init_device_mesh("cpu", (distributed.get_world_size(),))
    return distribute_tensor(values.clone(), mesh, [placement], src_data_rank=None)


def save_update(client, directory, placement, offered_round=None):
    """Ends like a kill after the checkpoint, or after the offer to `offered_round`."""
    model = {"weight": build_tensor(torch.zeros(5, 7), placement)}
    with suppress(InterruptedError), shardfold.SiteLoop(client, model, state_directory=directory) as loop:
        next(iter(loop))
        model["weight"] += build_tensor(CHANGE, placement)
        loop.submit(save_checkpoint=lambda path: None)
        wait_until(lambda: not offered_round or client.get_round(offered_round)["offered"])
        raise InterruptedError


def read_start(client, directory, placement):
    """Returns the values from which the next iteration starts, and ends like a kill."""
    model = {"weight": build_tensor(torch.zeros(5, 7), placement)}
    with suppress(InterruptedError), shardfold.SiteLoop(client, model, state_directory=directory) as loop:
        next(iter(loop))
        raise InterruptedError
    return (model["weight"].full_tensor() if placement else model["weight"]).tolist()


def load_result(client, directory, placement):
    model = {"weight": build_tensor(torch.zeros(5, 7), placement)}
    with shardfold.SiteLoop(client, model, state_directory=directory) as loop:
        loop.load_result()
    return [receipt["round"] for receipt in loop.receipts]


@pytest.fixture
def run_site(cluster, start_ranks, tmp_path):
    def run_function(function, rank_count, placement, *arguments):
        arguments = cluster.connect_site(1), tmp_path / "state", placement, *arguments
        if placement is None:
            return function(*arguments)
        return wait_for_results(start_ranks(rank_count, function, *arguments))[0]

    return run_function


def test_saved_update_follows_each_rank_count_and_sharding(operator, base, run_site, tmp_path):
    run_site(save_update, 2, Replicate())
    for rank_count, placement in [(3, Shard(0)), (3, Shard(1)), (1, None)]:
        assert run_site(read_start, rank_count, placement) == CHANGE.tolist()
    round = operator.open_round([1], base=base, **OPTIONS)["round"]
    assert run_site(load_result, 2, Shard(1)) == [round]
    assert operator.fetch_state_dict(round)[1]["weight"].equal(CHANGE)
    assert not list(tmp_path.glob("state/rank-*/*.json"))


def test_offered_update_enters_one_round_after_another_rank_count(cluster, operator, base, run_site):
    round = operator.open_round([1, 2], base=base, **OPTIONS)["round"]
    run_site(save_update, 2, Shard(0), round)
    assert run_site(read_start, 1, None) == CHANGE.tolist()
    operator.cut_off_round(round)
    assert run_site(load_result, 1, None) == [round]
    operator.open_round([1], base=round, **OPTIONS)
    assert run_site(load_result, 2, Shard(0)) == []
    assert operator.fetch_state_dict()[1]["weight"].equal(CHANGE)


def test_update_without_the_part_of_a_lost_machine_is_reported(base, run_site, tmp_path, caplog):
    """The replica of that machine can enter a round later, so this one must not."""
    run_site(save_update, 2, Replicate())
    shutil.rmtree(tmp_path / "state/rank-1-of-2")
    with caplog.at_level(logging.WARNING):
        assert run_site(read_start, 1, None) == torch.zeros(5, 7).tolist()
    assert "Skipping update 1 that 2 ranks have saved" in caplog.text


def test_update_above_the_weight_limit_stays_with_its_checkpoint(
    cluster, operator, base, run_site, tmp_path, request
):
    operator.set_max_weight(1, 20)
    request.addfinalizer(lambda: operator.set_max_weight(1, None))
    round, model = operator.open_round([1], base=base, **OPTIONS)["round"], {"weight": torch.zeros(5, 7)}
    with (
        pytest.raises(shardfold.RefusedError, match="weight_limit"),
        shardfold.SiteLoop(cluster.connect_site(1), model, state_directory=tmp_path / "state") as loop,
    ):
        next(iter(loop))
        model["weight"] += CHANGE
        loop.submit(21, save_checkpoint=lambda path: None)
    assert run_site(load_result, 1, None) == [round]
    assert operator.get_round(round)["offers"][0]["weight"] == 20
    assert operator.fetch_state_dict(round)[1]["weight"].equal(CHANGE)


def test_each_stale_update_outlasts_the_weight_limit(cluster, operator, base, run_site, tmp_path, request):
    operator.set_max_weight(1, 20)
    request.addfinalizer(lambda: operator.set_max_weight(1, None))
    options, model = {**OPTIONS, "max_staleness": 2}, {"weight": torch.zeros(5, 7)}
    operator.abort_round(operator.open_round([1], base=base, **options)["round"])
    with (
        pytest.raises(shardfold.RefusedError, match="weight_limit"),
        shardfold.SiteLoop(cluster.connect_site(1), model, state_directory=tmp_path / "state") as loop,
    ):
        for factor in (1, 2):
            next(iter(loop))
            model["weight"] += factor * CHANGE
            loop.submit(21, save_checkpoint=lambda path: None)
        operator.open_round([1], base=base, **options)
        wait([future for _, future in loop._uploads])
    operator.set_schedule(0.01, [1], base="latest", **options)
    request.addfinalizer(operator.clear_schedule)
    assert len(run_site(load_result, 1, None)) == 2
    assert operator.fetch_state_dict()[1]["weight"].equal(3 * CHANGE)


def test_restart_loads_frozen_tensors_that_a_checkpoint_can_have_replaced(cluster, operator, tmp_path):
    def publish_body(value):
        tensors = {"body": torch.full([4], value), "head": torch.zeros(4)}
        operator.publish(tensors, freeze="body", new_layout=True)

    def open_loop():
        return shardfold.SiteLoop(cluster.connect_site(1), model, skip_frozen=True, state_directory=tmp_path)

    model = {"body": torch.ones(4), "head": torch.zeros(4)}
    publish_body(1.0)
    with open_loop() as loop:
        loop.load_result()
        publish_body(2.0)
        loop.load_result()
    assert set(model["body"].tolist()) == {2}
    publish_body(1.0)
    with open_loop() as loop:
        loop.load_result()
    assert set(model["body"].tolist()) == {1}
