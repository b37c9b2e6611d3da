"""Restored coordinators continue without the aggregators that stored the lost entries, which return later."""

import contextlib
import signal

import pytest
from safetensors.numpy import load_file

from tests.support.command import EXIT_REFUSED, EXIT_USAGE
from tests.support.recovery import LostPeriod, save_coordinators, wait_for_stored_heads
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
def lose_changes(cluster):
    period = LostPeriod(cluster)
    yield period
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
    assert cluster.run_round(old, WEIGHTS) == 3

    recovered = period.recover_with_current_nodes()
    check_round(cluster, 2, load_file(new[1]))
    check_round(cluster, 3, compute_mean(old))
    assert recovered["missing_rounds"] == []
    cluster.run_command("round", "open", base=2).expect_error(EXIT_USAGE, "another model")
    stepped = cluster.open_round(base=3, optimizer="nesterov")
    for submit in [cluster.start_submit(site, old[site], stepped, base=3) for site in SITES]:
        submit.wait_for_exit().expect_success()
    verify_round(cluster, stepped, old)


def test_round_is_not_recovered_with_the_frozen_tensors_of_another_log(start_cluster, save_updates):
    models, heads = save_updates(1, backbone=3000, head=100), save_updates(2, head=100)
    cluster = start_cluster(models[1], SITES)
    with lose_changes(cluster) as period:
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
