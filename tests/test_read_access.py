"""`--read-access contributors`, the record of readers, and `--min-cohort`."""

import contextlib

import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

from tests.support.cache import Cache
from tests.support.command import EXIT_REFUSED, EXIT_USAGE
from tests.support.connections import create_tls_context, exchange_messages, get_node_address, open_connection
from tests.support.recovery import recover_after_all_reports, restore_coordinators, save_coordinators
from tests.test_keys import add_operator
from tests.test_long_history import SLICE_COUNT, wait_for_cold_copies


@pytest.fixture
def cluster(start_cluster, workload):
    return start_cluster(workload.model_path, workload.sites, coordinators=1, aggregators=2)


def restrict_reads(cluster):
    settings = cluster.run_command("settings", "set", read_access="contributors").expect_success()
    assert settings["read_access"] == "contributors"


def commit_round(cluster, workload, sites):
    return cluster.run_round({site: workload.paths[site] for site in sites}, workload.weights)


def list_readable_rounds(cluster, site, round_numbers):
    def can_fetch(round_number):
        path = cluster.get_output_path()
        result = cluster.run_command("fetch", path, round=round_number, site=site)
        if result.exit_code != 0:
            assert result.expect_error(EXIT_REFUSED, "read_access")["error"] == "not_invited"
        return path.exists()

    return list(filter(can_fetch, round_numbers))


def request_manifest(cluster, site, round_number, reader):
    address = get_node_address(cluster, cluster.get_leader())
    request = {"GetDownload": {"selector": {"Exactly": round_number}, "reader": reader}}
    with open_connection(address, create_tls_context(cluster.get_profile(site))) as connection:
        return exchange_messages(connection, [request])[1]


def list_readers(cluster, **options):
    result = cluster.run_command("audit", "readers", **options)
    assert result.expect_success()["record_count"] == len(result.lines) - 1
    return [
        (line["round"], line["sites"], line["operators"], line["is_complete"]) for line in result.lines[:-1]
    ]


def test_site_reads_its_rounds_and_the_bases_of_its_invitation(cluster, workload):
    snapshots = save_coordinators(cluster)
    rounds = [commit_round(cluster, workload, sites) for sites in ([1, 2], [2, 3])]
    assert list_readable_rounds(cluster, 4, rounds) == [1, 2]
    restrict_reads(cluster)
    expected = {1: [1], 2: [1, 2], 3: [2], 4: []}
    assert {site: list_readable_rounds(cluster, site, rounds) for site in expected} == expected
    # An earlier round must not pass for the latest.
    cluster.run_command("fetch", cluster.get_output_path(), site=1).expect_error(EXIT_REFUSED, "round 2")

    for base, expected_rounds in [(1, [1]), (None, [2])]:
        invitation = cluster.open_round([3, 4], base=base)
        assert list_readable_rounds(cluster, 4, rounds) == expected_rounds
        assert list_readable_rounds(cluster, 1, rounds) == [1]
        cluster.run_command("round", "abort", invitation).expect_success()
        assert list_readable_rounds(cluster, 4, rounds) == []

    restore_coordinators(cluster, snapshots)
    recover_after_all_reports(cluster)
    assert {site: list_readable_rounds(cluster, site, rounds) for site in expected} == expected
    cluster.run_command("settings", "set", read_access="all").expect_success()
    assert list_readable_rounds(cluster, 4, rounds) == [1, 2]


def test_schedule_invites_to_the_next_base_and_fetch_after_waits_for_it(cluster, workload):
    restrict_reads(cluster)
    commit_round(cluster, workload, [1, 2])
    path = cluster.get_output_path()
    waiting = cluster.start_command("fetch", path, after=0, site=4)
    assert list_readable_rounds(cluster, 4, [1]) == []
    assert waiting.is_running()

    cluster.run_command("schedule", "set", every="1h", sites=[3, 4]).expect_success()
    assert waiting.wait_for_exit().expect_success()["round"] == 1
    workload.check_output(path, [1, 2])
    cluster.run_command("round", "abort", 2).expect_success()
    assert list_readable_rounds(cluster, 3, [1]) == [1]
    cluster.run_command("schedule", "clear").expect_success()
    assert list_readable_rounds(cluster, 3, [1]) == []


def test_download_outlasts_the_invitation_but_a_new_one_is_refused(cluster, workload):
    restrict_reads(cluster)
    commit_round(cluster, workload, [1, 2])
    invitation = cluster.open_round([3, 4])
    assert "Download" in request_manifest(cluster, 4, 1, reader=7)
    cluster.run_command("round", "abort", invitation).expect_success()
    assert "Download" in request_manifest(cluster, 4, 1, reader=7)
    assert request_manifest(cluster, 4, 1, reader=8)["Error"]["code"] == "not_invited"


def check_cached_reads(cluster, cache):
    for site, round_number in [(2, 1), (3, 2)]:
        fetch = cluster.run_command("fetch", cluster.get_output_path(), round=round_number, site=site)
        assert fetch.expect_success()["cache_bytes"] > 0
    refusal = cluster.run_command("fetch", cluster.get_output_path(), round=1, site=3, cache=cache.url)
    refusal.expect_error(EXIT_REFUSED, "read_access")


def test_cache_that_holds_a_round_serves_no_site_without_access(cluster, workload):
    snapshots = save_coordinators(cluster)
    restrict_reads(cluster)
    for sites in ([1, 2], [2, 3]):
        commit_round(cluster, workload, sites)
    with contextlib.closing(Cache(cluster)) as cache:
        cluster.run_command("cache", "add", cache.start_process().url).expect_success()
        check_cached_reads(cluster, cache)
        restore_coordinators(cluster, snapshots)
        recover_after_all_reports(cluster)
        cluster.wait_until_healthy()
        check_cached_reads(cluster, cache)

    # The manifest of round 2 has the name and the keys of round 1 only for a site that may read both.
    for site, has_previous in [(2, True), (3, False)]:
        manifest = request_manifest(cluster, site, 2, reader=1)["Download"]
        values = [manifest["previous"], *(secrets["previous"] for secrets in manifest["secrets"])]
        assert {value is not None for value in values} == {has_previous}


def test_cold_round_that_is_hidden_after_a_download_is_refused(start_cluster, workload):
    cluster = start_cluster(workload.model_path, [1, 2], coordinators=1, slices=SLICE_COUNT, copies=2)
    for _ in range(7):
        cluster.run_command("model", "publish", workload.model_path).expect_success()
    wait_for_cold_copies(cluster, 1, 2)
    cluster.fetch_round(1, site=1)
    address = get_node_address(cluster, cluster.get_leader())
    with open_connection(address, create_tls_context(cluster.get_profile())) as connection:
        reply = exchange_messages(connection, [{"ChangeRound": {"round": 1, "change": "HideFromSites"}}])[1]
    assert reply["Round"]["is_hidden_from_sites"]
    for site in (1, 2):
        result = cluster.run_command("fetch", cluster.get_output_path(), round=1, site=site)
        result.expect_error(EXIT_REFUSED, "only an operator")
    cluster.fetch_round(1)


def test_audit_lists_who_got_the_keys_of_each_round(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=3, aggregators=2)
    evaluator = add_operator(cluster, "evaluator", role="reader")
    restrict_reads(cluster)
    commit_round(cluster, workload, [1, 2])
    assert list_readers(cluster) == [(1, [], [], True)]
    assert [list_readable_rounds(cluster, site, [1]) for site in (2, 2, 4)] == [[1], [1], []]
    cluster.kill_nodes(leader := cluster.get_leader())
    assert list_readers(cluster) == [(1, [2], [], True)]
    cluster.start_nodes(leader)

    snapshots = save_coordinators(cluster)
    published = cluster.run_command("model", "publish", workload.paths[4]).expect_success()["round"]
    # Its manifest has the keys of the previous round too.
    cluster.run_command("fetch", cluster.get_output_path(), profile=evaluator).expect_success()
    assert list_readers(cluster) == [(1, [2], ["evaluator"], True), (published, [], ["evaluator"], True)]
    assert [record[0] for record in list_readers(cluster, after=1)] == [published]
    cluster.run_command("audit", "readers", site=1).expect_error(EXIT_REFUSED)

    restore_coordinators(cluster, snapshots)
    recover_after_all_reports(cluster)
    later = cluster.run_command("model", "publish", workload.paths[3]).expect_success()["round"]
    assert list_readers(cluster) == [(1, [2], [], False), (published, [], [], False), (later, [], [], True)]


def test_min_cohort_refuses_a_round_with_a_lower_min_sites(cluster, workload):
    round_number = cluster.open_round([1, 2, 3], min_sites=2)
    refusal = workload.start_submit(cluster, 1, round_number, min_cohort=3).wait_for_exit()
    assert refusal.expect_error(EXIT_REFUSED, "min_sites=2", "min_cohort=3")["error"] == "small_cohort"
    assert cluster.show_round(round_number)["offered"] == []
    workload.start_submit(cluster, 1, round_number, min_cohort=0).wait_for_exit().expect_error(EXIT_USAGE)

    submits = workload.start_submits(cluster, round_number, [1, 2], min_cohort=2)
    cluster.wait_for_offers(round_number, submits)
    # The offer is in the round, so a stricter repetition must report its outcome.
    submits.pop(2).kill()
    submits[2] = workload.start_submit(cluster, 2, round_number, min_cohort=3)
    submits[3] = workload.start_submit(cluster, 3, round_number)
    workload.check_commit(cluster, round_number, submits)


def test_min_cohort_refuses_copied_tensors_unless_the_site_permits_them(start_cluster, tmp_path):
    paths = {site: tmp_path / f"{site}.safetensors" for site in range(3)}
    for site, path in paths.items():
        tensors = {name: np.full(9, site, np.float32) for name in ("bias", "scale", "weight")}
        save_file(tensors | {"step_count": np.array(site), "mask": np.ones(2, bool)}, path)
    cluster = start_cluster(paths[0], [1, 2], coordinators=1, aggregators=2)
    cluster.run_command("model", "publish", paths[0], "--copy=bias", "--copy=scale").expect_success()
    round_number = cluster.open_round(min_sites=2)
    for glob, name in [(None, '"bias"'), ("b*", '"scale"')]:
        refusal = cluster.submit_update(1, paths[1], round_number, min_cohort=2, allow_copied=glob)
        assert refusal.expect_error(EXIT_REFUSED, name, "--allow-copied")["error"] == "small_cohort"
    assert cluster.show_round(round_number)["offered"] == []

    submit = cluster.start_submit(1, paths[1], round_number, min_cohort=2, allow_copied="[bs][ic]*")
    cluster.submit_update(2, paths[2], round_number).expect_success()
    submit.wait_for_exit().expect_success()
    result = load_file(cluster.fetch_round(round_number, ".safetensors"))
    assert (result["bias"][0], result["weight"][0]) == (1, 1.5)


def test_min_cohort_holds_after_a_restore(cluster, workload):
    snapshots = save_coordinators(cluster)
    round_number = cluster.open_round([1, 2, 3], min_sites=2)
    restore_coordinators(cluster, snapshots)
    recover_after_all_reports(cluster)
    assert cluster.show_round(round_number)["min_sites"] == 2

    round_number = cluster.open_round([1, 2], min_sites=2)
    refusal = workload.start_submit(cluster, 1, round_number, min_cohort=3).wait_for_exit()
    assert refusal.expect_error(EXIT_REFUSED)["error"] == "small_cohort"
    workload.check_commit(
        cluster, round_number, workload.start_submits(cluster, round_number, [1, 2], min_cohort=2)
    )
