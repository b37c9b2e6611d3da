"""Publishes that overlap, are interrupted, or meet an earlier model's dtypes."""
# ruff: noqa: F811

import itertools
import signal
from fnmatch import fnmatch

import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

from tests.support.command import EXIT_ABORTED, EXIT_REFUSED, EXIT_USAGE, wait_until
from tests.support.delay_proxy import DelayProxy
from tests.support.reference import BFLOAT16, assert_same_tensors
from tests.test_archive import create_cluster, store  # noqa: F401
from tests.test_archive_state import archive_two_steps, continue_training
from tests.test_optimizer import ADAM, Federation


def save_model(directory, value, **dtypes):
    path = directory / f"model-{value}.safetensors"
    save_file({name: np.full(64, value, dtype) for name, dtype in dtypes.items()}, path)
    return path


def test_overlapping_publishes_do_not_mix_frozen_tensors(start_cluster, tmp_path):
    first, second = (save_model(tmp_path, value, weight="f4", embedding="f4") for value in (1, 2))
    cluster = start_cluster(first, [1], aggregators=2)
    refusal_count = 0
    for record_index in itertools.count():
        cluster.run_command("model", "publish", first, freeze="embedding").expect_success()
        proxy = DelayProxy(cluster, record_index)
        publish = proxy.start_command("model", "publish", first)
        wait_until(proxy.is_holding.is_set, "delayed request")
        publish.send_signal(signal.SIGSTOP)
        if cluster.get_status()["live_round"]:
            break
        cluster.run_command("model", "publish", second).expect_success()
        publish.send_signal(signal.SIGCONT)
        if (result := publish.wait_for_exit()).exit_code:
            result.expect_error(EXIT_REFUSED, "changed the model")
            refusal_count += 1
        else:
            output_path = cluster.fetch_round(result.last_line["round"], ".safetensors")
            assert_same_tensors(load_file(output_path), load_file(first))
    assert refusal_count


def test_new_frozen_values_do_not_revert_an_overlapping_model_change(start_cluster, tmp_path):
    paths = {site: save_model(tmp_path, site, weight="f4", embedding="f4", counter="f4") for site in (1, 3)}
    cluster = start_cluster(paths[1], paths, aggregators=2)
    for record_index in itertools.count():
        cluster.run_command("model", "publish", paths[1], freeze="embedding", copy="weight").expect_success()
        proxy = DelayProxy(cluster, record_index)
        publish = proxy.start_command("model", "publish", paths[3])
        wait_until(proxy.is_holding.is_set, "delayed request")
        publish.send_signal(signal.SIGSTOP)
        if cluster.get_status()["live_round"]:
            break
        cluster.run_command("model", "publish", paths[1], freeze="embedding", copy="counter").expect_success()
        publish.send_signal(signal.SIGCONT)
        assert publish.wait_for_exit().exit_code in (0, EXIT_REFUSED)
        assert load_file(cluster.fetch_round(cluster.run_round(paths), ".safetensors"))["counter"][0] == 1


def test_publish_that_ends_before_its_offer_aborts_after_the_site_timeout(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, site_timeout="3s")
    proxy = DelayProxy(cluster, is_applied=lambda: cluster.get_status()["live_round"])
    publish = proxy.start_command("model", "publish", workload.model_path)
    wait_until(proxy.is_holding.is_set, "opening")
    publish.kill()
    proxy.release()
    cluster.run_command("round", "wait", 1, timeout_seconds=60).expect_error(EXIT_ABORTED)
    assert cluster.show_round(1)["offered"] == []


def test_interrupted_import_aborts_and_no_optimizer_continues_without_its_state(create_cluster, tmp_path):
    first, second = (
        Federation(create_cluster, tmp_path),
        Federation(create_cluster, tmp_path, max_ingress="500kB/s"),
    )
    cluster, url = second.cluster, archive_two_steps(first, "interrupted", ADAM)
    publish = cluster.start_command("model", "publish", url)
    wait_until(cluster.get_status, "import", lambda status: "optimizer state" in str(status["live_round"]))
    publish.kill()
    cluster.run_command("settings", "set", site_timeout="3s").expect_success()
    cluster.run_command("round", "wait", 3, timeout_seconds=60).expect_error(EXIT_ABORTED, "silent")
    cluster.run_command("settings", "set", site_timeout="30s").expect_success()
    cluster.run_command("round", "open", base=2, **ADAM).expect_error(EXIT_USAGE, "--no-optimizer-state")
    continue_training(second, first.expected_rounds[3], cluster.start_command("model", "publish", url), ADAM)


def test_tensor_that_was_copied_for_its_dtype_is_averaged_as_float(start_cluster, tmp_path):
    cluster = start_cluster(
        save_model(tmp_path, 0, weight="f4", mask="?", named="f4"), [1, 3], copy="named", coordinators=1
    )
    paths = {site: save_model(tmp_path, site, weight="f4", mask="f4", named="f4") for site in (1, 3)}
    cluster.run_command("model", "publish", paths[1], new_layout=True).expect_success()
    result = load_file(cluster.fetch_round(cluster.run_round(paths), ".safetensors"))
    assert {name: tensor[0] for name, tensor in result.items()} == {"weight": 2, "mask": 2, "named": 1}


def test_freezing_a_float32_result_keeps_the_dtypes_of_updates(start_cluster, tmp_path):
    paths = {site: save_model(tmp_path, site, weight="f2", embedding="f2") for site in (1, 3)}
    cluster = start_cluster(paths[1], paths, output_dtype="f32", coordinators=1)
    cluster.run_command("model", "publish", paths[1], freeze="embedding").expect_success()
    result_path = cluster.fetch_round(cluster.run_round(paths), ".safetensors")
    published = cluster.run_command("model", "publish", result_path, freeze="embedding").expect_success()
    for round_number in (published["round"], cluster.run_round(paths)):
        assert_same_tensors(
            load_file(cluster.fetch_round(round_number, ".safetensors")), load_file(result_path)
        )


@pytest.mark.parametrize("dtype", [BFLOAT16, np.float16])
def test_freezing_or_copying_other_tensors_of_a_float32_result_keeps_their_dtypes(
    start_cluster, tmp_path, dtype
):
    generator, paths = np.random.default_rng(1), {site: tmp_path / f"{site}.safetensors" for site in (1, 2)}
    for path in paths.values():
        sizes = {"a": 100_001, "a.empty": 0, "b": 77, "c": 5}
        save_file({name: generator.standard_normal(size).astype(dtype) for name, size in sizes.items()}, path)
    cluster = start_cluster(paths[1], paths, output_dtype="f32", coordinators=1, aggregators=2)
    round_number = cluster.run_round(paths)
    for option, glob in [("freeze", "a*"), ("freeze", "b"), ("copy", "a")]:
        result_path = cluster.fetch_round(round_number, ".safetensors")
        expected = {
            name: tensor.astype(dtype if fnmatch(name, glob) else np.float32)
            for name, tensor in load_file(result_path).items()
        }
        for _ in range(2):
            published = cluster.run_command("model", "publish", result_path, **{option: glob})
            assert_same_tensors(
                load_file(cluster.fetch_round(published.expect_success()["round"], ".safetensors")), expected
            )
        cluster.run_command("verify", round_number + 1, f"--update=0={result_path}").expect_success()
        round_number = cluster.run_round(paths, {1: 3, 2: 4})
