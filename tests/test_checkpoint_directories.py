"""`submit` sends what was trained or refuses, and `fetch` leaves exactly the round."""

import fcntl
import json
import os

import numpy as np
import pytest
from safetensors import safe_open
from safetensors.numpy import load_file, save_file

from tests.support.cluster import Cluster
from tests.support.command import EXIT_USAGE, wait_until
from tests.support.models import INDEX_NAME, save_checkpoint

MODEL = {name: np.full(64, value, np.float32) for value, name in enumerate(["embed", "layer", "norm"], 1)}
VECTOR = np.concatenate(list(MODEL.values()))
TRAINED = {name: 2 * tensor for name, tensor in MODEL.items()}
TRAINING_STATE = {"momentum": VECTOR}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Round 1 is `MODEL`, and round 2 is open."""
    directory = tmp_path_factory.mktemp("published")
    save_file(MODEL, directory / "model.safetensors")
    cluster = Cluster(directory / "cluster")
    try:
        cluster.create(directory / "model.safetensors", [1, 2], aggregators=2, coordinators=1)
        cluster.run_command("model", "publish", directory / "model.safetensors").expect_success()
        cluster.open_round(cutoff="2h")
        yield cluster
    finally:
        cluster.close()


def publish_model(start_cluster, tmp_path, model, **options):
    path = tmp_path / "published.safetensors"
    save_file(model, path)
    cluster = start_cluster(path, [1, 2], aggregators=2, coordinators=1)
    cluster.run_command("model", "publish", path, **options).expect_success()
    return cluster


def save_in_order(directory, files):
    for index, (name, tensors) in enumerate(files.items(), 1):
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        save_file(tensors, directory / name)
        os.utime(directory / name, (index, index))


def expect_refused_submit(cluster, directory, message_part):
    cluster.start_submit(1, directory, 2).wait_for_exit(30).expect_error(EXIT_USAGE, message_part)


def test_flat_output_has_frozen_tensors_in_name_order(start_cluster, tmp_path):
    cluster = publish_model(start_cluster, tmp_path, MODEL, freeze="embed")
    cluster.run_round(dict.fromkeys([1, 2], tmp_path / "published.safetensors"))
    np.save(tmp_path / "permuted.npy", np.roll(VECTOR, -64))
    for name in ("new.npy", "permuted.npy"):
        cluster.run_command("fetch", tmp_path / name).expect_success()
        assert np.load(tmp_path / name).tolist() == VECTOR.tolist()
    copied = cluster.run_command("fetch", tmp_path / "new.f32", reference=tmp_path / "new.npy")
    assert copied.expect_success()["wire_bytes"] < VECTOR.nbytes
    assert (tmp_path / "new.f32").read_bytes() == VECTOR.tobytes()


def test_prompt_adapter_replaces_no_whole_model(start_cluster, tmp_path):
    cluster = publish_model(start_cluster, tmp_path, {"prompt_embeddings": VECTOR})
    save_in_order(tmp_path / "base", {"model.safetensors": MODEL})
    cluster.run_command("fetch", tmp_path / "base").expect_error(EXIT_USAGE, "PEFT adapter")
    assert set(load_file(tmp_path / "base/model.safetensors")) == set(MODEL)
    cluster.run_command("fetch", tmp_path / "new").expect_success()
    assert os.listdir(tmp_path / "new") == ["adapter_model.safetensors"]


@pytest.mark.parametrize(
    "later_name",
    [
        "policy/model.safetensors",
        "policy/adapter_model.bin",
        "step-100/shard-00001-model-00001-of-00001.safetensors",
        "out/checkpoint-1/policy/adapter_model.safetensors",
        "outputs/2027-01-09/12-00-00/checkpoints/step-10/model.safetensors",
        "model-00001-of-00001.safetensors",
        "trained.safetensors",
        "trained.sft",
        "trained.model",
        "steps/100",
        "pytorch_model.fp16.bin",
        "pytorch_model.bin",
    ],
)
def test_later_save_is_refused(cluster, tmp_path, later_name):
    files = {"model.safetensors": MODEL, later_name: MODEL, "optimizer.safetensors": TRAINING_STATE}
    save_in_order(tmp_path, files)
    expect_refused_submit(cluster, tmp_path, f"{later_name} is newer")
    cluster.run_command("model", "publish", tmp_path).expect_error(EXIT_USAGE, f"{later_name} is newer")


@pytest.mark.parametrize(
    "files",
    [
        {"state/model.safetensors": ["a", "b"]},
        {"pytorch_lora_weights.safetensors": ["a", "b"]},
        {"state/model-00001-of-00002.safetensors": ["a"], "state/model-00002-of-00002.safetensors": ["b"]},
        {"trained.safetensors": ["text.embed", "text.layer", "text.norm"]},
    ],
)
def test_later_save_with_renamed_tensors_is_refused(cluster, tmp_path, files):
    renamed = {path: dict.fromkeys(names, MODEL["norm"]) for path, names in files.items()}
    save_in_order(tmp_path, {"model.safetensors": MODEL} | renamed)
    expect_refused_submit(cluster, tmp_path, f"{next(iter(files))} is newer")


def expect_accepted_file(cluster, directory, later_name, checkpoint_name="model.safetensors"):
    """The refusal of `directory` names the checkpoint's file, which is accepted."""
    round_number = cluster.open_round([1], min_sites=1)
    result = cluster.submit_update(1, directory, round_number)
    result.expect_error(EXIT_USAGE, f"{later_name} is newer", f"name {directory / checkpoint_name} instead")
    cluster.submit_update(1, directory / checkpoint_name, round_number, allow_unchanged=True).expect_success()


@pytest.mark.parametrize(
    "later_name", ["critic.safetensors", "reward/model.safetensors", "cache/a/b/c/1.bin"]
)
def test_later_file_of_a_comparable_size_is_refused_for_any_content(start_cluster, tmp_path, later_name):
    cluster, directory = publish_model(start_cluster, tmp_path, MODEL), tmp_path / "site"
    save_in_order(directory, {"model.safetensors": TRAINED, later_name: {"other": MODEL["norm"]}})
    expect_accepted_file(cluster, directory, later_name)


def test_sizes_of_later_files_are_added(start_cluster, tmp_path):
    """Orbax and Zarr save each tensor in a directory of its own."""
    cluster, directory = publish_model(start_cluster, tmp_path, MODEL), tmp_path / "site"
    save_in_order(directory, {"model.safetensors": TRAINED})
    byte_count = (directory / "model.safetensors").stat().st_size // 10
    (directory / "a").mkdir()
    (directory / "a/0").write_bytes(bytes(byte_count))
    cluster.submit_update(1, directory, cluster.open_round([1], min_sites=1)).expect_success()
    (directory / "b").mkdir()
    (directory / "b/0").write_bytes(bytes(1))
    expect_accepted_file(cluster, directory, "a/0")


@pytest.mark.parametrize(("name", "byte_count"), [("trained.safetensors", 300), ("a/model.safetensors", 20)])
def test_truncated_later_save_is_refused(cluster, tmp_path, name, byte_count):
    save_in_order(tmp_path, {"model.safetensors": MODEL, name: MODEL})
    os.truncate(tmp_path / name, byte_count)
    expect_refused_submit(cluster, tmp_path, f"{name} is newer")


def test_later_logs_and_tokenizers_are_ignored(start_cluster, tmp_path):
    cluster, directory = publish_model(start_cluster, tmp_path, MODEL), tmp_path / "site"
    names = [
        "tokenizer.json",
        "tokenizer.model",
        "train.log",
        "runs/1/events.out.tfevents.1.host",
        ".git/pack",
    ]
    save_in_order(directory, {"model.safetensors": TRAINED} | dict.fromkeys(names, TRAINING_STATE))
    for name in ("source.spm", "spm_char.model", "bpe.codes", "prophetnet.tokenizer"):
        (directory / name).write_bytes(b"\n\x0e\n\x05<unk>" * 1000)
    cluster.submit_update(1, directory, cluster.open_round([1], min_sites=1)).expect_success()


@pytest.mark.parametrize("is_cache", [True, False], ids=["cache", "local_dir"])
def test_other_formats_of_a_hub_download_are_ignored_until_they_change(start_cluster, tmp_path, is_cache):
    cluster, directory = publish_model(start_cluster, tmp_path, MODEL), tmp_path / "snapshots/1"
    names = ["model.safetensors", "pytorch_model.bin", "tf_model.h5"]
    save_in_order(tmp_path / "blobs" if is_cache else directory, dict.fromkeys(names, TRAINED))
    (record_directory := directory / ".cache/huggingface/download").mkdir(parents=True)
    for index, name in enumerate(names, 1):
        if is_cache:
            (directory / name).symlink_to(f"../../blobs/{name}")
        else:
            (record_directory / f"{name}.metadata").write_text(f"commit\netag\n{index}.012\n")
    cluster.run_command("model", "publish", directory).expect_success()
    os.utime(directory / "pytorch_model.bin", (2**32, 2**32))
    cluster.run_command("model", "publish", directory).expect_error(EXIT_USAGE, "pytorch_model.bin is newer")


@pytest.mark.parametrize("prefix", ["", "language_model."])
def test_later_npz_archive_is_refused(cluster, tmp_path, prefix):
    save_in_order(tmp_path, {"model.safetensors": MODEL})
    np.savez(tmp_path / "trained.npz", **{prefix + name: tensor for name, tensor in MODEL.items()})
    expect_refused_submit(cluster, tmp_path, "trained.npz is newer")


def test_save_after_rank_files_is_refused(cluster, tmp_path):
    names = ["shard-00001-model-00001-of-00001.safetensors", "final/model.safetensors"]
    save_in_order(tmp_path, dict.fromkeys(names, MODEL))
    sharding = json.dumps({name: {"saved_offsets": [0]} for name in MODEL})
    save_file(MODEL, tmp_path / names[0], {"DCP_SHARDING_INFO": sharding})
    os.utime(tmp_path / names[0], (1, 1))
    expect_refused_submit(cluster, tmp_path, "final/model.safetensors is newer")


def test_later_distcp_save_is_refused_unless_it_is_an_optimizer(start_cluster, tmp_path):
    cluster, directory = publish_model(start_cluster, tmp_path, MODEL), tmp_path / "site"
    save_in_order(directory, {"model.safetensors": TRAINED, "optimizer_0/__0_0.distcp": TRAINING_STATE})
    cluster.run_round({1: directory, 2: directory})
    (directory / "step-9").mkdir()
    (directory / "step-9/__0_0.distcp").touch()
    expect_accepted_file(cluster, directory, "step-9/__0_0.distcp")


def test_skip_frozen_deletes_no_frozen_tensor_of_its_output(start_cluster, tmp_path):
    cluster, directory = publish_model(start_cluster, tmp_path, MODEL, freeze="embed"), tmp_path / "site"
    save_in_order(directory, {"model.safetensors": MODEL})
    for output, after in [(directory, None), (directory / "model.safetensors", None), (directory, 1)]:
        cluster.run_command("fetch", output, "--skip-frozen", after=after).expect_error(EXIT_USAGE, "embed")
    assert set(load_file(directory / "model.safetensors")) == set(MODEL)
    for _ in range(2):
        cluster.run_command("fetch", tmp_path / "part", "--skip-frozen").expect_success()


def test_skip_frozen_deletes_no_frozen_tensor_of_a_directory_that_submit_refuses(start_cluster, tmp_path):
    cluster, directory = publish_model(start_cluster, tmp_path, MODEL, freeze="embed"), tmp_path / "site"
    cluster.run_command("fetch", directory).expect_success()
    for name in ("update.safetensors", "model.safetensors"):
        save_file({"layer": MODEL["layer"]}, directory / name)
        cluster.run_command("fetch", directory, "--skip-frozen").expect_error(EXIT_USAGE, "embed")
        (directory / name).unlink()


def test_skip_frozen_hides_no_frozen_tensor_of_a_downloaded_model(start_cluster, tmp_path):
    model = {f"transformer.{name}": tensor for name, tensor in MODEL.items()} | {"embed": VECTOR}
    cluster = publish_model(start_cluster, tmp_path, model, freeze="transformer.[en]*")
    for name, message_part in [("model.safetensors", '"norm"'), ("pytorch_model.bin", "pytorch_model.bin")]:
        save_in_order(directory := tmp_path / name.replace(".", "-"), {name: MODEL})
        cluster.run_command("fetch", directory, "--skip-frozen").expect_error(EXIT_USAGE, message_part)
    for _ in range(2):
        cluster.run_command("fetch", tmp_path / "part", "--skip-frozen").expect_success()


def test_skip_frozen_replaces_a_flat_vector_beside_a_configuration(start_cluster, tmp_path):
    cluster = publish_model(start_cluster, tmp_path, MODEL, freeze="embed")
    (tmp_path / "config.json").touch()
    for _ in range(2):
        cluster.run_command("fetch", tmp_path / "result.npy", "--skip-frozen").expect_success()


def test_skip_frozen_deletes_no_renamed_frozen_tensor(start_cluster, tmp_path):
    cluster, directory = publish_model(start_cluster, tmp_path, MODEL, freeze="embed"), tmp_path / "site"
    save_in_order(
        directory, {"model.safetensors": {name.replace("embed", "wte"): MODEL[name] for name in MODEL}}
    )
    cluster.run_command("fetch", directory, "--skip-frozen").expect_error(EXIT_USAGE, "wte")
    (directory / "config.json").touch()
    for output in (directory, directory / "model.safetensors"):
        cluster.run_command("fetch", output, "--skip-frozen").expect_error(EXIT_USAGE, "wte")
    save_file({name: MODEL[name] for name in ("layer", "norm")}, directory / "model.safetensors")
    cluster.run_command("fetch", directory, "--skip-frozen").expect_success()


def test_skip_frozen_deletes_no_frozen_tensor_under_its_tied_name(start_cluster, tmp_path):
    save_file(MODEL, path := tmp_path / "published.safetensors", {"head": "embed"})
    cluster, directory = start_cluster(path, [1], aggregators=2, coordinators=1), tmp_path / "site"
    cluster.run_command("model", "publish", path, freeze="embed").expect_success()
    save_in_order(
        directory, {"model.safetensors": {name.replace("embed", "head"): MODEL[name] for name in MODEL}}
    )
    for output in (directory, directory / "model.safetensors"):
        cluster.run_command("fetch", output, "--skip-frozen").expect_error(EXIT_USAGE, '"head"')


@pytest.mark.parametrize("is_sharded", [False, True])
@pytest.mark.parametrize(
    ("prefix", "local_name"),
    [
        ("", "head"),
        ("", "teacher.embed"),
        ("", "layer.experts.0.w1"),
        ("base.", "head"),
        ("base.", "other.embed"),
    ],
)
def test_fetch_deletes_no_local_tensor(cluster, tmp_path, prefix, local_name, is_sharded):
    held = {prefix + name: tensor for name, tensor in TRAINED.items()} | {local_name: TRAINED["embed"]}
    if is_sharded:
        save_checkpoint(tmp_path / "site", held, 2)
    else:
        save_in_order(tmp_path / "site", {"model.safetensors": held})
    contents = read_files(tmp_path / "site")
    for after in (None, 1):
        cluster.run_command("fetch", tmp_path / "site", after=after).expect_error(
            EXIT_USAGE, f'"{local_name}"'
        )
    assert read_files(tmp_path / "site") == contents


def test_fetch_deletes_no_tensor_that_is_saved_during_its_download(start_cluster, tmp_path):
    model, directory = {"embed": np.random.default_rng(0).random(250_000, np.float32)}, tmp_path / "site"
    cluster = publish_model(start_cluster, tmp_path, model)
    directory.mkdir()
    fetch = cluster.start_command("fetch", directory, max_rate="200kB/s")
    wait_until((directory / ".shardfold.partial/data").exists, "staged files")
    save_file(model | {"head": VECTOR}, directory / "model.safetensors")
    fetch.wait_for_exit().expect_error(EXIT_USAGE, '"head"')
    assert set(load_file(directory / "model.safetensors")) == {"embed", "head"}


def read_files(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir()}


def test_fetch_deletes_no_local_shard_of_a_fetched_index(cluster, tmp_path):
    cluster.run_command("fetch", tmp_path).expect_success()
    index = json.loads((tmp_path / INDEX_NAME).read_text())
    index["weight_map"]["head"] = "local.safetensors"
    (tmp_path / INDEX_NAME).write_text(json.dumps(index))
    save_file({"head": VECTOR}, tmp_path / "local.safetensors")
    cluster.run_command("fetch", tmp_path).expect_error(EXIT_USAGE, '"head"')
    assert set(load_file(tmp_path / "local.safetensors")) == {"head"}


def test_fetch_replaces_tied_copies_and_constant_buffers(start_cluster, tmp_path):
    matrix, directory = VECTOR.reshape(3, 64), tmp_path / "site"
    cluster = publish_model(start_cluster, tmp_path, {"base.embed": matrix, "base.norm": VECTOR})
    directory.mkdir()
    for held, metadata, exit_code in [
        ({"embed": matrix, "norm": VECTOR, "h.0.attn.bias": VECTOR}, None, 0),
        ({"base.embed": 2 * matrix, "base.norm": VECTOR, "lm_head.weight": 2 * matrix}, None, 0),
        ({"base.embed": 2 * matrix, "base.norm": VECTOR, "teacher": 2 * matrix}, None, EXIT_USAGE),
        ({"base.norm": VECTOR, "head": 2 * matrix}, {"base.embed": "head"}, 0),
        ({"base.embed": 2 * matrix, "base.norm": VECTOR, "lm_head.weight": 3 * matrix}, None, EXIT_USAGE),
    ]:
        save_file(held, directory / "model.safetensors", metadata)
        assert cluster.run_command("fetch", directory).exit_code == exit_code
        expected_names = set(held) if exit_code else {"base.embed", "base.norm"}
        assert set(load_file(directory / "model.safetensors")) == expected_names


@pytest.mark.parametrize("name", ["backup.safetensors", "model.backup.safetensors", "model.ema.safetensors"])
def test_fetch_replaces_a_file_of_another_name_only_if_it_is_the_output(cluster, tmp_path, name):
    save_in_order(tmp_path, {name: TRAINED})
    (tmp_path / "config.json").write_text("{}")
    contents = read_files(tmp_path)
    cluster.run_command("fetch", tmp_path).expect_error(EXIT_USAGE, name, "name that file")
    assert read_files(tmp_path) == contents
    cluster.run_command("fetch", tmp_path / name).expect_success()
    assert load_file(tmp_path / name)["norm"].tolist() == MODEL["norm"].tolist()


@pytest.mark.parametrize(
    "live_name", ["q.lora_A.weight", "_orig_mod.q.lora_A.weight", "q.lora_A.local.weight"]
)
def test_state_that_follows_a_peft_save_is_refused(start_cluster, tmp_path, live_name):
    adapter, directory = {"q.lora_A.weight": VECTOR}, tmp_path / "site"
    cluster = publish_model(start_cluster, tmp_path, adapter)
    files = dict.fromkeys(["README.md", "adapter_model.safetensors"], adapter)
    save_in_order(directory, files | {"state/model.safetensors": {live_name: VECTOR}})
    result = cluster.submit_update(1, directory, cluster.open_round([1], min_sites=1))
    result.expect_error(EXIT_USAGE, "state/model.safetensors is newer")


def test_waiting_fetch_completes_a_directory_of_frozen_tensors(start_cluster, tmp_path):
    cluster, directory = publish_model(start_cluster, tmp_path, MODEL, freeze="embed"), tmp_path / "site"
    save_in_order(directory, {"model.safetensors": {"embed": MODEL["embed"]}})
    cluster.run_command("fetch", directory, after=0).expect_success()
    assert set(load_file(directory / "model.safetensors")) == set(MODEL)


@pytest.mark.parametrize(
    "name", ["diffusion_pytorch_model.fp16.bin", "pytorch_model.fp16-00001-of-00002.bin"]
)
def test_fetch_beside_a_pickled_variant_is_refused(cluster, tmp_path, name):
    (tmp_path / name).touch()
    cluster.run_command("fetch", tmp_path).expect_error(EXIT_USAGE, name)
    (tmp_path / name).rename(tmp_path / name.replace(".fp16", ""))
    cluster.run_command("fetch", tmp_path).expect_success()


@pytest.mark.parametrize(
    ("loaded_name", "other_name"),
    [
        ("pytorch_model-00001-of-00002.bin", "model.fp16.safetensors"),
        ("pytorch_model.fp16.bin", "model.safetensors"),
    ],
)
def test_fetch_is_refused_if_a_library_would_load_a_pickle_instead(
    cluster, tmp_path, loaded_name, other_name
):
    save_in_order(tmp_path, {other_name: MODEL})
    for name in ("config.json", loaded_name):
        (tmp_path / name).touch()
    cluster.run_command("fetch", tmp_path).expect_error(EXIT_USAGE, loaded_name)
    (tmp_path / loaded_name).rename(tmp_path / "training_args.bin")
    cluster.run_command("fetch", tmp_path).expect_success()


def test_fetch_beside_a_pickle_replaces_no_update(cluster, tmp_path):
    save_in_order(
        tmp_path, dict.fromkeys(["config.json", "pytorch_model.bin", "update.safetensors"], TRAINED)
    )
    cluster.run_command("fetch", tmp_path).expect_error(EXIT_USAGE, "update.safetensors", "name that file")


@pytest.mark.parametrize("output_name", ["", "adapter_model.safetensors"])
def test_adapter_that_is_saved_after_an_unchanged_fetch_is_refused(start_cluster, tmp_path, output_name):
    adapter, directory = {"base_model.model.lora_A.weight": VECTOR}, tmp_path / "site"
    cluster = publish_model(start_cluster, tmp_path, adapter)
    directory.mkdir()
    save_file(adapter, directory / "adapter_model.safetensors")
    cluster.run_command("fetch", directory).expect_success()
    for seconds, name in enumerate(["README.md", "adapter_model.safetensors", "adapter_config.json"], 1):
        (directory / name).touch()
        os.utime(directory / name, (seconds, seconds))
    assert cluster.run_command("fetch", directory / output_name).expect_success()["bytes_received"] == 0
    (directory / "trained").mkdir()
    save_file(adapter, path := directory / "trained/adapter_model.safetensors")
    os.utime(path, (2**32, 2**32))
    result = cluster.submit_update(1, directory, cluster.open_round([1], min_sites=1))
    result.expect_error(EXIT_USAGE, "trained/adapter_model.safetensors is newer")


def test_earlier_saves_and_training_state_are_ignored(start_cluster, tmp_path):
    cluster, directory = publish_model(start_cluster, tmp_path, MODEL), tmp_path / "site"
    files = dict.fromkeys(["pytorch_model.bin", "checkpoint-1/model.safetensors"], MODEL)
    state = dict.fromkeys(["optimizer.safetensors", "optimizer.pt", "training_args.bin"], TRAINING_STATE)
    save_in_order(directory, files | {"model.safetensors": TRAINED} | state)
    round_number = cluster.run_round({1: directory, 2: directory})
    assert np.load(cluster.fetch_round(round_number)).tolist() == (2 * VECTOR).tolist()


def add_images(directory, indexes):
    """Hard links are faster to create than files."""
    for index in indexes:
        if index % 1000 == 0:
            (directory / f"{index}.png").write_bytes(bytes(1000))
        else:
            os.link(directory / f"{index - index % 1000}.png", directory / f"{index}.png")


def test_data_set_is_searched_up_to_the_entry_limit_and_then_refused(start_cluster, tmp_path):
    cluster, directory = publish_model(start_cluster, tmp_path, MODEL), tmp_path / "site"
    save_in_order(directory, {"model.safetensors": TRAINED})
    (images := directory / "data/train/images/0").mkdir(parents=True)
    (directory / "cycle").symlink_to(directory)
    add_images(images, range(20_001))
    cluster.submit_update(1, directory, cluster.open_round([1], min_sites=1)).expect_success()
    (images / "run").mkdir()
    save_file(MODEL, images / "run/model.safetensors")
    expect_accepted_file(cluster, directory, "run/model.safetensors")
    (images / "run/model.safetensors").unlink()
    add_images(images, range(20_001, 100_000))
    result = cluster.submit_update(1, directory, cluster.open_round())
    result.expect_error(EXIT_USAGE, "over 100000 files", "model.safetensors instead")


def test_offered_directory_is_resumed_after_a_later_save(start_cluster, tmp_path):
    cluster, directory = publish_model(start_cluster, tmp_path, MODEL), tmp_path / "site"
    save_in_order(directory, {"model.safetensors": TRAINED})
    round_number = cluster.open_round()
    first = cluster.start_submit(1, directory, round_number)
    cluster.wait_for_offers(round_number, [1])
    first.kill()
    (directory / "checkpoint-1").mkdir()
    save_file(MODEL, directory / "checkpoint-1/model.safetensors")
    cluster.start_submit(2, directory / "model.safetensors", round_number)
    cluster.submit_update(1, directory, round_number).expect_success()


def test_adapter_that_is_saved_after_a_peft_save_is_refused(start_cluster, tmp_path):
    """PEFT saves a second adapter of one model in the same way."""
    cluster, directory = publish_model(start_cluster, tmp_path, MODEL), tmp_path / "site"
    names = [
        "README.md",
        "adapter_model.safetensors",
        "adapter_config.json",
        "trained/adapter_model.safetensors",
    ]
    save_in_order(directory, dict.fromkeys(names, TRAINED))
    expect_accepted_file(cluster, directory, names[-1], "adapter_model.safetensors")


@pytest.mark.parametrize(
    "names",
    [
        ["adapter_config.json", "adapter_model.safetensors", "trained/adapter_model.safetensors"],
        ["adapter_model.safetensors", "adapter_config.json", "checkpoint-1/adapter_model.safetensors"],
    ],
    ids=["after a fetch", "by a trainer"],
)
def test_later_adapter_without_a_model_card_is_refused(cluster, tmp_path, names):
    save_in_order(tmp_path, dict.fromkeys(["README.md", *names], MODEL))
    expect_refused_submit(cluster, tmp_path, f"{names[-1]} is newer")


def test_fetch_replaces_only_a_checkpoint_with_a_common_tensor(cluster, tmp_path):
    save_file({"other.weight": VECTOR}, tmp_path / "model.safetensors")
    cluster.run_command("fetch", tmp_path).expect_error(EXIT_USAGE, "no tensor of the cluster's model")
    save_file({"transformer.embed": VECTOR}, tmp_path / "model.safetensors")
    cluster.run_command("fetch", tmp_path).expect_success()


def test_fetch_is_refused_if_the_configuration_names_other_weights(cluster, tmp_path):
    save_in_order(tmp_path, dict.fromkeys(["model.safetensors", "custom.safetensors"], MODEL))
    config = {"transformers_weights": "./custom.safetensors", "limits": [-np.inf, np.nan]}
    (tmp_path / "config.json").write_text(json.dumps(config))
    cluster.run_command("fetch", tmp_path).expect_error(EXIT_USAGE, "transformers_weights", "custom")
    (tmp_path / "model.safetensors").unlink()
    cluster.run_command("fetch", tmp_path).expect_success()


def test_whole_save_over_a_listed_shard_is_refused(cluster, tmp_path):
    save_in_order(tmp_path, {"rest.safetensors": {"norm": MODEL["norm"]}, "model.safetensors": MODEL})
    weight_map = dict.fromkeys(MODEL, "model.safetensors") | {"norm": "rest.safetensors"}
    (tmp_path / INDEX_NAME).write_text(json.dumps({"weight_map": weight_map}))
    expect_refused_submit(cluster, tmp_path, "two checkpoints")


@pytest.mark.parametrize("link_name", [".output.npy.partial", ".output.npy.partial/progress"])
def test_fetch_follows_no_link_at_its_staging_path(cluster, tmp_path, link_name):
    kept_path = tmp_path / "own/run/notes.txt"
    kept_path.parent.mkdir(parents=True)
    kept_path.write_text("kept")
    (tmp_path / link_name).parent.mkdir(exist_ok=True)
    (tmp_path / link_name).symlink_to(kept_path if link_name.endswith("progress") else tmp_path / "own")
    cluster.run_command("fetch", tmp_path / "output.npy").expect_error(EXIT_USAGE, "cannot write")
    assert (kept_path.read_text(), os.listdir(tmp_path / "own")) == ("kept", ["run"])


def test_fetch_into_a_new_directory_respects_the_lock_beside_it(cluster, tmp_path):
    for name in ("output", ".output.partial"):
        (tmp_path / name).mkdir()
    with open(tmp_path / ".output.partial/progress", "w") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        cluster.run_command("fetch", tmp_path / "output").expect_error(EXIT_USAGE, "another fetch")
    cluster.run_command("fetch", tmp_path / "output").expect_success()


@pytest.mark.parametrize(("tensors", "metadata"), [(MODEL, {"step": "7"}), ({"vector": VECTOR}, None)])
def test_output_with_the_same_bytes_and_another_header_is_replaced(cluster, tmp_path, tensors, metadata):
    save_file(tensors, tmp_path / "output.safetensors", metadata)
    cluster.run_command("fetch", tmp_path / "output.safetensors").expect_success()
    with safe_open(tmp_path / "output.safetensors", "numpy") as file:
        assert (file.keys(), file.metadata() or {}) == (list(MODEL), {})


def test_repeated_fetch_deletes_the_shards_that_an_interrupted_one_left(cluster, tmp_path):
    cluster.run_command("fetch", tmp_path).expect_success()
    save_file(MODEL, tmp_path / "model-00007-of-00007.safetensors")
    cluster.run_command("fetch", tmp_path).expect_success()
    weight_map = json.loads((tmp_path / INDEX_NAME).read_text())["weight_map"]
    assert set(os.listdir(tmp_path)) == {INDEX_NAME, *weight_map.values()}


def test_output_that_a_diffusers_index_overrides_is_refused(cluster, tmp_path):
    directory = save_checkpoint(tmp_path / "unet", MODEL, 2)
    (directory / INDEX_NAME).rename(directory / f"diffusion_pytorch_{INDEX_NAME}")
    result = cluster.run_command("fetch", directory / "diffusion_pytorch_model.safetensors")
    result.expect_error(EXIT_USAGE, INDEX_NAME)


@pytest.mark.parametrize("name", ["head.npy", "head"])
def test_later_save_of_one_small_tensor_is_refused(start_cluster, tmp_path, name):
    model = MODEL | {"large": np.ones(100_000, np.float32)}
    cluster, directory = publish_model(start_cluster, tmp_path, model), tmp_path / "site"
    save_in_order(directory, {"model.safetensors": model | TRAINED})
    with (directory / name).open("wb") as file:
        np.save(file, TRAINED["norm"])
    expect_accepted_file(cluster, directory, name)


def test_later_file_named_like_a_vocabulary_is_refused_for_other_content(cluster, tmp_path):
    save_in_order(tmp_path, {"model.safetensors": MODEL})
    VECTOR.tofile(tmp_path / "trained.model")
    expect_refused_submit(cluster, tmp_path, "trained.model is newer")


def test_shards_of_two_saves_are_refused(start_cluster, tmp_path):
    cluster = publish_model(start_cluster, tmp_path, MODEL)
    directory = save_checkpoint(tmp_path / "site", TRAINED, 2)
    first_shard, second_shard = sorted(directory.glob("*.safetensors"))
    for seconds, path in enumerate([second_shard, directory / INDEX_NAME, first_shard], 1):
        os.utime(path, (seconds, seconds))
    cluster.run_command("model", "publish", directory).expect_error(EXIT_USAGE, "interrupted")
    expect_accepted_file(cluster, directory, first_shard.name, INDEX_NAME)

    (record_directory := directory / ".cache/huggingface/download").mkdir(parents=True)
    (record_path := record_directory / f"{first_shard.name}.metadata").write_text("commit\netag\n3.012\n")
    cluster.run_command("model", "publish", directory).expect_success()
    record_path.unlink()
    os.utime(second_shard, (4, 4))
    cluster.run_command("model", "publish", directory).expect_success()

    # A download has written the index first, and a save over it has written the configuration and one shard.
    (directory / "config.json").touch()
    for path in (directory / "config.json", first_shard):
        os.utime(path, (5, 5))
    cluster.run_command("model", "publish", directory).expect_error(EXIT_USAGE, "newer than config.json")


def test_fetch_deletes_no_numbered_snapshot(cluster, tmp_path):
    names = [f"model-{index}-of-3.safetensors" for index in (1, 2, 3)] + ["model.safetensors"]
    save_in_order(tmp_path, dict.fromkeys(names, TRAINED))
    cluster.run_command("fetch", tmp_path).expect_success()
    assert [load_file(tmp_path / name)["embed"][0] for name in names] == [2, 2, 2, 1]


@pytest.mark.parametrize("name", ["whole.npy", "whole.f32"])
def test_skip_frozen_replaces_no_vector_of_the_whole_model(start_cluster, tmp_path, name):
    cluster, path = publish_model(start_cluster, tmp_path, MODEL, freeze="embed"), tmp_path / name
    cluster.run_command("fetch", path).expect_success()
    cluster.run_command("fetch", path, "--skip-frozen").expect_error(EXIT_USAGE, "frozen tensors")
    assert path.read_bytes().endswith(VECTOR.tobytes())
