"""`receipt verify --update` relies only on the parts of a receipt's model that are signed."""

import json
import tarfile

import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

from tests.support.command import EXIT_USAGE, REPOSITORY_DIRECTORY, run_shardfold


@pytest.mark.parametrize("change", ["frozen tensor", "tie"])
def test_receipt_with_an_edited_model_does_not_verify_another_update(start_cluster, tmp_path, change):
    def write_update(name, values):
        save_file({name: np.full(64, value, np.float32) for name, value in values.items()}, tmp_path / name)
        return tmp_path / name

    included_path = write_update("included.safetensors", {"encoder": 1, "head": 2})
    cluster, receipt_path = start_cluster(included_path, [1]), tmp_path / "receipt.json"
    round_number = cluster.run_round({1: included_path}, min_sites=1)
    cluster.run_command("receipt", "get", round_number, receipt_path, site=1).expect_success()
    cluster.run_command("receipt", "verify", receipt_path, update=included_path).expect_success()
    receipt = json.loads(receipt_path.read_text())
    layout = receipt["model"]["layout"]
    if change == "tie":
        other_values, layout["metadata"] = {"encoder": 1, "unused": 2}, {"head": "unused"}
    else:
        other_values = {"encoder": 1, "head": 2, "head.bias": 999}
        frozen_layout = {"tensors": [{**layout["tensors"][1], "name": "head.bias"}], "metadata": {}}
        receipt["model"]["frozen"] = {"layout": frozen_layout, "slice_count": 1}
    receipt_path.write_text(json.dumps(receipt))
    other_path = write_update("other.safetensors", other_values)
    result = cluster.run_command("receipt", "verify", receipt_path, update=other_path)
    assert result.exit_code != 0, result.last_line


def test_receipt_verifies_an_update_with_frozen_tensors(start_cluster, tmp_path):
    model_path, receipt_path = tmp_path / "model.safetensors", tmp_path / "receipt.json"
    save_file({"encoder": np.ones(64, np.float32), "head": np.zeros(64, np.float32)}, model_path)
    cluster = start_cluster(model_path, [1])
    cluster.run_command("model", "publish", model_path, freeze="encoder").expect_success()
    round_number = cluster.run_round({1: model_path}, min_sites=1)
    cluster.run_command("receipt", "get", round_number, receipt_path, site=1).expect_success()
    cluster.run_command("receipt", "verify", receipt_path, update=model_path).expect_success()
    save_file({"other": np.ones(64, np.float32)}, model_path)
    cluster.run_command("receipt", "verify", receipt_path, update=model_path).expect_error(1, "other")


def test_unsigned_frozen_tensors_of_a_0_3_0_receipt_are_ignored(tmp_path):
    with tarfile.open(REPOSITORY_DIRECTORY / "tests/fixtures/0.3.0.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    (receipt_path,), (profile_path,) = tmp_path.rglob("outputs/receipt.json"), tmp_path.rglob("sites/1.toml")
    update_path = receipt_path.parents[1] / "updates/site-1.safetensors"
    command = ["receipt", "verify", receipt_path, "--update", update_path, "--profile", profile_path]
    run_shardfold(*command).expect_success()

    receipt, update = json.loads(receipt_path.read_text()), load_file(update_path)
    tensor = next(tensor for tensor in receipt["model"]["layout"]["tensors"] if tensor["name"] == "scale")
    frozen_layout = {"tensors": [{**tensor, "name": "extra"}], "metadata": {}}
    receipt["model"]["frozen"] = {"layout": frozen_layout, "slice_count": 1}
    receipt_path.write_text(json.dumps(receipt))
    save_file({**update, "extra": np.array(999, np.float32)}, update_path)
    run_shardfold(*command).expect_error(EXIT_USAGE, "extra", "receipt get")
