"""Restored coordinators continue without the aggregators that stored the lost entries, which return later."""

import contextlib
import signal

import pytest
from safetensors.numpy import load_file

from tests.faults.stored_sums import list_copies
from tests.support.command import EXIT_ABORTED, EXIT_REFUSED, EXIT_UNAVAILABLE, EXIT_USAGE, wait_until
from tests.support.recovery import (
    LostPeriod,
    fail_metadata_writes,
    recover_after_all_reports,
    restore_block_snapshots,
    restore_coordinators,
    save_coordinators,
    wait_for_silent_aggregators,
    wait_for_stored_actions,
    wait_for_stored_heads,
)
from tests.test_backup import publish_rounds
from tests.test_keys import add_operator, copy_file, expect_refusal
from tests.test_model_changes import (
    SITES,
    WEIGHTS,
    check_round,
    compute_mean,
    publish_model,
    save_updates,  # noqa: F401
    verify_round,
)

# ruff: noqa: F811


@contextlib.contextmanager
def lose_changes(cluster, is_taken_for_restart=False):
    """With `is_taken_for_restart`, the operator passes `--trust-disks` although the disks are snapshots."""
    period = LostPeriod(cluster)
    yield period
    if is_taken_for_restart:
        period.restore_without_current_nodes(restore_block_snapshots, "--trust-disks")
    else:
        period.restore_without_current_nodes()


@pytest.mark.parametrize("arguments", [["--new-layout"], ["--slices", 50], ["--freeze", "a"]], ids=str)
def test_recovered_model_change_leaves_later_rounds_their_model(start_cluster, save_updates, arguments):
    old = save_updates(1, a=3000, b=2000)
    new = save_updates(2, a=2000, b=3000) if "--new-layout" in arguments else old
    cluster = start_cluster(old[1], SITES)
    cluster.run_round(old, WEIGHTS)
    snapshots = save_coordinators(cluster)
    options = {"max_rate": "10kB/s", "progress_interval": "50ms"}
    publish = cluster.start_command("model", "publish", new[1], *arguments, **options)
    publish.wait_for_bytes_sent(1)
    publish.send_signal(signal.SIGSTOP)
    wait_for_stored_heads(cluster, cluster.list_nodes("aggregator"), 2, has_ended=False)
    period = LostPeriod(cluster, snapshots)
    publish.send_signal(signal.SIGCONT)
    publish.wait_for_exit().expect_success()
    period.restore_without_current_nodes()
    later = cluster.run_round(old, WEIGHTS)

    recovered = period.recover_with_current_nodes()
    check_round(cluster, 2, load_file(new[1]))
    check_round(cluster, later, compute_mean(old))
    assert recovered["missing_rounds"] == []
    cluster.run_command("round", "open", base=2).expect_error(EXIT_USAGE, "another model")
    stepped = cluster.open_round(base=later, optimizer="nesterov")
    for submit in [cluster.start_submit(site, old[site], stepped, base=later) for site in SITES]:
        submit.wait_for_exit().expect_success()
    verify_round(cluster, stepped, old)


def test_round_is_not_recovered_with_the_frozen_tensors_of_another_log(start_cluster, save_updates):
    models, heads = save_updates(1, backbone=3000, head=100), save_updates(2, head=100)
    cluster = start_cluster(models[1], SITES)
    with lose_changes(cluster, is_taken_for_restart=True) as period:
        assert publish_model(cluster, models[1], "--freeze", "backbone") == 1
        assert cluster.run_round(heads, WEIGHTS) == 2
    assert publish_model(cluster, models[2], "--freeze", "backbone") == 1
    recovered = period.recover_with_current_nodes("--discard-unrecoverable")
    cluster.run_command("fetch", cluster.get_output_path(".safetensors"), round=2).expect_error(EXIT_REFUSED)
    assert recovered["missing_rounds"] == [[2, 2]]
    check_round(cluster, cluster.run_round(heads, WEIGHTS), load_file(models[2]) | compute_mean(heads))


def test_lost_revocations_cover_what_their_subjects_obtained_meanwhile(cluster):
    former, leaked, unrelated, later = (
        add_operator(cluster, name) for name in ("former", "leaked", "unrelated", "later")
    )
    leaked_copy = copy_file(cluster, leaked)
    with lose_changes(cluster) as period:
        cluster.run_command("operator", "revoke", "former").expect_success()
        for profile in (leaked, later):
            cluster.run_command("renew", profile=profile).expect_success()
        for _ in range(2):
            cluster.run_command("site", "revoke", 4).expect_success()
            cluster.run_command("site", "add", 4).expect_success()
    for profile in (former, leaked_copy, unrelated):
        cluster.run_command("renew", profile=profile).expect_success()
    added = add_operator(cluster, "added", profile=former)
    cluster.run_command("operator", "revoke", "later").expect_success()
    cluster.run_command("site", "revoke", 4).expect_success()

    period.recover_with_current_nodes()
    for profile in (former, leaked_copy, added, later, cluster.get_profile(4)):
        expect_refusal(cluster, profile)
    for profile in (unrelated, add_operator(cluster, "former")):
        cluster.run_command("round", "list", profile=profile).expect_success()
    expect_refusal(cluster, former)


def get_settings(cluster):
    sites = cluster.run_command("site", "list").expect_success()["sites"]
    settings = cluster.run_command("settings", "show").expect_success()
    return settings | {"max_weights": [site.get("max_weight") for site in sites]}


def test_merge_keeps_the_settings_that_either_log_changed(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, keep_rounds=2)
    with lose_changes(cluster) as period:
        cluster.run_command(
            "settings", "set", keep_rounds=50, max_norm=1000, site_timeout="41s"
        ).expect_success()
        cluster.run_command(
            "settings", "set", require_content_proof="true", max_norm_ratio=7
        ).expect_success()
        cluster.run_command("site", "set", 1, max_weight=10).expect_success()
    cluster.run_command("settings", "set", keep_rounds=3, site_timeout="42s").expect_success()
    cluster.run_command("site", "set", 2, max_weight=20).expect_success()
    changes = {"keep_rounds": 50, "max_norm": 1000, "max_weights": [10, 20, None, None]}
    expected = get_settings(cluster) | changes | {"is_content_proof_required": True, "max_norm_ratio": 7}
    period.recover_with_current_nodes()
    assert get_settings(cluster) == expected


def test_restored_log_that_only_resumed_takes_every_lost_change(cluster, workload):
    publish_rounds(cluster, workload.model_path, 3)
    cluster.run_command("round", "pin", 1).expect_success()
    with lose_changes(cluster, is_taken_for_restart=True) as period:
        for arguments in [
            ("round", "unpin", 1),
            ("round", "delete", 2),
            ("settings", "set", "--keep-rounds", 9),
        ]:
            cluster.run_command(*arguments).expect_success()
        expected = cluster.run_command("round", "list").expect_success(), get_settings(cluster)
    period.recover_with_current_nodes()
    assert (cluster.run_command("round", "list").expect_success(), get_settings(cluster)) == expected


def test_skipped_commit_keeps_its_number_and_no_earlier_round_is_the_latest(cluster, workload):
    publish_rounds(cluster, workload.model_path, 1)
    with lose_changes(cluster) as period:
        assert workload.run_round(cluster) == 2
    latest = cluster.run_command("fetch", cluster.get_output_path(), site=1, leader_timeout="2s")
    latest.expect_error(EXIT_UNAVAILABLE, "the latest round is unknown")
    later = cluster.run_command("model", "publish", workload.paths[2]).expect_success()["round"]
    assert (
        cluster.run_command("fetch", cluster.get_output_path(), site=1).expect_success()["round"] == later > 2
    )

    recovered = period.recover_with_current_nodes()
    assert (recovered["latest_committed_round"], recovered["missing_rounds"]) == (later, [])
    workload.check_output(cluster.fetch_round(2))
    assert workload.run_round(cluster) == later + 1


def test_skipping_every_aggregator_with_a_later_state_is_recorded_as_a_gap(cluster):
    with lose_changes(cluster) as period:
        cluster.run_command("site", "revoke", 4).expect_success()
    *_, action, summary = cluster.run_command("audit", "actions").lines
    assert (action["action"], action["parameters"]["skipped_aggregators"]) == (
        "recover",
        period.current_nodes,
    )
    assert summary["action_gaps_at_ms"] == [action["time_ms"]]


def test_stale_bases_are_found_across_skipped_numbers(cluster, workload):
    with lose_changes(cluster):
        pass
    base = workload.run_round(cluster)
    assert cluster.open_round(base=base, optimizer="nesterov", updates="deltas", max_staleness=2) == base + 1


@pytest.mark.parametrize("skipped", ["returned", "removed"])
def test_sums_of_a_round_with_an_unknown_outcome_stay_while_aggregators_are_skipped(
    cluster, workload, skipped
):
    aggregators = cluster.list_nodes("aggregator")
    stale_nodes, current_nodes = aggregators[:2], aggregators[2:]
    snapshots, round_number = save_coordinators(cluster), cluster.open_round()
    wait_for_stored_heads(cluster, aggregators, round_number, has_ended=False)
    with fail_metadata_writes(cluster, stale_nodes):
        workload.check_commit(cluster, round_number, workload.start_submits(cluster, round_number))
        cluster.kill_nodes(*cluster.list_nodes())

    def collect_copies(number):
        """Omits work/, where a kill can leave an unfinished third copy that the next start deletes."""
        copies = (copy for copy in list_copies(cluster, number) if copy["node"] in stale_nodes)
        return {(copy["node"], copy["slice"], copy["digest"]) for copy in copies}

    expected_copies = collect_copies(round_number)
    assert expected_copies
    restore_coordinators(cluster, snapshots)
    cluster.spawn_nodes(stale_nodes)
    wait_for_silent_aggregators(cluster, current_nodes)
    cluster.run_command("recover", "--skip-silent").expect_success()
    later = workload.run_round(cluster)
    assert collect_copies(later)
    cluster.run_command("round", "delete", later).expect_success()
    wait_until(lambda: not collect_copies(later), "deletion of the later round")
    assert collect_copies(round_number) == expected_copies
    if skipped == "returned":
        cluster.spawn_nodes(current_nodes)
        recover_after_all_reports(cluster)
        workload.check_output(cluster.fetch_round(round_number))
    else:
        for node in current_nodes:
            cluster.run_command("node", "remove", node, "--force").expect_success()
        wait_until(lambda: not collect_copies(round_number), "deletion of the unknown round")
    cluster.wait_until_healthy()


def test_restore_just_after_a_merge_recovers_every_round(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, slices=4)
    snapshots = save_coordinators(cluster)
    publish_rounds(cluster, workload.model_path, 40)
    with lose_changes(cluster) as period:
        cluster.run_command("round", "pin", 1).expect_success()
    cluster.run_command("round", "pin", 2).expect_success()
    period.recover_with_current_nodes()
    for node in cluster.list_nodes("aggregator"):
        wait_for_stored_actions(cluster, node)
    expected = cluster.run_command("round", "list").expect_success()
    restore_coordinators(cluster, snapshots)
    recover_after_all_reports(cluster)
    assert cluster.run_command("round", "list").expect_success() == expected


def test_one_recovery_merges_an_abandoned_log_and_a_later_one(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=1, keep_rounds=2)
    with lose_changes(cluster) as period:
        for _ in range(2):
            cluster.kill_nodes("coordinator-0")
            cluster.start_nodes("coordinator-0")
            cluster.run_command("recover", "--skip-silent", "--trust-disks").expect_success()
        assert workload.run_round(cluster) == 1
    cluster.run_command("settings", "set", keep_rounds="all").expect_success()
    later = workload.run_round(cluster)
    restore_coordinators(cluster, period.snapshots)
    assert period.recover_with_current_nodes()["latest_committed_round"] == later
    assert get_settings(cluster)["keep_rounds"] is None
    for round_number in (1, later):
        workload.check_output(cluster.fetch_round(round_number))


@pytest.mark.parametrize("is_in_backup", [True, False])
def test_first_of_two_lost_logs_deletes_no_round_that_the_second_has_pinned(
    start_cluster, workload, is_in_backup
):
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=1, keep_rounds=1)
    snapshots, aggregators = save_coordinators(cluster), cluster.list_nodes("aggregator")
    cluster.kill_nodes(*aggregators[2:])
    assert workload.run_round(cluster) == 1
    cluster.start_nodes(*aggregators[2:])
    period = LostPeriod(cluster, None if is_in_backup else snapshots)
    # The log with more timelines is merged first.
    for _ in range(3):
        cluster.kill_nodes("coordinator-0")
        cluster.start_nodes("coordinator-0")
        cluster.run_command("recover", "--skip-silent", "--trust-disks").expect_success()
    workload.run_round(cluster)
    wait_until(lambda: cluster.show_round(1)["is_deleted"], "expiry of round 1")
    period.restore_without_current_nodes()
    cluster.run_command("round", "pin", 1).expect_success()

    restore_coordinators(cluster, period.snapshots)
    period.recover_with_current_nodes()
    assert cluster.show_round(1)["is_pinned"]
    workload.check_output(cluster.fetch_round(1))


def test_export_of_the_second_lost_log_continues_with_the_actions_of_the_first(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=1)
    with lose_changes(cluster) as period:
        # The log with more timelines is merged first.
        for _ in range(3):
            cluster.kill_nodes("coordinator-0")
            cluster.start_nodes("coordinator-0")
            cluster.run_command("recover", "--skip-silent", "--trust-disks").expect_success()
        cluster.run_command("site", "add", 9).expect_success()
    cursor = cluster.run_command("audit", "actions").expect_success()["after"]
    restore_coordinators(cluster, period.snapshots)
    period.recover_with_current_nodes()
    actions = cluster.run_command("audit", "actions", after=cursor).lines
    assert "add_sites" in [action.get("action") for action in actions]


@pytest.mark.parametrize("has_offer", [False, True])
def test_number_of_a_lost_commit_and_of_a_live_round_keeps_one_outcome(cluster, workload, has_offer):
    with lose_changes(cluster, is_taken_for_restart=True) as period:
        assert workload.run_round(cluster) == 1
    assert cluster.open_round() == 1
    if has_offer:
        submit = cluster.start_submit(1, workload.paths[2], 1)
        cluster.wait_for_offers(1, [1])
        period.recover_with_current_nodes("--discard-unrecoverable")
        submit.wait_for_exit().expect_error(EXIT_ABORTED)
    else:
        period.recover_with_current_nodes()
        workload.check_output(cluster.fetch_round(1))
