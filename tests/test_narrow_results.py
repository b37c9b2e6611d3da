"""`--result-dtype bf16`: sites get the rounded result, and the cluster continues from the unrounded one."""
# ruff: noqa: F811

import contextlib
import signal

import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

from tests.support.cache import Cache
from tests.support.command import EXIT_USAGE, Process, wait_until
from tests.support.disks import flip_bit
from tests.support.narrowing import narrow_model, round_result
from tests.support.object_store import BUCKET
from tests.support.optimizer import ExpectedRound
from tests.support.reference import (
    BFLOAT16,
    assert_same_bits,
    assert_same_tensors,
    compute_mean,
    compute_model_mean,
)
from tests.support.releases import get_release_binary
from tests.test_archive import create_cluster, load_object, store  # noqa: F401
from tests.test_narrow_updates import WEIGHTS, generate_delta, save_models, verify_round
from tests.test_optimizer import ADAM, NESTEROV, SGD

BF16 = {"result_dtype": "bf16"}


def fetch_tensors(cluster, round_number, site=1, **options):
    path = cluster.get_output_path(".safetensors")
    cluster.run_command("fetch", path, site=site, round=round_number, **options).expect_success()
    return load_file(path)


def widen_tensors(served, model):
    return {name: tensor.astype(model[name].dtype) for name, tensor in served.items()}


class Federation:
    """Runs rounds on a cluster and on the reference. The model has 16-bit tensors only if `is_mixed`."""

    def __init__(self, start_cluster, directory, is_mixed=False, **options):
        self.directory, self.is_mixed = directory, is_mixed
        self.model = self.generate_update(0)
        self.expected_rounds = {1: ExpectedRound(self.model)}
        save_file(self.model, directory / "model.safetensors")
        self.cluster = start_cluster(directory / "model.safetensors", WEIGHTS, **{"slices": 7, **options})
        self.cluster.run_command("model", "publish", directory / "model.safetensors").expect_success()

    def generate_update(self, seed):
        update = generate_delta(seed)
        update["g.running_var"] += 1
        return {name: tensor for name, tensor in update.items() if self.is_mixed or name != "f.half"}

    def start_round(self, base, optimizer, update_dtype="f32", result_dtype="bf16", **submit_options):
        dtypes = {"update_dtype": update_dtype, "result_dtype": result_dtype}
        round_number = self.cluster.open_round(base=base, **optimizer, **dtypes)
        updates = {site: self.generate_update(10 * round_number + site) for site in WEIGHTS}
        self.paths = save_models(self.directory / f"{self.cluster.directory.name}-{round_number}", updates)
        rounded = {site: narrow_model(update, update_dtype) for site, update in updates.items()}
        self.expected_rounds[round_number] = self.expected_rounds[base].apply_step(
            rounded, WEIGHTS, result_dtype=result_dtype, **optimizer
        )
        return round_number, [
            self.cluster.start_submit(
                site, path, round_number, weight=WEIGHTS[site], base=base, **submit_options
            )
            for site, path in self.paths.items()
        ]

    def check_round(self, round_number, submits=()):
        for submit in submits:
            submit.wait_for_exit().expect_success()
        expected = self.expected_rounds[round_number]
        assert_same_tensors(fetch_tensors(self.cluster, round_number), expected.result)
        assert_same_tensors(
            fetch_tensors(self.cluster, round_number, dtype="f32"), self.get_unrounded(round_number)
        )
        return round_number

    def get_unrounded(self, round_number):
        expected = self.expected_rounds[round_number]
        return widen_tensors(expected.result | expected.master_weights, self.model)

    def run_round(self, *arguments, **options):
        return self.check_round(*self.start_round(*arguments, **options))


@pytest.mark.parametrize("is_mixed", [False, True])
def test_both_dtypes_change_between_steps(start_cluster, tmp_path, is_mixed):
    federation, base = Federation(start_cluster, tmp_path, is_mixed), 1
    for optimizer, update_dtype, result_dtype in [
        (NESTEROV, "mxfp8", "bf16"),
        (SGD, "f32", "bf16"),
        (ADAM, "f32", "f32"),
        (ADAM, "f32", "bf16"),
        (ADAM | {"updates": "deltas"}, "mxfp4", "bf16"),
        (NESTEROV, "bf16", "f32"),
    ]:
        base = federation.run_round(base, optimizer, update_dtype, result_dtype)
        verify_round(federation.cluster, base, federation.paths).expect_success()
        assert federation.cluster.show_round(base)["result_dtype"] == result_dtype


def test_mean_is_rounded_once_and_can_be_a_base(start_cluster, tmp_path):
    federation = Federation(start_cluster, tmp_path, is_mixed=True)
    cluster, updates = federation.cluster, {site: federation.generate_update(site) for site in WEIGHTS}
    paths, mean = save_models(tmp_path / "weights", updates), compute_model_mean(updates, WEIGHTS)
    round_number = cluster.open_round(base=1, **BF16)
    for submit in [
        cluster.start_submit(site, paths[site], 2, weight=WEIGHTS[site], base=1) for site in WEIGHTS
    ]:
        submit.wait_for_exit().expect_success()
    federation.expected_rounds[round_number] = ExpectedRound(
        round_result(mean),
        {name: tensor.astype(np.float32) for name, tensor in mean.items() if name != "a.mask"},
    )
    federation.check_round(round_number)
    assert not cluster.show_round(round_number)["is_rollback"]
    verify_round(cluster, round_number, paths).expect_success()
    assert (
        verify_round(cluster, round_number, {**paths, 2: paths[3]}).last_line["error"]
        == "verification_failed"
    )
    receipt_path = tmp_path / "receipt.json"
    cluster.run_command("receipt", "get", round_number, receipt_path, site=2).expect_success()
    cluster.run_command("receipt", "verify", receipt_path, site=2, update=paths[2]).expect_success()
    federation.run_round(round_number, SGD)


def test_rollback_and_publish_restore_the_unrounded_result(start_cluster, tmp_path):
    federation = Federation(start_cluster, tmp_path)
    cluster, kept = federation.cluster, federation.run_round(1, NESTEROV)
    federation.run_round(kept, NESTEROV, result_dtype="f32")
    restored = cluster.run_command("model", "rollback", kept).expect_success()
    assert (restored["is_rollback"], restored["result_dtype"]) == (True, "bf16")
    federation.expected_rounds[restored["round"]] = federation.expected_rounds[kept]
    latest = federation.run_round(federation.check_round(restored["round"]), SGD)

    path = cluster.fetch_round(latest, ".safetensors")
    cluster.run_command("model", "publish", path).expect_error(EXIT_USAGE, "fetch it with --dtype f32")
    cluster.run_command("fetch", path, dtype="f32").expect_success()
    published = cluster.run_command("model", "publish", path).expect_success()["round"]
    federation.expected_rounds[published] = ExpectedRound(federation.get_unrounded(latest))
    federation.run_round(federation.check_round(published), NESTEROV)


def test_frozen_tensors_are_not_rounded(start_cluster, tmp_path):
    federation = Federation(start_cluster, tmp_path)
    cluster, frozen = federation.cluster, {"k.wide": federation.model["k.wide"]}
    cluster.run_command("model", "publish", tmp_path / "model.safetensors", freeze="k.wide").expect_success()
    updates = {site: federation.generate_update(site) for site in WEIGHTS}
    round_number = cluster.run_round(save_models(tmp_path / "weights", updates), WEIGHTS, **BF16)
    mean = compute_model_mean(updates, WEIGHTS)
    assert_same_tensors(fetch_tensors(cluster, round_number), round_result(mean) | frozen)
    assert_same_tensors(fetch_tensors(cluster, round_number, dtype="f32"), mean | frozen)


def test_both_results_survive_lost_nodes_and_damaged_files(start_cluster, tmp_path):
    federation = Federation(start_cluster, tmp_path)
    cluster, base = federation.cluster, federation.run_round(1, ADAM)
    round_number, submits = federation.start_round(base, NESTEROV, "mxfp8", max_rate="40kB/s")
    submits[0].wait_for_bytes_sent(1)
    cluster.wipe_disk("aggregator-1")
    cluster.kill_nodes(cluster.get_leader())
    federation.check_round(round_number, submits)
    cluster.start_nodes(*cluster.list_nodes())
    cluster.wait_until_healthy()
    paths = list(cluster.get_data_directory("aggregator-0").glob("sums/*unrounded*"))
    assert paths
    for path in paths:
        flip_bit(path, path.stat().st_size // 4)
    federation.check_round(base)
    federation.run_round(federation.check_round(round_number), SGD)


@pytest.mark.parametrize("is_mixed", [False, True])
def test_training_continues_from_an_archive(create_cluster, store, tmp_path, is_mixed):
    first, second = (Federation(create_cluster, tmp_path, is_mixed, slices=count) for count in (3, 7))
    follower = first.cluster.start_command("archive", f"s3://{BUCKET}/{tmp_path.name}", follow=True)
    archived = first.run_round(first.run_round(1, NESTEROV), NESTEROV)
    wait_until(
        first.cluster.get_status,
        "an archive without a backlog",
        lambda status: [archive["unarchived_round_count"] for archive in status["archives"]] == [0],
    )
    follower.kill()
    key, unrounded = f"{tmp_path.name}/round-{archived}.safetensors", first.get_unrounded(archived)
    assert_same_tensors(load_object(first.cluster, store, key), unrounded)
    published = second.cluster.run_command("model", "publish", f"s3://{BUCKET}/{key}").expect_success()
    assert published["has_optimizer_state"]
    restored = published["round"]
    second.expected_rounds[restored] = first.expected_rounds[archived]
    assert second.cluster.show_round(second.check_round(restored))["result_dtype"] == "bf16"
    # A step on weights depends on the served base.
    continued = second.run_round(restored, SGD)
    verify_round(second.cluster, continued, second.paths).expect_success()
    rollback = second.cluster.run_command("model", "rollback", restored).expect_success()["round"]
    second.expected_rounds[rollback] = first.expected_rounds[archived]
    second.run_round(second.check_round(rollback), NESTEROV, result_dtype="f32")


@pytest.mark.parametrize("has_state", [False, True])
def test_archive_without_optimizer_state_is_rounded_again(create_cluster, store, tmp_path, has_state):
    federation = Federation(create_cluster, tmp_path, coordinators=1)
    first, url = federation.cluster, f"s3://{BUCKET}/{tmp_path.name}.safetensors"
    paths = save_models(tmp_path / "updates", {site: federation.generate_update(site) for site in WEIGHTS})
    archived = first.run_round(paths, WEIGHTS, base=1, optimizer="sgd" if has_state else None, **BF16)
    first.run_command("archive", url, round=archived).expect_success()
    (archive_path := tmp_path / "archive.safetensors").write_bytes(store.read_object(url.split("/")[-1]))
    second = create_cluster(archive_path, WEIGHTS, coordinators=1)
    served, unrounded = (fetch_tensors(first, archived, dtype=dtype) for dtype in (None, "f32"))
    assert BFLOAT16 in [tensor.dtype for tensor in served.values()]
    for cluster, source in [(first, url), (second, archive_path)]:
        published = cluster.run_command("model", "publish", source, no_optimizer_state=has_state or None)
        assert not published.expect_success()["has_optimizer_state"]
        restored = published.last_line["round"]
        assert_same_tensors(fetch_tensors(cluster, restored), served)
        assert_same_tensors(fetch_tensors(cluster, restored, dtype="f32"), unrounded)

    # The archive's dtype is no part of the model that it has defined.
    mean = second.run_round(paths, WEIGHTS)
    published = second.run_command("model", "publish", second.fetch_round(mean, ".safetensors"))
    assert published.expect_success()["round"] == mean + 1
    second.run_command("schedule", "set", every="1h").expect_success()
    refused = second.run_command("model", "publish", archive_path, no_optimizer_state=has_state or None)
    assert "schedule clear" in refused.last_line["message"]


def run_vector_rounds(start_cluster, directory, element_count):
    """Returns a cluster and the unrounded results of its rounds 1 and 2, which differ as after training."""
    generator = np.random.default_rng(0)
    vectors = {1: generator.normal(0, 0.02, element_count).astype(np.float32)}
    vectors[2] = vectors[1] + generator.normal(0, 1e-4, element_count).astype(np.float32)
    np.save(directory / "model.npy", vectors[1])
    cluster = start_cluster(directory / "model.npy", [1, 2], slices=3)
    for round_number, vector in vectors.items():
        np.save(directory / f"{round_number}.npy", vector)
        cluster.run_round({1: directory / f"{round_number}.npy"}, min_sites=1, **BF16)
    return cluster, vectors


def load_vector(path):
    return np.load(path) if path.suffix == ".npy" else load_file(path)["vector"]


@pytest.mark.parametrize("has_cache", [False, True])
def test_downloads_are_compressed_against_the_previous_round(start_cluster, tmp_path, has_cache):
    cluster, vectors = run_vector_rounds(start_cluster, tmp_path, 3_000_001)
    with contextlib.ExitStack() as stack:
        if has_cache:
            cache = stack.enter_context(contextlib.closing(Cache(cluster))).start_process()
            cluster.run_command("cache", "add", cache.url).expect_success()
        for suffix, dtype, max_fraction in [
            (".safetensors", None, 0.17),
            (".npy", None, 0.17),
            (".npy", "f32", 0.7),
        ]:
            path = cluster.get_output_path(suffix)
            for round_number, vector in vectors.items():
                options = {"round": round_number, "dtype": dtype, "max_rate": "20MB/s"}
                fetched = cluster.run_command("fetch", path, site=1, **options).expect_success()
                served = vector if dtype else vector.astype(BFLOAT16)
                assert_same_bits(load_vector(path), served.astype(np.float32) if suffix == ".npy" else served)
            assert fetched["wire_bytes"] < max_fraction * vector.nbytes
            assert (fetched["cache_bytes"] > fetched["wire_bytes"] / 2) == has_cache
            assert cluster.run_command("fetch", path, site=1, **options).expect_success()["wire_bytes"] == 0


def test_flat_output_is_replaced_and_resumed_exactly(start_cluster, tmp_path):
    cluster, vectors = run_vector_rounds(start_cluster, tmp_path, 1_000_003)
    served, path = vectors[2].astype(BFLOAT16).astype(np.float32), cluster.get_output_path()
    # These values have the upper halves of the result.
    np.save(path, (served.view(np.uint32) + 1).view(np.float32))
    options = {"site": 1, "no_compression": True, "progress_interval": "50ms"}
    fetch = cluster.start_command("fetch", path, max_rate="500kB/s", **options)
    wait_until(
        lambda: [progress.read_text().splitlines() for progress in path.parent.glob(".*/progress")],
        "a staged slice",
        lambda files: any(line.isdigit() for lines in files for line in lines),
    )
    fetch.send_signal(signal.SIGKILL)
    fetch.wait_for_exit()
    assert (
        cluster.run_command("fetch", path, **options).expect_success()["bytes_received"] < served.nbytes / 2
    )
    assert_same_bits(np.load(path), served)


@pytest.mark.parametrize("is_fetched", [False, True])
def test_only_the_served_weights_are_unchanged(start_cluster, tmp_path, is_fetched):
    federation = Federation(start_cluster, tmp_path, is_mixed=True)
    cluster, path = federation.cluster, tmp_path / "update.safetensors"
    base, submits = federation.start_round(1, SGD)
    for submit in submits:
        submit.wait_for_exit().expect_success()
    if is_fetched:
        cluster.fetch_round(base, ".safetensors", site=1)
    update = widen_tensors(federation.expected_rounds[base].result, federation.model)
    update["a.mask"] = ~update["a.mask"]
    round_number = cluster.open_round([1], base=base, min_sites=1, **SGD, **BF16)
    save_file(update, path)
    refused = cluster.submit_update(1, path, round_number, base=base)
    assert refused.last_line["error"] == "unchanged_update"
    # This change is far below half a unit of BF16.
    update["k.wide"][-1] = np.nextafter(update["k.wide"][-1], np.float32(np.inf))
    save_file(update, path)
    cluster.submit_update(1, path, round_number, base=base).expect_success()


def test_stale_deltas_apply_to_the_unrounded_result(start_cluster, tmp_path):
    cluster, vectors = run_vector_rounds(start_cluster, tmp_path, 10_001)
    options = {"optimizer": "sgd", "momentum": 0, "updates": "deltas", "max_staleness": 1}
    cluster.run_command("schedule", "set", every="1h", base="latest", **options, **BF16).expect_success()
    assert cluster.run_command("round", "next", site=1).expect_success()["result_dtype"] == "bf16"
    submits = [
        cluster.start_submit(site, tmp_path / f"{site}.npy", 3, base=site, updates="deltas")
        for site in (1, 2)
    ]
    for submit in submits:
        submit.wait_for_exit().expect_success()
    expected = vectors[2] + compute_mean(vectors, {1: 1, 2: 1})
    assert_same_bits(fetch_tensors(cluster, 3)["vector"], expected.astype(BFLOAT16))
    assert_same_bits(fetch_tensors(cluster, 3, dtype="f32")["vector"], expected)


def test_option_needs_float32_tensors_and_no_widening(start_cluster, tmp_path):
    model = {"weight": np.ones(64, BFLOAT16)}
    paths = save_models(tmp_path / "models", {1: model, 2: model | {"bias": np.ones(4, np.float32)}})
    cluster = start_cluster(paths[1], [1, 2])
    for refusing in (cluster, start_cluster(paths[2], [1, 2], output_dtype="f32")):
        for command in [("round", "open"), ("schedule", "set", "--every", "1h")]:
            refusing.run_command(*command, **BF16).expect_error(EXIT_USAGE, "result_dtype is bf16")
    cluster.run_command("model", "publish", paths[1]).expect_success()
    refused = cluster.run_command("fetch", cluster.get_output_path(".safetensors"), dtype="f32")
    refused.expect_error(EXIT_USAGE, "--output-dtype f32")


def test_previous_release_is_refused_a_rounded_result(start_cluster, tmp_path):
    binary = get_release_binary("0.6.0")
    federation = Federation(start_cluster, tmp_path)
    cluster, rounded = federation.cluster, federation.run_round(1, NESTEROV)
    unrounded = federation.run_round(rounded, NESTEROV, result_dtype="f32")

    def fetch_with_previous_release(round_number, site):
        arguments = [cluster.get_output_path(".safetensors"), "--round", round_number, "--json"]
        return Process([binary, "fetch", *arguments, "--profile", cluster.get_profile(site)]).wait_for_exit()

    for round_number, site in [(rounded, 1), (rounded, None), (unrounded, None)]:
        refused = fetch_with_previous_release(round_number, site).last_line
        assert (refused["error"], "release 0.7.0" in refused["message"]) == ("upgrade_required", True)
    path = fetch_with_previous_release(unrounded, 1).expect_success()["output"]
    assert_same_tensors(load_file(path), federation.expected_rounds[unrounded].result)
