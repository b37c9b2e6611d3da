"""The limits of revocation and of a rotation of the CA."""

import signal
import time

import pytest

from tests.support.command import wait_until
from tests.support.known_bugs import check_promise, known_bug
from tests.support.workload import Workload
from tests.test_keys import copy_file, rotate_ca, wait_for_outdated


@pytest.fixture
def cluster(start_cluster, workload):
    return start_cluster(workload.model_path, [1], aggregators=2)


@known_bug("K19", "a site's certificate stays valid after its renewal")
def test_renewal_revokes_the_previous_certificate_of_a_site(cluster):
    previous_profile = copy_file(cluster, cluster.get_profile(1))
    cluster.run_command("renew", site=1).expect_success()
    result = cluster.run_command("round", "list", profile=previous_profile)
    with check_promise():
        assert result.exit_code != 0


@known_bug("K19", "a profile that a revoked operator issued stays valid")
def test_revoking_an_operator_revokes_the_profiles_that_it_issued(cluster):
    former_profile, issued_profile = cluster.get_output_path(".toml"), cluster.get_output_path(".toml")
    cluster.run_command("operator", "add", "former", output=former_profile).expect_success()
    cluster.run_command(
        "operator", "add", "deputy", output=issued_profile, profile=former_profile
    ).expect_success()
    cluster.run_command("operator", "revoke", "former").expect_success()
    result = cluster.run_command("round", "list", profile=issued_profile)
    with check_promise():
        assert result.exit_code != 0


@known_bug("K19", "an aggregator that is cut off from the leader serves a revoked site")
def test_revocation_ends_a_download_from_aggregators_without_a_leader(start_cluster, tmp_path):
    workload = Workload(tmp_path / "large", [1], element_count=10_000_000)
    cluster = start_cluster(workload.model_path, [1], isolated=True, aggregators=2, coordinators=1)
    cluster.run_command("model", "publish", workload.model_path).expect_success()
    # Two more aggregators, which have no slice of the round, store the revocation so that it is confirmed.
    holders = cluster.list_nodes("aggregator")
    for _ in range(2):
        cluster.run_command("node", "add", cluster.directory).expect_success()
    options = {"max_rate": workload.get_rate(15), "progress_interval": "50ms"}
    fetch = cluster.start_command("fetch", cluster.get_output_path(), site=1, **options)
    wait_until(lambda: any(line.get("bytes_received") for line in fetch.get_lines()), "first bytes")
    fetch.send_signal(signal.SIGSTOP)
    for name in ["site-1", *holders]:
        cluster.network.cut_link(name, cluster.get_listen_ports("coordinator-0"))
    cluster.run_command("site", "revoke", 1).expect_success()
    fetch.send_signal(signal.SIGCONT)
    result = fetch.wait_for_exit()
    with check_promise():
        assert result.exit_code != 0, result.last_line


@known_bug("K20", "during a rotation, the old CA key obtains a certificate of the new CA")
def test_old_ca_key_gives_no_access_that_outlasts_its_retirement(cluster):
    old_authority = copy_file(cluster, cluster.directory / "authority.toml")
    profile = copy_file(cluster, cluster.get_profile(1))
    rotate_ca(cluster).expect_success()
    cluster.run_command("renew", profile=profile, authority=old_authority).expect_success()
    cluster.run_command("round", "list", site=1).expect_success()
    cluster.run_command("renew", profile=profile)
    wait_for_outdated(cluster, [])
    cluster.run_command("ca", "retire").expect_success()
    time.sleep(6)
    result = cluster.run_command("round", "list", profile=profile)
    with check_promise():
        assert result.exit_code != 0
