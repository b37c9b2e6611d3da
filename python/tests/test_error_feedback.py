"""Error feedback in `SiteLoop`, against a NumPy reference that adds each residual to the next delta."""

import dataclasses
import multiprocessing
import random
import shutil
from contextlib import suppress

import numpy as np
import pytest
import torch
import torch.distributed as distributed
from support import SUM_OF_DELTAS, TIMEOUT_SECONDS, wait_for_results, wait_until
from test_narrow_updates import narrow_tensor
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.tensor import Replicate, Shard, distribute_tensor
from torch.distributed.tensor.placement_types import _StridedShard

import shardfold

pytestmark = pytest.mark.timeout(TIMEOUT_SECONDS)

# Stale deltas of running statistics are added too.
OPTIMIZER = dataclasses.replace(SUM_OF_DELTAS, no_step=[])
OPTIONS = {"optimizer": OPTIMIZER, "min_sites": 1, "cutoff": "1h", "deadline": "2h"}
# "large" has several chunks of a pass. The shards of all matrices cut groups of 32.
SHAPES = {"large": (7, 20_011), "columns": (9, 50), "strided": (12, 21), "bias": (5,), "scalar": ()}
SHAPES |= {"subnormal": (40,), "empty": (0, 3), "running_mean": (33,)}


def build_zeros():
    return {name: np.zeros(shape, np.float32) for name, shape in SHAPES.items()}


def build_change(seed):
    generator = np.random.default_rng(seed)
    scales = {name: 1e-39 if name == "subnormal" else 1 for name in SHAPES}
    return {
        name: np.asarray(scales[name] * generator.standard_normal(shape) ** 3, np.float32)
        for name, shape in SHAPES.items()
    }


def train_model(model, seed):
    """Returns the delta, which differs from the change by the rounding of the sum."""
    delta = {}
    for name, change in build_change(seed).items():
        start = model[name].copy()
        model[name] += change
        delta[name] = model[name] - start
    return delta


class Reference:
    """A cluster with one site, whose rounds add that site's update to the model."""

    def __init__(self, has_feedback=True):
        self.model, self.residual, self._has_feedback = build_zeros(), build_zeros(), has_feedback

    def commit_delta(self, delta, dtype):
        for name in SHAPES:
            values = np.asarray(delta[name] + self.residual[name])
            sent = values if dtype == "f32" or name == "running_mean" else narrow_tensor(values, dtype)
            self.residual[name] = (values - sent) * self._has_feedback
            self.model[name] = np.asarray(self.model[name] + sent)

    def train_round(self, seed, dtype):
        self.commit_delta(train_model(self.copy_model(), seed), dtype)

    def copy_model(self):
        return {name: array.copy() for name, array in self.model.items()}

    def assert_round(self, operator, round):
        operator.wait_for_round(round)
        actual = operator.fetch_arrays(round)[1]
        for name, expected in self.model.items():
            np.testing.assert_array_equal(actual[name], expected, name, strict=True)


@pytest.fixture(scope="module")
def session_cluster():
    with shardfold.LocalCluster(
        build_zeros(), [1, 2], aggregators=2, coordinators=1, site_timeout="3m"
    ) as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    return cluster.connect_site(1)


@pytest.fixture
def base(operator, request):
    request.addfinalizer(operator.clear_schedule)
    return operator.publish(build_zeros())["round"]


@pytest.fixture(params=["memory", "state_directory", "low_memory"])
def storage_options(request, tmp_path):
    if request.param == "memory":
        return {}
    return {"state_directory": tmp_path, "low_memory": request.param == "low_memory"}


def open_round(operator, base, dtype, sites=(1,), **options):
    return operator.open_round(sites, base=base, update_dtype=dtype, **OPTIONS, **options)["round"]


def run_iteration(loop, seed):
    next(iter(loop))
    delta = train_model(loop.model, seed)
    loop.submit()
    return delta


def commit_round(operator, loop, reference, base, dtype):
    """Returns the round, which is also the seed of its change."""
    round = open_round(operator, base, dtype)
    reference.commit_delta(run_iteration(loop, round), dtype)
    reference.assert_round(operator, round)
    return round


@pytest.mark.parametrize("error_feedback", [True, False])
def test_residual_follows_changes_of_the_format(operator, client, base, storage_options, error_feedback):
    reference = Reference(error_feedback)
    with shardfold.SiteLoop(client, build_zeros(), error_feedback=error_feedback, **storage_options) as loop:
        for dtype in ["mxfp4", "mxfp4", "bf16", "mxfp8", "f32", "f32", "mxfp4", "mxfp8"]:
            base = commit_round(operator, loop, reference, base, dtype)


@pytest.mark.parametrize("max_staleness", [1, 2])
def test_stale_deltas_take_the_residuals_in_order(operator, client, base, storage_options, max_staleness):
    reference, options = Reference(), {"update_dtype": "mxfp4", "max_staleness": max_staleness, **OPTIONS}
    operator.set_schedule(0.01, [1], base="latest", **options)
    with shardfold.SiteLoop(client, build_zeros(), last_round=base + 6, **storage_options) as loop:
        for seed, _ in enumerate(loop):
            reference.commit_delta(train_model(loop.model, seed), "mxfp4")
            loop.submit()
    reference.assert_round(operator, base + 6)


def test_aborted_round_leaves_the_residual_to_a_round_of_another_format(
    operator, client, base, storage_options
):
    reference = Reference()
    with shardfold.SiteLoop(client, build_zeros(), **storage_options) as loop:
        base = commit_round(operator, loop, reference, base, "mxfp4")
        aborted = open_round(operator, base, "mxfp4", [1, 2])
        delta = run_iteration(loop, 0)
        wait_until(lambda: operator.get_round(aborted)["offered"])
        operator.abort_round(aborted)
        base = open_round(operator, base, "mxfp8")
        reference.commit_delta(delta, "mxfp8")
        reference.assert_round(operator, base)
        commit_round(operator, loop, reference, base, "f32")


def test_residual_outlasts_discarded_updates(cluster, operator, client, base, storage_options, request):
    reference = Reference()
    operator.set_max_magnitude(1000)
    request.addfinalizer(lambda: operator.set_max_magnitude(None))
    with shardfold.SiteLoop(client, build_zeros(), **storage_options) as loop:
        base = commit_round(operator, loop, reference, base, "mxfp4")
        refused = open_round(operator, base, "mxfp4")
        next(iter(loop))
        loop.model["bias"] += 1e6
        loop.submit()
        wait_until(lambda: operator.get_round(refused)["state"] == "aborted")
        missed = open_round(operator, base, "f32", [1, 2])
        next(iter(loop))
        client.decline_round(missed)
        cluster.connect_site(2).submit(build_change(0), missed, base=base, updates="deltas")
        reference.model = {name: np.asarray(reference.model[name] + build_change(0)[name]) for name in SHAPES}
        train_model(loop.model, 1)
        loop.submit()
        commit_round(operator, loop, reference, missed, "mxfp4")


@pytest.mark.parametrize("event", ["rollback before it", "older base", "publish", "rollback to it"])
def test_residual_counts_only_while_its_round_is_in_the_model(operator, client, base, tmp_path, event):
    reference = Reference()
    with shardfold.SiteLoop(client, build_zeros(), state_directory=tmp_path) as loop:
        first = commit_round(operator, loop, reference, base, "mxfp4")
        first_model = reference.copy_model()
        second = commit_round(operator, loop, reference, first, "mxfp4")
        if event == "rollback to it":
            base = operator.roll_back(second)["round"]
        elif event == "publish":
            base, reference.residual = operator.publish(reference.model)["round"], build_zeros()
        else:
            base = first if event == "older base" else operator.roll_back(first)["round"]
            reference.model, reference.residual = first_model, build_zeros()
        base = commit_round(operator, loop, reference, base, "mxfp4")
        commit_round(operator, loop, reference, base, "mxfp4")


def test_residual_does_not_hide_an_unchanged_update(operator, client, base):
    reference = Reference()
    with shardfold.SiteLoop(client, build_zeros()) as loop:
        round = open_round(operator, commit_round(operator, loop, reference, base, "mxfp4"), "mxfp4")
        with pytest.raises(shardfold.UnchangedUpdateError):
            for _ in loop:
                loop.submit()
        reference.commit_delta(run_iteration(loop, 0), "mxfp4")
    reference.assert_round(operator, round)


@pytest.mark.parametrize("event", [None, "damage", "loop without feedback", "older files"])
def test_restart_uses_only_the_residual_of_the_last_contribution(operator, client, base, tmp_path, event):
    reference, directory = Reference(), tmp_path / "state"

    def run_loop(base, **options):
        with shardfold.SiteLoop(client, build_zeros(), state_directory=directory, **options) as loop:
            return commit_round(operator, loop, reference, base, "mxfp4")

    base = run_loop(base)
    shutil.copytree(directory, tmp_path / "older")
    if event == "loop without feedback":
        reference.residual = build_zeros()
    base = run_loop(base, error_feedback=event != "loop without feedback")
    if event == "damage":
        path = directory / f"rank-0-of-1/residual-{base}.tensors"
        path.write_bytes(path.read_bytes()[:-1] + b"\x55")
    elif event == "older files":
        shutil.rmtree(directory)
        shutil.copytree(tmp_path / "older", directory)
    if event:
        reference.residual = build_zeros()
    base = run_loop(base)
    names = {path.name for path in directory.glob("*/*")}
    assert names == {"lock", f"residual-{base}.json", f"residual-{base}.tensors"}


def test_saved_values_that_the_round_does_not_include_are_no_residual(operator, client, base, tmp_path):
    reference, directory = Reference(), tmp_path / "rank-0-of-1"
    round = open_round(operator, base, "mxfp4")
    with (
        pytest.MonkeyPatch.context() as patch,
        pytest.raises(InterruptedError),
        shardfold.SiteLoop(client, build_zeros(), state_directory=tmp_path) as loop,
    ):

        def interrupt_upload(*_arguments, **_options):
            raise InterruptedError

        patch.setattr(shardfold.Client, "submit", interrupt_upload)
        run_iteration(loop, 1)
    assert (directory / f"residual-{round}.json").exists()
    (directory / "1.json").unlink()
    client.submit(build_change(2), round, base=base, updates="deltas")
    reference.commit_delta(build_change(2), "mxfp4")
    reference.residual = build_zeros()
    with shardfold.SiteLoop(client, build_zeros(), state_directory=tmp_path) as loop:
        commit_round(operator, loop, reference, round, "mxfp4")


def train_until_round(client, state_directory, last_round):
    with shardfold.SiteLoop(
        client, build_zeros(), state_directory=state_directory, last_round=last_round
    ) as loop:
        for base in loop:
            train_model(loop.model, base)
            loop.submit()


def test_site_that_is_killed_at_random_times_counts_each_residual_once(operator, client, base, tmp_path):
    operator.set_schedule(0.01, [1], base="latest", update_dtype="mxfp4", **OPTIONS)
    context, generator = multiprocessing.get_context("fork"), random.Random(2)
    for _ in range(20):
        process = context.Process(target=train_until_round, args=(client, tmp_path, None))
        process.start()
        process.join(generator.uniform(0, 0.5))
        assert process.exitcode is None
        process.kill()
        process.join()
    last_round, reference = operator.list_rounds()[-1]["round"] + 2, Reference()
    train_until_round(client, tmp_path, last_round)
    for seed in range(base, last_round):
        reference.train_round(seed, "mxfp4")
    reference.assert_round(operator, last_round)


def distribute_arrays(arrays, mesh):
    placements = {"large": Shard(0), "columns": Shard(1), "bias": Shard(0), "subnormal": Shard(0)}
    placements["strided"] = _StridedShard(0, split_factor=2)
    return {
        name: distribute_tensor(
            torch.tensor(array), mesh, [placements.get(name, Replicate())], src_data_rank=None
        )
        for name, array in arrays.items()
    }


def train_on_ranks(client, state_directory, last_round, is_interrupted=False):
    mesh = init_device_mesh("cpu", (distributed.get_world_size(),))
    model = distribute_arrays(build_zeros(), mesh)
    with (
        suppress(InterruptedError),
        shardfold.SiteLoop(client, model, state_directory=state_directory, last_round=last_round) as loop,
    ):
        for base in loop:
            for name, change in distribute_arrays(build_change(base), mesh).items():
                model[name].to_local().add_(change.to_local())
            loop.submit()
            if is_interrupted and base + 1 == last_round:
                client.wait_for_round(last_round)
                raise InterruptedError


def test_residual_outlasts_changes_of_the_rank_count(operator, client, base, tmp_path, start_ranks):
    reference = Reference()
    operator.set_schedule(0.01, [1], base="latest", update_dtype="mxfp4", **OPTIONS)
    for rank_count, is_interrupted in [(2, False), (3, True), (None, False), (2, False)]:
        if rank_count:
            wait_for_results(
                start_ranks(rank_count, train_on_ranks, client, tmp_path, base + 2, is_interrupted)
            )
        else:
            train_until_round(client, tmp_path, base + 2)
        for seed in (base, base + 1):
            reference.train_round(seed, "mxfp4")
        reference.assert_round(operator, base := base + 2)
    saved = sorted(str(path.relative_to(tmp_path)) for path in tmp_path.glob("*/residual-*.json"))
    assert saved == [f"rank-{rank}-of-2/residual-{base}.json" for rank in range(2)]


def test_resumed_update_of_an_earlier_rank_count_keeps_a_later_residual(
    operator, client, base, tmp_path, start_ranks
):
    """One rank is killed between a commit and the deletion of its update, and returns after two others."""
    reference, directory, round = Reference(), tmp_path / "state", open_round(operator, base, "mxfp4", [1, 2])
    with (
        suppress(InterruptedError),
        shardfold.SiteLoop(client, build_zeros(), state_directory=directory) as loop,
    ):
        reference.commit_delta(run_iteration(loop, 0), "mxfp4")
        wait_until(lambda: operator.get_round(round)["offered"] and list(directory.glob("*/residual-*.json")))
        shutil.copytree(directory / "rank-0-of-1", tmp_path / "killed")
        operator.cut_off_round(round)
        operator.wait_for_round(round)
        raise InterruptedError
    operator.set_schedule(0.01, [1], base="latest", update_dtype="mxfp4", **OPTIONS)
    wait_for_results(start_ranks(2, train_on_ranks, client, directory, round + 1))
    assert [path.name for path in directory.glob("rank-0-of-1/*")] == ["lock"]
    shutil.copytree(tmp_path / "killed", directory / "rank-0-of-1", dirs_exist_ok=True)
    train_until_round(client, directory, round + 2)
    for seed in (round, round + 1):
        reference.train_round(seed, "mxfp4")
    reference.assert_round(operator, round + 2)
