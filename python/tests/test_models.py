"""A model that changes under long-lived clients, frozen tensors, records and receipts."""

import pytest
import torch
from support import assert_same_tensors, build_model

import shardfold
from shardfold import views


def test_one_client_follows_a_new_layout_with_frozen_tensors_and_checks_its_receipt():
    old = {"weight": torch.rand(100)}
    embedding = torch.rand(50, 8)
    new = {"adapter": torch.rand(33), "embedding": embedding}
    trained = {"adapter": torch.rand(33), "embedding": embedding + 1}
    trained["head"] = trained["embedding"]
    with shardfold.LocalCluster(old, [1], aggregators=2, coordinators=1) as cluster:
        operator, client = cluster.connect_operator(), cluster.connect_site(1)
        old_round = client.submit(old, operator.open_round(min_sites=1)["round"])["round"]
        assert_same_tensors(client.fetch_state_dict()[1], old)
        operator.publish(new, freeze="embed*", slices=5)
        assert [spec["name"] for spec in client.list_tensors()] == ["adapter"]
        new_round = client.submit(trained, operator.open_round(min_sites=1)["round"])["round"]
        assert_same_tensors(client.fetch_state_dict()[1], {**new, "adapter": trained["adapter"]})
        assert_same_tensors(client.fetch_state_dict(old_round)[1], old)
        operator.verify_round(old_round, {1: old})
        target = {name: torch.zeros_like(tensor) for name, tensor in new.items()}
        client.fetch_into(target, skip_frozen=True)
        assert_same_tensors(target, {"adapter": trained["adapter"], "embedding": torch.zeros(50, 8)})
        rounds, actions = list(operator.iterate_round_records()), list(operator.iterate_actions())
        receipt = client.get_receipt(new_round)
    assert [action["action"] for action in actions] == ["open_round", "change_model", "open_round"]
    assert rounds[0]["layout_id"] != rounds[1]["layout_id"] == rounds[2]["layout_id"]
    for view, value in (
        (views.RoundRecord, rounds[0]),
        (views.SiteRecord, rounds[0]["sites"][0]),
        (views.ActionRecord, actions[0]),
        (views.SignedReceipt, receipt),
        (views.Inclusion, receipt["statement"]),
    ):
        assert view.__required_keys__ == value.keys()
    assert client.verify_receipt(receipt, trained) == receipt["statement"]
    with pytest.raises(shardfold.ShardfoldError, match="is not the one"):
        client.verify_receipt(receipt, new)


def test_frozen_tensor_of_a_live_state_dict_keeps_its_tie():
    state = build_model(1).state_dict()
    with shardfold.LocalCluster(state, [1], aggregators=2, coordinators=1) as cluster:
        operator = cluster.connect_operator()
        state["added.weight"] = state["projection.weight"]
        for glob in ("head.*", "projection.*"):
            with pytest.raises(shardfold.InvalidInputError, match="only one is frozen"):
                operator.publish(state, freeze=glob)
        operator.publish(state, freeze="embedding.*")
        model = operator.describe_model()
    assert model["tied"] == {"head.weight": "embedding.weight"}
    assert "head.weight" not in [spec["name"] for spec in model["tensors"] + model["frozen"]]


@pytest.mark.parametrize("stored_names", [["embedding"], ["embedding", "head"], ["other"]])
def test_freezing_one_name_of_an_unrecorded_tie_is_refused(stored_names):
    state = dict.fromkeys(["embedding", "head"], torch.rand(4, 4)) | {"bias": torch.rand(4)}
    model = {name: torch.rand(4, 4) for name in stored_names}
    with shardfold.LocalCluster(model, [1], aggregators=2, coordinators=1) as cluster:
        operator = cluster.connect_operator()
        for name in ("head", "embedding"):
            with pytest.raises(shardfold.InvalidInputError, match="only one is frozen"):
                operator.publish(state, freeze=name)
            with pytest.raises(shardfold.InvalidInputError, match="only one is copied"):
                operator.publish(state, copy=name)
        operator.publish(state, freeze=["embedding", "head"])
        assert_same_tensors(operator.fetch_state_dict()[1], state)
