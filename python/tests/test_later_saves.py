"""`submit DIR` beside real saves of PyTorch."""

import os

import pytest
import torch
import torch.distributed.checkpoint as checkpoint
from safetensors.torch import save_file
from torch.distributed.checkpoint.state_dict import get_state_dict

import shardfold

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is")


def save_archive(state, directory):
    torch.save(state, directory / "trained.pt")


def save_distcp(state, directory):
    checkpoint.save(state, checkpoint_id=directory / "trained")


@pytest.mark.parametrize("save_state", [save_archive, save_distcp])
def test_later_save_is_refused_unless_it_has_only_an_optimizer(tmp_path, save_state):
    """200 layers need the pickle's opcodes for more than 256 objects."""
    model = torch.nn.Sequential(*(torch.nn.Linear(2, 2) for _ in range(200)))
    weights, state = get_state_dict(model, torch.optim.Adam(model.parameters()))
    save_file(weights, tmp_path / "model.safetensors")
    os.utime(tmp_path / "model.safetensors", (1, 1))
    last_layer = {name: tensor for name, tensor in model.named_parameters() if name.startswith("199.")}
    with shardfold.LocalCluster(weights, [1], coordinators=1, aggregators=2) as cluster:
        client, round = cluster.connect_site(1), cluster.connect_operator().open_round(min_sites=1)["round"]
        for saved in [
            weights,
            {**weights, "optimizer": state},
            {"state_dict": {f"model.{name}": tensor for name, tensor in weights.items()}},
            {"other": {str(index): torch.nn.Parameter(torch.ones(1)) for index in range(200)}, **last_layer},
        ]:
            save_state(saved, tmp_path)
            with pytest.raises(shardfold.InvalidInputError, match=r"trained.* is newer"):
                client.submit(tmp_path, round)
        save_state({"optimizer": state}, tmp_path)
        assert client.submit(tmp_path, round)["round"] == round
