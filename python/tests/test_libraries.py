"""Fetch, load, train, save and submit in one directory, with the libraries that own its file names."""

import functools
import json
import os

import accelerate
import diffusers
import peft
import pytest
import safetensors.torch
import torch
import transformers
from support import assert_same_tensors, compute_mean, run_round
from transformers.conversion_mapping import get_model_conversion_mapping

import shardfold

SHARDED = {"max_shard_size": "10KB"}
LANGUAGE_MODEL = {
    "vocab_size": 64,
    "hidden_size": 32,
    "intermediate_size": 32,
    "num_hidden_layers": 1,
    "num_attention_heads": 2,
    "num_key_value_heads": 2,
}


def build_transformer(model_type="llama", **options):
    config = transformers.AutoConfig.for_model(model_type, **LANGUAGE_MODEL, **options)
    return transformers.AutoModelForCausalLM.from_config(config)


# For each library, the functions that create a model and that load one.
LIBRARIES = {
    "transformers": (build_transformer, transformers.AutoModelForCausalLM.from_pretrained),
    "peft": (
        lambda: peft.get_peft_model(build_transformer(), peft.LoraConfig()),
        lambda directory: peft.PeftModel.from_pretrained(build_transformer(), directory, is_trainable=True),
    ),
    "diffusers": (
        lambda: diffusers.AutoencoderKL(block_out_channels=(8,), norm_num_groups=4),
        diffusers.AutoencoderKL.from_pretrained,
    ),
}


def copy_weights(model):
    is_adapter = isinstance(model, peft.PeftModel)
    state = peft.get_peft_model_state_dict(model) if is_adapter else model.state_dict()
    return {name: tensor.clone() for name, tensor in state.items()}


def train_model(model):
    parameters = [parameter for parameter in model.parameters() if parameter.requires_grad]
    sum((parameter - torch.rand_like(parameter)).square().sum() for parameter in parameters).backward()
    torch.optim.SGD(parameters, lr=0.1).step()


def start_cluster(model):
    return shardfold.LocalCluster(model, [1, 2], aggregators=2, coordinators=1)


@pytest.fixture(scope="module", params=LIBRARIES)
def library(request, tmp_path_factory):
    build_model, load_model = LIBRARIES[request.param]
    directory = tmp_path_factory.mktemp("initial")
    build_model().save_pretrained(directory)
    with start_cluster(directory) as cluster:
        cluster.connect_operator().publish(directory)
        yield cluster, build_model, load_model


def check_training_rounds(library, directories, save_options):
    """Runs three rounds, and checks that each site loads the mean of the weights that were trained before."""
    cluster, _, load_model = library
    expected = cluster.connect_operator().fetch_state_dict()[1]
    for _ in range(3):
        trained = {}
        for site, directory in directories.items():
            cluster.connect_site(site).fetch(directory)
            model = load_model(directory)
            assert_same_tensors(copy_weights(model), expected)
            train_model(model)
            model.save_pretrained(directory, **save_options)
            trained[site] = copy_weights(model)
            stored = [safetensors.torch.load_file(path) for path in directory.glob("*.safetensors")]
            assert sum(map(len, stored)) == len(expected), os.listdir(directory)
        run_round(cluster, directories)
        expected = compute_mean(trained)


@pytest.mark.parametrize("save_options", [{}, SHARDED], ids=["single", "sharded"])
def test_training_loop_keeps_the_training(library, tmp_path, save_options):
    """Site 1 starts with a saved model, and site 2 with only its configuration."""
    directories = {site: tmp_path / str(site) for site in (1, 2)}
    for directory in directories.values():
        library[1]().save_pretrained(directory, **save_options)
    for path in list(directories[2].glob("*.safetensors*")):
        path.unlink()
    check_training_rounds(library, directories, save_options)


def test_fetch_repairs_a_directory_of_version_0_1_0(library, tmp_path):
    """At site 2, the library has saved the model after that version's fetch."""
    model = library[1]()
    directories = {site: tmp_path / str(site) for site in (1, 2)}
    for directory in directories.values():
        model.save_pretrained(directory)
        (directory / "model.safetensors").unlink(missing_ok=True)
        shard_name = "model-0123456789ab-00001-of-00001.safetensors"
        safetensors.torch.save_file(copy_weights(model), directory / shard_name, {"format": "pt"})
        index = {"metadata": {}, "weight_map": dict.fromkeys(copy_weights(model), shard_name)}
        (directory / "model.safetensors.index.json").write_text(json.dumps(index))
    model.save_pretrained(directories[2])
    operator = library[0].connect_operator()
    if isinstance(model, transformers.PreTrainedModel):
        operator.publish(directories[2])
    else:
        with pytest.raises(shardfold.InvalidInputError, match=r"several checkpoints.*next fetch"):
            operator.publish(directories[2])
    check_training_rounds(library, directories, {})


@pytest.mark.parametrize("library", ["peft", "diffusers"], indirect=True)
def test_later_pickle_file_is_refused(library, tmp_path):
    cluster, build_model, _ = library
    build_model().save_pretrained(tmp_path)
    for path in tmp_path.iterdir():
        os.utime(path, (0, path.stat().st_mtime - 1))
    build_model().save_pretrained(tmp_path, safe_serialization=False)
    with pytest.raises(shardfold.InvalidInputError, match=r"model\.bin is newer"):
        cluster.connect_site(1).submit(tmp_path, 1)


EXPERT_OPTIONS = {
    "mixtral": {"num_local_experts": 11},
    "qwen3_moe": {"num_experts": 11, "num_experts_per_tok": 2, "moe_intermediate_size": 8},
    "phimoe": {"num_local_experts": 3},
}


def run_trainer(model, output_directory, max_steps):
    """Resumes from the last checkpoint, if there is one, and returns the weights before the first step."""
    initial_weights = {}

    class StartRecorder(transformers.TrainerCallback):
        def on_train_begin(self, *_arguments, **_options):
            initial_weights.update(copy_weights(model))

    arguments = transformers.TrainingArguments(
        output_directory,
        max_steps=max_steps,
        save_steps=1,
        report_to=[],
        disable_tqdm=True,
        use_cpu=True,
        lr_scheduler_type="constant",
    )
    dataset = [{"input_ids": tokens, "labels": tokens} for tokens in torch.randint(0, 64, (32, 8))]
    trainer = transformers.Trainer(model, arguments, train_dataset=dataset, callbacks=[StartRecorder()])
    trainer.train(resume_from_checkpoint=max_steps > 1)
    return initial_weights


@pytest.mark.parametrize("model_type", EXPERT_OPTIONS)
def test_trainer_resumes_and_submits_a_mixture_of_experts(tmp_path, model_type):
    """Phi-MoE's files also rename its router, so it follows the refusal's advice."""

    def build_model():
        model = build_transformer(model_type, **EXPERT_OPTIONS[model_type])
        if model_type == "phimoe":
            model.save_pretrained = functools.partial(model.save_pretrained, save_original_format=False)
        return model

    base, model = build_model(), build_model()
    base.save_pretrained(tmp_path / "base", save_original_format=False)
    run_trainer(build_model(), tmp_path / "site", 1)
    with start_cluster(tmp_path / "base") as cluster:
        operator, client = cluster.connect_operator(), cluster.connect_site(1)
        if model_type == "phimoe":
            base.save_pretrained(tmp_path / "renamed", save_original_format=True)
            with pytest.raises(shardfold.LayoutMismatchError, match=r"Trainer.*functools\.partial"):
                operator.publish(tmp_path / "renamed")
        operator.publish(tmp_path / "base")
        client.fetch(tmp_path / "site/checkpoint-1")
        assert_same_tensors(run_trainer(model, tmp_path / "site", 2), copy_weights(base))
        client.submit(tmp_path / "site/checkpoint-2", operator.open_round([1], min_sites=1)["round"])
        assert_same_tensors(operator.fetch_state_dict()[1], copy_weights(model))


@pytest.mark.parametrize("freeze", [[], ["*.experts.*"]])
def test_separate_experts_are_read_as_fused_tensors(tmp_path, freeze):
    model = build_transformer("mixtral", **EXPERT_OPTIONS["mixtral"])
    model.save_pretrained(tmp_path / "fused", save_original_format=False)
    train_model(model)
    model.save_pretrained(tmp_path / "separate", **SHARDED)
    with start_cluster(tmp_path / "fused") as cluster:
        operator = cluster.connect_operator()
        operator.publish(tmp_path / "fused", freeze=freeze)
        operator.publish(tmp_path / "separate")
        operator.fetch(tmp_path / "separate")
        loaded = transformers.AutoModelForCausalLM.from_pretrained(tmp_path / "separate")
        assert_same_tensors(loaded.state_dict(), model.state_dict())
        model.save_pretrained(tmp_path / "incomplete")
        tensors = safetensors.torch.load_file(tmp_path / "incomplete/model.safetensors")
        del tensors["model.layers.0.block_sparse_moe.experts.7.w3.weight"]
        with pytest.raises(shardfold.LayoutMismatchError, match=r"lacks .*experts\.7\.w3"):
            operator.publish(tensors)


@pytest.mark.parametrize("model_type", ["mixtral", "qwen3_moe"])
def test_separate_experts_are_fused_in_a_trainer_checkpoint(tmp_path, model_type):
    base, earlier, model = (build_transformer(model_type, **EXPERT_OPTIONS[model_type]) for _ in range(3))
    base.save_pretrained(tmp_path / "base")
    run_trainer(earlier, tmp_path / "site", 1)
    with start_cluster(tmp_path / "base") as cluster:
        operator, client = cluster.connect_operator(), cluster.connect_site(1)
        operator.publish(tmp_path / "base")
        for _ in range(2):
            client.fetch(tmp_path / "site/checkpoint-1")
        assert_same_tensors(run_trainer(model, tmp_path / "site", 2), copy_weights(base))
        client.submit(tmp_path / "site/checkpoint-2", operator.open_round([1], min_sites=1)["round"])
        client.fetch(tmp_path / "site/checkpoint-2")
    loaded = transformers.AutoModelForCausalLM.from_pretrained(tmp_path / "site/checkpoint-2")
    assert_same_tensors(loaded.state_dict(), model.state_dict())
    assert_same_tensors(run_trainer(earlier, tmp_path / "site", 3), copy_weights(model))


def test_experts_of_another_architecture_are_not_fetched_into_a_trainer_checkpoint(tmp_path):
    model = build_transformer("phimoe", **EXPERT_OPTIONS["phimoe"])
    model.save_pretrained(tmp_path / "base")
    run_trainer(model, tmp_path / "site", 1)
    with start_cluster(tmp_path / "base") as cluster:
        operator, client = cluster.connect_operator(), cluster.connect_site(1)
        operator.publish(tmp_path / "base")
        with pytest.raises(shardfold.InvalidInputError, match=r"Trainer would resume.*--new-layout"):
            client.fetch(tmp_path / "site/checkpoint-1")
        client.fetch(tmp_path / "base")
        model.save_pretrained(tmp_path / "fused", save_original_format=False)
        operator.publish(tmp_path / "fused", new_layout=True)
        with pytest.raises(shardfold.InvalidInputError, match=r"would delete .*moe\.gate\.weight"):
            client.fetch(tmp_path / "site/checkpoint-1")
        (tmp_path / "site/checkpoint-1/model.safetensors").unlink()
        client.fetch(tmp_path / "site/checkpoint-1")
    resumed = build_transformer("phimoe", **EXPERT_OPTIONS["phimoe"])
    assert_same_tensors(run_trainer(resumed, tmp_path / "site", 2), copy_weights(model))


def test_state_of_accelerate_is_no_later_save(library, tmp_path):
    cluster, build_model, _ = library
    model, accelerator = build_model(), accelerate.Accelerator(cpu=True)
    optimizer = torch.optim.Adam(model.parameters())
    accelerator.prepare(optimizer, torch.optim.lr_scheduler.StepLR(optimizer, 1))
    train_model(model)
    optimizer.step()
    model.save_pretrained(tmp_path)
    for path in tmp_path.iterdir():
        os.utime(path, (1, 1))
    accelerator.save_state(tmp_path)
    assert {"optimizer.bin", "scheduler.bin", "random_states_0.pkl"} < set(os.listdir(tmp_path))
    assert cluster.connect_operator().publish(tmp_path)["is_committed"]


def test_advice_for_a_published_file_with_extra_buffers_works(tmp_path):
    model = build_transformer()
    published = {**model.state_dict(), "model.layers.0.self_attn.rotary_emb.inv_freq": torch.ones(8)}
    with (
        start_cluster(published) as cluster,
        pytest.raises(shardfold.LayoutMismatchError, match=r"buffers.*save_original_format=False"),
    ):
        cluster.connect_operator().publish(model.state_dict())
    model.save_pretrained(tmp_path, save_original_format=False)
    with start_cluster(tmp_path) as cluster:
        assert cluster.connect_operator().publish(model.state_dict())["is_committed"]


@pytest.mark.parametrize("model_type", ["granitemoe", "gpt_neox"])
def test_saved_names_are_not_fetched_into_a_trainer_checkpoint(tmp_path, model_type):
    base, earlier, model = (build_transformer(model_type, num_local_experts=2) for _ in range(3))
    base.save_pretrained(tmp_path / "saved")
    base.save_pretrained(tmp_path / "live", save_original_format=False)
    run_trainer(earlier, tmp_path / "site", 1)
    with start_cluster(tmp_path / "saved") as cluster:
        operator, client = cluster.connect_operator(), cluster.connect_site(1)
        operator.publish(tmp_path / "saved")
        with pytest.raises(shardfold.InvalidInputError, match=r"Trainer would resume.*from_pretrained"):
            client.fetch(tmp_path / "site/checkpoint-1")
        client.fetch(tmp_path / "other")
        operator.publish(tmp_path / "live", new_layout=True)
        (tmp_path / "site/checkpoint-1/model.safetensors").unlink()
        client.fetch(tmp_path / "site/checkpoint-1")
    assert_same_tensors(run_trainer(model, tmp_path / "site", 2), copy_weights(base))


def build_encoder_decoder():
    """The encoder is not the default one, and its saved names resemble the live names of the decoder."""
    encoder = transformers.SwinConfig(image_size=16, embed_dim=8, depths=[1], num_heads=[2], window_size=2)
    decoder = transformers.BertConfig(**LANGUAGE_MODEL)
    configuration = transformers.VisionEncoderDecoderConfig.from_encoder_decoder_configs(encoder, decoder)
    return transformers.VisionEncoderDecoderModel(configuration)


def build_vision_language_model(model_type):
    """The vision tower is not the default one, and is under `model`."""
    vision = transformers.SiglipVisionConfig(
        hidden_size=8, intermediate_size=8, num_hidden_layers=1, num_attention_heads=2, image_size=32
    )
    text = transformers.Qwen2Config(**LANGUAGE_MODEL)
    configuration = transformers.AutoConfig.for_model(model_type, vision_config=vision, text_config=text)
    model = transformers.AutoModelForImageTextToText.from_config(configuration)
    # As after `from_pretrained`, it saves the names of the library's published files.
    model._weight_conversions = get_model_conversion_mapping(model, add_legacy=False)
    return model


def build_detector():
    """Its default configuration needs timm."""
    backbone = transformers.ResNetConfig(embedding_size=8, hidden_sizes=[8], depths=[1], out_indices=[1])
    sizes = {"d_model": 32, "encoder_layers": 1, "decoder_layers": 1}
    return transformers.DetrForObjectDetection(transformers.DetrConfig(backbone_config=backbone, **sizes))


@pytest.mark.parametrize(
    ("build_model", "convert_name"),
    [
        pytest.param(
            lambda: build_transformer("bert", is_decoder=True),
            lambda name: name.replace("LayerNorm.weight", "LayerNorm.gamma"),
            id="legacy",
        ),
        pytest.param(
            lambda: build_transformer("gpt2"), lambda name: name.removeprefix("transformer."), id="prefix"
        ),
        pytest.param(build_encoder_decoder, str, id="submodel"),
        pytest.param(lambda: build_vision_language_model("fast_vlm"), str, id="nested"),
        pytest.param(lambda: build_vision_language_model("aya_vision"), str, id="aya_vision"),
        pytest.param(build_detector, str, id="detr"),
    ],
)
def test_other_converted_names_are_not_fetched_into_a_trainer_checkpoint(tmp_path, build_model, convert_name):
    model, checkpoint = build_model(), tmp_path / "checkpoint-1"
    model.save_pretrained(checkpoint)
    model.save_pretrained(tmp_path / "live", save_original_format=False)
    transformers.TrainerState().save_to_json(checkpoint / "trainer_state.json")
    path = checkpoint / "model.safetensors"
    saved = {convert_name(name): tensor.clone() for name, tensor in safetensors.torch.load_file(path).items()}
    if model.config.model_type == "bert":  # A model saves the legacy names that it was loaded from.
        safetensors.torch.save_file(saved, path)
    with start_cluster(saved) as cluster:
        operator, client = cluster.connect_operator(), cluster.connect_site(1)
        operator.publish(saved)
        with pytest.raises(shardfold.InvalidInputError, match=r"Trainer would resume.*from_pretrained"):
            client.fetch(checkpoint)
        operator.publish(tmp_path / "live", new_layout=True)
        path.unlink()
        client.fetch(checkpoint)
