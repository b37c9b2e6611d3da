"""Named operators, rotation of the CA, and renewal of certificates."""

import shutil
import ssl
import tomllib
from pathlib import Path

import pytest

from tests.support.command import EXIT_REFUSED, EXIT_UNAVAILABLE, EXIT_USAGE, wait_until
from tests.support.connections import create_tls_context, get_node_address, open_connection
from tests.support.monitor import fetch_metrics
from tests.support.recovery import wait_for_warning
from tests.test_backup import create_backup, restore_backup
from tests.test_compatibility import prepare_stored_cluster, stored_cluster  # noqa: F401

DAY_SECONDS = 86_400
EXPIRY_METRIC = "shardfold_cluster_certificate_expiry_timestamp_seconds"


def copy_file(cluster, path):
    return shutil.copy(path, cluster.get_output_path(".toml"))


def read_credentials(path):
    return tomllib.loads(path.read_text())["credentials"]


def list_config_paths(cluster):
    return sorted(cluster.directory.glob("nodes/*/config.toml"))


def add_operator(cluster, name, **options):
    path = cluster.get_output_path(".toml")
    cluster.run_command("operator", "add", name, output=path, **options).expect_success()
    return path


def expect_refusal(cluster, profile, reason="revoked"):
    cluster.run_command("round", "list", profile=profile).expect_error(EXIT_REFUSED, reason)


def rotate_ca(cluster, **options):
    return cluster.run_command(
        "ca", "rotate", **{"authority": cluster.directory / "authority.toml", **options}
    )


def wait_for_outdated(cluster, expected):
    wait_until(
        lambda: cluster.run_command("ca", "status").expect_success()["outdated"],
        "renewal of the others",
        lambda outdated: outdated == expected,
    )


def retire_cas(cluster, *arguments):
    count = cluster.run_command("ca", "retire", *arguments).expect_success()["first_trusted_ca"]
    wait_until(
        lambda: {read_credentials(path).get("retired_ca_count") for path in list_config_paths(cluster)},
        "retirement on every node",
        lambda counts: counts == {count},
    )


def save_receipt(cluster, round_number):
    path = cluster.get_output_path(".json")
    cluster.run_command("receipt", "get", round_number, path, site=1).expect_success()
    return path


def test_operators_are_named_and_revocable(cluster):
    cluster.run_command("operator", "revoke", "operator").expect_error(EXIT_REFUSED, "another operator")
    for name in ("(authority)", "a:1", ""):
        result = cluster.run_command("operator", "add", name, output=cluster.get_output_path())
        result.expect_error(EXIT_USAGE, "name")
    first, second = add_operator(cluster, "on-call"), add_operator(cluster, "scheduler")
    cluster.run_command("operator", "add", "other", output=first).expect_error(EXIT_USAGE, "exists")
    assert "other" not in str(cluster.run_command("operator", "list").expect_success())

    previous = copy_file(cluster, cluster.get_profile())
    cluster.run_command("renew").expect_success()
    expect_refusal(cluster, previous)
    cluster.run_command("renew", profile=previous).expect_error(EXIT_REFUSED, "revoked")
    cluster.run_command("site", "revoke", 4, profile=second).expect_success()
    for name in ("operator", "scheduler"):
        cluster.run_command("operator", "revoke", name, profile=first).expect_success()
    cluster.run_command("operator", "revoke", "on-call", profile=first).expect_error(EXIT_REFUSED)
    readmitted = add_operator(cluster, "scheduler", profile=first)

    cluster.kill_nodes(*cluster.list_nodes())
    cluster.spawn("local", "start", cluster.directory).wait_for_exit().expect_success()
    for profile in (previous, cluster.get_profile(), second):
        expect_refusal(cluster, profile)
    operators = cluster.run_command("operator", "list", profile=readmitted).expect_success()["operators"]
    assert [entry["name"] for entry in operators if not entry["is_revoked"]] == ["on-call", "scheduler"]
    cluster.run_command("node", "add", cluster.directory, profile=first).expect_success()

    # The default profile is revoked by now, and gives only the addresses.
    rescue = add_operator(cluster, "rescue", authority=cluster.directory / "authority.toml")
    actions = cluster.run_command("audit", "actions", profile=rescue).lines[:-1]
    assert {
        ("revoke_site", "operator scheduler"),
        ("revoke_operator", "operator on-call"),
        ("add_node", "operator on-call"),
        ("confirm_renewal", "operator"),
        ("add_operator", "operator (authority)"),
    } <= {(action["action"], action["caller"]) for action in actions}


def test_concurrent_mutual_revocations_leave_one_operator(cluster):
    profiles = {"operator": add_operator(cluster, "second"), "second": cluster.get_profile()}
    processes = [
        cluster.start_command("operator", "revoke", name, profile=path) for name, path in profiles.items()
    ]
    assert sorted(process.wait_for_exit().exit_code for process in processes) == [0, EXIT_REFUSED]


def test_rotation_needs_no_restart_and_no_enrollment(start_cluster, workload):
    cluster = start_cluster(workload.model_path, [*workload.sites, 9], aggregators=2)
    old_receipt = save_receipt(cluster, workload.run_round(cluster))
    token = cluster.run_command("site", "invite", 5).expect_success()["invitations"][0]["token"]
    old_site = copy_file(cluster, cluster.get_profile(1))
    old_authority = copy_file(cluster, cluster.directory / "authority.toml")
    pids = [cluster.get_pid(node) for node in cluster.list_nodes()]

    assert rotate_ca(cluster).expect_success()["signing_ca"] == 1
    rotate_ca(cluster, authority=old_authority).expect_error(EXIT_USAGE, "current CA")
    round_number = cluster.open_round(workload.sites)
    submits = workload.start_submits(cluster, round_number, max_rate=workload.get_rate(12))
    wait_for_outdated(cluster, ["site 9"])
    cluster.run_command("ca", "retire").expect_error(EXIT_REFUSED, "site 9")
    workload.check_output(cluster.fetch_round(1, site=9))
    cluster.run_command("receipt", "verify", old_receipt, site=9).expect_success()
    retire_cas(cluster)
    workload.check_commit(cluster, round_number, submits)
    assert [cluster.get_pid(node) for node in cluster.list_nodes()] == pids

    expect_refusal(cluster, old_site, "retired CA")
    result = cluster.run_command(
        "operator", "add", "x", authority=old_authority, output=cluster.get_output_path()
    )
    result.expect_error(EXIT_REFUSED, "retired CA")
    cluster.run_command("enroll", token, output=cluster.get_profile(5)).expect_success()
    workload.check_output(cluster.fetch_round(round_number, site=5))
    cluster.run_command("receipt", "verify", old_receipt, site=5).expect_error(1, "retired CA 0")
    cluster.run_command("receipt", "verify", old_receipt).expect_error(1, "retired CA 0")
    old_ca_path = cluster.get_output_path(".pem")
    old_ca_path.write_text(read_credentials(old_site)["ca_certificate"])
    cluster.run_command("receipt", "verify", old_receipt, ca_certificate=old_ca_path).expect_success()
    for receipt in [save_receipt(cluster, 1), save_receipt(cluster, round_number)]:
        for profile in (old_site, cluster.get_profile(5)):
            cluster.run_command("receipt", "verify", receipt, profile=profile).expect_success()
    cluster.run_command("site", "add", 9).expect_success()
    cluster.run_command("node", "add", cluster.directory).expect_success()


def test_earlier_backup_is_restored_after_an_interrupted_rotation(cluster, workload):
    revoked = add_operator(cluster, "former")
    backup_path = create_backup(cluster)
    workload.run_round(cluster)
    cluster.kill_nodes("coordinator-1")
    rotate_ca(cluster).expect_error(EXIT_UNAVAILABLE, "coordinator-1", "again")
    cluster.start_nodes("coordinator-1")
    workload.run_round(cluster)
    assert rotate_ca(cluster).expect_success()["signing_ca"] == 1
    cluster.run_command("renew", profile=revoked).expect_success()
    cluster.run_command("operator", "revoke", "former").expect_success()
    cluster.run_command("round", "list", site=1).expect_success()
    wait_for_outdated(cluster, ["site 2", "site 3", "site 4"])
    retire_cas(cluster, "--force")

    cluster.kill_nodes(*cluster.list_nodes())
    for node in cluster.list_nodes("coordinator"):
        cluster.wipe_disk(node)
        restore_backup(cluster, backup_path, node).expect_success()
    cluster.spawn("local", "start", cluster.directory).wait_for_exit()
    wait_for_warning(cluster, "shardfold recover")
    assert cluster.run_command("recover").expect_success()["latest_committed_round"] == 2
    assert cluster.run_command("ca", "status").expect_success()["first_trusted_ca"] == 1
    expect_refusal(cluster, revoked)
    expect_refusal(cluster, cluster.get_profile(2), "retired CA")
    workload.check_output(cluster.fetch_round(2, site=1))


def test_stored_cluster_rotates_its_ca_twice(stored_cluster):  # noqa: F811
    cluster = prepare_stored_cluster(stored_cluster)
    expected = cluster.fetch_round(2, ".safetensors").read_bytes()
    previous = copy_file(cluster, cluster.get_profile())
    assert [rotate_ca(cluster).expect_success()["signing_ca"] for _ in range(2)] == [1, 2]
    expect_refusal(cluster, previous)
    wait_for_outdated(cluster, ["site 1", "site 2", "site 3"])
    cluster.kill_nodes(*cluster.list_nodes())
    cluster.start_nodes(*cluster.list_nodes())
    assert cluster.fetch_round(2, ".safetensors", site=2).read_bytes() == expected
    wait_for_outdated(cluster, ["site 1", "site 3"])


def test_nodes_and_active_sites_outlive_their_first_certificates(start_cluster, workload):
    cluster = start_cluster(workload.model_path, [*workload.sites, 9], aggregators=2)
    names = [*cluster.list_nodes(), "operator", *(f"site-{site}" for site in [*workload.sites, 9])]
    cluster.control_clocks(*names)
    cluster.run_command("round", "list", site=9).expect_success()
    pids = [cluster.get_pid(node) for node in cluster.list_nodes()]
    credentials = {path: read_credentials(path) for path in list_config_paths(cluster)}

    def get_expiry():
        return fetch_metrics(cluster, cluster.get_leader()).get(EXPIRY_METRIC, 0)

    first_expiry = wait_until(get_expiry, "expiry metric")
    for name in names:
        cluster.clocks.set_offset(name, 700 * DAY_SECONDS)
    cluster.run_command("renew").expect_success()
    workload.run_round(cluster)
    wait_until(
        lambda: cluster.get_status().get("warnings", []),
        "warning about only the inactive site",
        lambda warnings: any("90 days: site 9;" in warning for warning in warnings),
    )
    wait_until(
        lambda: all(read_credentials(path) != previous for path, previous in credentials.items()),
        "node renewals",
    )

    for name in names:
        cluster.clocks.set_offset(name, 800 * DAY_SECONDS)
    workload.run_round(cluster)
    assert [cluster.get_pid(node) for node in cluster.list_nodes()] == pids
    cluster.run_command("round", "list", site=9).expect_error(EXIT_REFUSED, "expired")
    cluster.run_command("site", "revoke", 9).expect_success()
    wait_until(get_expiry, "later expiry", lambda expiry: expiry > first_expiry + 699 * DAY_SECONDS)


def test_revoking_an_operator_lists_the_credentials_that_it_issued(cluster):
    profile = cluster.directory / "former.toml"
    cluster.run_command("operator", "add", "former", output=profile).expect_success()
    for arguments in [("add", 5), ("add", 6), ("invite", 7), ("revoke", 6)]:
        cluster.run_command("site", *arguments, profile=profile).expect_success()
    cluster.run_command("site", "add", 8).expect_success()
    add_operator(cluster, "deputy", profile=profile)
    revoked = cluster.run_command("operator", "revoke", "former").expect_success()
    assert revoked["issued"] == {"sites": [5, 7], "operators": ["deputy"]}


def test_nodes_on_old_configurations_never_trust_a_retired_ca(start_cluster, workload):
    cluster = start_cluster(workload.model_path, [1], aggregators=2)
    old_authority = copy_file(cluster, cluster.directory / "authority.toml")
    old_site = Path(copy_file(cluster, cluster.get_profile(1)))
    unrotated = {path: path.read_text() for path in list_config_paths(cluster)}
    rotate_ca(cluster).expect_success()
    wait_for_outdated(cluster, ["site 1"])
    unretired = {path: path.read_text() for path in list_config_paths(cluster)}
    retire_cas(cluster, "--force")

    cluster.kill_nodes(*cluster.list_nodes())
    for path, text in unretired.items():
        path.write_text(text)
    addition = cluster.start_command(
        "operator", "add", "x", authority=old_authority, output=cluster.get_output_path(), leader_timeout="3m"
    )
    cluster.start_nodes(*cluster.list_nodes())
    addition.wait_for_exit().expect_error(EXIT_REFUSED, "retired CA")
    address = get_node_address(cluster, "aggregator-0")
    with (
        pytest.raises((ssl.SSLError, ConnectionError)),
        open_connection(address, create_tls_context(old_site)) as connection,
    ):
        connection.recv(1)

    cluster.kill_nodes("coordinator-0")
    path = cluster.directory / "nodes/coordinator-0/config.toml"
    path.write_text(unrotated[path])
    result = cluster.spawn("coordinator", "--config", path).wait_for_exit()
    assert result.exit_code != 0 and "only a retired CA" in result.stdout + result.stderr


def test_aggregator_that_missed_a_retirement_applies_it_before_its_first_handshake(start_cluster, workload):
    cluster = start_cluster(workload.model_path, [1], coordinators=1, aggregators=4)
    rotate_ca(cluster).expect_success()
    wait_for_outdated(cluster, ["site 1"])
    cluster.kill_nodes("aggregator-0")
    cluster.run_command("ca", "retire", "--force").expect_success()
    cluster.kill_nodes(*cluster.list_nodes())
    # Without the other aggregators, the restarted coordinator sends neither metadata nor an assignment.
    cluster.start_nodes("coordinator-0", "aggregator-0")
    wait_until(lambda: cluster.get_listen_ports("aggregator-0"), "listening socket")
    address = get_node_address(cluster, "aggregator-0")
    with (
        pytest.raises((ssl.SSLError, ConnectionError)),
        open_connection(address, create_tls_context(cluster.get_profile(1))) as connection,
    ):
        connection.recv(1)


def test_node_add_refuses_the_ca_of_a_failed_rotation(start_cluster, workload):
    cluster = start_cluster(workload.model_path, [1], aggregators=2)
    path, copy_path = cluster.directory / "authority.toml", cluster.get_output_path(".toml")
    copy_path.write_text(path.read_text())
    first_node = cluster.list_nodes("coordinator")[0]
    cluster.kill_nodes(first_node)
    rotate_ca(cluster).expect_error(EXIT_UNAVAILABLE, first_node)
    cluster.start_nodes(first_node)
    cluster.run_command("node", "add", cluster.directory).expect_error(
        EXIT_USAGE, "no running coordinator has"
    )
    rotate_ca(cluster, authority=copy_path).expect_success()
    cluster.run_command("node", "add", cluster.directory).expect_error(
        EXIT_USAGE, "no running coordinator has"
    )
    assert len(cluster.get_status()["nodes"]) == 5

    path.write_text(copy_path.read_text())
    cluster.kill_nodes(first_node)
    cluster.run_command("node", "add", cluster.directory).expect_success()


def test_node_add_needs_the_current_authority_and_passes_on_the_retirement(start_cluster, workload):
    cluster = start_cluster(workload.model_path, [1], coordinators=1, aggregators=2)
    path = cluster.directory / "authority.toml"
    old_text = path.read_text()
    rotate_ca(cluster).expect_success()
    wait_for_outdated(cluster, ["site 1"])
    retire_cas(cluster, "--force")
    new_text = path.read_text()
    path.write_text(old_text)
    cluster.run_command("node", "add", cluster.directory).expect_error(EXIT_USAGE, "predates CA 1")
    assert len(cluster.get_status()["nodes"]) == 3

    path.write_text(new_text)
    (added,) = cluster.run_command("node", "add", cluster.directory).expect_success()["nodes"]
    assert read_credentials(cluster.directory / "nodes" / added / "config.toml")["retired_ca_count"] == 1
