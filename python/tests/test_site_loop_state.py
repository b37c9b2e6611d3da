"""The `state_directory` of `SiteLoop`: damaged files, its lock, and the files of earlier releases."""

import json
import os
import select
import signal
import zlib
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext, suppress
from functools import partial
from unittest.mock import patch

import numpy as np
import pytest
from support import SUM_OF_DELTAS, TIMEOUT_SECONDS, wait_until

import shardfold
from shardfold._site_loop.updates import UpdateStore

pytestmark = pytest.mark.timeout(TIMEOUT_SECONDS)

OPTIONS = {"sites": [1], "optimizer": SUM_OF_DELTAS, "min_sites": 1, "max_staleness": 1}
SAVED_DELTA, NEW_DELTA = 2, 10


def build_vector(value=0):
    return np.full(8, value, np.float32)


@pytest.fixture(scope="module")
def session_cluster():
    with shardfold.LocalCluster(build_vector(), [1], aggregators=2, coordinators=1) as cluster:
        yield cluster


@pytest.fixture
def base(operator):
    """A round of zeros. The site can train from it, and no round takes its update yet."""
    base = operator.publish(build_vector())["round"]
    operator.abort_round(operator.open_round(base=base, **OPTIONS)["round"])
    return base


def commit_after_restart(cluster, base, state_directory):
    """Returns the values of the next round."""
    round, client = (
        cluster.connect_operator().open_round(base=base, **OPTIONS)["round"],
        cluster.connect_site(1),
    )
    with shardfold.SiteLoop(
        client, build_vector(), state_directory=state_directory, last_round=round
    ) as loop:
        for _ in loop:
            loop.model += NEW_DELTA
            loop.submit()
    assert [path.name for path in state_directory.glob("*/*")] == ["lock"]
    return set(client.fetch_arrays(round)[1]["vector"])


@pytest.mark.parametrize(
    ("name", "content"),
    [
        (None, None),
        ("1.tensors", build_vector(SAVED_DELTA).tobytes()),
        ("1.tensors", b'"shape": [8'),
        ("1.json", b'"weight": 2'),
        ("1.json", b'"loop_id'),
        ("1.json", b'"checksum'),
    ],
)
def test_update_with_a_flipped_bit_is_trained_again(cluster, base, tmp_path, name, content):
    with (
        suppress(InterruptedError),
        shardfold.SiteLoop(cluster.connect_site(1), build_vector(), state_directory=tmp_path) as loop,
    ):
        next(iter(loop))
        loop.model += SAVED_DELTA
        loop.submit(weight=2)
        raise InterruptedError
    if name:
        path = tmp_path / "rank-0-of-1" / name
        data = bytearray(path.read_bytes())
        data[data.index(content) + len(content) - 1] ^= 1
        path.write_bytes(data)
    assert commit_after_restart(cluster, base, tmp_path) == {NEW_DELTA if name else SAVED_DELTA}


def test_update_that_release_0_3_0_saved_is_submitted(cluster, operator, base, tmp_path):
    directory, opened_at_ms = tmp_path / "rank-0-of-1", operator.get_round(base)["opened_at_ms"]
    directory.mkdir()
    header = {"serial": 4, "site": 1, "weight": 2, "kind": "deltas", "base": base}
    header |= {"base_opened_at_ms": opened_at_ms, "model_origin": 0, "round": None}
    (directory / "4.json").write_text(json.dumps(header))
    line = b'[[[{"name": "vector", "dtype": "F32", "shape": [8], "is_averaged": true}, false]], {}]\n'
    (directory / "4.tensors").write_bytes(line + build_vector(SAVED_DELTA).tobytes())
    assert commit_after_restart(cluster, base, tmp_path) == {SAVED_DELTA}


def test_update_that_release_0_6_0_saved_is_submitted(cluster, operator, base, tmp_path):
    """Its tensors follow an unpadded line, which selects PyTorch."""
    directory, values = tmp_path / "rank-0-of-1", build_vector(SAVED_DELTA).tobytes()
    directory.mkdir()
    line = b'[[[{"name": "vector", "dtype": "F32", "shape": [8], "is_averaged": true}, true]], {}]\n'
    header = {"serial": 4, "site": 1, "weight": 2, "kind": "deltas", "base": base, "model_origin": 0}
    header |= {"base_opened_at_ms": operator.get_round(base)["opened_at_ms"], "round": None}
    header |= {"loop_id": "0123456789abcdef", "parent_serials": [], "parent_rounds": [], "ended_round": base}
    header["tensor_checksums"] = [zlib.crc32(line), zlib.crc32(values)]
    header["checksum"] = zlib.crc32(json.dumps(header, sort_keys=True).encode())
    (directory / "4.json").write_text(json.dumps(header))
    (directory / "4.tensors").write_bytes(line + values)
    assert commit_after_restart(cluster, base, tmp_path) == {SAVED_DELTA}


def test_second_loop_of_a_process_is_refused_the_directory(cluster, base, tmp_path):
    def create_loop():
        return shardfold.SiteLoop(cluster.connect_site(1), build_vector(), state_directory=tmp_path)

    with (
        create_loop(),
        pytest.raises(shardfold.InvalidInputError, match="its own state_directory"),
        create_loop(),
    ):
        pass
    assert commit_after_restart(cluster, base, tmp_path) == {NEW_DELTA}


def test_restart_does_not_offer_the_successor_of_a_refused_delta(cluster, operator, base, tmp_path, request):
    operator.set_max_magnitude(100)
    request.addfinalizer(lambda: operator.set_max_magnitude(None))
    delete_update = UpdateStore.delete_update

    def exit_after_first_update(store, serial):
        if not (store.directory / "1.json").exists():
            raise InterruptedError
        delete_update(store, serial)

    with (
        pytest.raises(InterruptedError),
        patch.object(UpdateStore, "delete_update", exit_after_first_update),
        shardfold.SiteLoop(cluster.connect_site(1), build_vector(), state_directory=tmp_path) as loop,
    ):
        for delta in (1e6, SAVED_DELTA):
            next(iter(loop))
            loop.model += delta
            loop.submit()
        round = operator.open_round(base=base, **OPTIONS)["round"]
    wait_until(lambda: operator.get_round(round)["ended_at_ms"])
    assert commit_after_restart(cluster, base, tmp_path) == {NEW_DELTA}


def kill_process(process_id):
    with os.fdopen(os.pidfd_open(process_id)) as exit_event:
        os.kill(process_id, signal.SIGKILL)
        select.select([exit_event], [], [])


def test_loop_continues_after_a_recovery_that_loses_its_round(tmp_path):
    with shardfold.LocalCluster(build_vector(), [1, 2], aggregators=3, coordinators=1) as cluster:
        operator, nodes_directory = cluster.connect_operator(), cluster.directory / "nodes"
        run_command = partial(shardfold.run_command, profile=cluster.operator_profile)

        def try_recovery():
            with suppress(shardfold.ShardfoldError):
                return run_command("recover", "--skip-silent")

        operator.publish(build_vector())
        run_command("backup", "create", tmp_path / "backup")
        operator.open_round(base=1)
        with shardfold.SiteLoop(cluster.connect_site(1), build_vector(), allow_unchanged=True) as loop:
            next(iter(loop))
            loop.submit()
            wait_until(lambda: operator.get_round(2)["offered"])
            for node in ("coordinator-0", "aggregator-2"):
                kill_process(int((nodes_directory / node / "pid").read_text()))
            config = nodes_directory / "coordinator-0/config.toml"
            shardfold.run_command("backup", "restore", tmp_path / "backup", "--replace", config=config)
            shardfold.run_command("local", "start", cluster.directory, node="coordinator-0")
            wait_until(try_recovery)
            round = operator.open_round([1], base=1, min_sites=1)["round"]
            next(iter(loop))
            loop.submit()
    assert [receipt["round"] for receipt in loop.receipts] == [round]


def test_unchanged_update_is_raised_and_its_round_takes_the_next(cluster, operator, base, tmp_path):
    round = operator.open_round(base=base, **OPTIONS)["round"]
    with shardfold.SiteLoop(
        cluster.connect_site(1), build_vector(), state_directory=tmp_path, last_round=round
    ) as loop:
        with pytest.raises(shardfold.UnchangedUpdateError, match="allow_unchanged=True"):
            for _ in loop:
                loop.submit()
        assert [path.name for path in tmp_path.glob("*/*") if not path.match("buffer-*")] == ["lock"]
        for _ in loop:
            loop.model += NEW_DELTA
            loop.submit()
    assert [receipt["round"] for receipt in loop.receipts] == [round]
    assert set(operator.fetch_arrays(round)[1]["vector"]) == {NEW_DELTA}


def test_restart_discards_saved_unchanged_updates(cluster, base, tmp_path):
    with (
        suppress(InterruptedError),
        shardfold.SiteLoop(cluster.connect_site(1), build_vector(), state_directory=tmp_path) as loop,
    ):
        for _ in range(2):
            next(iter(loop))
            loop.submit()
        raise InterruptedError
    assert len(list(tmp_path.glob("*/*.json"))) == 2
    assert commit_after_restart(cluster, base, tmp_path) == {NEW_DELTA}


@pytest.mark.parametrize("allow_unchanged", [False, True])
def test_end_of_the_block_reports_an_unchanged_update(cluster, operator, base, allow_unchanged):
    round = operator.open_round(base=base, **OPTIONS)["round"]
    with (
        nullcontext() if allow_unchanged else pytest.raises(shardfold.UnchangedUpdateError),
        shardfold.SiteLoop(cluster.connect_site(1), build_vector(), allow_unchanged=allow_unchanged) as loop,
    ):
        next(iter(loop))
        loop.submit()
    assert [receipt["round"] for receipt in loop.receipts] == [round] * allow_unchanged


@pytest.mark.parametrize("has_restart", [False, True])
def test_delta_that_the_median_refuses_after_its_offer_takes_its_successor_with_it(tmp_path, has_restart):
    options = {**OPTIONS, "sites": [1, 2, 3]}
    with shardfold.LocalCluster(build_vector(), [1, 2, 3], aggregators=2, coordinators=1) as cluster:
        operator = cluster.connect_operator()
        round = operator.open_round(base=operator.publish(build_vector())["round"], **options)["round"]

        def create_loop():
            return shardfold.SiteLoop(
                cluster.connect_site(1), build_vector(), state_directory=tmp_path, last_round=round + 1
            )

        def submit_delta(site):
            cluster.connect_site(site).submit(build_vector(1), round, base=1, updates="deltas")

        def finish_round():
            with ThreadPoolExecutor(2) as executor:
                list(executor.map(submit_delta, [2, 3]))
            operator.open_round(base=round, **OPTIONS)

        def train_until_last_round(loop):
            for _ in loop:
                loop.model += NEW_DELTA
                loop.submit()
            assert [receipt["round"] for receipt in loop.receipts] == [round + 1]

        with suppress(InterruptedError), create_loop() as loop:
            for delta in (1e12, SAVED_DELTA):
                next(iter(loop))
                loop.model += delta
                loop.submit()
            wait_until(lambda: operator.get_round(round)["offered"])
            if has_restart:
                raise InterruptedError
            finish_round()
            train_until_last_round(loop)
        if has_restart:
            finish_round()
            with create_loop() as loop:
                train_until_last_round(loop)
        assert [refusal["reason"] for refusal in operator.get_round(round)["refused"]] == ["value_limit"]
        assert set(operator.fetch_arrays(round + 1)[1]["vector"]) == {1 + NEW_DELTA}
    assert [path.name for path in tmp_path.glob("*/*")] == ["lock"]
