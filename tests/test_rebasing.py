"""A lost site costs only its own pass: later passes are rebased, and resend only their masked lanes."""

import signal

import numpy as np
import pytest

from tests.support.command import wait_until
from tests.support.workload import Workload

ELEMENT_COUNT = 1_000_003


@pytest.fixture
def workload(tmp_path):
    """Model weights that differ by 1%. Site 1 weighs as much as a few hundred sites would."""
    workload = Workload(tmp_path / "updates", range(1, 9), ELEMENT_COUNT)
    generator = np.random.default_rng(0)
    base = generator.normal(0, 0.02, ELEMENT_COUNT)
    for site, path in workload.paths.items():
        workload.vectors[site] = (base + generator.normal(0, 2e-4, ELEMENT_COUNT)).astype(np.float32)
        workload.weights[site] = 2000 if site == 1 else site
        np.save(path, workload.vectors[site])
    return workload


@pytest.mark.parametrize("is_file_changed", [False, True])
def test_later_passes_finish_before_a_dropout_and_are_rebased(start_cluster, workload, is_file_changed):
    cluster = start_cluster(workload.model_path, workload.sites, spool_limit="0B", site_timeout="5m")
    round_number = cluster.open_round(pass_size=2)

    def explain_round():
        return cluster.run_command("round", "explain", round_number).expect_success()

    # A late offer discards speculative work, so all offers are logged before a block is complete.
    offering = workload.start_submits(cluster, round_number, max_rate=workload.get_rate(300))
    cluster.wait_for_offers(round_number, offering)
    frozen = offering.pop(2)
    frozen.send_signal(signal.SIGSTOP)
    for submit in offering.values():
        submit.kill()
    submits = workload.start_submits(cluster, round_number, offering)
    wait_until(
        explain_round,
        "the updates of sites 3 to 8",
        lambda counts: counts["received_bytes"] - counts["resent_bytes"] >= 6 * workload.update_bytes,
    )
    if is_file_changed:
        np.load(workload.paths[8], mmap_mode="r+")[::1000] += 1
        changed = submits.pop(8)
    cluster.run_command("site", "revoke", 2).expect_success()
    workload.check_commit(cluster, round_number, submits)
    frozen.kill()
    if is_file_changed:
        assert changed.wait_for_exit().exit_code != 0
    else:
        counts = explain_round()
        assert 0 < counts["masked_bytes"] < 0.1 * 6 * workload.update_bytes
        assert counts["resent_bytes"] - counts["masked_bytes"] <= workload.update_bytes
