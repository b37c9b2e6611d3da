"""The model from which an iteration of `SiteLoop` starts: pending deltas, frozen tensors, ties and copies."""

import dataclasses
import logging
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import torch
from safetensors.numpy import save_file
from support import DEVICES, SUM_OF_DELTAS, TIMEOUT_SECONDS, assert_same_tensors, wait_until

import shardfold

pytestmark = pytest.mark.timeout(TIMEOUT_SECONDS)


@pytest.fixture(scope="module")
def session_cluster():
    """Each test publishes its own model."""
    with shardfold.LocalCluster(np.zeros(8, np.float32), [1, 2], aggregators=2, coordinators=1) as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    return cluster.connect_site(1)


def publish_model(operator, tensors, **options):
    return operator.publish(tensors, new_layout=True, **options)["round"]


def open_round(operator, base, sites=(1,), optimizer=SUM_OF_DELTAS, **options):
    return operator.open_round(sites, base=base, optimizer=optimizer, min_sites=1, **options)["round"]


def commit_round(operator, base, **options):
    return operator.wait_for_round(open_round(operator, base, **options))["round"]


def add_delta(loop, delta):
    """Runs one iteration on a flat vector, and returns the value from which it started."""
    next(iter(loop))
    start = loop.model[0]
    loop.model += delta
    loop.submit()
    return start


@pytest.mark.parametrize("is_rollback", [True, False])
def test_delta_of_a_discarded_round_is_not_applied(operator, client, is_rollback, monkeypatch):
    # Keeps the uploader in the warning about its first discarded delta, so that the second stays queued.
    has_started = threading.Event()
    monkeypatch.setattr(logging.getLogger("shardfold"), "warning", lambda *_: has_started.wait())
    initial = np.full(8, 8, np.float32)
    base = publish_model(operator, initial)
    second = open_round(operator, base, max_staleness=1)
    client.submit(np.ones(8, np.float32), second, base=base, updates="deltas")
    with shardfold.SiteLoop(client, initial.copy()) as loop:
        assert [add_delta(loop, 1e6), add_delta(loop, 1e6)] == [9, 1e6 + 9]
        restored = (operator.roll_back(base) if is_rollback else operator.publish(initial))["round"]
        last = open_round(operator, restored, max_staleness=3)
        try:
            assert add_delta(loop, -4) == 8
        finally:
            has_started.set()
    assert operator.fetch_arrays(last)[1]["vector"][0] == 4


def test_rolled_back_delta_is_neither_applied_nor_continued(operator, client):
    base = publish_model(operator, np.full(8, 8, np.float32))
    second = open_round(operator, base, [1, 2], max_staleness=2)
    with shardfold.SiteLoop(client, np.zeros(8, np.float32)) as loop:
        assert [add_delta(loop, 1e6), add_delta(loop, -5e5)] == [8, 1e6 + 8]
        wait_until(lambda: operator.get_round(second)["offered"])
        operator.wait_for_round(operator.cut_off_round(second)["round"])
        last = open_round(operator, operator.roll_back(base)["round"], max_staleness=2)
        assert add_delta(loop, -4) == 8
    assert operator.fetch_arrays(last)[1]["vector"][0] == 4


def test_delta_above_a_limit_takes_its_successor_with_it(operator, client, request):
    base = publish_model(operator, np.ones(8, np.float32))
    operator.set_max_magnitude(10)
    request.addfinalizer(lambda: operator.set_max_magnitude(None))
    operator.abort_round(open_round(operator, base, max_staleness=2))
    with shardfold.SiteLoop(client, np.zeros(8, np.float32)) as loop:
        assert [add_delta(loop, 1e6), add_delta(loop, -9e5)] == [1, 1e6 + 1]
        with pytest.raises(shardfold.AbortedError):
            commit_round(operator, base, max_staleness=2)
        assert add_delta(loop, 2) == 1
        last = commit_round(operator, base, max_staleness=2)
    assert operator.fetch_arrays(last)[1]["vector"][0] == 3


@pytest.mark.parametrize(("delta", "offer_count"), [(1e6, 0), (5, 1)])
def test_delta_that_is_discarded_before_its_offer_is_compared_with_the_limits(
    cluster, operator, client, request, delta, offer_count
):
    base = publish_model(operator, np.ones(8, np.float32))
    operator.set_max_magnitude(10)
    request.addfinalizer(lambda: operator.set_max_magnitude(None))
    second = open_round(operator, base, [1, 2], max_staleness=2)
    with shardfold.SiteLoop(client, np.zeros(8, np.float32)) as loop:
        next(iter(loop))
        client.decline_round(second)
        cluster.connect_site(2).submit(np.ones(8, np.float32), second, base=base, updates="deltas")
        wait_until(loop._downloader.future.done)
        loop.model += delta
        loop.submit()
        assert add_delta(loop, 3) == 2 + delta
        last = open_round(operator, second)
    assert len(loop.receipts) == len(operator.get_round(last)["offered"]) == offer_count


@pytest.mark.parametrize("device", ["cpu", *DEVICES])
def test_each_iteration_starts_from_the_frozen_values(operator, client, device):
    expected = {
        "head": torch.ones(4),
        "backbone": torch.full((4,), 2.0),
        "running_mean": torch.full((4,), 3.0),
    }
    base = publish_model(operator, expected, freeze=["backbone", "running_mean"])
    model = {name: torch.zeros(4).to(device) for name in expected}
    with shardfold.SiteLoop(client, model, allow_unchanged=True) as loop:
        for name in ["running_mean", "running_mean", "backbone", "backbone"]:
            round = open_round(operator, base)
            next(iter(loop))
            assert_same_tensors({name: tensor.cpu() for name, tensor in model.items()}, expected)
            model[name] += 1
            loop.submit()
            base = operator.wait_for_round(round)["round"]


def test_skip_frozen_loads_the_frozen_tensors_of_a_later_model(operator, client):
    def build_tensors(value, size=4):
        return {"body": np.full(size, value, np.float32), "head": np.full(4, value, np.float32)}

    def resize_model(description):
        tensors = build_tensors(9, description["frozen"][0]["shape"][0])
        return tensors if len(tensors["body"]) < 8 else {"head": tensors["head"]}

    def train_from(base):
        round = open_round(operator, base)
        next(iter(loop))
        start = {name: array[0] for name, array in loop.model.items()}
        loop.model["head"] += 5
        loop.submit()
        operator.wait_for_round(round)
        return start

    base = publish_model(operator, build_tensors(1), freeze="body")
    with shardfold.SiteLoop(client, build_tensors(7), skip_frozen=True, resize=resize_model) as loop:
        assert train_from(base) == {"body": 7, "head": 1}
        assert train_from(publish_model(operator, build_tensors(2), freeze="body")) == {"body": 2, "head": 2}
        assert train_from(publish_model(operator, build_tensors(3, 6), freeze="body")) == {
            "body": 3,
            "head": 3,
        }
        assert train_from(publish_model(operator, build_tensors(4, 8), freeze="body")) == {"head": 4}


def test_restarted_skip_frozen_loop_loads_replaced_frozen_tensors(operator, client, tmp_path):
    def build_tensors(value):
        return {"body": np.full(4, value, np.float32), "head": np.full(4, value, np.float32)}

    def start_loop():
        with shardfold.SiteLoop(
            client, build_tensors(7), skip_frozen=True, state_directory=tmp_path, allow_unchanged=True
        ) as loop:
            round = open_round(operator, base)
            next(iter(loop))
            loop.submit()
        operator.wait_for_round(round)
        return loop.model["body"][0]

    base = publish_model(operator, build_tensors(1), freeze="body")
    assert [start_loop(), start_loop()] == [7, 7]
    base = publish_model(operator, build_tensors(2), freeze="body")
    assert [start_loop(), start_loop()] == [2, 2]
    (tmp_path / "rank-0-of-1/frozen-digest").unlink()
    assert start_loop() == 7


def test_skip_frozen_loop_loads_a_tensor_that_is_newly_tied_to_a_frozen_one(operator, client, tmp_path):
    def start_loop():
        model = {name: np.full((4, 4), 1, np.float32) for name in ("body", "weight")}
        model["head"] = np.zeros((4, 4), np.float32)
        with shardfold.SiteLoop(
            client, model, skip_frozen=True, state_directory=tmp_path, allow_unchanged=True
        ) as loop:
            round = open_round(operator, base)
            next(iter(loop))
            loop.submit()
        operator.wait_for_round(round)
        return model["head"][0, 0]

    body = np.ones((4, 4), np.float32)
    base = publish_model(operator, {"body": body, "head": 5 * body, "weight": 3 * body}, freeze="body")
    assert start_loop() == 5
    path = tmp_path / "tied.safetensors"
    save_file({"body": body, "weight": 3 * body}, path, {"head": "body"})
    base = publish_model(operator, path, freeze="body")
    assert start_loop() == 1


def test_quantized_site_restarts_until_the_frozen_values_change(operator, client, tmp_path):
    def train_after_publish(body, **options):
        round = open_round(operator, operator.publish({"body": body, "head": body + 1}, **options)["round"])
        model = {"body": torch.ones(4096, dtype=torch.int8), "head": torch.zeros(4096)}
        with shardfold.SiteLoop(
            client, model, skip_frozen=True, state_directory=tmp_path, allow_unchanged=True
        ) as loop:
            next(iter(loop))
            loop.submit()
        operator.wait_for_round(round)

    train_after_publish(torch.ones(4096), freeze="body")
    train_after_publish(torch.ones(4096), slices=3)
    with pytest.raises(shardfold.LayoutMismatchError, match=r"delete rank-\*/frozen-digest"):
        train_after_publish(torch.zeros(4096))


def test_skip_frozen_refuses_a_frozen_tensor_in_the_memory_of_an_updated_one(operator, client):
    base = publish_model(operator, {"body": torch.ones(4), "head": torch.full([4], 2.0)}, freeze="body")
    tied = dict.fromkeys(["body", "head"], torch.ones(4))
    with pytest.raises(shardfold.LayoutMismatchError, match="only the first is frozen"):
        client.fetch_into(tied, skip_frozen=True)
    open_round(operator, base)
    with (
        pytest.raises(shardfold.LayoutMismatchError, match="only the first is frozen"),
        shardfold.SiteLoop(client, tied, skip_frozen=True) as loop,
    ):
        next(iter(loop))
    assert tied["body"].tolist() == [1] * 4
    columns = torch.zeros(4, 2)
    client.fetch_into({"body": columns[:, 0], "head": columns[:, 1]}, skip_frozen=True)
    assert columns.tolist() == [[0, 2]] * 4


def test_skip_frozen_refuses_strided_views_that_overlap_in_part(operator, client):
    published = {"body": torch.ones(4, 4), "head": torch.zeros(4, 4)}
    base, columns = publish_model(operator, published, freeze="body"), torch.ones(4, 6)
    target = {"body": columns[:, :4], "head": columns[:, 2:]}
    with pytest.raises(shardfold.LayoutMismatchError, match="only the first is frozen"):
        client.fetch_into(target, skip_frozen=True)
    open_round(operator, base)
    with (
        pytest.raises(shardfold.LayoutMismatchError, match="only the first is frozen"),
        shardfold.SiteLoop(client, target, skip_frozen=True) as loop,
    ):
        next(iter(loop))
    assert columns.eq(1).all()


def test_skip_frozen_keeps_a_narrower_dtype_after_a_change_of_the_model(operator, client):
    published = {"body": torch.rand(4096), "head": torch.rand(4096)}
    model = {"body": published["body"].bfloat16(), "head": torch.zeros(4096)}
    base = publish_model(operator, published, freeze="body")
    with shardfold.SiteLoop(client, model, skip_frozen=True, allow_unchanged=True) as loop:
        for slice_count in (3, 5):
            round = open_round(operator, base)
            assert next(iter(loop)) == base
            assert_same_tensors(model, {**published, "body": published["body"].bfloat16()})
            loop.submit()
            operator.wait_for_round(round)
            published["body"] += 1
            base = operator.publish(published, slices=slice_count)["round"]


@pytest.mark.parametrize("option", ["freeze", "copy"])
def test_float32_site_loads_16_bit_tensors_that_are_not_averaged(operator, client, option):
    published = {"head": torch.ones(4).bfloat16(), option: torch.rand(4).bfloat16()}
    round = open_round(operator, publish_model(operator, published, **{option: option}))
    with shardfold.SiteLoop(
        client, {name: torch.zeros(4) for name in published}, last_round=round, allow_unchanged=True
    ) as loop:
        for _ in loop:
            assert loop.model[option].equal(published[option].float())
            loop.submit()
    assert_same_tensors(operator.fetch_state_dict(round)[1], published)


@pytest.mark.parametrize(
    ("device", "is_transposed"), [("cpu", True), *((name, False) for name in ["cpu", *DEVICES])]
)
def test_tied_target_takes_only_equal_tensors(operator, client, device, is_transposed):
    def tie_tensors(embedding):
        return {"embedding": embedding, "head": embedding.T if is_transposed else embedding}

    equal = {name: tensor.clone() for name, tensor in tie_tensors(torch.rand(40, 40)).items()}
    target = tie_tensors(torch.zeros(40, 40).to(device))
    client.fetch_into(target, publish_model(operator, equal))
    assert target["head"].cpu().equal(equal["head"])
    untied = {**equal, "head": equal["head"] + 1}
    round = open_round(operator, operator.publish(untied)["round"])
    with pytest.raises(shardfold.LayoutMismatchError, match="share memory"):
        client.fetch_into(target)
    assert target["head"].cpu().equal(equal["head"])
    with (
        pytest.raises(shardfold.LayoutMismatchError, match="share memory"),
        shardfold.SiteLoop(client, target) as loop,
    ):
        next(iter(loop))

    def untie_tensors(_description):
        return {name: torch.zeros(40, 40) for name in untied}

    with shardfold.SiteLoop(client, target, resize=untie_tensors, last_round=round) as loop:
        next(iter(loop))
        assert_same_tensors(loop.model, untied)


def test_separate_copy_of_a_tied_tensor_must_stay_equal(operator, client):
    round = open_round(operator, publish_model(operator, {"embedding": np.zeros(4, np.float32)}))
    model = {name: np.ones(4, np.float32) for name in ("embedding", "head")}
    with shardfold.SiteLoop(client, model, tied={"head": "embedding"}, last_round=round) as loop:
        for _ in loop:
            model["embedding"][0] = model["head"][1] = 5
            with pytest.raises(shardfold.LayoutMismatchError, match="'head' differs from 'embedding'"):
                loop.submit()
            model["head"][:] = model["embedding"]
            loop.submit()
    assert operator.fetch_arrays(round)[1]["embedding"].tolist() == [5, 0, 0, 0]


def test_state_dict_of_copies_is_loaded_or_refused(operator, client):
    def clone_tensors(_module, state, *_arguments):
        state.update({name: tensor.clone() for name, tensor in state.items()})

    expected, model = torch.nn.Linear(3, 3).state_dict(), torch.nn.Linear(3, 3)
    model.register_state_dict_post_hook(clone_tensors)
    open_round(operator, publish_model(operator, expected, freeze="bias"))
    with pytest.raises(shardfold.InvalidInputError, match="temporary copy"):
        client.fetch_into(dict(model.state_dict()))
    arrays = {name: np.zeros(tensor.shape, np.float32) for name, tensor in expected.items()}
    client.fetch_into({name: torch.from_numpy(array) for name, array in arrays.items()})
    np.testing.assert_array_equal(arrays["weight"], expected["weight"])
    with (
        pytest.raises(shardfold.InvalidInputError, match="new copy"),
        shardfold.SiteLoop(client, model.state_dict) as loop,
    ):
        next(iter(loop))
    with shardfold.SiteLoop(client, model) as loop:
        next(iter(loop))
        assert_same_tensors(model.state_dict(), expected)


@pytest.mark.parametrize("is_module", [True, False])
def test_state_dict_that_begins_to_return_copies_is_loaded_or_refused(operator, client, is_module):
    def make_contiguous(_module, state, *_arguments):
        state.update({name: tensor.contiguous() for name, tensor in state.items()})

    first, second, model = (torch.nn.Conv2d(2, 2, 3) for _ in range(3))
    model.register_state_dict_post_hook(make_contiguous)
    round = open_round(operator, publish_model(operator, first.state_dict(), freeze="bias"))
    with shardfold.SiteLoop(client, model if is_module else model.state_dict, allow_unchanged=True) as loop:
        next(iter(loop))
        model.to(memory_format=torch.channels_last)
        loop.submit()
        operator.wait_for_round(round)
        expected = {**first.state_dict(), "weight": second.weight.detach()}
        open_round(operator, operator.publish(expected)["round"])
        if is_module:
            next(iter(loop))
            assert_same_tensors(model.state_dict(), expected)
        else:
            with pytest.raises(shardfold.InvalidInputError, match="new copy"):
                next(iter(loop))


def test_state_dict_from_a_file_of_fsdp1_is_trained_directly(operator, client):
    state = {"weight": torch.zeros(4)}
    state["weight"]._has_been_cloned = True
    open_round(operator, publish_model(operator, {"weight": torch.ones(4)}))
    with shardfold.SiteLoop(client, state) as loop:
        next(iter(loop))
        assert state["weight"].tolist() == [1] * 4


def test_loop_trains_from_the_latest_kept_round(operator, client):
    publish_model(operator, np.ones(8, np.float32))
    operator.delete_round(operator.publish(np.zeros(8, np.float32))["round"])
    round = open_round(operator, None, optimizer="none", updates="weights")
    with shardfold.SiteLoop(client, np.zeros(8, np.float32)) as loop:
        assert add_delta(loop, 1) == 1
    assert [receipt["round"] for receipt in loop.receipts] == [round]


def test_each_iteration_without_submit_declines_one_round(operator, client):
    base = publish_model(operator, np.ones(8, np.float32))
    first = open_round(operator, base, max_staleness=1)
    with shardfold.SiteLoop(client, np.zeros(8, np.float32)) as loop:
        next(iter(loop))
        next(iter(loop))  # Its round is not open yet.
        wait_until(lambda: operator.get_round(first)["ended_at_ms"])
        second = open_round(operator, base, max_staleness=1)
        next(iter(loop))
        wait_until(lambda: operator.get_round(second)["ended_at_ms"])
        third = open_round(operator, base, max_staleness=1)
    for round in (first, second, third):
        assert [refusal["reason"] for refusal in operator.get_round(round)["refused"]] == ["declined"]


def test_iteration_without_submit_declines_the_round_of_a_discarded_update(cluster, operator, client):
    initial = np.ones(8, np.float32)
    first = open_round(operator, publish_model(operator, initial), [1, 2], max_staleness=3)
    with ThreadPoolExecutor(1) as executor, shardfold.SiteLoop(client, initial.copy()) as loop:
        for _ in range(3):
            add_delta(loop, 1)
        next(iter(loop))
        wait_until(lambda: operator.get_round(first)["offered"])
        cluster.connect_site(2).decline_round(first)
        operator.wait_for_round(first)
        base = operator.publish(initial)["round"]
        second = open_round(operator, base, max_staleness=3, cutoff=TIMEOUT_SECONDS / 2)
        next_base = executor.submit(next, iter(loop))
        wait_until(lambda: operator.get_round(second)["ended_at_ms"])
        for _ in range(2):  # Without the decline of `second`, the loop waits for a later round.
            if not next_base.done():
                operator.abort_round(open_round(operator, base, max_staleness=3))
        assert next_base.result() == base
    assert [refusal["reason"] for refusal in operator.get_round(second)["refused"]] == ["declined"]


@pytest.mark.parametrize(
    ("name", "tensor", "skip_frozen", "message"),
    [
        ("backbone", torch.zeros(4, device="meta"), False, "materialize it"),
        ("head", torch.zeros(4).bfloat16(), False, "BF16 .4. instead of F32"),
        ("backbone", torch.zeros(3), True, "shape .3. instead of .4."),
    ],
)
def test_model_that_cannot_hold_the_round_is_refused(operator, client, name, tensor, skip_frozen, message):
    model = {"head": torch.ones(4), "backbone": torch.ones(4)}
    open_round(operator, publish_model(operator, model, freeze="backbone"))
    with (
        pytest.raises(shardfold.InvalidInputError, match=message),
        shardfold.SiteLoop(client, {**model, name: tensor}, skip_frozen=skip_frozen) as loop,
    ):
        next(iter(loop))


def test_rollback_to_a_mean_of_deltas_is_not_loaded(operator, client):
    vector = np.ones(8, np.float32)
    publish_model(operator, vector)
    round = open_round(operator, None, optimizer="none", updates="deltas")
    client.submit(vector, round, updates="deltas")
    open_round(operator, operator.roll_back(round)["round"], optimizer="none", updates="weights")
    with (
        pytest.raises(shardfold.InvalidInputError, match="mean of deltas"),
        shardfold.SiteLoop(client, vector) as loop,
    ):
        next(iter(loop))


def test_round_that_was_abandoned_before_the_training_discards_no_delta(operator, client):
    vector = np.zeros(8, np.float32)
    base = publish_model(operator, vector)
    client.submit(vector, open_round(operator, base), base=base, updates="deltas", allow_unchanged=True)
    first = open_round(operator, base, [1, 2], max_staleness=1)
    with shardfold.SiteLoop(client, vector) as loop:
        assert [add_delta(loop, 1), add_delta(loop, 10)] == [0, 1]
        wait_until(lambda: operator.get_round(first)["offered"])
        operator.wait_for_round(operator.cut_off_round(first)["round"])
        second = open_round(operator, first, max_staleness=1)
    assert [receipt["round"] for receipt in loop.receipts] == [first, second]


def test_pending_delta_leaves_no_negative_variance(operator, client):
    """With an empty `no_step`, as below feature version 5, no round holds the running statistics."""
    model, optimizer = {"running_var": torch.ones(2)}, dataclasses.replace(SUM_OF_DELTAS, no_step=[])
    base = publish_model(operator, model)
    operator.abort_round(open_round(operator, base, optimizer=optimizer, max_staleness=1))
    with shardfold.SiteLoop(client, model) as loop:
        next(iter(loop))
        model["running_var"] -= torch.tensor([0.5, 1.5])
        loop.submit()
        next(iter(loop))
        assert model["running_var"].tolist() == [0.5, 1]
        assert_same_tensors(operator.fetch_state_dict(commit_round(operator, base))[1], model)


def test_running_statistics_start_from_the_base_without_pending_deltas(operator, client):
    model = {"running_mean": torch.ones(1), "weight": torch.ones(1)}
    base = publish_model(operator, model)
    operator.abort_round(open_round(operator, base, max_staleness=2))
    with shardfold.SiteLoop(client, model) as loop:
        for weight in (1, 2):
            next(iter(loop))
            assert (model["running_mean"].item(), model["weight"].item()) == (1, weight)
            model["running_mean"].fill_(4 + weight)
            model["weight"] += 1
            loop.submit()
        for weight in (2, 3):
            base, result = operator.fetch_state_dict(commit_round(operator, base, max_staleness=2))
            assert (result["running_mean"].item(), result["weight"].item()) == (5, weight)


def test_loop_that_starts_without_any_result_declines():
    vector = np.zeros(8, np.float32)
    with shardfold.LocalCluster(vector, [1], aggregators=2, coordinators=1) as cluster:
        round = cluster.connect_operator().open_round(min_sites=1)["round"]
        with shardfold.SiteLoop(cluster.connect_site(1), vector, last_round=round) as loop:
            assert list(loop) == []
        assert cluster.connect_operator().get_round(round)["refused"][0]["reason"] == "declined"
