"""An operator's request takes effect at most once, and not after its command has ended."""

import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.command import EXIT_REFUSED, wait_until
from tests.support.delay_proxy import DelayProxy
from tests.support.recovery import (
    recover_after_all_reports,
    restore_coordinators,
    save_coordinators,
    wait_for_silent_aggregators,
    wait_for_warning,
)


@pytest.fixture
def cluster(start_cluster, workload):
    return start_cluster(workload.model_path, workload.sites, aggregators=2)


def count_records(cluster, *arguments):
    proxy = DelayProxy(cluster)
    proxy.start_command(*arguments).wait_for_exit().expect_success()
    proxy.release()
    return proxy.record_count


def get_keep_rounds(cluster):
    return cluster.run_command("settings", "show").expect_success()["keep_rounds"]


def test_delayed_invitation_does_not_readmit_a_revoked_site(cluster, tmp_path):
    def check_delay(record_index):
        proxy, site = DelayProxy(cluster, record_index), 100 + record_index
        invitation = proxy.start_command("site", "invite", site).wait_for_exit().expect_success()

        def enroll_key(name):
            token, path = invitation["invitations"][0]["token"], tmp_path / f"{site}-{name}.toml"
            return cluster.spawn("enroll", token, "--output", path).wait_for_exit()

        enroll_key("first").expect_success()
        cluster.run_command("site", "revoke", site).expect_success()
        proxy.release()
        enroll_key("second").expect_error(EXIT_REFUSED)

    record_count = count_records(cluster, "site", "invite", 99)
    with ThreadPoolExecutor(record_count) as executor:
        list(executor.map(check_delay, range(record_count)))


def test_request_of_a_killed_command_does_not_undo_a_later_one(cluster):
    arguments = ("settings", "set", "--keep-rounds", 1)
    for record_index in range(count_records(cluster, *arguments)):
        proxy = DelayProxy(cluster, record_index)
        command = proxy.start_command(*arguments)
        wait_until(lambda: proxy.is_holding.is_set() or not command.is_running(), "delay")  # noqa: B023
        command.kill()
        cluster.run_command("settings", "set", keep_rounds="all").expect_success()
        proxy.release()
        assert get_keep_rounds(cluster) is None


@pytest.mark.parametrize("has_election", [False, True])
def test_retry_after_a_lost_response_does_not_undo_another_operator(cluster, has_election):
    proxy = DelayProxy(cluster, is_applied=lambda: get_keep_rounds(cluster) == 1)
    command = proxy.start_command("settings", "set", "--keep-rounds", 1)
    wait_until(lambda: proxy.is_holding.is_set() or not command.is_running(), "withheld response")
    command.send_signal(signal.SIGSTOP)
    cluster.run_command("settings", "set", keep_rounds="all").expect_success()
    if has_election:
        cluster.kill_nodes(cluster.get_leader())
    proxy.release()
    command.send_signal(signal.SIGCONT)
    command.wait_for_exit().expect_success()
    assert get_keep_rounds(cluster) is None
    actions = [line.get("action") for line in cluster.run_command("audit", "actions").lines]
    assert actions.count("change_settings") == 2


def test_retry_with_a_renewed_profile_keeps_its_tag(cluster):
    proxy = DelayProxy(cluster, is_applied=lambda: get_keep_rounds(cluster) == 1)
    command = proxy.start_command("settings", "set", "--keep-rounds", 1)
    wait_until(lambda: proxy.is_holding.is_set() or not command.is_running(), "withheld response")
    command.send_signal(signal.SIGSTOP)
    cluster.run_command("settings", "set", keep_rounds="all").expect_success()
    cluster.run_command("renew").expect_success()
    proxy.profile.write_text(cluster.get_profile().read_text())
    proxy.release()
    command.send_signal(signal.SIGCONT)
    command.wait_for_exit().expect_success()
    assert get_keep_rounds(cluster) is None


def test_delayed_recovery_does_not_end_a_later_suspension(start_cluster, workload):
    """The aggregator that returns suspends the same leader, which would then skip the other one."""
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=1)
    snapshots, aggregators = save_coordinators(cluster), cluster.list_nodes("aggregator")
    stale_nodes, current_nodes = aggregators[:2], aggregators[2:]
    cluster.kill_nodes(*stale_nodes)
    workload.run_round(cluster)
    cluster.kill_nodes(*current_nodes)
    restore_coordinators(cluster, snapshots)
    cluster.spawn_nodes(stale_nodes)
    cluster.run_command("recover", "--skip-silent").expect_success()
    # Without a suspension, this command changes nothing.
    record_count = count_records(cluster, "recover")
    proxies = [DelayProxy(cluster, record_index) for record_index in range(record_count)]
    for command in [proxy.start_command("recover", "--skip-silent") for proxy in proxies]:
        command.wait_for_exit().expect_success()

    cluster.spawn_nodes(current_nodes[:1])
    wait_for_warning(cluster, "suspended")
    wait_for_silent_aggregators(cluster, current_nodes[1:])
    for proxy in proxies:
        proxy.release()
    wait_for_silent_aggregators(cluster, current_nodes[1:])
    # A merge can be followed by another suspension with the same silent aggregators, so count the merges too.
    cluster.spawn_nodes(current_nodes[1:])
    recover_after_all_reports(cluster)
    actions = [line.get("action") for line in cluster.run_command("audit", "actions").lines]
    assert actions.count("recover") == 2, actions
