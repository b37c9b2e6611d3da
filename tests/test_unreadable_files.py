"""A file that cannot be read may hold any tensors. safetensors gives its files the mode 0600."""

import os

import pytest

from tests.support.command import EXIT_USAGE, Process
from tests.support.models import INDEX_NAME, save_checkpoint
from tests.test_checkpoint_directories import MODEL, TRAINED, VECTOR, publish_model, save_in_order

CAPABILITIES = "-dac_override,-dac_read_search"


def run_unprivileged(cluster, *arguments):
    prefix = ["setpriv", f"--bounding-set={CAPABILITIES}", f"--inh-caps={CAPABILITIES}"] * (os.geteuid() == 0)
    command = [*prefix, cluster.binary, *arguments, "--json", "--profile", cluster.get_profile(1)]
    return Process(command).wait_for_exit()


@pytest.mark.parametrize("output_name", ["", "model.safetensors"])
def test_skip_frozen_replaces_no_unreadable_file(start_cluster, tmp_path, output_name):
    cluster, directory = publish_model(start_cluster, tmp_path, MODEL, freeze="embed"), tmp_path / "site"
    save_in_order(directory, {"model.safetensors": MODEL})
    (path := directory / "model.safetensors").chmod(0)
    result = run_unprivileged(cluster, "fetch", directory / output_name, "--skip-frozen")
    result.expect_error(EXIT_USAGE, "model.safetensors: Permission denied")
    assert path.stat().st_mtime == 1
    run_unprivileged(cluster, "fetch", path).expect_success()


def test_adapter_replaces_no_unreadable_checkpoint(start_cluster, tmp_path):
    cluster = publish_model(start_cluster, tmp_path, {"base_model.model.lora_A.weight": VECTOR})
    save_in_order(tmp_path / "single", {"model.safetensors": MODEL})
    save_checkpoint(tmp_path / "sharded", MODEL, 2)
    for path in (tmp_path / "single/model.safetensors", tmp_path / "sharded" / INDEX_NAME):
        path.chmod(0)
        result = run_unprivileged(cluster, "fetch", path.parent)
        result.expect_error(EXIT_USAGE, f"{path.name}: Permission denied")


def test_later_save_that_is_unreadable_is_refused(start_cluster, tmp_path):
    cluster = publish_model(start_cluster, tmp_path, MODEL)
    round_number = cluster.open_round([1], min_sites=1)
    for index, (name, unreadable_name, mode) in enumerate(
        [
            ("step-5/model.safetensors", "step-5/model.safetensors", 0),
            ("step-5/model.safetensors", "step-5", 0),
            ("step-5/model.safetensors", "step-5", 0o400),
            ("trained.pt", "trained.pt", 0),
            ("trained", "trained", 0),
        ]
    ):
        save_in_order(directory := tmp_path / str(index), {"model.safetensors": MODEL, name: MODEL})
        (directory / unreadable_name).chmod(mode)
        result = run_unprivileged(cluster, "submit", directory, "--round", round_number)
        (directory / unreadable_name).chmod(0o700)
        result.expect_error(EXIT_USAGE, f"{unreadable_name} is newer")


def test_unreadable_log_and_earlier_files_are_ignored(start_cluster, tmp_path):
    cluster, directory = publish_model(start_cluster, tmp_path, MODEL), tmp_path / "site"
    save_in_order(directory, {"earlier.safetensors": MODEL, "model.safetensors": TRAINED})
    (directory / "earlier.safetensors").chmod(0)
    (directory / "train.log").touch(0)
    (directory / "lost+found").mkdir(0)
    os.utime(directory / "lost+found", (1, 1))
    round_number = cluster.open_round([1], min_sites=1)
    run_unprivileged(cluster, "submit", directory, "--round", round_number).expect_success()
    run_unprivileged(cluster, "fetch", directory).expect_success()
