"""What the operator roles `admin`, `rounds` and `reader` permit and refuse."""

import pytest

from tests.support.command import EXIT_REFUSED
from tests.support.connections import create_tls_context, exchange_messages, get_node_address, open_connection
from tests.support.recovery import (
    recover_after_all_reports,
    restore_coordinators,
    save_coordinators,
    wait_for_warning,
)
from tests.test_keys import add_operator

READS = [
    ("status",),
    ("round", "list"),
    ("round", "show", 1),
    ("round", "explain", 1),
    ("round", "attach", 1, "--metric=accuracy=0.5"),
    ("audit", "rounds"),
    ("audit", "actions"),
    ("audit", "readers"),
    ("site", "list"),
    ("node", "list"),
    ("operator", "list"),
    ("settings", "show"),
]
ROUND_CHANGES = [
    ("round", "pin", 1),
    ("round", "unpin", 1),
    ("model", "rollback", 1),
    ("schedule", "clear"),
]
ADMINISTRATION = [
    ("settings", "set", "--keep-rounds=9"),
    ("settings", "set", "--read-access=all"),
    ("site", "set", 1, "--max-weight=5"),
    ("site", "revoke", 1),
    ("node", "drain", "aggregator-0"),
    ("node", "remove", "aggregator-0", "--force"),
    ("operator", "revoke", "operator"),
    ("cache", "add", "http://cache.invalid"),
    ("gateway", "clear"),
    ("ca", "retire"),
    ("recover",),
]


@pytest.fixture
def cluster(start_cluster, workload):
    return start_cluster(workload.model_path, workload.sites, coordinators=1, aggregators=2)


def expect_role_refusal(cluster, profile, *arguments):
    error = cluster.run_command(*arguments, profile=profile).expect_error(EXIT_REFUSED, "needs the role")
    assert error["error"] == "unauthorized"


def check_administration(cluster, profile):
    """Leaves the sites, the nodes and the operators as they are."""
    directory = cluster.get_output_path().parent
    for arguments in [
        ("settings", "set", "--site-timeout=40s"),
        ("site", "set", 1, "--max-weight=none"),
        ("site", "add", 1, "--output-directory", directory),
        ("operator", "add", "other", "--role=reader", "--output", directory / "other.toml"),
        ("operator", "revoke", "other"),
        ("gateway", "clear"),
        ("node", "add", cluster.directory),
        ("backup", "create", directory / "backup"),
        ("recover",),
    ]:
        cluster.run_command(*arguments, profile=profile).expect_success()


def check_rights(cluster, workload, profile, role):
    """Round 1 has all of `workload`."""
    for arguments in READS:
        cluster.run_command(*arguments, profile=profile).expect_success()
    output_path = cluster.get_output_path()
    cluster.run_command("fetch", output_path, round=1, profile=profile).expect_success()
    workload.check_output(output_path)

    updates = [f"--update={site}={path}" for site, path in workload.paths.items()]
    cluster.run_command("verify", 1, *updates, profile=profile).expect_success()

    def change_rounds(*arguments):
        if role == "reader":
            expect_role_refusal(cluster, profile, *arguments)
            return 1
        return cluster.run_command(*arguments, profile=profile).expect_success().get("round")

    for arguments in ROUND_CHANGES:
        change_rounds(*arguments)
    change_rounds("round", "delete", change_rounds("model", "publish", output_path))
    round_number = change_rounds("round", "open")
    change_rounds("schedule", "set", "--every=1h")
    change_rounds("schedule", "clear")
    change_rounds("round", "abort", round_number)
    change_rounds("round", "cutoff", round_number)
    if role == "admin":
        return check_administration(cluster, profile)

    secret_path = cluster.get_output_path(".toml")
    for arguments in [
        *ADMINISTRATION,
        ("site", "add", 1, "--output-directory", secret_path.parent),
        ("site", "invite", 99),
        ("operator", "add", "other", "--role=reader", "--output", secret_path),
        ("backup", "create", secret_path),
    ]:
        expect_role_refusal(cluster, profile, *arguments)
    assert list(secret_path.parent.iterdir()) == []


@pytest.mark.parametrize("role", ["reader", "rounds", "admin"])
def test_role_has_exactly_its_rights_after_a_renewal_and_a_restore(cluster, workload, role):
    workload.run_round(cluster)
    snapshots = save_coordinators(cluster)
    profile = add_operator(cluster, "alice", role=role)
    check_rights(cluster, workload, profile, role)
    revoked = add_operator(cluster, "bob", role=role)
    cluster.run_command("operator", "revoke", "bob").expect_success()

    cluster.run_command("renew", profile=profile).expect_success()
    restore_coordinators(cluster, snapshots)
    # The restored state has never heard of this operator.
    wait_for_warning(cluster, "suspended")
    if role != "admin":
        expect_role_refusal(cluster, profile, "recover", "--skip-silent")
    recover_after_all_reports(cluster)
    cluster.wait_until_healthy()
    operators = cluster.run_command("operator", "list").expect_success()["operators"]
    roles = {item["name"]: item["role"] for item in operators if not item["is_revoked"]}
    assert roles == {"alice": role, "operator": "admin"}
    cluster.run_command("round", "list", profile=revoked).expect_error(EXIT_REFUSED, "revoked")
    check_rights(cluster, workload, profile, role)


def test_role_changes_only_after_a_revocation(cluster):
    admin = add_operator(cluster, "alice")
    cluster.run_command("site", "revoke", 4, profile=admin).expect_success()
    path = cluster.get_output_path(".toml")
    refusal = cluster.run_command("operator", "add", "alice", role="reader", output=path)
    refusal.expect_error(EXIT_REFUSED, "has the role admin", "revoke it")

    cluster.run_command("operator", "revoke", "alice").expect_success()
    reader = add_operator(cluster, "alice", role="reader")
    expect_role_refusal(cluster, reader, "site", "revoke", 3)
    cluster.run_command("site", "revoke", 3, profile=admin).expect_error(EXIT_REFUSED, "revoked")


def test_nodes_check_the_role_of_a_request_that_no_leader_sees(cluster):
    def send_request(profile, node, request):
        with open_connection(get_node_address(cluster, node), create_tls_context(profile)) as connection:
            return exchange_messages(connection, [request])[1]

    reader, rounds = (add_operator(cluster, role, role=role) for role in ("reader", "rounds"))
    installation = {"InstallAuthority": {"ca_certificate": "", "ca_private_key": ""}}
    assert send_request(rounds, "coordinator-0", installation)["Error"]["code"] == "unauthorized"
    assert send_request(reader, "aggregator-0", {"Upload": {"round": 1}})["Err"]["code"] == "unauthorized"
    for request in ("Archive", {"ImportState": {"round": 1}}):
        assert send_request(reader, "aggregator-0", request)["Failed"]["code"] == "unauthorized"
        assert "Failed" not in send_request(rounds, "aggregator-0", request)
