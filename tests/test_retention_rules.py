"""Rounds that retention must keep although `--keep-rounds` does not cover them."""
# ruff: noqa: F811

import pytest

from tests.support.command import wait_until
from tests.test_compatibility import prepare_stored_cluster, stored_cluster  # noqa: F401


def list_kept_rounds(cluster):
    summaries = cluster.run_command("round", "list").expect_success()["rounds"]
    return [
        entry["round"] for entry in summaries if entry["state"] == "committed" and not entry["is_deleted"]
    ]


def test_rollbacks_keep_the_rounds_that_max_staleness_requires(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, keep_rounds=1, coordinators=1)
    options = {"optimizer": "sgd", "updates": "deltas", "max_staleness": 2}
    base = cluster.run_command("model", "publish", workload.model_path).expect_success()["round"]
    for _ in range(3):
        round_number = cluster.open_round([1], min_sites=1, base=base, **options)
        cluster.submit_update(
            1, workload.paths[1], round_number, base=base, updates="deltas"
        ).expect_success()
        base = round_number
    for _ in range(2):
        base = cluster.run_command("model", "rollback", base - 1).expect_success()["round"]
    kept_rounds = wait_until(lambda: list_kept_rounds(cluster), "expiry", lambda rounds: len(rounds) <= 3)
    assert kept_rounds == [4, 5, 6]


@pytest.mark.parametrize(
    ("stored_cluster", "expected"), [("0.1.0-kept", None), ("0.1.0", 529)], indirect=["stored_cluster"]
)
def test_upgrade_keeps_the_last_confirmed_retention(stored_cluster, expected):
    """0.1.0-kept was created with `--keep-rounds 1`, and committed 3 rounds after `--keep-rounds all`."""
    cluster = prepare_stored_cluster(stored_cluster)
    assert cluster.run_command("settings", "show").expect_success()["keep_rounds"] == expected
    cluster.fetch_round(1, ".safetensors")
    cluster.run_command("settings", "set", keep_rounds=7).expect_success()
    cluster.kill_nodes(*cluster.list_nodes())
    cluster.start_nodes(*cluster.list_nodes())
    assert cluster.run_command("settings", "show").expect_success()["keep_rounds"] == 7
