"""Trainer, Accelerate and DeepSpeed resume from the round that was fetched into their checkpoint."""

import json
import os

import accelerate
import pytest
import safetensors.torch
import torch
import torch.distributed as distributed
import torch.distributed.checkpoint
import transformers
from support import assert_same_tensors, wait_for_results
from test_libraries import build_transformer, copy_weights, run_trainer, start_cluster, train_model
from test_site_loop_frameworks import build_configuration, build_layer, import_deepspeed

import shardfold

AUTO_MAP = {"AutoModelForCausalLM": "modeling_experts.ExpertsForCausalLM"}


def fetch_published_model(model, *outputs):
    with start_cluster(model) as cluster:
        cluster.connect_operator().publish(model)
        for output in outputs:
            cluster.connect_site(1).fetch(output)


@pytest.mark.parametrize(
    ("output_name", "options"), [("model.safetensors", {}), ("", {"auto_map": AUTO_MAP})]
)
def test_trainer_resumes_with_the_fetched_experts(tmp_path, output_name, options):
    """A download's `auto_map` stays in the configuration of the library's own class."""
    base, earlier, model = (build_transformer("mixtral", num_local_experts=2, **options) for _ in range(3))
    base.save_pretrained(tmp_path / "base")
    run_trainer(earlier, tmp_path / "site", 1)
    base.save_pretrained(tmp_path / "site/checkpoint-1")
    fetch_published_model(tmp_path / "base", tmp_path / "site/checkpoint-1" / output_name)
    assert_same_tensors(run_trainer(model, tmp_path / "site", 2), copy_weights(base))


def edit_config(directory, **values):
    path = directory / "config.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | values))


def save_checkpoint(model, directory, **options):
    model.save_pretrained(directory, **options)
    transformers.TrainerState().save_to_json(directory / "trainer_state.json")
    return directory


def test_version_of_a_published_configuration_is_not_that_of_the_site(tmp_path):
    base, earlier, model = (build_transformer("mixtral", num_local_experts=2) for _ in range(3))
    base.save_pretrained(published := tmp_path / "base")
    edit_config(published, transformers_version="4.36.0.dev0")
    run_trainer(earlier, tmp_path / "site", 1)
    old_checkpoint = save_checkpoint(earlier, tmp_path / "old")
    edit_config(old_checkpoint, transformers_version="4.57.0")
    with start_cluster(published) as cluster:
        operator, client = cluster.connect_operator(), cluster.connect_site(1)
        operator.publish(published, files=published)
        for files in ("overwrite", "update"):
            client.fetch(tmp_path / "site/checkpoint-1", files=files)

        edit_config(published, transformers_version=transformers.__version__)
        operator.publish(published, files=published)
        client.fetch(old_checkpoint, files="overwrite")
        with pytest.raises(shardfold.InvalidInputError, match="Trainer would resume"):
            client.fetch(old_checkpoint)
    assert_same_tensors(run_trainer(model, tmp_path / "site", 2), copy_weights(base))


def test_saved_names_of_a_deeply_nested_submodel_are_refused(tmp_path):
    backbone_config = transformers.DINOv3ViTConfig(
        hidden_size=32, intermediate_size=32, num_hidden_layers=2, num_attention_heads=2, out_indices=[1, 2]
    )
    sizes = dict.fromkeys(["feature_size", "mask_feature_size", "hidden_dim", "dim_feedforward"], 32)
    config = transformers.Mask2FormerConfig(
        backbone_config=backbone_config, encoder_layers=1, decoder_layers=2, **sizes
    )
    model = transformers.Mask2FormerModel(config)
    saved = save_checkpoint(model, tmp_path / "saved")
    with pytest.raises(shardfold.InvalidInputError, match=r"Trainer would resume.*encoder\.layer"):
        fetch_published_model(saved, saved)
    live = save_checkpoint(model, tmp_path / "live", save_original_format=False)
    fetch_published_model(live, live)


@pytest.mark.parametrize(
    "values",
    [
        {"transformers_version": "99.0.0"},
        {"model_type": "unreleased"},
        {"vision_config": {"model_type": "unreleased"}},
    ],
)
def test_names_that_cannot_be_checked_are_refused_unless_they_are_declared_live(
    tmp_path, monkeypatch, values
):
    edit_config(save_checkpoint(build_transformer(), tmp_path), **values)
    monkeypatch.delenv("SHARDFOLD_ASSUME_LIVE_NAMES", raising=False)
    with pytest.raises(shardfold.InvalidInputError, match="SHARDFOLD_ASSUME_LIVE_NAMES=1"):
        fetch_published_model(tmp_path, tmp_path)
    monkeypatch.setenv("SHARDFOLD_ASSUME_LIVE_NAMES", "1")
    fetch_published_model(tmp_path, tmp_path)


def test_names_with_a_prefix_that_the_checkpoint_lacks_are_refused(tmp_path):
    state = safetensors.torch.load_file(
        save_checkpoint(build_transformer().model, tmp_path) / "model.safetensors"
    )
    with pytest.raises(shardfold.InvalidInputError, match="Trainer would resume"):
        fetch_published_model({f"model.{name}": tensor for name, tensor in state.items()}, tmp_path)


def test_experts_stay_separate_for_the_code_of_a_repository(tmp_path):
    build_transformer("mixtral", num_local_experts=2, auto_map=AUTO_MAP).save_pretrained(tmp_path)
    expected = safetensors.torch.load_file(tmp_path / "model.safetensors")
    for name in ("trainer_state.json", "modeling_experts.py"):
        (tmp_path / name).touch()
    fetch_published_model({name: 2 * tensor for name, tensor in expected.items()}, tmp_path)
    assert safetensors.torch.load_file(tmp_path / "model.safetensors").keys() == expected.keys()


@pytest.mark.parametrize("has_fetched_index", [False, True])
def test_trainer_resumes_from_the_result_beside_its_pickle(tmp_path, has_fetched_index):
    base, earlier, model = (build_transformer() for _ in range(3))
    run_trainer(earlier, tmp_path, 1)
    (directory := tmp_path / "checkpoint-1").joinpath("model.safetensors").unlink()
    if has_fetched_index:
        fetch_published_model(base.state_dict(), directory)
    torch.save(earlier.state_dict(), directory / "pytorch_model.bin")
    fetch_published_model(base.state_dict(), directory)
    assert_same_tensors(run_trainer(model, tmp_path, 2), copy_weights(base))
    assert [path.name for path in directory.glob("model*")] == ["model.safetensors"]


def test_accelerate_resumes_from_the_result_beside_its_pickle(tmp_path):
    accelerator = accelerate.Accelerator(cpu=True)
    model, expected = accelerator.prepare(build_layer(0)), build_layer(1).state_dict()
    accelerator.save_state(tmp_path, safe_serialization=False)
    fetch_published_model(expected, tmp_path)
    accelerator.load_state(tmp_path)
    assert_same_tensors(model.state_dict(), expected)


def save_deepspeed_checkpoint(directory):
    layer, configuration = build_layer(0), build_configuration(2, "float32")
    optimizer = torch.optim.SGD(layer.parameters())
    engine = import_deepspeed().initialize(model=layer, optimizer=optimizer, config=configuration)[0]
    engine.save_checkpoint(directory)
    distributed.barrier()


@pytest.mark.filterwarnings("ignore:torch.distributed is")
@pytest.mark.parametrize("name", ["global_step0", "pytorch_model_fsdp.bin", "pytorch_model_fsdp_0"])
def test_checkpoint_with_the_weights_of_an_engine_is_refused(tmp_path, start_ranks, name):
    state, directory = build_layer(0).state_dict(), tmp_path / "checkpoint"
    directory.mkdir()
    safetensors.torch.save_file(state, directory / "model.safetensors")
    if name == "global_step0":
        wait_for_results(start_ranks(2, save_deepspeed_checkpoint, directory))
    elif name.endswith(".bin"):
        torch.save(state, directory / name)
    else:
        distributed.checkpoint.save({"model": state}, checkpoint_id=directory / name)
    names = set(os.listdir(directory))
    with pytest.raises(shardfold.InvalidInputError, match=f"would resume from the weights in {name}"):
        fetch_published_model(build_layer(1).state_dict(), directory)
    assert set(os.listdir(directory)) == names
    assert_same_tensors(safetensors.torch.load_file(directory / "model.safetensors"), state)


def test_gathered_state_dict_with_a_copy_of_the_embedding_is_replaced(tmp_path):
    """Trainer saves such copies under DeepSpeed and FSDP. Whisper's output layer is `proj_out`."""
    heads = {"encoder_attention_heads": 1, "decoder_attention_heads": 1}
    config = transformers.WhisperConfig(d_model=8, encoder_layers=1, decoder_layers=1, **heads)
    model = transformers.WhisperForConditionalGeneration(config)
    model.save_pretrained(tmp_path / "base")
    expected = copy_weights(model)
    train_model(model)
    model.save_pretrained(tmp_path / "site", state_dict=copy_weights(model))
    assert "proj_out.weight" in safetensors.torch.load_file(tmp_path / "site/model.safetensors")
    fetch_published_model(tmp_path / "base", tmp_path / "site")
    assert_same_tensors(type(model).from_pretrained(tmp_path / "site").state_dict(), expected)
