"""`submit DIR` beside real saves of PyTorch."""

import functools
import os
import pickle

import numpy as np
import pytest
import torch
import torch.distributed.checkpoint as checkpoint
import transformers
from safetensors.torch import save_file
from torch.distributed.checkpoint.state_dict import get_state_dict

import shardfold

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is")


def save_archive(state, directory, name="trained"):
    torch.save(state, directory / f"{name}.pt")


def save_distcp(state, directory, name="trained"):
    checkpoint.save(state, checkpoint_id=directory / name)


@pytest.mark.parametrize("save_state", [save_archive, save_distcp])
def test_later_save_is_refused_unless_it_is_named_optimizer(tmp_path, save_state):
    model = torch.nn.Sequential(*(torch.nn.Linear(2, 2) for _ in range(200)))
    weights, state = get_state_dict(model, torch.optim.Adam(model.parameters()))
    save_file(weights, tmp_path / "model.safetensors")
    os.utime(tmp_path / "model.safetensors", (1, 1))
    last_layer = {name: tensor for name, tensor in model.named_parameters() if name.startswith("199.")}
    with shardfold.LocalCluster(weights, [1], coordinators=1, aggregators=2) as cluster:
        client, round = cluster.connect_site(1), cluster.connect_operator().open_round(min_sites=1)["round"]
        save_state({"optimizer": state}, tmp_path, "optimizer")
        assert client.submit(tmp_path, round)["round"] == round
        round = cluster.connect_operator().open_round(min_sites=1)["round"]
        for saved in [
            weights,
            {**weights, "optimizer": state},
            {"state_dict": {f"model.{name}": tensor for name, tensor in weights.items()}},
            {"other": {str(index): torch.nn.Parameter(torch.ones(1)) for index in range(200)}, **last_layer},
        ]:
            save_state(saved, tmp_path)
            with pytest.raises(shardfold.InvalidInputError, match=r"trained.* is newer"):
                client.submit(tmp_path, round)
        assert client.submit(tmp_path / "model.safetensors", round, allow_unchanged=True)["round"] == round


def build_module(name):
    layers = torch.nn.Sequential(
        torch.nn.Conv2d(1, 2, 3),
        torch.nn.BatchNorm2d(300),
        torch.nn.Conv1d(1, 2, 3),
        torch.nn.Linear(1, 70_000),
    )
    return torch.nn.ModuleDict({name: layers})


def test_later_pickle_of_a_module_or_with_renamed_tensors_is_refused(tmp_path):
    model, renamed = build_module("actor"), build_module("policy")
    save_file(model.state_dict(), tmp_path / "model.safetensors")
    os.utime(tmp_path / "model.safetensors", (1, 1))
    with shardfold.LocalCluster(model.state_dict(), [1], coordinators=1, aggregators=2) as cluster:
        client, round = cluster.connect_site(1), cluster.connect_operator().open_round(min_sites=1)["round"]
        for saved in [
            model,
            {"epoch": 3, "model": model},
            renamed.state_dict(),
            renamed.state_dict(keep_vars=True),
        ]:
            save_archive(saved, tmp_path)
            with pytest.raises(shardfold.InvalidInputError, match=r"trained\.pt is newer"):
                client.submit(tmp_path, round)
        (tmp_path / "trained.pt").unlink()
        assert client.submit(tmp_path, round)["round"] == round


def test_later_save_in_the_original_format_of_transformers_is_refused(tmp_path):
    sizes = {"num_hidden_layers": 1, "hidden_size": 16, "intermediate_size": 24, "num_attention_heads": 2}
    config = transformers.LlavaConfig(
        text_config=transformers.LlamaConfig(vocab_size=50, **sizes),
        vision_config=transformers.CLIPVisionConfig(image_size=8, patch_size=4, **sizes),
    )
    model = transformers.LlavaForConditionalGeneration(config)
    model.save_pretrained(tmp_path, save_original_format=False)
    os.utime(tmp_path / "model.safetensors", (1, 1))
    with shardfold.LocalCluster(tmp_path, [1], coordinators=1, aggregators=2) as cluster:
        round = cluster.connect_operator().open_round(min_sites=1)["round"]
        model.save_pretrained(tmp_path / "checkpoint-1", max_shard_size="5KB")
        with pytest.raises(shardfold.InvalidInputError, match=r"checkpoint-1/model.* is newer"):
            cluster.connect_site(1).submit(tmp_path, round)


@pytest.mark.parametrize(
    ("name", "options"),
    [
        ("model_20270109_3", {}),
        ("trained.pt.3", {}),
        ("trained.pt", {"pickle_protocol": 4}),
        ("trained.pt", {"_use_new_zipfile_serialization": False}),
        ("trained.pkl", {"_use_new_zipfile_serialization": False, "pickle_protocol": 5}),
    ],
)
def test_later_pickle_is_refused_under_any_name(tmp_path, name, options):
    model = torch.nn.Sequential(*(torch.nn.Linear(2, 2) for _ in range(50)))
    weights, state = get_state_dict(model, torch.optim.Adam(model.parameters()))
    save_file(weights, tmp_path / "model.safetensors")
    os.utime(tmp_path / "model.safetensors", (1, 1))
    renamed = {f"_{key}": tensor for key, tensor in weights.items()}
    with shardfold.LocalCluster(weights, [1], coordinators=1, aggregators=2) as cluster:
        client, round = cluster.connect_site(1), cluster.connect_operator().open_round(min_sites=1)["round"]

        def expect_refusal():
            with pytest.raises(shardfold.InvalidInputError, match=f"{name} is newer"):
                client.submit(tmp_path, round)

        path = tmp_path / name
        for saved in [
            {"optimizer": state, "model": weights},
            dict(list(weights.items())[:20]),
            model,
            renamed,
        ]:
            torch.save(saved, path, **options)
            expect_refusal()
            os.truncate(path, path.stat().st_size - 30)
            expect_refusal()
        path.write_bytes(pickle.dumps(weights))
        expect_refusal()
        assert client.submit(tmp_path / "model.safetensors", round)["round"] == round


def test_later_save_of_a_small_part_of_the_model_is_refused(tmp_path):
    model = build_module("actor")
    save_file(model.state_dict(), tmp_path / "model.safetensors")
    os.utime(tmp_path / "model.safetensors", (1, 1))
    head = model["actor"][0]
    writers = {
        "head.pt": torch.save,
        "head.pth": functools.partial(torch.save, _use_new_zipfile_serialization=False),
        "head.pkl": lambda state, path: path.write_bytes(pickle.dumps(state)),
        "head.safetensors": save_file,
        "head.npz": lambda state, path: np.savez_compressed(path, **state),
    }
    with shardfold.LocalCluster(model.state_dict(), [1], coordinators=1, aggregators=2) as cluster:
        client, round = cluster.connect_site(1), cluster.connect_operator().open_round(min_sites=1)["round"]
        torch.save(head, tmp_path / "module.pt")
        with pytest.raises(shardfold.InvalidInputError, match=r"module\.pt is newer"):
            client.submit(tmp_path, round)
        (tmp_path / "module.pt").unlink()
        for name, write_state in writers.items():
            for state in [{"actor.0.bias": head.bias.detach()}, head.state_dict(), {"b": head.bias.detach()}]:
                write_state(state, tmp_path / name)
                with pytest.raises(shardfold.InvalidInputError, match=f"{name} is newer"):
                    client.submit(tmp_path, round)
            os.utime(tmp_path / name, (0, 0))
        assert client.submit(tmp_path, round)["round"] == round
