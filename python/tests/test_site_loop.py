"""`SiteLoop`: overlap, restarts, refusals and changes of the model."""

import multiprocessing
import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import numpy as np
import pytest
import torch
from support import (
    DEVICES,
    SITES,
    SUM_OF_DELTAS,
    TIMEOUT_SECONDS,
    WEIGHTS,
    assert_same_tensors,
    build_model,
    compute_mean,
    remove_tied_name,
    wait_until,
)

import shardfold

pytestmark = pytest.mark.timeout(TIMEOUT_SECONDS)

OPTIONS = {"optimizer": SUM_OF_DELTAS, "min_sites": 1, "cutoff": "1h", "deadline": "2h"}


def build_vector():
    return np.zeros(1000, np.float32)


@pytest.fixture
def clients():
    """Yields the operator and sites 1 and 2 of a cluster whose round 1 is `build_vector()`."""
    with shardfold.LocalCluster(
        build_vector(), [1, 2], aggregators=2, coordinators=1, site_timeout="3m"
    ) as cluster:
        operator = cluster.connect_operator()
        operator.publish(build_vector())
        yield operator, cluster.connect_site(1), cluster.connect_site(2)


def fetch_value(operator, round=None):
    [value] = set(operator.fetch_arrays(round)[1]["vector"])
    return value


def test_rounds_of_weights_give_the_reference_bits(cluster, operator):
    base = operator.publish(build_model(7).state_dict())["round"]
    round = operator.open_round(cutoff=TIMEOUT_SECONDS)["round"]
    states = {site: build_model(seed).state_dict() for seed, site in enumerate(SITES, 1)}
    models, expected_base = {site: build_model(8) for site in SITES}, build_model(7).state_dict()

    def run_site(site):
        with shardfold.SiteLoop(cluster.connect_site(site), models[site], last_round=round) as loop:
            for loaded_round in loop:
                assert loaded_round == base
                assert_same_tensors(models[site].state_dict(), expected_base)
                models[site].load_state_dict(states[site])
                loop.submit(WEIGHTS[site])
                models[site].load_state_dict(expected_base)
        return [receipt["round"] for receipt in loop.receipts]

    with ThreadPoolExecutor(len(SITES)) as executor:
        assert list(executor.map(run_site, SITES)) == [[round]] * len(SITES)
    assert_same_tensors(operator.fetch_state_dict()[1], remove_tied_name(compute_mean(states)))


@pytest.mark.parametrize(("apply_pending", "expected_starts"), [(True, [0, 1, 2]), (False, [0, 0, 0])])
def test_site_trains_ahead_by_the_staleness(clients, apply_pending, expected_starts):
    (operator, other, client), vector, starts = clients, build_vector(), []
    operator.open_round(base=1, max_staleness=2, **OPTIONS)
    operator.set_schedule(0.01, [2], base="latest", max_staleness=2, **OPTIONS)
    with shardfold.SiteLoop(client, vector, last_round=7, apply_pending=apply_pending) as loop:
        for _ in loop:
            starts.append(vector[0])
            vector += 1
            loop.submit()
            if len(starts) == 3:
                other.decline_round(2)
    assert (starts[:3], len(starts), fetch_value(operator, 7)) == (expected_starts, 6, 6)
    assert not apply_pending or starts == list(range(6))
    assert [client.get_receipt(round)["statement"]["base"] for round in (2, 3, 4)] == [1, 1, 1]


@pytest.mark.parametrize("device", ["cpu", *DEVICES])
def test_float32_site_sends_exact_deltas_of_a_large_16_bit_model(clients, device):
    (operator, client, _), shape = clients, (2, 700, 501)
    initial, change = torch.randint(8, (2, *shape)).bfloat16()
    operator.publish({"experts": initial, "count": torch.tensor(0)}, new_layout=True)
    operator.set_schedule(0.01, [1], base="latest", max_staleness=1, **OPTIONS)
    model = {"experts": torch.zeros(2, 501, 700).mT.to(device), "count": torch.tensor(0).to(device)}
    with shardfold.SiteLoop(client, model, last_round=5) as loop:
        for index, _ in enumerate(loop):
            assert model["experts"].cpu().equal(initial.float() + index * change)
            model["experts"] += change.float().to(device)
            model["count"].fill_(10 + index)
            loop.submit()
    assert_same_tensors(
        operator.fetch_state_dict(5)[1], {"experts": initial + 3 * change, "count": torch.tensor(12)}
    )


def test_restart_without_a_state_directory_skips_the_offered_round(clients):
    (operator, _, client), vector = clients, build_vector()
    operator.open_round(base=1, **OPTIONS)
    with suppress(KeyboardInterrupt), shardfold.SiteLoop(client, vector, allow_unchanged=True) as loop:
        for _ in loop:
            loop.submit()
            wait_until(lambda: operator.get_round(2)["offered"])
            raise KeyboardInterrupt

    def replace_round():
        time.sleep(1)
        operator.abort_round(2)
        operator.open_round([2], base=1, **OPTIONS)

    with ThreadPoolExecutor(1) as executor, shardfold.SiteLoop(client, vector, last_round=3) as loop:
        executor.submit(replace_round)
        for _ in loop:
            assert operator.get_round(2)["state"] == "aborted"
            vector += 5
            loop.submit()
    assert fetch_value(operator) == 5


def increment_unique_elements(client, state_directory, last_round):
    """Each update sets one element, so an update that enters two rounds leaves a 2."""
    vector, counter_path = build_vector(), state_directory.with_name("counter")
    with shardfold.SiteLoop(client, vector, state_directory=state_directory, last_round=last_round) as loop:
        for _ in loop:
            with counter_path.open("ab", 0) as counter:
                counter.write(b".")
                vector[counter.tell()] += 1
            loop.submit()


@pytest.mark.parametrize("max_staleness", [0, 2])
def test_site_that_is_killed_at_random_times_is_in_every_round_once(clients, tmp_path, max_staleness):
    operator, client, _ = clients
    operator.set_schedule(0.01, [1], base="latest", max_staleness=max_staleness, **OPTIONS)
    context, generator = multiprocessing.get_context("fork"), random.Random(1)
    for _ in range(30):
        process = context.Process(target=increment_unique_elements, args=(client, tmp_path / "state", None))
        process.start()
        process.join(generator.uniform(0, 0.4))
        assert process.exitcode is None
        process.kill()
        process.join()
    last_round = len(operator.list_rounds()) + 3
    increment_unique_elements(client, tmp_path / "state", last_round)
    result = operator.fetch_arrays(client.wait_for_round(last_round)["round"])[1]["vector"]
    assert (result.max(), result.sum()) == (1, last_round - 1)
    assert [path.name for path in tmp_path.glob("state/*/*")] == ["lock"]


def test_update_moves_on_after_an_abort_and_is_discarded_after_a_refusal(clients, tmp_path):
    (operator, client, _), vector = clients, build_vector()
    operator.set_max_magnitude(100)
    operator.open_round(base=1, **OPTIONS)
    with shardfold.SiteLoop(client, vector, state_directory=tmp_path) as loop:
        bases = iter(loop)

        def add_value(value, expected_base):
            assert next(bases) == expected_base
            vector[...] += value
            loop.submit()

        add_value(1, 1)
        with pytest.raises(shardfold.InvalidInputError, match="at most once"):
            loop.submit()
        wait_until(lambda: operator.get_round(2)["offered"])
        operator.abort_round(2)
        operator.wait_for_round(operator.open_round([1], base=1, **OPTIONS)["round"])
        operator.open_round([1], base=3, **OPTIONS)
        add_value(1000, 3)
        wait_until(lambda: operator.get_round(4)["state"] == "aborted")
        operator.open_round([1], base=1, **OPTIONS)
        add_value(7, 1)
    assert (fetch_value(operator, 3), fetch_value(operator, 5)) == (1, 7)


def test_invalid_update_is_raised_and_not_kept(clients, tmp_path):
    (operator, client, other), vector = clients, build_vector()
    operator.open_round(base=1, **OPTIONS)
    with (
        pytest.raises(shardfold.InvalidValueError),
        shardfold.SiteLoop(client, vector, state_directory=tmp_path) as loop,
    ):
        for _ in loop:
            vector[3] = np.nan
            loop.submit()
    with (
        suppress(KeyboardInterrupt),
        shardfold.SiteLoop(other, vector, state_directory=tmp_path, allow_unchanged=True) as loop,
    ):
        for _ in loop:
            loop.submit()
            raise KeyboardInterrupt
    with (
        pytest.raises(shardfold.InvalidInputError, match="another site"),
        shardfold.SiteLoop(client, vector, state_directory=tmp_path),
    ):
        pass


def test_mean_of_deltas_is_never_loaded_as_the_model(clients):
    operator, client, _ = clients
    operator.open_round([1], base=1, min_sites=1, updates="deltas")
    with (
        shardfold.SiteLoop(client, build_vector()) as loop,
        pytest.raises(shardfold.InvalidInputError, match="mean of deltas"),
    ):
        next(iter(loop))


@pytest.mark.parametrize("device", ["cpu", *DEVICES])
def test_loop_follows_a_resize_with_frozen_tensors(clients, device):
    operator, client, _ = clients

    def build_tensors(description):
        specs = description["tensors"] + description["frozen"]
        return {spec["name"]: torch.zeros(spec["shape"]).to(device) for spec in specs}

    operator.open_round([1], base=1, **OPTIONS)
    model, bases = build_tensors(client.describe_model()), []
    with shardfold.SiteLoop(client, model, resize=build_tensors, last_round=5) as loop:
        for base in loop:
            bases.append(base)
            if base == 1:
                operator.abort_round(2)
                operator.publish(
                    {"vector": torch.ones(1200, dtype=torch.bfloat16), "step": torch.full((1,), 3.0)},
                    freeze="step",
                )
                operator.set_schedule(0.01, [1], base="latest", **OPTIONS)
            loop.model["vector"] += loop.model.get("step", 100)
            loop.submit()
    assert bases == [1, 3, 4]
    assert operator.fetch_state_dict(5)[1]["vector"].tolist() == [7] * 1200
    with (
        pytest.raises(shardfold.LayoutMismatchError, match="resize="),
        shardfold.SiteLoop(client, model) as loop,
    ):
        next(iter(loop))


def test_loop_outlasts_an_outage_and_declines_a_skipped_round(clients):
    (operator, client, _), vector, bases = clients, build_vector(), []
    client, directory = shardfold.Client(client.profile, connect_timeout=0.2), operator.profile.parent
    operator.set_schedule(0.01, [1], base="latest", **OPTIONS)

    def restart_cluster():
        time.sleep(1)
        shardfold.run_command("local", "start", directory)

    with ThreadPoolExecutor(1) as executor, shardfold.SiteLoop(client, vector, last_round=3) as loop:
        for base in loop:
            bases.append(base)
            if len(bases) == 2:
                shardfold.run_command("local", "stop", directory)
                executor.submit(restart_cluster)
                vector += 2
                loop.submit()
    assert (bases, operator.get_round(2)["state"], fetch_value(operator, 3)) == ([1, 1], "aborted", 2)
