"""A warm-up and a decay of the server optimizer's learning rate."""
# ruff: noqa: F811

import math

import numpy as np
import pytest

from tests.support.command import EXIT_USAGE
from tests.support.object_store import BUCKET
from tests.support.recovery import recover_after_all_reports, restore_coordinators, save_coordinators
from tests.test_archive import create_cluster, store  # noqa: F401
from tests.test_optimizer import NESTEROV, Federation
from tests.test_text_output import read_output

COSINE = {"warmup_rounds": 2, "decay": "cosine", "decay_rounds": 3, "final_learning_rate": 0.1}


def compute_rate(step):
    peak, last = 0.7, 0.1
    if step < 2:
        return peak * (step + 1) / 2
    return last + (peak - last) * (1 + math.cos(math.pi * min((step - 2) / 3, 1))) / 2


@pytest.fixture
def federation(start_cluster, tmp_path):
    return Federation(start_cluster, tmp_path)


def run_next_round(federation, after, step):
    """Expects the first open round above `after` to take `step` of `COSINE`."""
    shown = federation.cluster.run_command("round", "next", after=after).expect_success()
    assert shown["learning_rate_step_count"] == step + 1
    options = NESTEROV | {"learning_rate": compute_rate(step)}
    submits = federation.start_submits(shown["round"], shown["base"], options)
    return federation.check_round(shown["round"], submits)


def set_schedule(cluster, **options):
    options = {"every": "1ms", "cutoff": "1h", "base": "latest"} | NESTEROV | COSINE | options
    cluster.run_command("schedule", "set", **options).expect_success()


def stop_schedule(cluster, last_round):
    live_round = cluster.run_command("round", "next", after=last_round).expect_success()["round"]
    cluster.run_command("schedule", "clear").expect_success()
    return cluster.run_command("round", "abort", live_round).expect_success()["round"]


def test_schedule_takes_one_step_for_each_commit_through_aborts_and_a_restore(federation):
    cluster, last_round = federation.cluster, 1
    snapshots = save_coordinators(cluster)
    set_schedule(cluster)
    assert "a warm-up of 2 rounds, then a cosine decay to 0.1 in 3 rounds" in read_output(cluster, "status")
    for step in range(7):
        last_round = run_next_round(federation, last_round, step)
        if step == 0:
            last_round = stop_schedule(cluster, last_round)
            set_schedule(cluster)
        elif step == 2:
            restore_coordinators(cluster, snapshots)
            recover_after_all_reports(cluster)
    updates = [f"--update={site}={path}" for site, path in federation.paths.items()]
    cluster.run_command("verify", last_round, *updates).expect_success()


def test_rollback_and_first_step_and_publish_move_the_step(federation):
    cluster = federation.cluster
    set_schedule(cluster, first_step=2)
    target = run_next_round(federation, 1, 2)
    stop_schedule(cluster, run_next_round(federation, target, 3))
    rollback = cluster.run_command("model", "rollback", target).expect_success()["round"]
    federation.expected_rounds[rollback] = federation.expected_rounds[target]
    base = federation.run_round(rollback, NESTEROV)
    cluster.open_round(base=base, **NESTEROV, **COSINE)
    base = run_next_round(federation, base, 3)
    set_schedule(cluster, first_step=0)
    stop_schedule(cluster, run_next_round(federation, run_next_round(federation, base, 0), 1))
    model_path = federation.directory / "model.safetensors"
    published = cluster.run_command("model", "publish", model_path).expect_success()["round"]
    federation.expected_rounds[published] = federation.expected_rounds[1]
    set_schedule(cluster)
    run_next_round(federation, published, 0)


def test_rate_is_rounded_to_float32_once(federation):
    cluster = federation.cluster
    for options, expected in [
        ({"learning_rate": 0.7, "warmup_rounds": 10, "first_step": 6}, 0.7 * 7 / 10),
        ({"learning_rate": 1 / 3, "warmup_rounds": 7, "first_step": 4}, 1 / 3 * 5 / 7),
        ({"learning_rate": 0.9, "decay": "linear", "decay_rounds": 1, "first_step": 1}, 0.9 / 10),
    ]:
        round_number = cluster.open_round(base=1, optimizer="nesterov", **options)
        shown = cluster.run_command("round", "abort", round_number).expect_success()
        assert np.float32(shown["optimizer"]["learning_rate"]) == np.float32(expected), options


def test_archive_has_the_step(create_cluster, tmp_path):
    first, second = (Federation(create_cluster, tmp_path, coordinators=1) for _ in range(2))
    first.cluster.open_round(base=1, first_step=2, **NESTEROV, **COSINE)
    archived, url = run_next_round(first, 1, 2), f"s3://{BUCKET}/step.safetensors"
    first.cluster.run_command("archive", url, round=archived).expect_success()
    restored = second.cluster.run_command("model", "publish", url).expect_success()["round"]
    second.expected_rounds[restored] = first.expected_rounds[archived]
    set_schedule(second.cluster)
    run_next_round(second, restored, 3)


def test_invalid_options_are_refused_with_their_cause(federation):
    for options, message in [
        ({"optimizer": "none", "warmup_rounds": 3}, "need an optimizer"),
        ({"decay": "linear"}, "needs decay_rounds"),
        ({"decay": "linear", "decay_rounds": 0}, "needs decay_rounds"),
        ({"decay_rounds": 5}, "decay_rounds needs a decay"),
        ({"warmup_rounds": 3, "final_learning_rate": 0.1}, "final_learning_rate needs a decay"),
        ({"first_step": 1}, "first_step needs"),
        (COSINE | {"final_learning_rate": 2}, "at most learning_rate, 1"),
        (COSINE | {"final_learning_rate": "nan"}, "must be finite"),
    ]:
        options = {"every": "1h", "base": "latest", "optimizer": "sgd"} | options
        federation.cluster.run_command("schedule", "set", **options).expect_error(EXIT_USAGE, message)
