"""Publishing a cluster's own results, and a publish during a renewal of the operator's profile."""

import signal

import numpy as np
import pytest
from safetensors import safe_open
from safetensors.numpy import load_file, save_file

from tests.support.command import EXIT_REFUSED, EXIT_USAGE
from tests.support.models import generate_model, save_models
from tests.support.optimizer import ExpectedRound
from tests.support.reference import assert_same_bits, assert_same_tensors

SGD = {"optimizer": "sgd", "updates": "weights", "learning_rate": 0.3, "momentum": 0.8}


@pytest.fixture
def paths(tmp_path):
    return save_models(tmp_path, {site: generate_model(site) for site in (1, 2)})


def check_round(cluster, round_number, expected):
    assert_same_tensors(load_file(cluster.fetch_round(round_number, ".safetensors", site=1)), expected)


def publish_and_verify(cluster, path, **options):
    round_number = cluster.run_command("model", "publish", path, **options).expect_success()["round"]
    check_round(cluster, round_number, load_file(path))
    cluster.run_command("verify", round_number, update=f"0={path}").expect_success()
    return round_number


@pytest.mark.parametrize("slices", [None, 5])
def test_float32_result_is_published_bit_for_bit(start_cluster, paths, slices):
    cluster = start_cluster(paths[1], paths, output_dtype="f32", coordinators=1)
    result_path = cluster.fetch_round(cluster.run_round(paths), ".safetensors")
    published, result = publish_and_verify(cluster, result_path, slices=slices), load_file(result_path)
    updates = {site: load_file(path) for site, path in paths.items()}
    expected = ExpectedRound(result).apply_step(updates, {1: 1, 2: 1}, is_output_f32=True, **SGD)
    check_round(cluster, cluster.run_round(paths, base=published, **SGD), expected.result)
    restored = cluster.run_command("model", "rollback", published).expect_success()["round"]
    check_round(cluster, restored, result)
    check_round(cluster, cluster.run_round(paths, base=restored, **SGD), expected.result)
    publish_and_verify(cluster, paths[2])
    assert cluster.show_round(published)["kind"] == "publish"


def publish_other_metadata(start_cluster, tmp_path, **options):
    """Returns the command's result, and the metadata of its round."""
    paths = {alpha: tmp_path / f"alpha-{alpha}.safetensors" for alpha in ("4", "32")}
    for alpha, path in paths.items():
        save_file(generate_model(1), path, {"format": "pt", "alpha": alpha})
    cluster = start_cluster(paths["4"], [1], coordinators=1)
    result = cluster.run_command("model", "publish", paths["32"], **options).expect_success()
    with safe_open(cluster.fetch_round(result["round"], ".safetensors"), "np") as file:
        return result, file.metadata()


@pytest.mark.parametrize("new_layout", [False, True])
def test_metadata_is_published_or_named_in_a_warning(start_cluster, tmp_path, new_layout):
    result, metadata = publish_other_metadata(start_cluster, tmp_path, new_layout=new_layout or None)
    assert metadata["alpha"] == ("32" if new_layout else "4")
    assert ('["alpha"], pass --new-layout' in (result.get("warning") or "")) != new_layout


@pytest.mark.parametrize("output_dtype", [None, "f32"])
def test_only_changed_frozen_tensors_change_the_model(start_cluster, paths, output_dtype):
    cluster = start_cluster(paths[1], paths, output_dtype=output_dtype, coordinators=1)
    publish_and_verify(cluster, paths[1], freeze="layer.*")
    averaged = cluster.run_round(paths)
    fetched_path = cluster.fetch_round(averaged, ".safetensors")
    publish_and_verify(cluster, fetched_path)
    publish_and_verify(cluster, paths[1], freeze="layer.*")
    restored = cluster.run_command("model", "rollback", averaged).expect_success()["round"]
    model = load_file(fetched_path)
    check_round(cluster, restored, model)
    summaries = cluster.run_command("round", "list").expect_success()["rounds"]
    assert [summary["round"] for summary in summaries if summary["is_rollback"]] == [restored]
    model["layer.2.weight"][0] *= -1
    save_file(model, fetched_path)
    publish_and_verify(cluster, fetched_path)
    cluster.run_command("model", "rollback", averaged).expect_error(EXIT_USAGE)


def test_publish_outlasts_a_rotation_of_the_ca(cluster, workload, tmp_path):
    leaked_path = tmp_path / "leaked.toml"
    leaked_path.write_bytes(cluster.get_profile().read_bytes())
    options = {"max_rate": workload.get_rate(3), "progress_interval": "50ms"}
    publish = cluster.start_command("model", "publish", workload.model_path, **options)
    publish.wait_for_bytes_sent(1)
    publish.send_signal(signal.SIGSTOP)
    cluster.run_command("ca", "rotate", authority=cluster.directory / "authority.toml").expect_success()
    publish.send_signal(signal.SIGCONT)
    published = publish.wait_for_exit().expect_success()["round"]
    assert_same_bits(np.load(cluster.fetch_round(published)), workload.vectors[1])
    cluster.run_command("round", "list", profile=leaked_path).expect_error(EXIT_REFUSED, "revoked")
