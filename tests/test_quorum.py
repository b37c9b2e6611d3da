"""`--quorum` and `--grace`: rounds that do not wait for absent sites."""

import time

from tests.support.command import EXIT_REFUSED, EXIT_USAGE
from tests.support.recovery import recover_after_all_reports, restore_coordinators, save_coordinators
from tests.test_text_output import read_output


def test_round_commits_without_the_absent_site_and_tells_it_why(cluster, workload):
    round_number = cluster.open_round(cutoff="1h", quorum=3, grace="1s")
    submits = workload.start_submits(cluster, round_number, [1, 3])
    cluster.wait_for_offers(round_number, submits)
    assert "quorum of 3 offers has 2 so far" in read_output(cluster, "round", "explain", round_number)
    assert "quorum    3 with a grace of 1s; not reached" in read_output(
        cluster, "round", "show", round_number
    )
    assert cluster.get_status()["live_round"]["quorum"]["reached_at_ms"] is None
    workload.check_commit(cluster, round_number, submits | workload.start_submits(cluster, round_number, [4]))

    late = workload.start_submit(cluster, 2, round_number).wait_for_exit()
    assert late.expect_error(EXIT_REFUSED, "1 s after its quorum of 3 offers", "--grace")["error"] == "late"
    shown = cluster.show_round(round_number)
    assert shown["quorum"] == {
        "site_count": 3,
        "grace_ms": 1000,
        "reached_at_ms": shown["cutoff_at_ms"] - 1000,
    }
    assert shown["deadline_at_ms"] - shown["opened_at_ms"] == 75 * 60_000
    assert "which set the cutoff 1.0 s later" in read_output(cluster, "round", "explain", round_number)
    assert '"quorum":{"site_count":3,' in read_output(cluster, "audit", "rounds", "--json")


def test_site_joins_in_the_grace_after_a_change_of_leader(cluster, workload):
    round_number = cluster.open_round(cutoff="1h", quorum=2, grace="30m")
    submits = workload.start_submits(cluster, round_number, [2, 4])
    cluster.wait_for_offers(round_number, submits)
    cluster.kill_nodes(cluster.get_leader())
    shown = cluster.run_command("round", "next", site=1).expect_success()
    assert shown["cutoff_at_ms"] == shown["quorum"]["reached_at_ms"] + 30 * 60_000
    cluster.run_command("round", "decline", round_number, site=3).expect_success()
    workload.check_commit(cluster, round_number, submits | workload.start_submits(cluster, round_number, [1]))


def test_grace_ends_while_the_coordinators_are_down(cluster, workload):
    round_number, coordinators = (
        cluster.open_round(cutoff="1h", quorum=2, grace="3s"),
        cluster.list_nodes("coord"),
    )
    submits = workload.start_submits(cluster, round_number, [1, 2])
    cluster.wait_for_offers(round_number, submits)
    cluster.kill_nodes(*coordinators)
    time.sleep(3)
    cluster.start_nodes(*coordinators)
    workload.start_submit(cluster, 3, round_number).wait_for_exit().expect_error(EXIT_REFUSED, "its quorum")
    workload.check_commit(cluster, round_number, submits)


def test_schedule_runs_back_to_back_also_after_a_restore(cluster, workload):
    def run_rounds(round_number):
        for _ in range(2):
            round_number = cluster.run_command("round", "next", site=1, after=round_number).expect_success()[
                "round"
            ]
            workload.check_commit(
                cluster, round_number, workload.start_submits(cluster, round_number, [1, 2, 4])
            )
        return round_number

    snapshots = save_coordinators(cluster)
    text = read_output(cluster, "schedule", "set", "--cutoff", "1h", "--quorum", 3, "--grace", "0s")
    assert "every 1s" in text and "quorum 3 with a grace of 0" in text
    last_round = run_rounds(0)
    shown = cluster.show_round(last_round)
    restore_coordinators(cluster, snapshots)
    recover_after_all_reports(cluster)
    assert cluster.show_round(last_round)["quorum"] == shown["quorum"]
    run_rounds(last_round)


def test_invalid_quorum_is_refused_with_its_cause(cluster):
    for command in [("round", "open"), ("schedule", "set", "--every", "1h")]:
        for options, message in [
            ({"quorum": 0}, "--quorum"),
            ({"quorum": "90%"}, "--quorum"),
            ({"quorum": 5}, "number of invited sites, 4"),
            ({"quorum": 3, "sites": [1, 2]}, "number of invited sites, 2"),
            ({"quorum": 1}, "at least min_sites, 2"),
            ({"quorum": 3, "grace": "30"}, "--grace"),
            ({"grace": "30s"}, "grace needs a quorum"),
        ]:
            cluster.run_command(*command, **options).expect_error(EXIT_USAGE, message)
    cluster.run_command("schedule", "set").expect_error(EXIT_USAGE, "--every", "--quorum")
    cluster.run_command("schedule", "set", every="0s", quorum=3).expect_error(EXIT_USAGE, "--every 1s")
    assert cluster.get_status()["schedule"] is None
    assert cluster.show_round(cluster.open_round(quorum=4))["quorum"]["grace_ms"] == 30_000
