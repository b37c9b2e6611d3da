"""The round commands, with their documented exit codes and JSON."""

import json
import os
import signal

import numpy as np
import pytest

from tests.support.command import (
    EXIT_ABORTED,
    EXIT_REFUSED,
    EXIT_UNAVAILABLE,
    EXIT_USAGE,
    wait_until,
)
from tests.support.reference import assert_same_bits, compute_mean
from tests.support.workload import Workload


def test_local_cluster_has_the_documented_files_and_survives_stop(cluster, workload):
    nodes = [f"aggregator-{index}" for index in range(4)] + [f"coordinator-{index}" for index in range(3)]
    assert cluster.list_nodes() == nodes
    assert cluster.get_leader() in nodes[4:]
    for node in nodes:
        assert {"pid", "log", "data"} <= set(os.listdir(cluster.directory / "nodes" / node))
    round_number = workload.run_round(cluster)

    pids = [cluster.get_pid(node) for node in nodes]
    cluster.spawn("local", "start", cluster.directory).wait_for_exit().expect_success()
    assert [cluster.get_pid(node) for node in nodes] == pids
    cluster.spawn("local", "stop", cluster.directory).wait_for_exit().expect_success()
    assert not any(map(cluster.get_pid, nodes))
    assert cluster.run_command("status").expect_error(EXIT_UNAVAILABLE)["retryable"]
    cluster.spawn("local", "start", cluster.directory).wait_for_exit().expect_success()
    workload.check_output(cluster.fetch_round(round_number))
    assert workload.run_round(cluster) == round_number + 1


def test_profile_comes_from_the_option_or_the_environment(cluster, tmp_path):
    moved_path = tmp_path / "moved.toml"
    moved_path.write_bytes(b"\xef\xbb\xbf" + cluster.get_profile().read_bytes().replace(b"\n", b"\r\n"))
    cluster.spawn(
        "status", environment={"SHARDFOLD_PROFILE": str(moved_path)}
    ).wait_for_exit().expect_success()
    cluster.spawn("status").wait_for_exit().expect_error(EXIT_USAGE, "profile")
    cluster.run_command("status", profile=tmp_path / "absent.toml").expect_error(EXIT_USAGE, "absent.toml")


def test_round_passes_through_its_states(cluster, workload):
    assert cluster.open_round() == 1
    shown = cluster.show_round(1)
    assert [shown[key] for key in ("round", "state", "offered", "accepted", "refused")] == [
        1,
        "open",
        [],
        [],
        [],
    ]
    submits = workload.start_submits(cluster, 1, [2, 4], max_rate=workload.get_rate(4))
    cluster.wait_for_offers(1, submits)
    assert cluster.run_command("round", "cutoff", 1).expect_success()["round"] == 1
    assert cluster.show_round(1)["state"] in ("closed", "committed")
    workload.check_commit(cluster, 1, submits)
    progress = [
        line["bytes_sent"] for line in submits[2].wait_for_exit().lines if line.get("event") == "progress"
    ]
    assert progress == sorted(progress)
    assert len(set(progress)) > 1
    assert "committed" in json.dumps(cluster.run_command("round", "list").expect_success())


def test_late_update_is_refused(cluster, workload):
    round_number = cluster.open_round()
    submits = workload.start_submits(cluster, round_number, [2, 3], max_rate=workload.get_rate(4))
    cluster.wait_for_offers(round_number, submits)
    cluster.run_command("round", "cutoff", round_number).expect_success()
    before_commit = workload.start_submit(cluster, 1, round_number).wait_for_exit()
    workload.check_commit(cluster, round_number, submits)
    after_commit = workload.start_submit(cluster, 4, round_number).wait_for_exit()
    for result in (before_commit, after_commit):
        assert not result.expect_error(EXIT_REFUSED, "cutoff")["retryable"]


def test_cutoff_comes_at_its_time(cluster, workload):
    round_number = cluster.open_round(cutoff="15s")
    workload.check_commit(cluster, round_number, workload.start_submits(cluster, round_number, [2, 4]))


def test_cutoff_comes_once_every_site_has_offered_or_declined(cluster, workload):
    round_number = cluster.open_round(cutoff="1h", deadline="2h")
    cluster.run_command("round", "decline", round_number, site=1).expect_success()
    workload.check_commit(cluster, round_number, workload.start_submits(cluster, round_number, [2, 3, 4]))


def test_retry_after_a_lost_acknowledgement_counts_once(cluster, workload):
    round_number = cluster.open_round(pass_size=1)
    first_attempts = workload.start_submits(cluster, round_number, [1, 2])
    wait_until(lambda: cluster.show_round(round_number), "acceptance", lambda shown: 1 in shown["accepted"])
    first_attempts[1].kill()

    def retry_submissions(until):
        retry = workload.start_submit(cluster, 1, round_number, until=until)
        retry.wait_for_exit().expect_success()
        assert retry.get_bytes_sent() == 0
        other_bytes = cluster.submit_update(1, workload.paths[4], round_number, weight=workload.weights[1])
        other_weight = cluster.submit_update(
            1, workload.paths[1], round_number, weight=workload.weights[1] + 1
        )
        assert (
            other_bytes.expect_error(EXIT_REFUSED)["error"]
            == other_weight.expect_error(EXIT_REFUSED)["error"]
        )

    retry_submissions("accepted")
    cluster.run_command("round", "cutoff", round_number).expect_success()
    retry_submissions("committed")
    assert cluster.wait_for_commit(round_number)["accepted"] == [1, 2]
    workload.check_output(cluster.fetch_round(round_number), [1, 2])


def test_simultaneous_duplicates_count_once(cluster, workload):
    round_number = cluster.open_round()
    duplicates = workload.start_submits(cluster, round_number, max_rate=workload.get_rate(2))
    submits = workload.start_submits(cluster, round_number, max_rate=workload.get_rate(2))
    workload.check_commit(cluster, round_number, submits)
    workload.check_commit(cluster, round_number, duplicates)


def test_simultaneous_different_updates_of_one_site_count_once(cluster, workload, tmp_path):
    other = Workload(tmp_path, workload.sites, seed=1)
    round_number = cluster.open_round(pass_size=1)
    attempts = {
        site: [(source, source.start_submit(cluster, site, round_number)) for source in (workload, other)]
        for site in workload.sites
    }
    vectors, weights = {}, {}
    for site, pair in attempts.items():
        (source, confirmed), (_, refused) = sorted(
            pair, key=lambda attempt: attempt[1].wait_for_exit().exit_code
        )
        confirmed.wait_for_exit().expect_success()
        assert refused.wait_for_exit().expect_error(EXIT_REFUSED)["error"] == "conflict"
        assert refused.get_bytes_sent() == 0
        vectors[site], weights[site] = source.vectors[site], source.weights[site]
    assert_same_bits(np.load(cluster.fetch_round(round_number)), compute_mean(vectors, weights))


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGSTOP], ids=["cancelled", "frozen"])
def test_first_process_finishes_when_its_duplicate_stops(start_cluster, tmp_path, signal_number):
    workload = Workload(tmp_path, [1, 2, 3], element_count=4_000_037)
    cluster = start_cluster(workload.model_path, workload.sites)
    round_number = cluster.open_round()
    submits = workload.start_submits(cluster, round_number, max_rate=workload.get_rate(15))
    submits[2].wait_for_bytes_sent(1)
    duplicate = workload.start_submit(cluster, 2, round_number, max_rate=workload.get_rate(15))
    wait_until(lambda: duplicate.get_bytes_sent() or not duplicate.is_running(), "bytes of the duplicate")
    duplicate.send_signal(signal_number)
    workload.check_commit(cluster, round_number, submits)


def test_update_path_may_be_replaced_while_submit_runs(cluster, workload):
    round_number = cluster.open_round()
    submits = workload.start_submits(cluster, round_number, max_rate=workload.get_rate(4))
    cluster.wait_for_offers(round_number, submits)
    workload.paths[1].replace(workload.paths[2])
    workload.check_commit(cluster, round_number, submits)


def test_abort_is_reported_and_its_number_is_not_reused(cluster, workload):
    assert workload.run_round(cluster) == 1
    assert cluster.open_round(pass_size=1) == 2
    submits = workload.start_submits(cluster, 2, [1, 2])
    wait_until(lambda: cluster.show_round(2), "acceptance", lambda shown: shown["accepted"])
    cluster.run_command("round", "abort", 2).expect_success()
    for submit in submits.values():
        submit.wait_for_exit().expect_error(EXIT_ABORTED)
    workload.start_submit(cluster, 1, 2).wait_for_exit().expect_error(EXIT_ABORTED)
    assert cluster.run_command("round", "wait", 2).exit_code == EXIT_ABORTED
    assert cluster.show_round(2)["state"] == "aborted"

    output_path = cluster.get_output_path()
    cluster.run_command("fetch", output_path, round=2).expect_error(EXIT_ABORTED)
    assert list(output_path.parent.iterdir()) == []
    assert cluster.run_command("fetch", output_path).expect_success()["round"] == 1
    assert workload.run_round(cluster) == 3
    assert cluster.run_command("round", "abort", 3).exit_code in (EXIT_USAGE, EXIT_REFUSED)
    assert cluster.show_round(3)["state"] == "committed"


def test_round_with_too_few_sites_aborts(cluster, workload):
    round_number = cluster.open_round(min_sites=3)
    submits = workload.start_submits(cluster, round_number, [1, 2])
    cluster.wait_for_offers(round_number, submits)
    cluster.run_command("round", "cutoff", round_number)
    for submit in submits.values():
        submit.wait_for_exit().expect_error(EXIT_ABORTED)


def test_base_round_must_match(cluster, workload):
    base = workload.run_round(cluster)
    round_number = cluster.open_round(base=base)
    for wrong_base in (None, base + 1):
        refused = workload.start_submit(cluster, 1, round_number, base=wrong_base)
        refused.wait_for_exit().expect_error(EXIT_REFUSED, "base")
    workload.check_commit(cluster, round_number, workload.start_submits(cluster, round_number, base=base))


def test_fetch_after_waits_for_a_newer_round(cluster, workload, tmp_path):
    first_round = workload.run_round(cluster)
    output_path = cluster.fetch_round(first_round)
    fetch = cluster.start_command("fetch", output_path, site=1, after=first_round)
    second = Workload(tmp_path, workload.sites, seed=1)
    second_round = second.run_round(cluster)
    assert fetch.wait_for_exit().expect_success()["round"] == second_round
    second.check_output(output_path)


def test_fetch_after_refuses_a_bad_output_before_it_waits(cluster, workload, tmp_path):
    for output_path, cause in [
        (tmp_path / "output.pt", "cannot write .pt files"),
        (tmp_path / "absent/output.npy", "No such file or directory"),
        (workload.model_path / "output.npy", "Not a directory"),
    ]:
        cluster.run_command("fetch", output_path, site=1, after=1).expect_error(EXIT_USAGE, cause)


def test_failed_fetch_keeps_an_existing_output(cluster, workload):
    round_number = workload.run_round(cluster)
    output_path = cluster.fetch_round(round_number)
    cluster.run_command("round", "delete", round_number).expect_success()
    for absent_round in (round_number, 99):
        result = cluster.run_command("fetch", output_path, round=absent_round)
        assert result.exit_code in (EXIT_USAGE, EXIT_REFUSED)
        result.expect_error(result.exit_code, str(absent_round))
    workload.check_output(output_path)


def test_verify_replays_the_round_and_detects_a_changed_update(cluster, workload, tmp_path):
    round_number = workload.run_round(cluster, pass_size=2)

    def verify_round(paths):
        arguments = [argument for site in paths for argument in ("--update", f"{site}={paths[site]}")]
        return cluster.run_command("verify", round_number, *arguments)

    verify_round(workload.paths).expect_success()
    changed = workload.vectors[3].copy()
    changed[-1] = np.nextafter(changed[-1], np.float32(0))
    np.save(tmp_path / "changed.npy", changed)
    for paths in (
        {**workload.paths, 3: tmp_path / "changed.npy"},
        {site: workload.paths[site] for site in (1, 2, 4)},
    ):
        result = verify_round(paths)
        assert result.exit_code != 0
        result.expect_error(result.exit_code, "3")


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        ({"cutoff": "5 parsecs"}, "cutoff"),
        ({"cutoff": "10m", "deadline": "1m"}, "deadline"),
        ({"sites": "4-1"}, "4-1"),
        ({"sites": "1-4,77"}, "77"),
        ({"min_sites": 5}, "5"),
    ],
    ids=str,
)
def test_bad_round_option_opens_nothing(cluster, options, cause):
    cluster.run_command("round", "open", **options).expect_error(EXIT_USAGE, cause)
    assert cluster.open_round() == 1
