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


@pytest.mark.parametrize(
    ("metadata", "difference"),
    [
        ({"format": "pt", "alpha": "32"}, '"alpha" (another value)'),
        ({"format": "pt", "alpha": "4", "step": "9"}, '"step" (only in the file)'),
        (None, '"alpha" (only in the model)'),
    ],
)
def test_other_metadata_is_refused_until_an_option_decides(start_cluster, tmp_path, metadata, difference):
    def publish_and_read_metadata(**options):
        with safe_open(
            cluster.fetch_round(publish_and_verify(cluster, path, **options), ".safetensors"), "np"
        ) as file:
            return file.metadata() or None

    path, original = tmp_path / "adapter.safetensors", {"format": "pt", "alpha": "4"}
    save_file(generate_model(1), path, original)
    cluster = start_cluster(path, [1], coordinators=1)
    save_file(generate_model(2), path, metadata)
    refusal = cluster.run_command("model", "publish", path)
    refusal.expect_error(EXIT_USAGE, difference, "--new-layout", "--ignore-metadata")
    assert cluster.run_command("round", "list").expect_success()["rounds"] == []
    assert publish_and_read_metadata(ignore_metadata=True) == original
    assert publish_and_read_metadata(new_layout=True) == metadata
    assert publish_and_read_metadata() == metadata


def test_ties_and_formats_without_metadata_are_no_difference(start_cluster, tmp_path):
    path, weight = tmp_path / "model.safetensors", np.ones((4, 4), np.float32)
    save_file({"embedding": weight}, path, {"format": "pt", "head": "embedding", "alpha": "4"})
    cluster = start_cluster(path, [1], coordinators=1)
    save_file({"embedding": weight, "head": weight}, path, {"alpha": "4"})
    save_file({"embedding": weight}, tmp_path / "untied.safetensors", {"alpha": "4"})
    np.savez(tmp_path / "model.npz", embedding=weight)
    for published_path in (path, tmp_path / "untied.safetensors", tmp_path / "model.npz"):
        cluster.run_command("model", "publish", published_path).expect_success()


@pytest.mark.parametrize("option", ["copy", "freeze"])
@pytest.mark.parametrize("masked_value", [-np.inf, np.finfo(np.float32).min])
def test_refusal_of_a_published_mask_names_the_option(start_cluster, tmp_path, option, masked_value):
    mask = np.triu(np.full((4, 4), masked_value, np.float32), 1)
    paths = save_models(
        tmp_path, {site: {"mask": mask, "weight": np.full(4, site, "f4")} for site in (0, 1, 2)}
    )
    base_path = paths.pop(0)
    cluster = start_cluster(base_path, paths, coordinators=1)
    publish_and_verify(cluster, base_path)
    round_number = cluster.open_round()
    cluster.submit_update(2, paths[2], round_number).expect_error(EXIT_USAGE, '"mask"', f"--{option} GLOB")
    cluster.run_command("round", "abort", round_number)
    publish_and_verify(cluster, base_path, **{option: "mask"})
    check_round(cluster, cluster.run_round(paths), {"mask": mask, "weight": np.full(4, 1.5, "f4")})


def test_refusal_of_a_published_float32_result_names_the_option(start_cluster, paths):
    cluster = start_cluster(paths[1], paths, output_dtype="f32", coordinators=1)
    result_path = cluster.fetch_round(cluster.run_round(paths), ".safetensors")
    publish_and_verify(cluster, result_path)
    round_number = cluster.open_round()
    refusal = cluster.submit_update(1, result_path, round_number)
    refusal.expect_error(EXIT_USAGE, "--output-dtype f32", "--new-layout")
    cluster.run_command("round", "abort", round_number)
    publish_and_verify(cluster, result_path, new_layout=True)
    round_number = cluster.open_round([1], min_sites=1)
    cluster.submit_update(1, result_path, round_number, allow_unchanged=True).expect_success()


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
