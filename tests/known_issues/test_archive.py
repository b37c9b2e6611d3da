"""`archive` against a real S3 server."""

import numpy as np
from safetensors.numpy import load, save_file

from tests.support.known_bugs import check_promise, known_bug
from tests.support.object_store import BUCKET
from tests.support.reference import assert_same_tensors, generate_vector
from tests.test_archive import create_cluster, store  # noqa: F401

# ruff: noqa: F811


@known_bug("L25", "`archive` skips an object that has the round's values under other tensor names")
def test_object_with_other_tensor_names_does_not_count_as_the_round(create_cluster, store, tmp_path):
    original_path, renamed_path = tmp_path / "original.safetensors", tmp_path / "renamed.safetensors"
    save_file({"module.weight": np.ones(4096, np.float32)}, original_path)
    save_file({"weight": np.ones(4096, np.float32)}, renamed_path)
    cluster = create_cluster(original_path, [1], aggregators=2, coordinators=1)
    cluster.run_command("model", "publish", original_path).expect_success()
    cluster.run_command("archive", f"s3://{BUCKET}/latest.safetensors").expect_success()
    cluster.run_command("model", "publish", renamed_path, "--new-layout").expect_success()
    result = cluster.run_command("archive", f"s3://{BUCKET}/latest.safetensors")
    names = list(load(store.read_object("latest.safetensors")))
    with check_promise():
        assert result.last_line.get("error") == "conflict" or names == ["weight"], (result.last_line, names)


@known_bug("L27", "a model with thousands of small slices cannot be archived")
def test_model_of_many_small_slices_is_archived(create_cluster, store, tmp_path):
    model, model_path = {"weight": generate_vector(0, 1_000_000)}, tmp_path / "model.safetensors"
    save_file(model, model_path)
    cluster = create_cluster(model_path, [1], aggregators=2, coordinators=1, slices=3072)
    cluster.run_command("model", "publish", model_path).expect_success()
    result = cluster.run_command("archive", f"s3://{BUCKET}/small-slices")
    with check_promise():
        assert result.exit_code == 0, result.last_line
    assert_same_tensors(load(store.read_object("small-slices/round-1.safetensors")), model)
