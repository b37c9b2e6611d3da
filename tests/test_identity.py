"""A site acts only as itself, and sees only its own outcomes and committed rounds."""

import contextlib
import json
import re
import tomllib

import pytest

from tests.support.command import EXIT_ABORTED, EXIT_REFUSED, wait_until
from tests.support.connections import create_tls_context, get_node_address, open_connection
from tests.support.workload import Workload

OPERATOR_COMMANDS = [
    "round open",
    "round cutoff 2",
    "round abort 2",
    "round explain 2",
    "round delete 1",
    "round pin 1",
    "schedule set --every 1m",
    "schedule clear",
    "settings set --keep-rounds 1",
    "site list",
    "site invite 9",
    "site set 1 --max-weight 9",
    "site revoke 2",
    "node drain aggregator-0",
    "node remove aggregator-0",
]


def replace_credentials(path, source_path, names, output_path):
    """Copies the TOML file `path`, with the credentials `names` taken from `source_path`."""
    text = path.read_text()
    for name in names:
        old, new = (tomllib.loads(file.read_text())["credentials"][name] for file in (path, source_path))
        text = text.replace(old, new)
    output_path.write_text(text)
    return output_path


def test_site_cannot_act_as_the_operator(cluster, workload):
    workload.run_round(cluster)
    round_number = cluster.open_round()
    for command in OPERATOR_COMMANDS:
        error = cluster.run_command(*command.split(), site=1).expect_error(EXIT_REFUSED)
        assert error["error"] == "unauthorized", command
    workload.check_commit(cluster, round_number, workload.start_submits(cluster, round_number))
    workload.check_output(cluster.fetch_round(1))


def test_only_invited_sites_submit(cluster, workload):
    round_number = cluster.open_round([1, 2])
    uninvited = workload.start_submit(cluster, 3, round_number).wait_for_exit()
    assert uninvited.expect_error(EXIT_REFUSED)["error"] == "not_invited"
    cluster.run_command("submit", workload.paths[3], round=round_number).expect_error(EXIT_REFUSED)
    workload.check_commit(cluster, round_number, workload.start_submits(cluster, round_number, [1, 2]))


def test_weight_above_the_site_limit_is_refused(cluster, workload):
    cluster.run_command("site", "set", 1, max_weight=workload.weights[1]).expect_success()
    round_number = cluster.open_round()
    excess = workload.start_submit(cluster, 1, round_number, weight=workload.weights[1] + 1).wait_for_exit()
    assert excess.expect_error(EXIT_REFUSED, str(workload.weights[1]))["error"] == "weight_limit"
    workload.check_commit(cluster, round_number, workload.start_submits(cluster, round_number))


def test_site_sees_no_other_site(start_cluster, tmp_path):
    own_site, other_site, late_site = 1, 987_654_321_987, 876_543_210_876
    workload = Workload(tmp_path, [own_site, other_site, late_site])
    workload.weights[other_site] = 765_432_109_765
    cluster = start_cluster(workload.model_path, workload.sites)
    round_number = cluster.open_round()
    submits = workload.start_submits(cluster, round_number, [own_site, other_site])
    cluster.wait_for_offers(round_number, submits)
    results = [cluster.run_command(*command.split(), site=own_site) for command in ("round show 1", "status")]
    cluster.run_command("round", "cutoff", round_number).expect_success()
    workload.start_submit(cluster, late_site, round_number).wait_for_exit().expect_error(EXIT_REFUSED)
    workload.check_commit(cluster, round_number, submits)

    results.append(submits[own_site].wait_for_exit())
    commands = ["round show 1", "round wait 1", "round list", "round explain 1", "status", "site list"]
    commands += [f"fetch {tmp_path}/output.npy", f"verify 1 --update 1={workload.paths[own_site]}"]
    results += [cluster.run_command(*command.split(), site=own_site) for command in commands]
    secrets = f"{other_site}|{late_site}|{workload.weights[other_site]}"
    assert [result for result in results if re.search(secrets, result.stdout + result.stderr)] == []
    assert str(other_site) in json.dumps(cluster.show_round(round_number))


def test_site_cannot_read_a_round_before_its_commit(cluster, workload):
    round_number = cluster.open_round(pass_size=1)
    workload.start_submits(cluster, round_number, [1, 2])
    wait_until(lambda: cluster.show_round(round_number), "acceptance", lambda shown: shown["accepted"])
    output_path = cluster.get_output_path()
    error = cluster.run_command("fetch", output_path, site=3, round=round_number).expect_error(EXIT_REFUSED)
    assert (error["error"], error["retryable"]) == ("not_committed", True)
    assert not output_path.exists()


def test_site_that_is_revoked_after_its_acceptance_learns_of_the_commit(cluster, workload):
    round_number = cluster.open_round(pass_size=1)
    submits = workload.start_submits(cluster, round_number, [1, 2])
    wait_until(lambda: 1 in cluster.show_round(round_number)["accepted"], "the acceptance of site 1")
    cluster.run_command("site", "revoke", 1).expect_success()
    workload.check_commit(
        cluster, round_number, submits | workload.start_submits(cluster, round_number, [3, 4])
    )
    for command in [("round", "show", round_number), ("fetch", cluster.get_output_path())]:
        cluster.run_command(*command, site=1).expect_error(EXIT_REFUSED, "revoked")


@pytest.mark.parametrize("is_aborted", [False, True])
def test_submit_that_is_restarted_after_its_revocation_learns_the_outcome(cluster, workload, is_aborted):
    round_number = cluster.open_round(pass_size=1)
    submits = workload.start_submits(cluster, round_number, [1, 2])
    wait_until(lambda: 1 in cluster.show_round(round_number)["accepted"], "the acceptance of site 1")
    submits.pop(1).kill()
    cluster.run_command("site", "revoke", 1).expect_success()
    if is_aborted:
        cluster.run_command("round", "abort", round_number).expect_success()
        workload.start_submit(cluster, 1, round_number).wait_for_exit().expect_error(EXIT_ABORTED)
        return
    submits |= workload.start_submits(cluster, round_number, [1, 3, 4])
    workload.check_commit(cluster, round_number, submits)
    workload.start_submit(cluster, 1, round_number).wait_for_exit().expect_success()
    other_update = cluster.run_command("submit", workload.model_path, site=1, round=round_number)
    assert other_update.expect_error(EXIT_REFUSED)["error"] == "conflict"
    next_submit = workload.start_submit(cluster, 1, cluster.open_round())
    assert next_submit.wait_for_exit().expect_error(EXIT_REFUSED)["error"] == "unauthorized"


def test_site_that_is_revoked_after_its_acceptance_learns_of_the_abort(cluster, workload):
    round_number = cluster.open_round(pass_size=1)
    submits = workload.start_submits(cluster, round_number, [1, 2])
    wait_until(lambda: 1 in cluster.show_round(round_number)["accepted"], "the acceptance of site 1")
    cluster.run_command("site", "revoke", 1).expect_success()
    cluster.run_command("round", "abort", round_number).expect_success()
    submits[1].wait_for_exit().expect_error(EXIT_ABORTED)


def test_revoked_site_is_cut_off_mid_upload_and_mid_download(start_cluster, tmp_path):
    workload = Workload(tmp_path, range(1, 5), element_count=8_000_000)
    cluster = start_cluster(workload.model_path, workload.sites)
    workload.run_round(cluster)
    round_number = cluster.open_round()
    output_path = cluster.get_output_path()
    fetch = cluster.start_command("fetch", output_path, site=2, max_rate=workload.get_rate(60))
    revoked = workload.start_submit(cluster, 2, round_number, max_rate=workload.get_rate(60))
    submits = workload.start_submits(cluster, round_number, [1, 3, 4])
    revoked.wait_for_bytes_sent(workload.update_bytes / 50)
    cluster.run_command("site", "revoke", 2).expect_success()

    for process in (revoked, fetch, cluster.start_command("fetch", output_path, site=2)):
        assert process.wait_for_exit().expect_error(EXIT_REFUSED)["error"] == "unauthorized"
    assert not output_path.exists()
    workload.check_commit(cluster, round_number, submits)


@pytest.mark.parametrize("forgery", ["other cluster", "other site's certificate"])
def test_invalid_credentials_are_refused(start_cluster, cluster, workload, tmp_path, forgery):
    if forgery == "other cluster":
        source_path = start_cluster(workload.model_path, workload.sites).get_profile(1)
        names = ["certificate", "private_key"]
    else:
        source_path, names = cluster.get_profile(2), ["certificate"]
    profile = replace_credentials(cluster.get_profile(1), source_path, names, tmp_path / "invalid.toml")
    round_number = cluster.open_round()
    result = workload.start_submit(cluster, 1, round_number, profile=profile).wait_for_exit()
    assert result.exit_code > 0
    assert not result.expect_error(result.exit_code)["retryable"]
    assert cluster.show_round(round_number)["offered"] == []


@pytest.mark.parametrize("role", ["aggregator", "coordinator"])
def test_site_credentials_cannot_run_a_node(cluster, workload, role):
    node = f"{role}-1"
    cluster.kill_nodes(node)
    config_path = cluster.directory / "nodes" / node / "config.toml"
    site_config_path = replace_credentials(
        config_path,
        cluster.get_profile(1),
        ["certificate", "private_key"],
        config_path.with_name("site.toml"),
    )
    assert cluster.spawn(role, "--config", site_config_path).wait_for_exit(60).exit_code > 0
    workload.run_round(cluster)


def test_aggregator_closes_a_connection_without_a_certificate(cluster):
    address = get_node_address(cluster, "aggregator-0")
    with pytest.raises(OSError, match=r"(?i)certificate|reset|EOF"), contextlib.ExitStack() as stack:
        stack.enter_context(open_connection(address, create_tls_context(None))).recv(1)


def test_revoked_site_learns_the_outcome_of_a_cold_round(start_cluster, workload):
    # With this many slices, the coordinators keep only the last 2 to 4 rounds in memory.
    cluster = start_cluster(workload.model_path, [1, 2], coordinators=1, aggregators=2, slices=512)
    round_number = cluster.run_round({1: workload.paths[1]}, workload.weights, min_sites=1)
    cluster.run_command("site", "revoke", 1).expect_success()
    for _ in range(6):
        cluster.run_round({2: workload.paths[2]}, min_sites=1)
    workload.start_submit(cluster, 1, round_number).wait_for_exit().expect_success()
    assert workload.start_submit(cluster, 1, 2).wait_for_exit().last_line["error"] == "unauthorized"
