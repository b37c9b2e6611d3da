"""`--update-dtype`: sites round their float32 deltas, and the rounded values are the update."""

import signal

import numpy as np
import pytest
from safetensors.numpy import load_file

from tests.support import models
from tests.support.command import EXIT_REFUSED, EXIT_USAGE, wait_until
from tests.support.narrowing import NARROW_DTYPES, narrow_model, narrow_tensor
from tests.support.optimizer import ExpectedRound
from tests.support.reference import BFLOAT16, assert_same_tensors, compute_model_mean, generate_vector
from tests.support.workload import Workload
from tests.test_bench import run_bench
from tests.test_rebasing import LOST_SITE, PASS_SIZE, build_workload, explain_round, upload_later_passes

WEIGHTS = {1: 3, 2: 1000, 3: 17}
WIRE_FRACTIONS = {"bf16": 0.50, "mxfp8": 0.26, "mxfp4": 0.135}


def generate_delta(seed):
    """The odd sizes put the tensors at odd byte offsets, and make slices and transfers cut blocks of 32."""
    generator = np.random.default_rng(seed)

    def generate_values(shape, exponents=0):
        return np.asarray(np.ldexp(generator.normal(0, 1e-3, shape), exponents), np.float32)

    return {
        "a.mask": generator.random(7) > 0.5,
        "b.weight": generate_values((301, 203)),
        "c.bias": generate_values(33),
        "d.copied": generate_values(50),
        "e.empty": generate_values((0, 4)),
        "f.half": generate_values(45).astype(BFLOAT16),
        "g.running_mean": generate_values(40),
        "g.running_var": generate_values(40),
        "h.scalar": generate_values(()),
        "i.subnormal": generate_values((60, 160), np.arange(-145, -85)[:, None]),
        "j.ties": (generator.integers(-1024, 1024, 5000) / 2**20).astype(np.float32),
        "k.wide": generate_vector(seed, 20_011) * np.float32(2**-12),
        "l.sparse": generate_values(3000) * (generator.random(3000) < 0.02),
    }


def save_models(directory, tensors_by_site):
    directory.mkdir()
    return models.save_models(directory, tensors_by_site)


def narrow_delta(delta, dtype):
    return {**narrow_model(delta, dtype), "d.copied": delta["d.copied"]}


def narrow_workload(workload, dtype):
    """The files keep the unrounded values."""
    workload.vectors = {site: narrow_tensor(vector, dtype) for site, vector in workload.vectors.items()}
    return workload


def verify_round(cluster, round_number, paths):
    updates = [f"{site}={path}" for site, path in paths.items()]
    return cluster.run_command("verify", round_number, "--update", *updates)


@pytest.mark.parametrize("dtype", NARROW_DTYPES)
def test_rounded_values_are_the_update(start_cluster, tmp_path, dtype):
    deltas = {site: generate_delta(site) for site in WEIGHTS}
    rounded = {site: narrow_delta(delta, dtype) for site, delta in deltas.items()}
    paths, rounded_paths = save_models(tmp_path / "exact", deltas), save_models(tmp_path / "rounded", rounded)
    cluster = start_cluster(paths[1], WEIGHTS, slices=7, copy="d.copied")
    round_number = cluster.open_round(updates="deltas", update_dtype=dtype)
    submits = {
        site: cluster.start_submit(
            site, path, round_number, weight=WEIGHTS[site], no_compression=site < 3 or None
        )
        for site, path in paths.items()
    }
    receipts = {site: submit.wait_for_exit().expect_success() for site, submit in submits.items()}
    for receipt in receipts.values():
        assert receipt["wire_bytes"] < (WIRE_FRACTIONS[dtype] + 0.01) * receipt["bytes_sent"]
    expected = {**compute_model_mean(rounded, WEIGHTS), "d.copied": deltas[1]["d.copied"]}
    assert_same_tensors(load_file(cluster.fetch_round(round_number, ".safetensors")), expected)
    for given_paths in (paths, rounded_paths):
        verify_round(cluster, round_number, given_paths).expect_success()
    assert (
        verify_round(cluster, round_number, {**paths, 2: paths[3]}).last_line["error"]
        == "verification_failed"
    )

    receipt_path = tmp_path / "receipt.json"
    cluster.run_command("receipt", "get", round_number, receipt_path, site=2).expect_success()
    for path, error in ((paths[2], None), (rounded_paths[2], None), (paths[3], "verification_failed")):
        outcome = cluster.run_command("receipt", "verify", receipt_path, site=2, update=path)
        assert outcome.last_line.get("error") == error

    # A float32 round of the rounded files has the same statistics.
    exact_round = cluster.run_round(rounded_paths, WEIGHTS, updates="deltas")
    shown, exact = cluster.show_round(round_number), cluster.show_round(exact_round)
    assert (shown["update_dtype"], exact["update_dtype"], shown["offers"]) == (dtype, "f32", exact["offers"])
    repeated = cluster.submit_update(1, rounded_paths[1], round_number, weight=WEIGHTS[1], updates="deltas")
    receipt = repeated.expect_success()
    assert receipt["digest"] == receipts[1]["digest"]


def test_optimizer_continues_across_changes_of_the_dtype(start_cluster, tmp_path):
    model = generate_delta(0)
    model["g.running_var"] += 1
    model_path = save_models(tmp_path / "model", {0: model})[0]
    cluster = start_cluster(model_path, WEIGHTS)
    base, expected = (
        cluster.run_command("model", "publish", model_path).expect_success()["round"],
        ExpectedRound(model),
    )
    options = {"optimizer": "nesterov", "updates": "deltas", "learning_rate": 0.7, "momentum": 0.9}
    for dtype in ["mxfp4", "f32", "bf16", "mxfp8"]:
        deltas = {site: generate_delta(10 * base + site) for site in WEIGHTS}
        for delta in deltas.values():
            delta["g.running_mean"][:] = 0
        paths = save_models(tmp_path / dtype, deltas)
        base = cluster.run_round(paths, WEIGHTS, base=base, update_dtype=dtype, **options)
        rounded = {site: narrow_model(delta, dtype) for site, delta in deltas.items()}
        expected = expected.apply_step(rounded, WEIGHTS, **options)
        assert_same_tensors(load_file(cluster.fetch_round(base, ".safetensors")), expected.result)
        verify_round(cluster, base, paths).expect_success()


@pytest.mark.parametrize("dtype", NARROW_DTYPES)
def test_round_survives_a_dropout_a_restart_and_lost_nodes(start_cluster, tmp_path, dtype):
    workload = narrow_workload(Workload(tmp_path / "updates", range(1, 5), 1_000_003), dtype)
    cluster = start_cluster(workload.model_path, workload.sites, site_timeout="5m")
    round_number = cluster.open_round(updates="deltas", update_dtype=dtype, pass_size=2)
    slow_rate = workload.get_rate(30 / WIRE_FRACTIONS[dtype])
    slow = workload.start_submits(cluster, round_number, [2, 3], max_rate=slow_rate)
    submits = workload.start_submits(cluster, round_number, [1, 4])
    for submit in slow.values():
        submit.wait_for_bytes_sent(workload.update_bytes // 20)
    slow[2].send_signal(signal.SIGSTOP)
    slow[3].kill()
    cluster.kill_nodes("aggregator-1", cluster.get_leader())
    submits[3] = workload.start_submit(cluster, 3, round_number)
    cluster.run_command("site", "revoke", 2).expect_success()
    workload.check_commit(cluster, round_number, submits)


@pytest.mark.parametrize("dtype", NARROW_DTYPES)
def test_masked_lanes_are_rounded_values(start_cluster, tmp_path, monkeypatch, dtype):
    for name in ("TOKIO_WORKER_THREADS", "RAYON_NUM_THREADS"):
        monkeypatch.setenv(name, "2")
    workload = build_workload(tmp_path / "updates", heavy_site_count=PASS_SIZE)
    for site, path in workload.paths.items():
        workload.vectors[site][-100_000:] *= np.float32(2**-125)
        np.save(path, workload.vectors[site])
    narrow_workload(workload, dtype)
    cluster = start_cluster(workload.model_path, workload.sites, spool_limit="0B", site_timeout="5m")
    round_number, frozen, submits = upload_later_passes(
        cluster, workload, updates="deltas", update_dtype=dtype
    )
    cluster.run_command("site", "revoke", LOST_SITE).expect_success()
    workload.check_commit(cluster, round_number, submits)
    frozen.kill()
    masked_bytes = explain_round(cluster, round_number)["masked_bytes"]
    receipts = [submit.wait_for_exit().last_line for submit in submits.values()]
    sent_bytes, wire_bytes = (
        sum(receipt[key] for receipt in receipts) for key in ("bytes_sent", "wire_bytes")
    )
    lane_wire_bytes = wire_bytes - WIRE_FRACTIONS[dtype] * (sent_bytes - masked_bytes)
    assert masked_bytes > 0
    # A lane that is alone in its block of 32 takes 3 bytes.
    assert lane_wire_bytes < 0.8 * masked_bytes


@pytest.mark.parametrize("dtype", NARROW_DTYPES)
@pytest.mark.parametrize("is_uncompressed", [True, None])
def test_wire_bytes_fall_with_or_without_compression(tmp_path, dtype, is_uncompressed):
    options = {
        "sites": 4,
        "update_size": "8000004B",
        "update_dtype": dtype,
        "no_compression": is_uncompressed,
    }
    report = run_bench(tmp_path, **options).expect_success()
    assert report["verified"]
    fraction = report["sent_wire_bytes"] / report["sent_bytes"]
    assert fraction < WIRE_FRACTIONS[dtype] + 0.002
    assert not is_uncompressed or fraction > WIRE_FRACTIONS[dtype] - 0.005


@pytest.mark.parametrize("dtype", NARROW_DTYPES)
def test_spool_holds_narrow_blocks_and_replaces_resends(tmp_path, dtype):
    options = {
        "sites": 32,
        "update_size": "8000004B",
        "update_dtype": dtype,
        "spool_policy": "all",
        "dropout_fraction": 1 / 32,
        "dropout_at": 0.9,
        "site_timeout": "3s",
    }
    report = run_bench(tmp_path, **options).expect_success()
    assert report["verified"] and report["accepted_count"] == 31
    # Without the spool, the other sites would send nine tenths again.
    assert report["sent_bytes_per_accepted_byte"] < 1.5
    # Float32 inputs would exceed 1 by themselves. The sums and each small block's padding take up to 0.45.
    assert WIRE_FRACTIONS[dtype] < report["written_bytes_per_accepted_byte"] < WIRE_FRACTIONS[dtype] + 0.55


def test_schedule_narrows_and_a_revoked_site_learns_its_outcome(cluster, workload):
    narrow_workload(workload, "mxfp4")
    options = {"every": "1h", "updates": "deltas", "update_dtype": "mxfp4", "pass_size": 1}
    cluster.run_command("schedule", "set", **options).expect_success()
    assert cluster.run_command("round", "next", site=1).expect_success()["update_dtype"] == "mxfp4"
    submits = workload.start_submits(cluster, 1, [1, 2], updates="deltas")
    wait_until(lambda: 1 in cluster.show_round(1)["accepted"], "the acceptance of site 1")
    submits.pop(1).kill()
    cluster.run_command("site", "revoke", 1).expect_success()
    workload.check_commit(
        cluster, 1, submits | workload.start_submits(cluster, 1, [1, 3, 4], updates="deltas")
    )


def test_option_needs_deltas_and_float32_tensors(start_cluster, cluster, tmp_path):
    for command in [("round", "open"), ("schedule", "set", "--every", "1h")]:
        for updates in (None, "weights"):
            refused = cluster.run_command(*command, updates=updates, update_dtype="bf16")
            refused.expect_error(EXIT_USAGE, "update_dtype is bf16", "--updates deltas")
    model = {"weight": np.ones(64, BFLOAT16), "running_mean": np.ones(4, np.float32)}
    other = start_cluster(save_models(tmp_path / "model", {0: model})[0], [1, 2])
    refused = other.run_command("round", "open", updates="deltas", update_dtype="mxfp8")
    refused.expect_error(EXIT_USAGE, "only F32 tensors")


@pytest.mark.parametrize("dtype", NARROW_DTYPES)
def test_invalid_value_is_named_and_limits_apply_to_rounded_values(cluster, workload, dtype):
    round_number = cluster.open_round(updates="deltas", update_dtype=dtype)
    nan = np.uint32(0x7F800001).view(np.float32)
    for value, cause in [(nan, "NaN"), (-np.inf, "-infinity"), (np.finfo(np.float32).max, "3.4028235e38")]:
        vector = workload.vectors[1].copy()
        vector[70] = value
        np.save(workload.paths[1], vector)
        workload.start_submit(cluster, 1, round_number).wait_for_exit().expect_error(
            EXIT_USAGE, f"index 70 is {cause}"
        )
    cluster.run_command("settings", "set", max_magnitude=0.9999).expect_success()
    np.save(workload.paths[1], np.full_like(vector, 0.999))
    workload.start_submit(cluster, 1, round_number).wait_for_exit().expect_error(
        EXIT_REFUSED, "is 1.0, above"
    )
