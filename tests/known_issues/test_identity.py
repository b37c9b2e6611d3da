"""The outcome that a revoked site learns."""

from tests.support.command import EXIT_ABORTED, EXIT_REFUSED, wait_until
from tests.support.known_bugs import check_promise, known_bug


@known_bug("N159", "a site that is revoked after its acceptance exits 3 if the round aborts")
def test_site_that_is_revoked_after_its_acceptance_learns_of_the_abort(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites)
    round_number = cluster.open_round(pass_size=1)
    submits = workload.start_submits(cluster, round_number, [1, 2])
    wait_until(lambda: 1 in cluster.show_round(round_number)["accepted"], "the acceptance of site 1")
    cluster.run_command("site", "revoke", 1).expect_success()
    cluster.run_command("round", "abort", round_number).expect_success()
    result = submits[1].wait_for_exit()
    assert result.exit_code in (EXIT_ABORTED, EXIT_REFUSED), result
    with check_promise():
        assert result.exit_code == EXIT_ABORTED
