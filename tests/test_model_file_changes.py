"""A model's tensors and its files change together, in the cluster and in a site's directory."""
# ruff: noqa: F811

import json
import os
import shutil

import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

from tests.support.command import EXIT_USAGE, FAILPOINTS_BINARY, Process, wait_until
from tests.support.models import load_checkpoint
from tests.support.reference import assert_same_tensors
from tests.test_model_changes import SITES, publish_model, save_updates  # noqa: F401
from tests.test_model_files import (  # noqa: F401
    FILES,
    OTHER_FILES,
    cluster,
    fetch_files,
    paths,
    read_files,
    write_files,
)

LARGER_FILES = {"config.json": b'{"model_type": "third"}', "tokenizer.json": bytes(900_000)}
NESTED_FILES = {
    "additional_chat_templates/tool_use.jinja": b"tools",
    "config.json": b"{}",
    "prophetnet.tokenizer": b"a\n",
    "qformer_tokenizer/tokenizer_config.json": b"{}",
    "qformer_tokenizer/vocab.txt": b"b\n",
}


@pytest.fixture
def directory(cluster, tmp_path):
    """A site's directory with round 1."""
    cluster.run_command("fetch", tmp_path / "site", site=1).expect_success()
    return tmp_path / "site"


def check_directory(directory, tensor_path, files):
    assert_same_tensors(load_checkpoint(directory), load_file(tensor_path))
    is_equal = read_files(directory) == files
    assert is_equal, sorted(read_files(directory))


def test_fetch_that_cannot_store_a_file_changes_nothing(cluster, directory, paths, tmp_path):
    """The limit of 1,000 blocks of 512 bytes holds the tensors, and not the tokenizer."""
    publish_model(cluster, paths[2], "--files", write_files(tmp_path / "third", LARGER_FILES))
    limit = ["sh", "-c", 'trap "" XFSZ && ulimit -f 1000 && exec "$@"', "sh"]
    for mode in ("update", "only"):
        arguments = ["fetch", directory, "--files", mode, "--profile", cluster.get_profile(1), "--json"]
        Process([*limit, cluster.binary, *arguments]).wait_for_exit().expect_error(EXIT_USAGE, "too large")
        check_directory(directory, paths[1], FILES)


def test_fetch_that_cannot_replace_the_tensors_restores_the_files(cluster, directory, paths, tmp_path):
    publish_model(cluster, paths[2], "--files", write_files(tmp_path / "second", OTHER_FILES))
    (obstacle := directory / "model-00001-of-10002.safetensors").mkdir()
    cluster.run_command("fetch", directory, site=1).expect_error(EXIT_USAGE, "cannot write")
    obstacle.rmdir()
    check_directory(directory, paths[1], FILES)
    (directory / "config.json").write_bytes(b"rewritten")
    cluster.run_command("fetch", directory, site=1).expect_error(EXIT_USAGE, "site's own")


def test_derived_tokenizer_file_is_not_kept_beside_another_tokenizer(cluster, directory, paths, tmp_path):
    (derived_path := directory / "chat_template.jinja").write_bytes(b"derived")
    cluster.run_command("fetch", directory, site=1, files="overwrite").expect_success()
    publish_model(cluster, paths[2], "--files", write_files(tmp_path / "second", OTHER_FILES))
    for mode in ("update", "overwrite"):
        cluster.run_command("fetch", directory, site=1, files=mode).expect_error(
            EXIT_USAGE, derived_path.name
        )
    derived_path.unlink()
    cluster.run_command("fetch", directory, site=1).expect_success()


@pytest.mark.parametrize("fetch_count", [0, 1])
def test_overwrite_keeps_no_part_of_the_tokenizer_of_the_site(cluster, tmp_path, fetch_count):
    directory = write_files(tmp_path / "own", {"tokenizer.json": b"own", "chat_template.jinja": b"own"})
    for _ in range(fetch_count):
        cluster.run_command("fetch", directory, site=1).expect_success()
    refused = cluster.run_command("fetch", directory, site=1, files="overwrite")
    refused.expect_error(EXIT_USAGE, "chat_template.jinja")


def test_publish_keeps_no_tokenizer_that_has_other_parts_unasked(cluster, paths, tmp_path):
    plain_files = {"tokenizer_config.json": b"{}"}
    sources = [
        write_files(tmp_path / "plain", plain_files),
        write_files(tmp_path / "chat", plain_files | {"chat_template.jinja": b"a"}),
    ]
    for source in sources:
        shutil.copy(paths[2], source / "model.safetensors")
    for current, other in (sources, reversed(sources)):
        publish_model(cluster, current, "--files", current)
        publish_model(cluster, current)
        cluster.run_command("model", "publish", other).expect_error(EXIT_USAGE, "chat_template.jinja")


@pytest.mark.parametrize("config", [FILES["config.json"], OTHER_FILES["config.json"]])
def test_killed_fetch_leaves_no_configuration_until_it_is_repeated(
    cluster, directory, paths, tmp_path, config
):
    files = OTHER_FILES | {"config.json": config}
    publish_model(cluster, paths[2], "--files", write_files(tmp_path / "second", files))
    arguments = [FAILPOINTS_BINARY, "fetch", directory, "--profile", cluster.get_profile(1)]
    fetch = Process(arguments, {"FAILPOINTS": "client-switched-tensors=pause"})
    wait_until(lambda: not (directory / "model-00001-of-00001.safetensors").exists(), "new tensors")
    fetch.kill()
    check_directory(directory, paths[2], {})
    cluster.run_command("fetch", directory, site=1).expect_success()
    check_directory(directory, paths[2], files)
    assert not (directory / ".shardfold.partial").exists()


@pytest.mark.parametrize("fetch_count", [0, 1])
def test_rewritten_configuration_is_not_kept_beside_another_model(
    cluster, directory, paths, tmp_path, fetch_count
):
    own_files = FILES | {"config.json": b'{"model_type": "first", "use_cache": false}'}
    write_files(directory, own_files)
    for _ in range(fetch_count):
        assert cluster.run_command("fetch", directory, site=1).expect_success()["kept_files"] == [
            "config.json"
        ]
    publish_model(cluster, paths[2], "--files", write_files(tmp_path / "second", OTHER_FILES))
    for mode in ("update", "only"):
        refused = cluster.run_command("fetch", directory, site=1, files=mode)
        refused.expect_error(EXIT_USAGE, "config.json", "--files overwrite", "--files skip")
    check_directory(directory, paths[1], own_files)
    cluster.run_command("fetch", directory, site=1, files="skip").expect_success()
    check_directory(directory, paths[2], own_files)
    cluster.run_command("fetch", directory, site=1, files="overwrite").expect_success()
    check_directory(directory, paths[2], OTHER_FILES)


def test_configuration_is_not_kept_beside_other_shapes(cluster, directory, paths, save_updates, tmp_path):
    own_directory = write_files(tmp_path / "own", {"config.json": b"{}"})
    shutil.copy(paths[1], own_directory / "model.safetensors")
    larger_path = save_updates(2, backbone=40_000, head=5001)[1]
    publish_model(
        cluster, larger_path, "--new-layout", "--files", write_files(tmp_path / "second", OTHER_FILES)
    )
    cluster.run_command("fetch", own_directory, site=1).expect_error(EXIT_USAGE, "another shape", "overwrite")
    publish_model(cluster, larger_path, "--no-files")
    cluster.run_command("fetch", directory, site=1).expect_error(EXIT_USAGE, "another shape", "move it away")
    (directory / "config.json").unlink()
    cluster.run_command("fetch", directory, site=1).expect_success()


def test_publish_keeps_no_configuration_of_another_model_unasked(
    cluster, directory, paths, save_updates, tmp_path
):
    publish_model(cluster, paths[2], "--files", write_files(tmp_path / "second", OTHER_FILES))
    for path in (directory, directory / "model.safetensors.index.json"):
        refused = cluster.run_command("model", "publish", path, "--new-layout")
        refused.expect_error(EXIT_USAGE, "config.json differs", "--files", "--keep-files")
    assert fetch_files(cluster, publish_model(cluster, directory, "--keep-files")) == OTHER_FILES
    assert fetch_files(cluster, publish_model(cluster, directory, "--files", directory)) == FILES

    resaved = json.loads(FILES["config.json"]) | {"transformers_version": "5.1.0"}
    (directory / "config.json").write_text(json.dumps(resaved, indent=2))
    assert fetch_files(cluster, publish_model(cluster, directory)) == FILES

    larger_path = save_updates(2, backbone=40_000, head=5001)[1]
    refused = cluster.run_command("model", "publish", larger_path, "--new-layout")
    refused.expect_error(EXIT_USAGE, "other names or shapes", "--keep-files")
    assert fetch_files(cluster, publish_model(cluster, larger_path, "--new-layout", "--keep-files")) == FILES


def test_publish_includes_subdirectories_and_names_what_it_omits(cluster, directory, paths, tmp_path):
    omitted = [
        "1_Pooling/config.json",
        "checkpoint-1/config.json",
        "checkpoint-1/tokenizer_config.json",
        "a.py",
    ]
    source = write_files(tmp_path / "nested", NESTED_FILES | dict.fromkeys(omitted, b"{}"))
    shutil.copy(paths[2], source / "model.safetensors")
    published = cluster.run_command("model", "publish", source, "--files", source).expect_success()
    assert published["omitted_files"] == [
        str(source / name) for name in ("1_Pooling", "a.py", "checkpoint-1")
    ]
    assert fetch_files(cluster) == NESTED_FILES

    arguments = ["model", "publish", source, "--files", source, source / omitted[0]]
    result = Process([cluster.binary, *arguments, "--profile", cluster.get_profile()]).wait_for_exit()
    assert (result.exit_code, "a.py" in result.stderr, "1_Pooling" in result.stderr) == (0, True, False)
    cluster.run_command("fetch", directory, site=1).expect_success()
    check_directory(directory, paths[2], NESTED_FILES | {omitted[0]: b"{}"})
    cluster.run_command("fetch", directory, site=1, round=1).expect_success()
    assert [path for path in directory.iterdir() if path.is_dir()] == []


def test_fetch_writes_nothing_through_a_linked_subdirectory(cluster, directory, paths, tmp_path):
    publish_model(cluster, paths[2], "--files", write_files(tmp_path / "nested", NESTED_FILES))
    (directory / "qformer_tokenizer").symlink_to(outside := write_files(tmp_path / "outside", {"a.txt": b""}))
    kept_files = cluster.run_command("fetch", directory, site=1).expect_success()["kept_files"]
    assert kept_files == [name for name in NESTED_FILES if name.startswith("qformer")]
    cluster.run_command("fetch", directory, site=1, files="overwrite").expect_error(EXIT_USAGE, "link")
    assert os.listdir(outside) == ["a.txt"]


@pytest.mark.parametrize(
    ("name", "files"), [("base_model.unilora_theta_d", "skip"), ("base_model.unreleased", "update")]
)
def test_adapter_without_a_layer_gets_the_file_name_of_an_adapter(start_cluster, tmp_path, name, files):
    source = write_files(tmp_path / "adapter", {"adapter_config.json": b"{}"})
    save_file({name: np.ones(256, np.float32)}, source / "adapter_model.safetensors")
    cluster = start_cluster(source, SITES, coordinators=1, aggregators=2)
    publish_model(cluster, source, "--files", source)
    for _ in range(2):
        cluster.run_command("fetch", tmp_path / "site", site=1, files=files).expect_success()
        assert [path.name for path in (tmp_path / "site").glob("*.safetensors*")] == [
            "adapter_model.safetensors"
        ]


def test_freeze_changes_no_dtype_unasked(start_cluster, tmp_path):
    model = dict.fromkeys(["embed", "head"], np.full((8, 8), 1 / 3, np.float32))
    save_file(model, path := tmp_path / "model.safetensors")
    cluster = start_cluster(path, SITES, coordinators=1, aggregators=2)
    cluster.run_round(dict.fromkeys(SITES, path), result_dtype="bf16")
    rounded, unrounded = (tmp_path / f"{name}.safetensors" for name in ("rounded", "unrounded"))
    cluster.run_command("fetch", rounded).expect_success()
    cluster.run_command("fetch", unrounded, dtype="f32").expect_success()
    for option in ("--freeze", "--copy"):
        cluster.run_command("model", "publish", rounded, option, "embed").expect_error(
            EXIT_USAGE, "--dtype f32"
        )
    publish_model(cluster, unrounded, "--freeze", "embed")
    publish_model(cluster, rounded, "--freeze", "embed", "--new-layout")
