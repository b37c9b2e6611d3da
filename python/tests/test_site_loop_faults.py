"""`SiteLoop` with damaged files, and with rounds that it may not read or does not need."""

import threading
from unittest.mock import patch

import numpy as np
import pytest
from support import SUM_OF_DELTAS, TIMEOUT_SECONDS, wait_until

import shardfold
from shardfold._site_loop import rounds
from tests.support.known_bugs import check_promise, known_bug

pytestmark = pytest.mark.timeout(TIMEOUT_SECONDS)

ELEMENT_COUNT = 4096
OPTIONS = {"optimizer": SUM_OF_DELTAS, "min_sites": 1}


def build_values(seed, count=ELEMENT_COUNT):
    return np.random.default_rng(seed).normal(size=count).astype(np.float32)


@pytest.fixture(scope="module")
def session_cluster():
    with shardfold.LocalCluster(build_values(0), [1, 2], aggregators=2, coordinators=1) as cluster:
        yield cluster


@pytest.fixture
def base(operator):
    return operator.publish(np.zeros(ELEMENT_COUNT, np.float32), new_layout=True)["round"]


def open_loop(cluster, **options):
    return shardfold.SiteLoop(cluster.connect_site(1), build_values(0), **options)


def run_iteration(loop, delta):
    base = next(iter(loop))
    loop.model += delta
    loop.submit()
    return base


def fetch_values(operator, round):
    [values] = operator.fetch_arrays(operator.wait_for_round(round)["round"])[1].values()
    return values


def commit_other_delta(cluster, operator, base):
    round = operator.open_round([2], base=base, **OPTIONS)["round"]
    cluster.connect_site(2).submit(build_values(round), round, base=base, updates="deltas")
    return round


def damage_file(path):
    with path.open("r+b") as file:
        file.seek(-4, 2)
        file.write(np.float32(1.5).tobytes())


def test_update_that_is_damaged_before_its_offer_is_trained_again(cluster, operator, base, tmp_path, caplog):
    operator.abort_round(operator.open_round([1], base=base, max_staleness=1, **OPTIONS)["round"])
    with open_loop(cluster, state_directory=tmp_path) as loop:
        run_iteration(loop, build_values(1))
        wait_until((tmp_path / "rank-0-of-1/1.json").exists)
        damage_file(tmp_path / "rank-0-of-1/1.tensors")
        round = operator.open_round([1], base=base, **OPTIONS)["round"]
        wait_until(lambda: "is damaged" in caplog.text or operator.get_round(round)["offered"])
        assert not operator.get_round(round)["offered"]
        run_iteration(loop, build_values(2))
    np.testing.assert_equal(fetch_values(operator, round), build_values(2))


@known_bug("N930", "damage between the loop's check of an update and the digest of submit enters the result")
def test_update_that_is_damaged_after_its_check_enters_no_round(cluster, operator, base, tmp_path):
    def damage_and_submit(*arguments, **options):
        damage_file(tmp_path / "rank-0-of-1/1.tensors")
        return submit(*arguments, **options)

    round, submit = operator.open_round([1], base=base, **OPTIONS)["round"], shardfold.Client.submit
    with (
        patch.object(shardfold.Client, "submit", damage_and_submit),
        open_loop(cluster, state_directory=tmp_path) as loop,
    ):
        run_iteration(loop, 1)
    with check_promise():
        assert not loop.receipts or set(fetch_values(operator, round)) == {1}


def test_delta_from_a_damaged_base_is_refused(cluster, operator, base, tmp_path):
    round = operator.open_round([1], base=base, **OPTIONS)["round"]
    with (
        pytest.raises(shardfold.InvalidInputError, match="has changed on the disk"),
        open_loop(cluster, state_directory=tmp_path) as loop,
    ):
        next(iter(loop))
        damage_file(tmp_path / "rank-0-of-1/buffer-1")
        loop.model += 1
        loop.submit()
    assert not operator.get_round(round)["offered"]


def test_damage_during_the_download_is_refused(cluster, base, tmp_path):
    def write_and_damage(*arguments, **options):
        names = write_result(*arguments, **options)
        damage_file(tmp_path / "rank-0-of-1/buffer-1")
        return names

    write_result = shardfold.Client._write_result
    with (
        patch.object(shardfold.Client, "_write_result", write_and_damage),
        open_loop(cluster, state_directory=tmp_path) as loop,
        pytest.raises(shardfold.InvalidInputError, match="has changed on the disk"),
    ):
        loop.load_result()


def test_damaged_result_is_refused(cluster, base, tmp_path):
    with open_loop(cluster, state_directory=tmp_path) as loop:
        loop.load_result()
        damage_file(tmp_path / "rank-0-of-1/buffer-1")
        with pytest.raises(shardfold.InvalidInputError, match="has changed on the disk"):
            loop.load_result()


def test_damaged_residual_enters_no_round(cluster, operator, base, tmp_path):
    """The loop can still have an intact copy, which the round confirms."""
    with open_loop(cluster, state_directory=tmp_path) as loop:
        first = operator.open_round([1], base=base, update_dtype="mxfp4", **OPTIONS)["round"]
        run_iteration(loop, build_values(1))
        loop.load_result()
        damage_file(tmp_path / f"rank-0-of-1/residual-{first}.tensors")
        second = operator.open_round([1], base=first, **OPTIONS)["round"]
        run_iteration(loop, 1)
    result, starts = fetch_values(operator, second), (fetch_values(operator, first), build_values(1))
    assert any(np.allclose(result, start + 1, rtol=0, atol=1e-6) for start in starts)


def test_result_above_last_round_is_refused(cluster, operator, base):
    operator.publish(build_values(1))
    for summary in operator.list_rounds():
        if summary["round"] <= base and summary["state"] == "committed" and not summary["is_deleted"]:
            operator.delete_round(summary["round"])
    with (
        open_loop(cluster, last_round=base) as loop,
        pytest.raises(shardfold.RefusedError, match="last_round"),
    ):
        loop.load_result()


def test_layout_after_last_round_does_not_fail_the_loop(cluster, operator, base):
    operator.publish(build_values(1, 8), new_layout=True)
    with open_loop(cluster, last_round=base) as loop:
        assert (list(loop), loop.load_result()) == ([], base)
    assert not loop.model.any()


def test_round_that_is_hidden_during_its_download_is_skipped(cluster, operator, base):
    def hide_and_write(client, result, *arguments, **options):
        if result.round != hidden:
            return write_result(client, result, *arguments, **options)
        operator.hide_round(hidden)
        operator.open_round([1], base=base, **OPTIONS)
        return client._find_result(hidden, None, None)  # The refusal that a renewal of the pin gets.

    hidden, write_result = operator.publish(build_values(1))["round"], shardfold.Client._write_result
    with patch.object(shardfold.Client, "_write_result", hide_and_write), open_loop(cluster) as loop:
        assert run_iteration(loop, 1) == base


def test_readable_base_is_downloaded_although_a_later_round_is_not(cluster, operator, base, request):
    operator.set_read_access("contributors")
    request.addfinalizer(lambda: operator.set_read_access("all"))
    with open_loop(cluster) as loop:
        operator.open_round([1], base=base, **OPTIONS)
        run_iteration(loop, 1)
        next_base = commit_other_delta(cluster, operator, loop.load_result())
        commit_other_delta(cluster, operator, next_base)
        operator.open_round([1], base=next_base, **OPTIONS)
        assert run_iteration(loop, 1) == next_base


def test_residual_above_the_limit_is_discarded(cluster, operator, base, tmp_path, request):
    with open_loop(cluster, state_directory=tmp_path) as loop:
        first = operator.open_round([1], base=base, update_dtype="mxfp4", **OPTIONS)["round"]
        run_iteration(loop, 50 * build_values(1))
        loop.load_result()
        operator.set_max_norm(3 * ELEMENT_COUNT**0.5)
        request.addfinalizer(lambda: operator.set_max_norm(None))
        second = operator.open_round([1], base=first, update_dtype="mxfp4", **OPTIONS)["round"]
        run_iteration(loop, 1)
    assert [receipt["round"] for receipt in loop.receipts] == [first, second]
    np.testing.assert_allclose(fetch_values(operator, second), fetch_values(operator, first) + 1, atol=1e-4)


def test_residual_above_the_ratio_excludes_the_site_once(cluster, operator, base, request):
    def run_round(base, delta):
        round = operator.open_round([1, 2], base=base, update_dtype="mxfp4", **OPTIONS)["round"]
        run_iteration(loop, delta)
        cluster.connect_site(2).submit(build_values(round), round, base=base, updates="deltas")
        return loop.load_result()

    with open_loop(cluster) as loop:
        # Of two norms, the previous round's median decides which is the outlier.
        first = run_round(run_round(base, 1), 50 * build_values(1))
        operator.set_max_norm_ratio(3)
        request.addfinalizer(lambda: operator.set_max_norm_ratio(100))
        third = run_round(run_round(first, 1), 1)
    assert [receipt["round"] for receipt in loop.receipts] == [first - 1, first, third]


def test_search_for_the_residual_looks_up_missed_rounds_at_once(cluster, operator, base):
    def find_with_others(client, round):
        if round != latest:
            barrier.wait()
        return find_round(client, round)

    client, first = cluster.connect_site(1), operator.open_round([1], base=base, **OPTIONS)["round"]
    client.submit(build_values(1), first, base=base, updates="deltas")
    latest, barrier, find_round = first, threading.Barrier(5, timeout=60), rounds.find_round
    for _ in range(5):
        latest = commit_other_delta(cluster, operator, latest)
    view = operator.open_round([1], base=latest, **OPTIONS)
    with patch.object(rounds, "find_round", find_with_others):
        assert rounds.find_last_contribution(client, view, first)["round"] == first


def test_counter_that_wraps_around_is_submitted(cluster, operator):
    model = {"weight": build_values(0), "queue_index": np.array([48], np.int64)}
    round = operator.publish(model, new_layout=True)["round"]
    with shardfold.SiteLoop(cluster.connect_site(1), model) as loop:
        for index in (8, 0):
            round = operator.open_round([1], base=round, **OPTIONS)["round"]
            next(iter(loop))
            model["weight"] += 1
            model["queue_index"][0] = index
            loop.submit()
            assert (loop.load_result(), model["queue_index"][0]) == (round, index)
