"""`save_checkpoint`, `find_checkpoint` and `load_result` of `SiteLoop`, and the parts of a flat shard."""

import itertools
import math
from contextlib import suppress
from unittest.mock import patch

import numpy as np
import pytest
from support import SUM_OF_DELTAS, TIMEOUT_SECONDS

import shardfold
from shardfold import _native
from shardfold._site_loop.buffers import BufferPool
from shardfold._site_loop.checkpoints import Checkpoints
from shardfold._site_loop.feedback import iterate_overlap_jobs
from shardfold._site_loop.passes import Job
from shardfold._site_loop.zero import split_range
from shardfold._tensors import build_view

pytestmark = pytest.mark.timeout(TIMEOUT_SECONDS)

OPTIONS = {"sites": [1], "optimizer": SUM_OF_DELTAS, "min_sites": 1, "max_staleness": 1}


@pytest.fixture(scope="module")
def session_cluster():
    with shardfold.LocalCluster(np.zeros(8, np.float32), [1, 2], aggregators=2, coordinators=1) as cluster:
        yield cluster


@pytest.fixture
def base(operator):
    """A round of zeros. The site can train from it, and no round takes its update yet."""
    base = operator.publish(np.zeros(8, np.float32))["round"]
    operator.abort_round(operator.open_round(base=base, **OPTIONS)["round"])
    return base


def open_loop(cluster, directory, site=1, **options):
    client = cluster.connect_site(site)
    return shardfold.SiteLoop(client, np.zeros(8, np.float32), state_directory=directory, **options)


def submit_delta(loop, value):
    loop.model += value
    loop.submit(save_checkpoint=lambda directory: (directory / "value").write_text(str(value)))


def read_checkpoint(directory):
    checkpoint = shardfold.find_checkpoint(directory)
    return checkpoint and int((checkpoint / "value").read_text())


@pytest.mark.parametrize("is_complete", [False, True])
def test_restart_finds_both_the_update_and_its_checkpoint_or_neither(cluster, base, tmp_path, is_complete):
    def complete_and_fail(checkpoints, saving):
        saving.result()
        if is_complete:
            complete_next(checkpoints, saving)
        raise InterruptedError

    complete_next = Checkpoints.complete_next
    with (
        suppress(InterruptedError),
        patch.object(Checkpoints, "complete_next", complete_and_fail),
        open_loop(cluster, tmp_path) as loop,
    ):
        next(iter(loop))
        submit_delta(loop, 2)
    assert list(tmp_path.glob("rank-*/1.json"))
    assert read_checkpoint(tmp_path) == (2 if is_complete else None)

    round = cluster.connect_operator().open_round(base=base, **OPTIONS)["round"]
    with open_loop(cluster, tmp_path, last_round=round) as loop:
        for _ in loop:
            submit_delta(loop, 10)
        assert loop.load_result() == round
    assert set(loop.model) == {read_checkpoint(tmp_path)} == {2 if is_complete else 10}


def test_failed_checkpoint_leaves_the_iteration_and_the_previous_checkpoint(
    cluster, operator, base, tmp_path
):
    def fail_to_save(directory):
        (directory / "partial").touch()
        raise OSError("the disk is full")

    with open_loop(cluster, tmp_path) as loop:
        for value in (1, 2):
            round = operator.open_round(base=base, **OPTIONS)["round"]
            next(iter(loop))
            with pytest.raises(OSError, match="disk is full"):
                loop.submit(save_checkpoint=fail_to_save)
            assert read_checkpoint(tmp_path) == (value - 1 or None)
            submit_delta(loop, value)
            base = loop.load_result()
            assert base == round
    assert set(loop.model) == {3}
    assert [path.name for path in tmp_path.glob("local-state-*/[!.]*")] == ["value"]

    with pytest.raises(shardfold.InvalidInputError, match="another site"), open_loop(cluster, tmp_path, 2):
        pass


def test_checkpoint_needs_a_state_directory(cluster, base):
    with open_loop(cluster, None) as loop:
        next(iter(loop))
        with pytest.raises(shardfold.InvalidInputError, match="state_directory"):
            submit_delta(loop, 1)
    with pytest.raises(shardfold.InvalidInputError, match="inside its `with` block"):
        loop.load_result()


@pytest.mark.parametrize(("last_round_offset", "expected"), [(None, 7), (0, 5), (9, 7)])
def test_result_is_the_newest_round_up_to_last_round(cluster, operator, last_round_offset, expected):
    rounds = {value: operator.publish(np.full(8, value, np.float32))["round"] for value in (5, 7)}
    operator.open_round([2], base=rounds[7], min_sites=1, optimizer=SUM_OF_DELTAS)
    last_round = None if last_round_offset is None else rounds[5] + last_round_offset
    with open_loop(cluster, None, last_round=last_round) as loop:
        assert loop.load_result() == rounds[expected]
    assert set(loop.model) == {expected}


def test_result_is_the_newest_round_that_the_site_may_read(cluster, operator, base, request):
    operator.set_read_access("contributors")
    request.addfinalizer(lambda: operator.set_read_access("all"))
    with pytest.raises(shardfold.RefusedError) as error, open_loop(cluster, None, 2) as loop:
        loop.load_result()
    assert error.value.code == "not_invited"
    rounds = [base]
    for site in (1, 2, 2):
        round = operator.open_round(base=rounds[-1], **{**OPTIONS, "sites": [site]})["round"]
        cluster.connect_site(site).submit(
            np.full(8, round, np.float32), round, base=rounds[-1], updates="deltas"
        )
        rounds.append(round)
    with open_loop(cluster, None) as loop:
        assert loop.load_result() == rounds[1]
    assert set(loop.model) == {rounds[1]}


@pytest.mark.parametrize("shape", [[], [5], [3, 4], [2, 3, 4], [3, 1, 2, 2]])
def test_parts_of_a_range_cover_it_in_order(shape):
    indexes = np.arange(math.prod(shape)).reshape(shape)
    for start, end in itertools.combinations(range(indexes.size + 1), 2):
        covered = []
        for part in split_range(shape, start, end):
            region = indexes[
                tuple(
                    slice(offset, offset + size)
                    for offset, size in zip(part.offsets, part.sizes, strict=True)
                )
            ]
            assert (list(region.shape), part.shard_offsets) == (part.sizes, [len(covered)])
            covered += np.ravel(region).tolist()
        assert covered == list(range(start, end))


def test_residual_is_resharded_from_and_to_flat_shards():
    def allocate_shard(start, end):
        spec = {"name": "w", "dtype": "F32", "shape": [end - start], "is_averaged": True}
        return BufferPool().allocate_buffers([spec], {"w": list(split_range([3, 4, 5], start, end))})

    def copy_values(source, target):
        _native.run_pass([Job([target], [source], "F32")], False)

    values, result, target = np.arange(60, dtype=np.float32), np.zeros(45, np.float32), allocate_shard(7, 52)
    for start, end in [(0, 23), (23, 46), (46, 60)]:
        source = allocate_shard(start, end)
        copy_values(build_view("w", values[start:end]), source["w"])
        _native.run_pass(list(iterate_overlap_jobs(source, target)), False)
    copy_values(target["w"], build_view("w", result, is_target=True))
    assert result.tolist() == values[7:52].tolist()
