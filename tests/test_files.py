"""Update and output files: each supported kind works, and each defect is named before any upload."""

import json
import os
import pickle
import struct
import zipfile

import numpy as np
import pytest
from huggingface_hub import hf_hub_download
from safetensors import safe_open
from safetensors.numpy import load_file, save, save_file

from tests.support.cluster import Cluster
from tests.support.command import EXIT_REFUSED, EXIT_USAGE
from tests.support.models import INDEX_NAME, generate_model, load_checkpoint, save_checkpoint, save_models
from tests.support.reference import assert_same_bits, assert_same_tensors, compute_mean, compute_model_mean

MODEL = generate_model(1)
PUBLISHED_MODELS = [
    "distilbert/distilgpt2",
    "timm/resnet18.a1_in1k",
    "sentence-transformers/all-MiniLM-L6-v2",
    "google-t5/t5-small",
]


def encode_safetensors(header, payload):
    header_bytes = json.dumps(header).encode()
    return struct.pack("<Q", len(header_bytes)) + header_bytes + payload


def encode_in_order(model, names):
    """Encodes float32 tensors in the given file order, without alignment."""
    header, payload = {}, b""
    for name in names:
        offsets = [len(payload), len(payload) + model[name].nbytes]
        header[name] = {"dtype": "F32", "shape": model[name].shape, "data_offsets": offsets}
        payload += model[name].tobytes()
    return encode_safetensors(header, payload)


def replace_element(name, index, value):
    tensor = MODEL[name].copy()
    tensor.flat[index] = value
    return save({**MODEL, name: tensor})


def expect_refusal_before_upload(cluster, round_number, update_path, *message_parts, **options):
    submit = cluster.start_submit(1, update_path, round_number, **options)
    error = submit.wait_for_exit().expect_error(EXIT_USAGE, *message_parts)
    assert not error["retryable"]
    assert submit.get_bytes_sent() == 0
    assert cluster.show_round(round_number)["offered"] == []


@pytest.fixture(scope="module")
def open_model_round(tmp_path_factory):
    """A cluster for `MODEL` with round 1 open, shared by the tests whose submissions change nothing."""
    directory = tmp_path_factory.mktemp("refusals")
    cluster = Cluster(directory / "cluster")
    try:
        cluster.create(save_models(directory, {1: MODEL})[1], [1, 2])
        yield cluster, cluster.open_round(cutoff="1h", deadline="2h")
    finally:
        cluster.close()


def test_npy_and_raw_vectors_are_interchangeable(cluster, workload, tmp_path):
    paths = {**workload.paths, 2: tmp_path / "update with spaces.f32", 3: tmp_path / "version2.npy"}
    workload.vectors[2].tofile(paths[2])
    with paths[3].open("wb") as file:
        np.lib.format.write_array(file, workload.vectors[3], version=(2, 0))
    round_number = cluster.run_round(paths, workload.weights)
    expected = compute_mean(workload.vectors, workload.weights)
    assert_same_bits(np.load(cluster.fetch_round(round_number, ".npy")), expected)
    assert_same_bits(np.fromfile(cluster.fetch_round(round_number, ".f32"), "<f4"), expected)


def test_defective_vectors_are_refused_before_upload(cluster, workload, tmp_path):
    round_number = cluster.open_round()
    vector = workload.vectors[1]
    np.save(tmp_path / "float64.npy", vector.astype(np.float64))
    np.save(tmp_path / "big-endian.npy", vector.astype(">f4"))
    np.save(tmp_path / "short.npy", vector[:-1])
    (tmp_path / "truncated.npy").write_bytes(workload.paths[1].read_bytes()[:-4])
    (tmp_path / "ragged.f32").write_bytes(vector.tobytes()[:-1])
    for name, cause in {
        "float64.npy": "f8",
        "big-endian.npy": ">f4",
        "short.npy": str(vector.size - 1),
        "truncated.npy": "truncated.npy",
        "ragged.f32": "ragged.f32",
        "absent.npy": "absent.npy",
    }.items():
        expect_refusal_before_upload(cluster, round_number, tmp_path / name, cause)
    workload.check_commit(cluster, round_number, workload.start_submits(cluster, round_number))


@pytest.mark.parametrize("container", ["NumPy", "zip", "safetensors", "pickle"])
def test_container_named_f32_is_refused(open_model_round, tmp_path, container):
    path, vector = tmp_path / "update.f32", np.ones(1000, np.float32)
    with path.open("wb") as file:
        if container in ("NumPy", "zip"):
            (np.save if container == "NumPy" else np.savez)(file, vector)
        else:
            file.write(pickle.dumps(vector) if container == "pickle" else save({"vector": vector}))
    expect_refusal_before_upload(*open_model_round, path, path.name, container)


def test_npz_archives_average_with_safetensors(start_cluster, tmp_path):
    generator = np.random.default_rng(1)
    models = {
        site: {
            "column.major": generator.standard_normal((7, 50, 31), np.float32).T,
            "half": generator.standard_normal(5001).astype(np.float16),
            "empty": np.zeros((0, 3), np.float32),
            "step": np.array(site),
        }
        for site in (1, 2, 3)
    }
    paths = {1: tmp_path / "stored.npz", 2: tmp_path / "compressed.npz"}
    np.savez(paths[1], **models[1])
    np.savez_compressed(paths[2], **models[2])
    models = {site: {name: array.copy() for name, array in model.items()} for site, model in models.items()}
    paths |= save_models(tmp_path, {3: models[3]})
    cluster = start_cluster(paths[1], paths)
    output_path = cluster.fetch_round(cluster.run_round(paths), ".safetensors")
    assert_same_tensors(load_file(output_path), compute_model_mean(models, dict.fromkeys(models, 1)))

    damaged = bytearray(paths[2].read_bytes())
    damaged[20_000] ^= 1
    paths[2].write_bytes(damaged)
    expect_refusal_before_upload(cluster, cluster.open_round(), paths[2], "compressed.npz")


def test_tensors_match_by_name_in_any_file_order(start_cluster, tmp_path):
    models = {
        site: {name: generate_model(site + ord(name))["layer.10.weight"] for name in "abc"}
        for site in (1, 2, 3)
    }
    paths = {site: tmp_path / f"{site}.safetensors" for site in models}
    for site, names in {1: "abc", 2: "cba", 3: "bca"}.items():
        paths[site].write_bytes(encode_in_order(models[site], names))
    cluster = start_cluster(paths[2], paths)
    output_path = cluster.fetch_round(cluster.run_round(paths), ".safetensors")
    assert_same_tensors(load_file(output_path), compute_model_mean(models, dict.fromkeys(models, 1)))


def test_any_checkpoint_split_gives_the_same_bits(start_cluster, tmp_path):
    models = {site: generate_model(site) for site in range(1, 5)}
    paths = save_models(tmp_path, {1: models[1]})
    paths |= {site: save_checkpoint(tmp_path / f"split-{site}", models[site], site) for site in (2, 3, 4)}
    # The index decides: an earlier file that it does not list is ignored.
    save_file(models[1], paths[3] / "model-00001-of-00001.safetensors")
    os.utime(paths[3] / "model-00001-of-00001.safetensors", (1, 1))
    cluster = start_cluster(paths[4], paths)
    round_number = cluster.run_round(paths)
    expected = compute_model_mean(models, dict.fromkeys(models, 1))
    assert_same_tensors(load_file(cluster.fetch_round(round_number, ".safetensors")), expected)
    assert_same_tensors(load_checkpoint(cluster.fetch_round(round_number, "")), expected)


@pytest.mark.parametrize("defect", ["absent", "truncated", "lacks a tensor", "bad index"])
def test_defective_checkpoint_names_the_file(open_model_round, tmp_path, defect):
    directory = save_checkpoint(tmp_path / "checkpoint", MODEL, 3)
    path = directory / (INDEX_NAME if defect == "bad index" else "model-00002-of-00003.safetensors")
    if defect == "absent":
        path.unlink()
    elif defect == "lacks a tensor":
        save_file(dict(list(load_file(path).items())[1:]), path)
    else:
        path.write_bytes(path.read_bytes()[:-10])
    expect_refusal_before_upload(*open_model_round, directory, path.name)


DEFECTIVE_FILES = {
    "missing tensor": (save({name: MODEL[name] for name in MODEL if name != "scale"}), ["scale"]),
    "extra tensor": (save({**MODEL, "surplus": MODEL["scale"]}), ["surplus"]),
    "name prefix": (save({f"module.{name}": MODEL[name] for name in MODEL}), ["module.", "prefix"]),
    "transposed": (
        save({**MODEL, "layer.10.weight": MODEL["layer.10.weight"].T.copy()}),
        ["layer.10.weight", "301"],
    ),
    "other dtype": (
        save({**MODEL, "layer.2.weight": np.zeros(30_001, np.float16)}),
        ["layer.2.weight", "BF16"],
    ),
    "NaN": (replace_element("layer.2.weight", 29_999, np.nan), ["layer.2.weight", "29999"]),
    "infinity": (replace_element("Layer.3.bias", 12_345, -np.inf), ["Layer.3.bias", "12345"]),
    "too large": (replace_element("layer.2.weight", 4321, 2.0**101), ["layer.2.weight", "4321"]),
    "empty": (b"", ["update.safetensors"]),
    "truncated": (save(MODEL)[:-1], ["update.safetensors"]),
    "trailing bytes": (save(MODEL) + b"x", ["update.safetensors"]),
    "huge header": (struct.pack("<Q", 2**62) + b"{}", ["update.safetensors"]),
    "LFS pointer": (
        b"version https://git-lfs.github.com/spec/v1\noid sha256:0\nsize 1\n",
        ["update.safetensors"],
    ),
    "shape overflow": (
        encode_safetensors({"a": {"dtype": "F32", "shape": [2**62, 4], "data_offsets": [0, 0]}}, b""),
        ["update.safetensors"],
    ),
}


@pytest.mark.parametrize("defect", DEFECTIVE_FILES)
def test_defective_update_is_refused_before_upload(open_model_round, tmp_path, defect):
    contents, message_parts = DEFECTIVE_FILES[defect]
    path = tmp_path / "update.safetensors"
    path.write_bytes(contents)
    expect_refusal_before_upload(*open_model_round, path, *message_parts)


@pytest.mark.parametrize("container", ["zip", "damaged zip", "none"])
def test_pickle_file_is_refused_with_the_remedy(open_model_round, tmp_path, container):
    path = tmp_path / "pytorch_model.bin"
    if container == "zip":
        with zipfile.ZipFile(path, "w") as archive:
            archive.writestr("archive/data.pkl", pickle.dumps(MODEL))
    else:
        path.write_bytes(pickle.dumps(MODEL, 2) if container == "none" else b"PK\x03\x04" + bytes(100))
    expect_refusal_before_upload(*open_model_round, path, path.name, "safetensors")


@pytest.mark.parametrize(
    ("option", "value"),
    [("weight", 0), ("weight", 2**40 + 1), ("weight", 1.5), ("max_rate", "fast"), ("until", "tomorrow")],
)
def test_bad_option_is_refused_before_upload(open_model_round, tmp_path, option, value):
    path = save_models(tmp_path, {1: MODEL})[1]
    expect_refusal_before_upload(
        *open_model_round, path, option.replace("_", "-"), str(value), **{option: value}
    )


def test_other_dtypes_need_the_copy_option(start_cluster, tmp_path):
    models = {
        site: {
            **generate_model(site),
            "table.int8": np.full(7, site, np.int8),
            "table.f64": np.full(3, site / 7),
        }
        for site in (1, 2)
    }
    paths = save_models(tmp_path, models)
    refused = Cluster(tmp_path / "refused")
    try:
        result = refused.spawn("local", "start", refused.directory, "--like", paths[1], "--sites", "1-2")
        result.wait_for_exit().expect_error(EXIT_USAGE, "table.", "--copy")
    finally:
        refused.close()
    cluster = start_cluster(paths[1], paths, copy="table.*")
    output_path = cluster.fetch_round(cluster.run_round(paths), ".safetensors")
    assert_same_tensors(load_file(output_path), compute_model_mean(models, {1: 1, 2: 1}))


def test_tied_tensor_may_be_stored_once_or_twice(start_cluster, tmp_path):
    """`safetensors.torch.save_model` stores a tied tensor once, and names the tie in the metadata."""
    models = {site: {"embedding": generate_model(site)["layer.10.weight"]} for site in (1, 2, 3)}
    paths = save_models(tmp_path, {2: {**models[2], "head": models[2]["embedding"]}, 1: {}, 3: {}})
    for site in (1, 3):
        save_file(models[site], paths[site], metadata={"format": "pt", "head": "embedding"})
    cluster = start_cluster(paths[1], paths)
    output_path = cluster.fetch_round(cluster.run_round(paths), ".safetensors")
    assert_same_tensors(load_file(output_path), compute_model_mean(models, dict.fromkeys(models, 1)))
    with safe_open(output_path, "np") as output:
        assert output.metadata()["head"] == "embedding"


def test_publish_commits_the_file_bit_for_bit(start_cluster, tmp_path):
    model = {**MODEL, "special": np.array([-0.0, 0.0, 1e-45, 2.0**99], np.float32)}
    path = save_models(tmp_path, {1: model})[1]
    cluster = start_cluster(path, [1, 2])
    assert cluster.run_command("model", "publish", path).expect_success()["round"] == 1
    assert_same_tensors(load_file(cluster.fetch_round(1, ".safetensors", site=2)), model)
    cluster.run_command("model", "publish", path, site=1).expect_error(EXIT_REFUSED)


@pytest.mark.parametrize("repository", PUBLISHED_MODELS)
def test_published_model_is_published_and_averaged(start_cluster, tmp_path, repository):
    published_path = tmp_path / "published.safetensors"
    published_path.symlink_to(hf_hub_download(repository, "model.safetensors"))
    published = load_file(published_path)
    trained = {
        name: np.asarray(tensor * np.float32(1.01) if tensor.dtype == np.float32 else tensor + 1)
        for name, tensor in published.items()
    }
    paths = {1: published_path, 2: save_checkpoint(tmp_path / "trained", trained, 3)}
    cluster = start_cluster(published_path, paths)

    cluster.run_command("model", "publish", published_path).expect_success()
    assert_same_tensors(load_file(cluster.fetch_round(1, ".safetensors")), published)
    output_path = cluster.fetch_round(cluster.run_round(paths, {1: 3, 2: 7}), ".safetensors")
    assert_same_tensors(load_file(output_path), compute_model_mean({1: published, 2: trained}, {1: 3, 2: 7}))
    with safe_open(published_path, "np") as source, safe_open(output_path, "np") as output:
        assert (source.metadata() or {}).items() <= (output.metadata() or {}).items()
