"""One site's mistake under default settings: a diverged update, an undeclared delta or an outdated base."""

import numpy as np
import pytest
from safetensors.numpy import save_file

from tests.support.command import EXIT_ABORTED, EXIT_REFUSED, EXIT_USAGE, wait_until
from tests.support.monitor import fetch_page_data
from tests.support.recovery import recover_after_all_reports, restore_coordinators, save_coordinators


def scale_updates(workload, factor, sites=None):
    for site in sites or workload.sites:
        workload.vectors[site] = workload.vectors[site] * np.float32(factor)
        np.save(workload.paths[site], workload.vectors[site])


def expect_refusal(submit, code, *texts):
    assert submit.wait_for_exit().expect_error(EXIT_REFUSED, *texts)["error"] == code


def format_norm(vector):
    return f"{np.linalg.norm(vector.astype(np.float64)):.3e}".replace("e+0", "e").replace("e+", "e")


@pytest.mark.parametrize("is_first", [True, False], ids=["first", "last"])
def test_diverged_site_is_dropped_from_the_first_round(cluster, workload, is_first):
    """Sites 1 and 2 form a checkpoint. The leader changes while they are the only ones to have offered."""
    scale_updates(workload, 1e10, [1])
    round_number, submits = cluster.open_round(pass_size=1), {}
    for sites in [(1, 2), (3, 4)] if is_first else [(2, 3, 4), (1,)]:
        if submits:
            cluster.kill_nodes(cluster.get_leader())
        submits |= workload.start_submits(cluster, round_number, sites)
        cluster.wait_for_offers(round_number, sites)
        if sites == (1, 2):
            directories = [cluster.get_data_directory(node) for node in cluster.list_nodes("aggregator")]
            wait_until(
                lambda paths=directories: all(any(path.glob("sums/*")) for path in paths), "sealed sums"
            )
    texts = format_norm(workload.vectors[1]), "over 100 times the round's median of", "--max-norm-ratio"
    expect_refusal(submits.pop(1), "value_limit", *texts)
    workload.check_commit(cluster, round_number, submits)
    expect_refusal(workload.start_submit(cluster, 1, round_number), "value_limit")


def test_new_scale_is_accepted_before_the_cutoff_once_most_sites_have_offered(cluster, workload):
    workload.run_round(cluster)
    scale_updates(workload, 1e6)
    round_number = cluster.open_round(pass_size=1)
    submits = workload.start_submits(cluster, round_number, [1, 2, 3], until="accepted")
    submits[1].wait_for_exit().expect_success()
    shown = cluster.show_round(round_number)
    assert (shown["state"], shown["accepted"]) == ("open", [1, 2])


def test_scale_that_most_sites_share_passes(cluster, workload):
    workload.run_round(cluster)
    for factor, sites in [(1e6, workload.sites), (1e-9, workload.sites), (1e6, [2, 3, 4])]:
        scale_updates(workload, factor, sites)
        round_number = cluster.open_round()
        options = {"updates": "weights"} if len(sites) == 3 else {}
        workload.check_commit(cluster, round_number, workload.start_submits(cluster, round_number, **options))


def test_round_of_two_sites_aborts_without_its_diverged_one(cluster, workload):
    scale_updates(workload, 1e10, [2])
    submits = workload.start_submits(cluster, cluster.open_round([1, 2]), [1, 2])
    expect_refusal(submits[2], "value_limit")
    submits[1].wait_for_exit().expect_error(EXIT_ABORTED, "min_sites")


def test_ratio_is_fixed_when_a_round_opens(cluster, workload):
    assert cluster.run_command("settings", "show").expect_success()["max_norm_ratio"] == 100
    for invalid in ["0", "0.5", "1", "nan", "1e39"]:
        cluster.run_command("settings", "set", max_norm_ratio=invalid).expect_error(EXIT_USAGE)
    scale_updates(workload, 1000, [3])
    for ratio, next_ratio in [(100, "none"), (None, 2000), (2000, 500), (500, 100)]:
        round_number = cluster.open_round()
        cluster.run_command("settings", "set", max_norm_ratio=next_ratio).expect_success()
        submits = workload.start_submits(cluster, round_number)
        if ratio in (100, 500):
            expect_refusal(submits.pop(3), "value_limit", f"over {ratio} times")
        workload.check_commit(cluster, round_number, submits)


def test_undeclared_delta_is_dropped_by_the_median(cluster, workload):
    scale_updates(workload, 0.03, [3])
    round_number = cluster.open_round()
    submits = workload.start_submits(cluster, round_number)
    expect_refusal(submits.pop(3), "update_kind_mismatch", "looks like a delta", "--updates weights")
    workload.check_commit(cluster, round_number, submits)


@pytest.mark.parametrize("has_restore", [False, True], ids=["running", "restored"])
def test_undeclared_deltas_of_all_sites_are_refused_by_the_base(cluster, workload, tmp_path, has_restore):
    snapshots = save_coordinators(cluster) if has_restore else None
    np.save(tmp_path / "model.npy", workload.vectors[1] * np.float32(1000))
    cluster.run_command("model", "publish", tmp_path / "model.npy").expect_success()
    if snapshots:
        restore_coordinators(cluster, snapshots)
        recover_after_all_reports(cluster)
    round_number = cluster.open_round()
    for submit in workload.start_submits(cluster, round_number).values():
        expect_refusal(submit, "update_kind_mismatch", format_norm(np.load(tmp_path / "model.npy")))
    submits = workload.start_submits(cluster, round_number, updates="weights")
    workload.check_commit(cluster, round_number, submits)


def test_norm_of_a_new_model_leaves_out_its_frozen_tensors(cluster, tmp_path):
    model_path, paths = tmp_path / "model.safetensors", {}
    save_file({"adapter": np.ones(64, np.float32), "frozen": np.full(4096, 1e6, np.float32)}, model_path)
    for site, value in [(1, 1.5), (2, 0.5), (3, 0.01)]:
        paths[site] = tmp_path / f"{site}.safetensors"
        save_file({"adapter": np.full(64, value, np.float32)}, paths[site])
    cluster.run_command("model", "publish", model_path, freeze="frozen").expect_success()
    round_number = cluster.open_round(paths)
    expect_refusal(cluster.start_submit(3, paths.pop(3), round_number), "update_kind_mismatch", "8.000e0")
    cluster.run_command("round", "decline", round_number, site=3).expect_success()
    for submit in [cluster.start_submit(site, path, round_number) for site, path in paths.items()]:
        submit.wait_for_exit().expect_success()


def test_round_without_a_base_refuses_an_outdated_one(cluster, workload, tmp_path):
    for factor in (2, 3):
        np.save(tmp_path / "model.npy", workload.vectors[1] * np.float32(factor))
        cluster.run_command("model", "publish", tmp_path / "model.npy").expect_success()
    round_number = cluster.open_round()
    expect_refusal(workload.start_submit(cluster, 1, round_number, base=1), "stale_base", "base 1", "round 2")
    workload.check_commit(cluster, round_number, workload.start_submits(cluster, round_number, base=2))
    cluster.run_command("model", "rollback", 1).expect_success()
    round_number = cluster.open_round()
    expect_refusal(workload.start_submit(cluster, 1, round_number, base=3), "stale_base")
    workload.check_commit(cluster, round_number, workload.start_submits(cluster, round_number, base=1))


def test_status_page_names_an_outlier_without_its_values(cluster, workload):
    scale_updates(workload, 50, [3])
    round_number = workload.run_round(cluster)
    [outlier] = cluster.get_status()["outliers"]["sites"]
    page = wait_until(
        lambda: fetch_page_data(cluster, cluster.get_leader()),
        "warning about the outlier",
        lambda page: f"round {round_number} has outliers: site 3" in str(page["status"]),
    )
    assert page["status"]["outliers"] is None
    for value in (outlier["value"], outlier["median"]):
        assert f"{value:.2e}".partition("e")[0] + "e" not in str(page["status"]["warnings"])
