"""Updates that were not trained, and copied tensors that were differenced."""

import shutil
import signal
import time

import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

from tests.support.command import EXIT_REFUSED, EXIT_UNAVAILABLE, EXIT_USAGE, wait_until
from tests.support.reference import BFLOAT16, assert_same_tensors, generate_vector

SUM_OF_DELTAS = {"optimizer": "sgd", "updates": "deltas", "momentum": 0, "learning_rate": 1}
POSITION_IDS = np.arange(70_001)


def build_model(seed, dtype=np.float32):
    """The 3 bytes of `b_mask` misalign the later lanes with the blocks of a download."""
    return {
        "a_weight": generate_vector([seed, 0], 300_001).astype(dtype),
        "b_mask": np.ones(3, bool),
        "c_weight": generate_vector([seed, 1], 300_001).astype(dtype),
        "d_step_count": np.array(7),
        "e_bias": generate_vector([seed, 2], 5).astype(dtype),
    }


def load_as_bfloat16(path):
    tensors = load_file(path)
    return {name: tensors[name].astype(tensor.dtype) for name, tensor in build_model(0, BFLOAT16).items()}


@pytest.fixture
def save_model(tmp_path):
    def save_tensors(tensors):
        path = tmp_path / f"model-{len(list(tmp_path.glob('model-*')))}.safetensors"
        save_file(tensors, path)
        return path

    return save_tensors


@pytest.fixture
def publish_model(start_cluster, save_model, tmp_path):
    """Returns a cluster of sites 1 to 3 whose round 1 has the tensors."""

    def start_and_publish(tensors, freeze=None, slices=4, **options):
        path = save_model(tensors)
        cluster = start_cluster(path, [1, 2, 3], coordinators=1, aggregators=2, slices=slices, **options)
        cluster.environment["XDG_CACHE_HOME"] = str(tmp_path / "cache")
        cluster.run_command("model", "publish", path, freeze=freeze).expect_success()
        return cluster

    return start_and_publish


def expect_unchanged(result, *message_parts):
    assert result.expect_error(EXIT_USAGE, "--allow-unchanged", *message_parts)["error"] == "unchanged_update"


def submit_alone(cluster, path, round_options=None, **options):
    """Submits as site 1 to a round of its own, which is aborted if the site has not offered."""
    round_number = cluster.open_round([1], min_sites=1, **(round_options or {}))
    result = cluster.submit_update(1, path, round_number, **options)
    if not cluster.show_round(round_number)["offered"]:
        cluster.run_command("round", "abort", round_number)
    return result


@pytest.mark.parametrize("dtype", [np.float32, BFLOAT16], ids=str)
@pytest.mark.parametrize(("round_base", "declared_base"), [(1, 1), (None, 1), (None, None)])
def test_base_is_refused_and_the_site_can_correct_it(
    publish_model, save_model, dtype, round_base, declared_base
):
    base, trained = build_model(0, dtype), build_model(1, dtype)
    cluster = publish_model(base)
    round_number = cluster.open_round([1], min_sites=1, base=round_base)
    expect_unchanged(cluster.submit_update(1, save_model(base), round_number, base=declared_base), "round 1")
    assert cluster.show_round(round_number)["offered"] == []
    cluster.submit_update(1, save_model(trained), round_number, base=declared_base).expect_success()
    assert_same_tensors(load_file(cluster.fetch_round(round_number, ".safetensors")), trained)


def test_round_without_base_compares_with_the_latest_commit(publish_model, save_model):
    cluster = publish_model(build_model(0))
    mean = cluster.run_round({site: save_model(build_model(site)) for site in (1, 2)})
    mean_path = cluster.fetch_round(mean, ".safetensors")
    # The second attempt follows an aborted round.
    for _ in range(2):
        expect_unchanged(submit_alone(cluster, mean_path), f"round {mean}")


@pytest.mark.parametrize("output_dtype", [None, "f32"])
@pytest.mark.parametrize("name", ["a_weight", "c_weight", "e_bias"])
def test_one_changed_bit_is_accepted(publish_model, save_model, output_dtype, name):
    cluster = publish_model(build_model(0, BFLOAT16), output_dtype=output_dtype)
    mean = cluster.run_round({site: save_model(build_model(site, BFLOAT16)) for site in (1, 2)})
    model = load_as_bfloat16(cluster.fetch_round(mean, ".safetensors", site=1))
    expect_unchanged(submit_alone(cluster, save_model(model)))
    model[name].view(np.uint16)[-1] ^= 1
    submit_alone(cluster, save_model(model)).expect_success()


def test_rounding_of_a_resumed_float32_download_is_refused(publish_model, save_model):
    cluster = publish_model(build_model(0, BFLOAT16), output_dtype="f32", slices=16)
    cluster.run_round({site: save_model(build_model(site, BFLOAT16)) for site in (1, 2)})
    path = cluster.get_output_path(".safetensors")
    fetch = cluster.start_command("fetch", path, site=1, max_rate="300kB/s", progress_interval="50ms")
    wait_until(
        lambda: any(line.get("bytes_received", 0) > 1_500_000 for line in fetch.get_lines()), "progress"
    )
    fetch.kill()
    resumed = cluster.run_command("fetch", path, site=1).expect_success()
    assert 0 < resumed["bytes_received"] < resumed["result_bytes"]
    expect_unchanged(submit_alone(cluster, save_model(load_as_bfloat16(path))))


@pytest.mark.parametrize("fetching_site", [1, 2])
def test_changed_counters_are_no_training(publish_model, save_model, fetching_site):
    cluster = publish_model(build_model(0))
    model = load_file(cluster.fetch_round(1, ".safetensors", site=fetching_site))
    expect_unchanged(submit_alone(cluster, save_model({**model, "d_step_count": np.array(8)})))


@pytest.mark.parametrize("name", ["a_weight", "c_weight", "e_bias"])
def test_float32_result_is_compared_without_a_fetch(publish_model, save_model, tmp_path, name):
    cluster = publish_model(build_model(0, BFLOAT16), output_dtype="f32", slices=7)
    mean = cluster.run_round({site: save_model(build_model(site, BFLOAT16)) for site in (1, 2)})
    model = load_as_bfloat16(cluster.fetch_round(mean, ".safetensors"))
    expect_unchanged(submit_alone(cluster, save_model(model)), f"round {mean}")
    shutil.rmtree(tmp_path / "cache")
    model[name].view(np.uint16)[-1] ^= 1
    submit_alone(cluster, save_model(model)).expect_success()


@pytest.mark.parametrize("step_count", [7, 8])
def test_unrounded_result_is_refused(publish_model, save_model, step_count):
    cluster = publish_model(build_model(0))
    mean = cluster.run_round({site: save_model(build_model(site)) for site in (2, 3)}, result_dtype="bf16")
    path = cluster.get_output_path(".safetensors")
    cluster.run_command("fetch", path, dtype="f32").expect_success()
    model = load_file(path) | {"d_step_count": np.array(step_count)}
    expect_unchanged(submit_alone(cluster, save_model(model), {"base": mean}, base=mean), f"round {mean}")
    model["e_bias"].view(np.uint32)[-1] ^= 1
    submit_alone(cluster, save_model(model), {"base": mean}, base=mean).expect_success()


def test_update_is_not_offered_while_its_comparison_cannot_be_downloaded(publish_model, save_model):
    cluster = publish_model(build_model(0))
    path = save_model({**build_model(0), "d_step_count": np.array(8)})
    round_number = cluster.open_round([1], min_sites=1)
    cluster.kill_nodes(*cluster.list_nodes("aggregator"))
    submit = cluster.start_submit(1, path, round_number, leader_timeout="10s")
    wait_until(
        lambda: not submit.is_running() or cluster.show_round(round_number)["offered"], "offer or exit"
    )
    assert cluster.show_round(round_number)["offered"] == []
    submit.wait_for_exit().expect_error(EXIT_UNAVAILABLE, "cannot tell", "--allow-unchanged")
    cluster.start_nodes(*cluster.list_nodes("aggregator"))
    expect_unchanged(cluster.submit_update(1, path, round_number), "round 1")


def test_deleted_commit_does_not_refuse_an_update_that_differs_beside_a_counter(publish_model, save_model):
    cluster = publish_model(build_model(0))
    submit_alone(cluster, save_model(build_model(1))).expect_success()
    cluster.run_command("round", "delete", 1).expect_success()
    submit_alone(cluster, save_model({**build_model(0), "e_bias": build_model(2)["e_bias"]})).expect_success()


def test_unreachable_earlier_commit_does_not_block_a_trained_update(start_cluster, save_model, tmp_path):
    path = save_model(build_model(0, BFLOAT16))
    cluster = start_cluster(
        path, [1, 2, 3], coordinators=1, aggregators=4, slices=1, copies=2, output_dtype="f32"
    )
    cluster.environment["XDG_CACHE_HOME"] = str(tmp_path / "cache")
    cluster.run_round({site: save_model(build_model(site, BFLOAT16)) for site in (2, 3)})
    holders = [
        node
        for node in cluster.list_nodes("aggregator")
        if any(cluster.get_data_directory(node).glob("sums/*"))
    ]
    assert len(holders) == 2
    cluster.kill_nodes(*holders)
    cluster.run_command("model", "publish", path).expect_success()
    submit_alone(cluster, save_model(build_model(4, BFLOAT16)), leader_timeout="10s").expect_success()


def test_outage_of_the_coordinators_during_the_comparison_makes_no_site_late(publish_model, save_model):
    cluster = publish_model(build_model(0))
    # Only the slice with the counter differs from the base, and no digest decides that one.
    path = save_model({**build_model(0), "e_bias": build_model(1)["e_bias"]})
    [coordinator], aggregators = cluster.list_nodes("coordinator"), cluster.list_nodes("aggregator")
    round_number = cluster.open_round([1], min_sites=1, cutoff="15s")
    cutoff_at = cluster.show_round(round_number)["cutoff_at_ms"] / 1000
    for node in aggregators:
        cluster.signal_node(node, signal.SIGSTOP)
    submit = cluster.start_submit(1, path, round_number)
    wait_until(lambda: any(line.get("total_bytes") for line in submit.get_lines()), "read of the update")
    cluster.kill_nodes(coordinator)
    time.sleep(max(cutoff_at + 2 - time.time(), 0))
    for node in aggregators:
        cluster.signal_node(node, signal.SIGCONT)
    cluster.start_nodes(coordinator)
    submit.wait_for_exit().expect_success()


def test_earlier_commits_are_refused_at_a_new_site(publish_model, save_model):
    cluster = publish_model(build_model(0))
    means = [
        cluster.run_round({site: save_model(build_model(site + seed)) for site in (2, 3)})
        for seed in range(4)
    ]
    expect_unchanged(submit_alone(cluster, save_model(build_model(0))), "round 1")
    expect_unchanged(
        submit_alone(cluster, cluster.fetch_round(means[-2], ".safetensors")), f"round {means[-2]}"
    )


def test_deleted_commits_that_the_site_has_seen_are_refused(publish_model, save_model):
    cluster = publish_model(build_model(0))
    means = [
        cluster.run_round({site: save_model(build_model(site + seed)) for site in (1, 2)})
        for seed in range(8)
    ]
    path = cluster.fetch_round(means[-3], ".safetensors")
    for round_number in (1, means[-3]):
        cluster.run_command("round", "delete", round_number).expect_success()
    expect_unchanged(submit_alone(cluster, save_model(build_model(0))), "round 1")
    expect_unchanged(submit_alone(cluster, path), f"round {means[-3]}")


def test_model_that_was_deleted_before_the_site_joined_is_refused(publish_model, save_model):
    cluster = publish_model(build_model(0))
    for seed in range(3):
        cluster.run_round({site: save_model(build_model(site + seed)) for site in (2, 3)})
    cluster.run_command("round", "delete", 1).expect_success()
    for _ in range(2):
        expect_unchanged(submit_alone(cluster, save_model(build_model(0))), "round 1")
    submit_alone(cluster, save_model(build_model(99))).expect_success()


def test_site_may_repeat_an_earlier_result_of_its_own(publish_model, save_model):
    cluster = publish_model(build_model(0))
    for seed in (1, 2, 1):
        submit_alone(cluster, save_model(build_model(seed))).expect_success()


def test_frozen_values_are_no_training(publish_model, save_model):
    model = build_model(0)
    cluster = publish_model(model, freeze="a_weight")
    expect_unchanged(submit_alone(cluster, save_model({**model, "a_weight": model["c_weight"].copy()})))
    del model["a_weight"]
    expect_unchanged(submit_alone(cluster, save_model(model)))


def test_allowed_update_reports_its_outcome_without_the_option(publish_model, save_model):
    cluster, path = publish_model(build_model(0)), save_model(build_model(0))
    first = submit_alone(cluster, path, {"base": 1}, base=1, allow_unchanged=True).expect_success()
    repeated = cluster.submit_update(1, path, first["round"], base=1).expect_success()
    assert (repeated["state"], repeated["digest"], repeated["bytes_sent"]) == (
        "committed",
        first["digest"],
        0,
    )


def test_wrong_declaration_is_reported_first(publish_model, save_model):
    cluster, path = publish_model(build_model(0)), save_model(build_model(0))
    assert submit_alone(cluster, path, {"base": 1}).expect_error(EXIT_REFUSED)["error"] == "stale_base"
    result = submit_alone(cluster, path, updates="deltas")
    assert result.expect_error(EXIT_REFUSED)["error"] == "update_kind_mismatch"


@pytest.mark.parametrize("optimizer", ["sgd", "none"])
def test_delta_of_zeros_is_refused(publish_model, save_model, optimizer):
    base = {"step_count": np.array(7), "weight": np.ones(1000, np.float32)}
    cluster, zeros = publish_model(base), save_model({**base, "weight": np.full(1000, -0.0, np.float32)})
    options = {"optimizer": optimizer, "updates": "deltas", "base": 1}
    expect_unchanged(submit_alone(cluster, zeros, options, base=1), "delta is zero")
    submit_alone(cluster, zeros, options, base=1, allow_unchanged=True).expect_success()
    # A delta may have the values of its base.
    submit_alone(cluster, save_model(base), options, base=1).expect_success()


def build_delta(value, **copied_tensors):
    return {
        "position_ids": POSITION_IDS,
        "step_count": np.array(7),
        "token_type_ids": np.zeros(9, np.int64),
        "weight": np.full(100_000, value, np.float32),
        **copied_tensors,
    }


@pytest.mark.parametrize("is_stale", [False, True])
def test_differenced_copied_tensor_is_refused(publish_model, save_model, is_stale):
    cluster, options = publish_model(build_delta(8)), {**SUM_OF_DELTAS, "base": 1, "max_staleness": 1}
    if is_stale:
        options["base"] = submit_alone(cluster, save_model(build_delta(1)), options, base=1).last_line[
            "round"
        ]
    for value, allow_unchanged in [(0.25, None), (0, True)]:
        path = save_model(build_delta(value, position_ids=0 * POSITION_IDS))
        result = submit_alone(cluster, path, options, base=1, allow_unchanged=allow_unchanged)
        assert result.expect_error(EXIT_USAGE, '"position_ids"', "its value")["error"] == "invalid_value"
    expect_unchanged(submit_alone(cluster, save_model(build_delta(0)), options, base=1))


@pytest.mark.parametrize("slices", [4, 64])
def test_counter_below_its_base_is_refused(publish_model, save_model, slices):
    base = {"is_set": np.array(True), "step_count": np.array(300), "weight": np.ones(80, np.float32)}
    cluster, options = publish_model(base, slices=slices), {**SUM_OF_DELTAS, "base": 1}

    def submit_count(count):
        path = save_model({**base, "is_set": np.array(False), "step_count": np.array(count)})
        return submit_alone(cluster, path, options, base=1)

    submit_count(0).expect_error(EXIT_USAGE, '"step_count" is all zeros', "--allow-unchanged")
    submit_count(299).expect_error(EXIT_USAGE, '"step_count" is 299, but is 300', "--allow-unchanged")
    submit_count(300).expect_success()
    submit_count(513).expect_success()


def test_check_of_a_counter_does_not_wait_for_the_downloads_of_other_sites(start_cluster, save_model):
    base = {"step_count": np.array(100), "weight": generate_vector([0], 1_000_000)}
    path, delta_path = save_model(base), save_model({**base, "step_count": np.array(150)})
    cluster = start_cluster(
        path, range(1, 14), coordinators=1, aggregators=2, slices=64, max_egress="500kB/s"
    )
    cluster.run_command("model", "publish", path).expect_success()
    cluster.fetch_round(1, ".safetensors", site=1)
    round_number = cluster.open_round(min_sites=1, base=1, **SUM_OF_DELTAS)
    fetches = [
        cluster.start_command(
            "fetch", cluster.get_output_path(".safetensors"), site=site, progress_interval="50ms"
        )
        for site in range(2, 14)
    ]
    wait_until(lambda: all(fetch.get_lines() for fetch in fetches), "start of the downloads")
    cluster.start_submit(1, delta_path, round_number, base=1)
    cluster.wait_for_offers(round_number, [1])
    assert sum(fetch.is_running() for fetch in fetches) >= len(fetches) / 2


def test_differenced_tensor_whose_first_slices_are_zero_is_refused(publish_model, save_model):
    base = {"position_ids": np.arange(4), "weight": np.ones(8, np.float32)}
    cluster, path = (
        publish_model(base, slices=32),
        save_model({**base, "position_ids": np.zeros(4, np.int64)}),
    )
    submit_alone(cluster, path, {**SUM_OF_DELTAS, "base": 1}, base=1).expect_error(
        EXIT_USAGE, '"position_ids"'
    )


def test_correct_zeros_in_copied_tensors_are_accepted(publish_model, save_model):
    cluster, options = publish_model(build_delta(8)), {**SUM_OF_DELTAS, "base": 1}
    # `token_type_ids` is zero in the base too.
    submit_alone(cluster, save_model(build_delta(0.25)), options, base=1).expect_success()
    reset = save_model(build_delta(0.25, step_count=np.array(0)))
    receipt = submit_alone(cluster, reset, options, base=1, allow_unchanged=True)
    result = load_file(cluster.fetch_round(receipt.expect_success()["round"], ".safetensors"))
    assert_same_tensors(result, build_delta(8.25, step_count=np.array(0)))
    cleared = save_model(build_delta(0.25, position_ids=0 * POSITION_IDS))
    submit_alone(cluster, cleared, options, base=1, allow_unchanged=True).expect_success()
    # The result of this round is a delta, which sites add to every tensor.
    submit_alone(
        cluster, cleared, {"optimizer": "none", "updates": "deltas", "base": 1}, base=1
    ).expect_success()
